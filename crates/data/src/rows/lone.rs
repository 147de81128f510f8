//! Reading many one-row submissions as one table.
//!
//! Opening a file costs some microseconds for each of its columns, however few rows it has. A change feed sends one row
//! at a time, under the same header, so its rows are read together wherever that gives just what each would alone.

use std::path::Path;

use bytes::Bytes;

use super::{Reading, Rows};
use crate::{Description, Doubt, RowBinner};

/// A body of plain text that may be a CSV header and one row, or is one line of NDJSON.
#[derive(Clone)]
pub struct LoneRow {
    /// With its line break. NDJSON has none.
    pub header: Bytes,
    line: Bytes,
}

impl LoneRow {
    const MAX_BYTES: usize = 128 << 10;

    pub fn of(body: &Bytes) -> Option<Self> {
        let text =
            Some(body).filter(|it| it.len() <= Self::MAX_BYTES).and_then(|it| str::from_utf8(it).ok())?;
        let (header, rest) = text.split_at(if text.starts_with("{\"") { 0 } else { text.find('\n')? + 1 });
        let line = rest.trim_end_matches(['\r', '\n']);
        // It has no early exit, so that it is vectorised.
        let is_plain =
            |line: &str| !line.bytes().fold(false, |found, byte| found | (byte < b' ' && byte != b'\t'));
        (!line.is_empty()
            && !header.contains('{')
            && is_plain(header.trim_end_matches(['\r', '\n']))
            && is_plain(line))
        .then(|| Self { header: body.slice(..header.len()), line: body.slice_ref(line.as_bytes()) })
    }
}

impl Description {
    /// What [`crate::Source::whole_rows`] and [`RowBinner::doubts`] would give for each of these, which have one header.
    /// It is `None` if they must be read apart: one is refused, or might show how another's numbers or dates are meant.
    pub fn lone_rows(
        &self,
        bodies: &[&LoneRow],
        is_label_holder: bool,
        binner: &RowBinner,
    ) -> Option<(Rows, Vec<Vec<Doubt>>)> {
        let lines = bodies.iter().flat_map(|it| [&it.line[..], b"\n"]);
        let text = Vec::from_iter([&bodies.first()?.header[..]].into_iter().chain(lines)).concat();
        let source = self.open_rows(Path::new("the updates"), text.into()).ok()?;
        let pieces = source.pieces(Reading::Apart, is_label_holder, binner, usize::MAX).ok()?;
        // No line gives two rows, so then each has given its own.
        let rows = pieces.into_iter().next().filter(|rows| rows.len() == bodies.len())?;
        // After a row with a name for its ID, a row of totals would pass for a customer's.
        if rows.customers().take(rows.len() - 1).any(|id| !id.as_str().bytes().any(|it| it.is_ascii_digit()))
        {
            return None;
        }
        let doubts = binner.doubts_of_each(&rows);
        Some((rows, doubts))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Preprocessing;

    #[test]
    fn rows_that_are_read_together_get_just_what_each_gets_alone() {
        let mut together = 0;
        for delimiter in [",", ";"] {
            let body = |lines: &str| {
                Bytes::from(format!("customer_id|debt|since|plan|__deleted\n{lines}").replace('|', delimiter))
            };
            let open = |body| Description::default().open_rows(Path::new("rows"), body);
            let row = |id: usize| {
                format!("{id}|{id}|2020-01-{:02}|{}|\n", id % 28 + 1, ["prepaid", "contract"][id % 2])
            };
            let table = open(body(&String::from_iter((0..500).map(row)))).unwrap();
            let binner = RowBinner::new(Preprocessing::fit(&table, false).unwrap());
            let lines = [
                "1|5|2021-03-04|prepaid|\n",
                "1|6|2021-03-05|contract|false\r\n",
                "2.0|||novel|",
                "3|1.250||prepaid|",
                "4|12.5||prepaid|",
                "5|\"12,5\"||prepaid|",
                "6|1|01/02/2026|prepaid|",
                "7|1|31/01/2026|prepaid|",
                "8|much||prepaid|",
                "9|much||prepaid|true",
                "10|1||\"open|",
                "11|1||shut\"|",
                "total|9|||",
                "ann|1|||",
                "||||",
                "12|1",
                "1.2E+11|1|||",
            ];
            let advice = |doubts: &[Doubt]| Vec::from_iter(doubts.iter().map(Doubt::with_advice));
            for pair in lines.iter().flat_map(|one| lines.iter().map(move |other| [one, other])) {
                let bodies = pair.map(|line| body(line));
                let lone = bodies.each_ref().map(|it| LoneRow::of(it).unwrap());
                let read = Description::default().lone_rows(&lone.each_ref(), false, &binner);
                let Some((rows, doubts)) = read else { continue };
                together += 1;
                for (at, body) in bodies.into_iter().enumerate() {
                    let alone = open(body).and_then(|it| it.whole_rows(false, &binner, 1));
                    let alone = alone.unwrap_or_else(|error| panic!("{pair:?}: {error}"));
                    assert_eq!(rows.slice(at, 1).0, alone[0].0, "{pair:?}");
                    assert_eq!(advice(&doubts[at]), advice(&binner.doubts(&alone)), "{pair:?}");
                }
            }
        }
        assert!(together >= 72, "only {together} pairs were read together");
        for body in ["a\n1\n2\n", "a\n1\r2", "a\n", "{\"a\": 1}\n{\"a\": 2}\n", "a\0\n1"] {
            assert!(LoneRow::of(&body.into()).is_none(), "{body:?}");
        }
    }

    #[test]
    fn lines_of_json_are_read_together_only_if_they_have_the_same_keys() {
        let open =
            |text: &'static str| Description::default().open_rows(Path::new("rows"), text.into()).unwrap();
        let binner =
            RowBinner::new(Preprocessing::fit(&open("customer_id,debt\n1,1\n2,2\n"), false).unwrap());
        let withdrawn = |lines: [&'static str; 2]| {
            let lone = lines.map(|it| LoneRow::of(&it.into()).unwrap());
            Description::default()
                .lone_rows(&lone.each_ref(), false, &binner)
                .map(|(rows, _)| rows.withdrawn())
        };
        let live = r#"{"customer_id": 1, "debt": 5}"#;
        assert_eq!(withdrawn([live, live]), Some(vec![false, false]));
        assert_eq!(withdrawn([r#"{"customer_id": 1, "__deleted": true}"#, live]), Some(vec![true, false]));
        assert_eq!(withdrawn([live, r#"{"customer_id": 2}"#]), None);
        assert_eq!(withdrawn([live, r#"{"customer_id": 2, "debt": 5, "new": 1}"#]), None);
        let marks = [
            r#"{"customer_id": 1, "debt": 5, "__deleted": true}"#,
            r#"{"customer_id": 2, "debt": 5, "_fivetran_deleted": true}"#,
        ];
        assert_eq!(withdrawn(marks), None);
    }
}
