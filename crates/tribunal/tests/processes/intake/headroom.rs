//! More new customers than a version has room for.

use std::fmt::Write;

use super::*;

/// Three quarters of the additions and erasures that a version can take.
const ROOM: usize = 3 << 20;

#[tokio::test]
async fn new_customers_are_refused_before_they_leave_no_room_for_erasures() {
    let consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        fs::remove_dir_all(&settings.data).and_then(|()| fs::create_dir(&settings.data)).unwrap();
        // Tables of one column keep millions of rows cheap.
        for member in ["bank", "payroll", "telecom"] {
            let mut table = format!("customer_id,value{}\n", if member == "bank" { ",default" } else { "" });
            for number in 0..2000 {
                let label = if member == "bank" { [",0", ",1"][usize::from(number % 100 >= 80)] } else { "" };
                writeln!(table, "c{number},{}{label}", number % 100).unwrap();
            }
            fs::write(settings.data.join(format!("{member}.csv")), table).unwrap();
        }
    })
    .await;
    consortium.train().await;
    let intake = consortium.intake("bank");
    let rows = |new: std::ops::Range<usize>| {
        let mut rows = String::from("customer_id,value\nc1,0\n");
        new.for_each(|number| writeln!(rows, "n{number},0").unwrap());
        Bytes::from(rows)
    };
    intake.update("few", rows(0..10)).await.unwrap();

    // Customers who are known, or have been added already, take no room.
    let refusal = intake.update("many", rows(0..ROOM + 1)).await.unwrap_err().to_string();
    let room = ROOM - 10;
    assert!(refusal.contains(&format!("room for {room} more")), "{refusal}");
    assert!(refusal.contains(&format!("has {};", room + 1)) && refusal.contains("refresh"), "{refusal}");
    success(consortium.command(&["erase", "c2"]).await);
}
