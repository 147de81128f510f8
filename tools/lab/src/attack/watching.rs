//! The alerts' watch over a version that is held in memory.

use std::sync::Arc;

use charter::{MemberSet, Row, Version};
use model::{
    Heads,
    alerts::{Customer, Customers, Examined, History, Journal, Watch, WatchBuilder, WatchPart, Watched},
};

/// A roster of so many customers, whose keys are their rows.
struct Numbered(usize);

pub fn customer(row: Row) -> Customer {
    Customer { stable: row.0.into(), life: 0 }
}

impl Customers for Numbered {
    fn at(&self, row: Row) -> Customer {
        customer(row)
    }

    fn rows_of(&self, customer: Customer) -> Vec<Row> {
        Vec::from_iter((customer.stable < self.0 as u64).then_some(Row(customer.stable as u32)))
    }
}

/// Takes each member's seal and its examination, the `sealed` alerts, and the run's history. No update has come yet.
pub fn watch(
    heads: &Heads,
    (embeddings, examined): (&[Vec<u8>], &[Examined]),
    sealed: &[u8],
    history: &History,
) -> Watch {
    let (members, rows) = (examined.len(), history.rows().len());
    let mut part = WatchPart::new(heads, embeddings, sealed, history.clone(), Some(history));
    let table = std::mem::take(&mut part.table).into();
    let watched = Watched {
        version: Version(1),
        members: (0..members).map(|it| it.to_string()).collect(),
        towers: vec![0; members],
        boundaries: examined.iter().map(|it| it.boundary().clone()).collect(),
        boundary_number: 1,
        customers: Arc::new(Numbered(rows)),
        is_rollback: false,
        is_blind: false,
    };
    let mut watch =
        WatchBuilder::new(members, rows).and(part).finish(heads.clone(), watched, table, <_>::default());
    watch.follow(&Journal::default(), None);
    watch.note_progress(MemberSet::EMPTY, MemberSet::EMPTY);
    watch
}
