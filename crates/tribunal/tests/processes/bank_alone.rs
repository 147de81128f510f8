//! The report's yardstick: what the bank could do with its own columns and its true labels.

use std::{fmt::Write, fs};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use report::Report;

use crate::support::*;

/// Only the bank knows anything, and so much label noise leaves its towers with little of that.
async fn consortium(more_terms: &[&str], has_history: bool) -> Consortium {
    Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        let terms = ["privacy.label_epsilon = 0.01", "held_out = 0.25", "banned_columns = ['outcome']"];
        settings.amendments.extend(terms.iter().chain(more_terms).map(|&term| term.into()));
        fs::remove_dir_all(&settings.data).and_then(|()| fs::create_dir(&settings.data)).unwrap();
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let mut bank = String::from("customer_id,age,plan,outcome,default\n");
        for id in 0..6000 {
            // The risk is in the youngest and the oldest, so no straight line finds it.
            let (age, plan) = (rng.random_range(20..80), ["basic", "gold"][rng.random_range(0..2)]);
            let risk =
                if (28..72).contains(&age) { 0.03 } else { 0.4 } * if plan == "basic" { 1.5 } else { 0.5 };
            let default = u8::from(rng.random_bool(risk));
            writeln!(bank, "{id},{age},{plan},{default},{default}").unwrap();
        }
        fs::write(settings.data.join("bank.csv"), bank).unwrap();
        for member in ["insurer", "payroll", "retailer", "telecom"] {
            let rows: String = (0..6000).map(|id| format!("{id},{}\n", rng.random::<u8>())).collect();
            fs::write(settings.data.join(format!("{member}.csv")), format!("customer_id,noise\n{rows}"))
                .unwrap();
        }
        if has_history {
            let history = settings.data.join("history");
            fs::create_dir(&history).unwrap();
            for file in ["bank", "insurer", "payroll", "retailer", "telecom"].map(|it| format!("{it}.csv")) {
                fs::copy(settings.data.join(&file), history.join(&file)).unwrap();
            }
            let rows: String = (0..6000).map(|id| format!("{id},{}\n", ["basic", "gold"][id % 2])).collect();
            fs::write(settings.data.join("bank.csv"), format!("customer_id,plan\n{rows}")).unwrap();
        }
    })
    .await
}

/// The age is then in no tower's table, and today's plans say nothing.
#[tokio::test]
async fn the_bank_alone_reads_its_history_and_the_application_fields() {
    let consortium = consortium(&["application = ['age']", "risk_may_fall_with = ['age']"], true).await;
    consortium.train().await;
    let alone = consortium.json::<Report>(&["report"]).await.figures.unwrap().bank_alone.unwrap().auc;
    assert!((0.8..0.9).contains(&alone), "{alone}");
}

#[tokio::test]
async fn the_report_says_first_that_the_banks_own_columns_do_better() {
    let consortium = consortium(&[], false).await;
    consortium.train().await;

    // The true risks have an AUC of .86. The banned copy of the label would give 1.
    let figures = consortium.json::<Report>(&["report"]).await.figures.unwrap();
    let alone = figures.bank_alone.as_ref().unwrap().auc;
    assert!((0.8..0.9).contains(&alone), "{alone}");
    let lent = figures.lending_at(0.12).unwrap().bank_alone;
    assert!(lent.repaid > 0.5 && lent.defaulted < 0.06 * lent.repaid, "{lent:?}");

    let page = consortium.cluster.dir.join("report.html");
    let said = success(consortium.command(&["report", "--out", text(&page)]).await);
    assert!(said.starts_with("The consortium does not beat the bank alone"), "{said}");
    assert!(
        fs::read_to_string(page)
            .unwrap()
            .contains("</h1><p class=\"warning\"><b>The consortium does not beat")
    );
}
