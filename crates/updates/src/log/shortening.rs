//! Keeping the histories of customers who change all the time short.
//!
//! Each row that is served costs a pass over its customer's history. A tidying comes only once the whole index has doubled,
//! so in a large log a few busy customers would gather millions of rows.

use charter::LogCursor;

use super::UpdateLog;
use crate::{dead::replaced_rows, surroundings::work};

/// How many customers are gone through under one lock. Submissions wait meanwhile.
const CUSTOMERS_AT_ONCE: usize = 1024;
/// The most rows that one pass looks at. A busy customer will be among the next pass's too.
const MOST_ROWS: usize = 1 << 18;

impl UpdateLog {
    /// Omits from the index the rows that a `served` row has replaced, for a sample of the customers who have had a row
    /// `since` and have more than `longest`. Do not call it between finding a tidying's [needs](crate::Needs) and the
    /// end of that tidying, which would take these rows to have died under an earlier version.
    pub async fn shorten_histories(&self, member: &str, [since, served]: [&LogCursor; 2], longest: usize) {
        let (mut customers, served) = {
            let index = self.index();
            let changed = index.outside(since).flat_map(|step| step.customers());
            // A sample finds the busy customers soon enough. The offset keeps one from always falling between two picks.
            let stride = longest.max(1);
            let sample =
                changed.take(MOST_ROWS).skip((served.position() >> 8) as usize % stride).step_by(stride);
            (Vec::from_iter(sample), index.expand(served))
        };
        while !customers.is_empty() {
            let some = customers.split_off(customers.len().saturating_sub(CUSTOMERS_AT_ONCE));
            // The lock keeps a second copy of a row from arriving after it is found dead, and before it is omitted.
            let editing = self.reader.editing.clone().lock_owned().await;
            let (index, served, member) = (self.reader.index.clone(), served.clone(), member.to_owned());
            work(some.len() * 1024, move || {
                let _editing = editing;
                let mut long = some;
                let replaced = {
                    let index = index.read();
                    long.retain(|customer| index.is_whole() && index.has_more_rows_than(customer, longest));
                    long.sort_unstable();
                    long.dedup();
                    Vec::from_iter(long.iter().flat_map(|it| replaced_rows(&index, &member, &served, it)))
                };
                for rows in replaced.chunks(8 * CUSTOMERS_AT_ONCE) {
                    let mut index = index.write();
                    rows.iter().for_each(|row| index.omit(row));
                }
            })
            .await;
        }
    }
}
