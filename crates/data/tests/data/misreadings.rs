//! Files that could be read in two ways are read as their owner meant them, or refused.

use crate::support::*;

#[test]
fn two_stray_quotes_do_not_swallow_the_rows_between_them() {
    // The quotes are more than one read of the file apart, and from its start.
    let customers = |first: &str, second: &str, end: &str| {
        let employer =
            |id| [(30_000, first), (60_000, second)].iter().find(|it| it.0 == id).map_or("Acme", |it| it.1);
        let rows: String = (1..=70_000).map(|id| format!("{id},{},31337{end}", employer(id))).collect();
        let export = Export::csv(format!("\u{feff}\"customer_id\",employer,days{end}{rows}"));
        export.source()?.customers().map(|customers| customers.len())
    };
    for end in ["\n", "\r\n"] {
        for second in ["\"Toms Ltd", "Toms 5\" Ltd", "\"Toms Ltd\""] {
            assert_refused(customers("\"Best Bakery", second, end), &["row 30000", "stray quote"]);
        }
        for sound in ["\"Best\" Bakery", "5\" Ltd", "\"Best,\n\"\"Bakery\"\"\"", "\"\""] {
            assert_eq!(customers(sound, sound, end).unwrap(), 70_000);
        }
    }
    for row in ["1,\"31337", "1,31337\""] {
        let export = Export::csv(format!("customer_id,\"employer\n{row}\n2,Acme\n"));
        assert_refused(export.source(), &["line break", "header"]);
    }
}
