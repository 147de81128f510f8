//! A version's [`Watch`], driven in memory as the sequencer drives it.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use charter::{MemberId, MemberSet, Revision, Row, Version};
use model::{
    Heads,
    alerts::{
        Absent, Alerts, Arrival, Batch, Coverage, Customer, Customers, Fact, History, Journal, LogStep,
        Watch, WatchBuilder, WatchPart, Watched,
    },
};

/// All tests draw on one sequence, so a later batch or version always has a higher number.
pub fn next_number() -> u64 {
    static NUMBERS: AtomicU64 = AtomicU64::new(1);
    NUMBERS.fetch_add(1, Relaxed)
}

pub fn names(members: usize) -> Vec<String> {
    (0..members).map(|it| it.to_string()).collect()
}

/// A roster, in the order of its keys.
pub struct Listed(pub Vec<Customer>);

impl Customers for Listed {
    fn at(&self, row: Row) -> Customer {
        self.0[row.0 as usize]
    }

    fn rows_of(&self, customer: Customer) -> Vec<Row> {
        Vec::from_iter(self.0.binary_search(&customer).ok().map(|at| Row(at as u32)))
    }
}

/// What a run has sealed.
#[derive(Clone)]
pub struct Sealed {
    pub customers: Vec<Customer>,
    pub embeddings: Vec<Vec<u8>>,
    pub alerts: Vec<Alerts>,
    /// The history in the run's own checkpoint, unless that is lost.
    pub own: Option<History>,
    pub towers: u16,
    pub run: u16,
}

impl Sealed {
    /// Takes the latest checkpoint, laid over this roster.
    pub fn watch(
        &self,
        heads: &Heads,
        (history, absent, coverage): (History, Absent, Coverage),
        version: Version,
        [is_rollback, is_blind]: [bool; 2],
    ) -> Watch {
        let (members, rows) = (self.embeddings.len(), self.customers.len());
        let alerts = Vec::from_iter(self.alerts.iter().flat_map(|it| it.to_bytes(heads.layout())));
        let mut part = WatchPart::new(heads, &self.embeddings, &alerts, history, self.own.as_ref());
        let boundary = |(member, all): (MemberId, &Vec<u8>)| {
            let width = all.len() / rows;
            heads.boundary(member, rows, |row| all[row * width..][..width].into(), 2)
        };
        let watched = Watched {
            version,
            members: names(members),
            towers: vec![self.towers; members],
            boundaries: heads.layout().members().iter().zip(&self.embeddings).map(boundary).collect(),
            boundary_number: self.run,
            customers: Arc::new(Listed(self.customers.clone())),
            is_rollback,
            is_blind,
        };
        let table = std::mem::take(&mut part.table).into();
        WatchBuilder::new(members, rows).and(part).finish(heads.clone(), watched, table, (absent, coverage))
    }
}

/// Writes one entry, after which these members are `behind`. Its facts pass through their stored form.
pub fn write(
    (watch, journal): (&mut Watch, &mut Journal),
    (member, arrivals): (MemberId, &[Arrival]),
    behind: MemberSet,
    logs: impl FnOnce(MemberSet) -> Vec<LogStep>,
) {
    watch.receive(member, arrivals, true);
    let logs = logs(watch.note_progress(behind, MemberSet::EMPTY));
    let (batch, _) = watch.write(Revision(next_number()), logs, |batch| batch.id(<_>::default()));
    let mut file = Vec::new();
    batch.facts.iter().for_each(|fact| fact.write(&mut file));
    assert_eq!(Fact::read_all(&file).as_ref(), Some(&batch.facts));
    assert!(!watch.has_work(), "judging the same rows again gives more facts");
    keep(journal, batch);
}

pub fn keep(journal: &mut Journal, batch: Batch) {
    journal.insert(batch.id(<_>::default()), batch.into());
}

pub fn merge(journal: &mut Journal, other: &Journal) {
    other.iter().for_each(|(&id, batch)| _ = journal.insert(id, batch.clone()));
}
