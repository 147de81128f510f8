//! Maps a roster's rows to the alerts' [`Customer`]s: a stable key, and a life that each erasure begins anew.

use std::{
    collections::{BTreeMap, HashMap},
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use charter::{Charter, Contents, CustomerKey, Fingerprint, Life, Lives, Row};
use cluster::store::{Store, StoreError, unless_lost};
use data::Roster;
use model::alerts::{Customer, Customers};
use parking_lot::Mutex;

use crate::overlay::erasures::Erasures;

/// Set in every [`life_tag`]. Release 4 knew no lives, and stored a position in the bank's log without it.
pub(super) const IS_LIFE: u64 = 1 << 63;

pub fn life_tag(life: Life) -> u64 {
    u64::from_le_bytes(life.0.as_chunks().0[0]) | IS_LIFE
}

pub fn customer(fingerprint: Fingerprint, life: Life) -> Customer {
    Customer { stable: fingerprint.stable(), life: life_tag(life) }
}

pub struct RosterCustomers {
    pub roster: Roster,
    /// The lives of the customers who had been erased, and had come back, before this roster was sealed.
    returned: HashMap<Fingerprint, Life>,
    /// Set if the version's list of lives is lost or was never stored. Lives then follow from the register of erasures,
    /// and from the position in the bank's log that its table had reached.
    unlisted: Option<(u64, LivesByPosition)>,
}

impl RosterCustomers {
    pub fn new(roster: Roster, lives: &Lives) -> Self {
        let returned = lives.iter().map(|(key, life)| (key.fingerprint(&roster.salt()), life)).collect();
        Self { roster, returned, unlisted: None }
    }

    /// Loads a version's customers. If its list of lives is lost, they follow from the register of erasures.
    pub async fn load(
        (store, charter, erasures): (&Store, &Charter, &Arc<Erasures>),
        contents: &Contents,
        roster: Roster,
    ) -> Result<Self, StoreError> {
        let mut lives = contents.lives.map(|_| Lives::default());
        if let Some(digest) = contents.lives_file() {
            let file = unless_lost(store.load(&bundle::folder(contents.run), digest).await)?;
            lives = file.and_then(|file| Lives::from_bytes(&file).ok());
        }
        let bank = contents.place(&charter.label_holder).filter(|_| lives.is_none());
        let unlisted = bank.map(|it| (contents.positions[it.index()], LivesByPosition::new(erasures)));
        Ok(Self { unlisted, ..Self::new(roster, &lives.unwrap_or_default()) })
    }

    pub fn among(&self, rows: Range<usize>) -> Vec<Customer> {
        rows.map(|row| self.at(Row(row as u32))).collect()
    }

    /// The stable keys that a shard answers for. Those of all shards cover every key, on the roster or not.
    pub fn keys(&self, shard: &Range<usize>) -> RangeInclusive<u64> {
        let stable = |row: usize| self.roster.fingerprints().get(row).map(Fingerprint::stable);
        let last = stable(shard.end).map_or(u64::MAX, |next| next.saturating_sub(1));
        let first = if shard.start == 0 { 0 } else { stable(shard.start).unwrap_or(u64::MAX) };
        first..=last.max(stable(shard.end.saturating_sub(1)).unwrap_or(0))
    }

    pub fn rows_within(&self, keys: &RangeInclusive<u64>) -> Range<usize> {
        let all = self.roster.fingerprints();
        all.partition_point(|it| it.stable() < *keys.start())
            ..all.partition_point(|it| it.stable() <= *keys.end())
    }
}

impl Customers for RosterCustomers {
    fn at(&self, row: Row) -> Customer {
        let fingerprint = self.roster.fingerprint(row);
        match &self.unlisted {
            Some((position, lives)) => lives.customer(fingerprint.stable(), *position),
            None => customer(fingerprint, self.returned.get(&fingerprint).copied().unwrap_or(Life::EMPTY)),
        }
    }

    fn rows_of(&self, customer: Customer) -> Vec<Row> {
        self.roster.rows_with(customer.stable).filter(|&row| self.at(row) == customer).collect()
    }
}

type Erased = BTreeMap<u64, (CustomerKey, Life)>;

/// Tells the life that a customer had when the bank's log had come to some position.
pub(super) struct LivesByPosition {
    erasures: Arc<Erasures>,
    /// A cache of the register of erasures: its size when it was read, and its customers by stable key.
    erased: Mutex<(usize, Erased)>,
}

impl LivesByPosition {
    pub fn new(erasures: &Arc<Erasures>) -> Self {
        Self { erasures: erasures.clone(), erased: Mutex::default() }
    }

    /// The customer with this stable key, in the life that they had at this position. This blocks.
    pub fn customer(&self, stable: u64, position: u64) -> Customer {
        let (count, mut erased) = (self.erasures.count(), self.erased.lock());
        if erased.0 != count {
            *erased = (count, self.erasures.lives());
        }
        let life = erased.1.get(&stable).map_or(Life::EMPTY, |(key, _)| self.erasures.life_at(key, position));
        Customer { stable, life: life_tag(life) }
    }
}
