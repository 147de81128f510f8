//! How the held-out customers fare, by how many members hold a record of them.

use serde::{Deserialize, Serialize};

use crate::{Ranking, share};

/// The customers of whom just so many members hold a record. Each share but the first is of these customers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ByHolders {
    pub holders: u8,
    /// Of all held-out customers who are still on the roster.
    pub share: f64,
    pub default_rate: Option<f64>,
    /// Under the charter's policy and cut-off.
    pub referred: f64,
    pub auc: Option<f64>,
    pub bank_alone_auc: Option<f64>,
}

/// How a customer stands in the candidate's seals.
#[derive(Clone, Copy)]
pub struct Holding {
    pub holders: u8,
    pub is_alerted: bool,
}

pub struct Customer {
    pub holders: u8,
    pub defaulted: Option<bool>,
    pub is_referred: bool,
    pub risk: f64,
    pub bank_alone: Option<f64>,
}

impl ByHolders {
    /// In rising order of holders.
    pub fn of(mut customers: Vec<Customer>) -> Vec<Self> {
        customers.sort_by_key(|customer| customer.holders);
        let measure = |group: &[Customer]| {
            let auc = |risk: fn(&Customer) -> Option<f64>| {
                Ranking::of(group.iter().filter_map(|it| risk(it).zip(it.defaulted)))
                    .map(|ranking| ranking.auc)
            };
            Self {
                holders: group[0].holders,
                share: group.len() as f64 / customers.len() as f64,
                default_rate: share(group.iter().filter_map(|it| it.defaulted)),
                referred: share(group.iter().map(|it| it.is_referred)).unwrap_or_default(),
                auc: auc(|it| Some(it.risk)),
                bank_alone_auc: auc(|it| it.bank_alone),
            }
        };
        customers.chunk_by(|a, b| a.holders == b.holders).map(measure).collect()
    }
}

#[test]
fn each_count_of_holders_is_measured_by_itself() {
    let customer = |(holders, defaulted, risk)| Customer {
        holders,
        defaulted,
        is_referred: risk > 0.5,
        risk,
        bank_alone: Some(1.0 - risk),
    };
    let customers = [(3, Some(true), 0.9), (1, None, 0.7), (3, Some(false), 0.1), (3, None, 0.2)];
    let [thin, thick] = ByHolders::of(customers.map(customer).into()).try_into().unwrap();
    assert_eq!((thin.holders, thin.share, thin.referred, thin.auc), (1, 0.25, 1.0, None));
    assert_eq!((thick.share, thick.referred, thick.default_rate), (0.75, 1.0 / 3.0, Some(0.5)));
    assert_eq!((thick.auc, thick.bank_alone_auc), (Some(1.0), Some(0.0)));
}
