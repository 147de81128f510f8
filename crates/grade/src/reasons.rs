//! Reasons for an adverse-action notice, in terms of the raw columns.
//!
//! The cluster can only say how much a member's grade counted against a customer. This says which columns
//! made that grade high.

use anyhow::Result;
use charter::CustomerId;
use data::{
    Record, Source, has_record,
    reasons::{PEERS, Reason, principal},
};
use serde::Serialize;

use crate::{Grader, grader::Grade, sample};

#[derive(Debug, Serialize)]
pub struct Notice {
    pub customer_id: String,
    /// If this is not the grade that the decision's version sealed, the row has changed since.
    pub grade: Grade,
    /// Greatest first. There are fewer than four if fewer count against the customer.
    pub reasons: Vec<Reason>,
    /// Every column's effect, for grouping them into reason codes.
    #[serde(skip)]
    pub effects: Vec<Reason>,
}

impl Grader {
    pub fn notices(&self, table: &Source, customers: &[CustomerId]) -> Result<Vec<Notice>> {
        let records = Record::find(table, &self.preprocessing, customers)?;
        let (peers, _) = sample::cells(table, &self.preprocessing, &table.sample(PEERS)?)?;
        let peers: Vec<_> =
            peers.chunks(self.width()).filter(|peer| has_record(peer)).map(<[u8]>::to_vec).collect();
        // By the grader's own tower, which knows no other member's data.
        let mean_score = |rows: &[Vec<u8>]| {
            let scores: Vec<_> = self.scores(&rows.concat()).into_iter().flatten().collect();
            scores.iter().sum::<f32>() / scores.len() as f32
        };
        let notice = |customer: &CustomerId| {
            // A member need not know every applicant.
            let Some(record) = records.get(customer) else {
                let (reasons, effects) = Default::default();
                return Ok(Notice { customer_id: customer.to_string(), grade: None, reasons, effects });
            };
            let effects = self.preprocessing.effects((&record.cells, Some(record)), &peers, mean_score);
            let (grade, reasons) = (self.grades(&record.cells)[0], principal(&effects, |it| it.log_odds));
            Ok(Notice { customer_id: customer.to_string(), grade, reasons, effects })
        };
        customers.iter().map(notice).collect()
    }
}
