//! Reasons for an adverse-action notice, in terms of the raw columns.
//!
//! The cluster can only say how much a member's grade counted against a customer. This says which columns
//! made that grade high. As with `tribunal reasons`, a column's effect is how far the score would fall if the
//! customer had, in that column alone, what their peers have.

use anyhow::{Context, Result};
use charter::CustomerId;
use data::{MISSING, Record, Source};
use serde::Serialize;

use crate::{
    Grader,
    grader::{Grade, has_record},
    sample,
};

const REASONS: usize = 4;
const PEERS: usize = 256;
/// Anything less is printed as +0.00, and is no reason to give a customer.
const NEGLIGIBLE_LOG_ODDS: f32 = 0.005;

#[derive(Debug, Serialize)]
pub struct Notice {
    pub customer_id: String,
    /// If this is not the grade that the decision's version sealed, the row has changed since.
    pub grade: Grade,
    /// Greatest first. There are fewer than four if fewer count against the customer.
    pub reasons: Vec<Reason>,
    /// Every column's effect, for grouping them into reason codes.
    #[serde(skip)]
    pub effects: Vec<(String, f32)>,
}

#[derive(Debug, Serialize)]
pub struct Reason {
    pub column: String,
    pub value: String,
    /// By the grader's own tower, which knows no other member's data.
    pub log_odds: f32,
}

impl Grader {
    pub fn notices(&self, table: &Source, customers: &[CustomerId]) -> Result<Vec<Notice>> {
        let records = Record::find(table, &self.preprocessing, customers)?;
        let (peers, _) = sample::cells(table, &self.preprocessing, &table.sample(PEERS)?)?;
        let peers: Vec<_> = peers.chunks(self.width()).filter(|peer| has_record(peer)).collect();
        let notice = |customer: &CustomerId| {
            let record =
                records.get(customer).with_context(|| format!("the table has no customer {customer}"))?;
            let (grade, mut reasons) = (self.grades(&record.cells)[0], self.reasons(record, &peers));
            let effects = reasons.iter().map(|reason| (reason.column.clone(), reason.log_odds)).collect();
            reasons.retain(|reason| reason.log_odds > NEGLIGIBLE_LOG_ODDS);
            reasons.sort_by(|a, b| b.log_odds.total_cmp(&a.log_odds));
            reasons.truncate(REASONS);
            Ok(Notice { customer_id: customer.to_string(), grade, reasons, effects })
        };
        customers.iter().map(notice).collect()
    }

    fn reasons(&self, record: &Record, peers: &[&[u8]]) -> Vec<Reason> {
        let Some(own) = self.scores(&record.cells)[0] else { return Vec::new() };
        let reason = |(at, column): (usize, &str)| {
            let mut swapped = record.cells.repeat(peers.len());
            swapped.chunks_mut(self.width()).zip(peers).for_each(|(row, peer)| row[at] = peer[at]);
            let falls: Vec<_> =
                self.scores(&swapped).into_iter().flatten().map(|score| own - score).collect();
            let value = if record.cells[at] == MISSING { "(missing)" } else { &record.values[at] };
            Reason {
                column: column.into(),
                value: value.into(),
                log_odds: falls.iter().sum::<f32>() / falls.len() as f32,
            }
        };
        self.preprocessing.columns().enumerate().map(reason).collect()
    }
}
