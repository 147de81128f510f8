//! Reasons for an adverse-action notice, in terms of the raw columns.
//!
//! The cluster can only say how much a member's grade counted against a customer. This says which columns
//! made that grade high.

use anyhow::Result;
use charter::CustomerId;
use data::{
    Record, Source,
    reasons::{Effects, PEERS, Peers, Precision, Reason},
};
use serde::Serialize;

use crate::{Grader, grader::Grade, sample};

/// On planted data, a grader's lone tower gave columns of noise about twice the effects that a member's towers did.
const ROUGHNESS: f32 = 1.9;

#[derive(Debug, Serialize)]
pub struct Notice {
    pub customer_id: String,
    /// If this is not the grade that the decision's version sealed, the row has changed since.
    pub grade: Grade,
    /// Greatest first. There are fewer than four if fewer count against the customer.
    pub reasons: Vec<Reason>,
    /// Every column's effect, for grouping them into reason codes.
    #[serde(skip)]
    pub effects: Effects,
}

impl Grader {
    pub fn notices(&self, table: &Source, customers: &[CustomerId]) -> Result<Vec<Notice>> {
        table.require_undated()?;
        let records = Record::find(table, &self.preprocessing, customers)?;
        let (peers, _) = sample::cells(table, &self.preprocessing, &table.sample(PEERS)?)?;
        let peers: Vec<_> = peers.chunks(self.width()).map(<[u8]>::to_vec).collect();
        // By the grader's own tower, which knows no other member's data.
        let decode = self.preprocessing.decoder();
        let scores = |rows: &[Vec<u8>]| self.tower.scores(rows.len(), |row, out| decode(&rows[row], out));
        let precision =
            Precision { standard_error: self.standard_error, roughness: ROUGHNESS, narrowness: 1.0 };
        let peers = Peers::new(peers, precision, scores);
        let notice = |customer: &CustomerId| {
            // A member need not know every applicant.
            let Some(record) = records.get(customer) else {
                let (reasons, effects) = Default::default();
                return Ok(Notice { customer_id: customer.to_string(), grade: None, reasons, effects });
            };
            let effects = self.preprocessing.effects((&record.cells, Some(record)), &peers, scores);
            let (grade, reasons) = (self.grades(&record.cells)[0], effects.reasons());
            Ok(Notice { customer_id: customer.to_string(), grade, reasons, effects })
        };
        customers.iter().map(notice).collect()
    }
}
