use std::collections::{BTreeMap, HashMap};

use charter::{Charter, Contents, CustomerKey, Fingerprint, Life, Lives};
use cluster::store::{Store, StoreError, unless_lost};
use parking_lot::Mutex;

use super::{erasures::Erasures, peaks::LifeTag};

type Erased = BTreeMap<u64, (CustomerKey, Life)>;

/// The life in which each customer on a version's roster was sealed.
pub struct SealedLives {
    returned: HashMap<Fingerprint, (CustomerKey, Life)>,
    of_the_rest: LifeTag,
    /// The position of the bank's table, if the version is from a release that listed no lives.
    unlisted_at: Option<u64>,
    /// For such a version, the size of the register, and its customers by their stable keys.
    erased: Mutex<(usize, Erased)>,
}

impl SealedLives {
    /// If the file is lost, those who had returned are taken to have begun afresh since.
    pub async fn load(store: &Store, contents: &Contents, charter: &Charter) -> Result<Self, StoreError> {
        let mut lives = Lives::default();
        if let Some(digest) = contents.lives_file() {
            let file = unless_lost(store.load(&bundle::folder(contents.run), digest).await)?;
            lives = file.and_then(|file| Lives::from_bytes(&file).ok()).unwrap_or_default();
        }
        let bank = contents.place(&charter.label_holder).filter(|_| contents.lives.is_none());
        let unlisted_at = bank.map(|it| contents.positions[it.index()]);
        Ok(Self {
            returned: lives.iter().map(|it| (it.0.fingerprint(&contents.salt), it)).collect(),
            of_the_rest: unlisted_at.map_or(LifeTag::of(Life::EMPTY), LifeTag::placed_at),
            unlisted_at,
            erased: Mutex::default(),
        })
    }

    pub fn of(&self, customer: Fingerprint) -> LifeTag {
        self.returned(customer).map_or(self.of_the_rest, |(_, life)| LifeTag::of(life))
    }

    /// The customer's key and life, if the version lists them as having been erased before.
    pub fn returned(&self, customer: Fingerprint) -> Option<(CustomerKey, Life)> {
        self.returned.get(&customer).copied()
    }

    /// The same by the register, if the version lists nobody. This blocks.
    pub fn unlisted(&self, customer: Fingerprint, erasures: &Erasures) -> Option<(CustomerKey, Life)> {
        let (position, count) = (self.unlisted_at?, erasures.count());
        let mut erased = self.erased.lock();
        if erased.0 != count {
            *erased = (count, erasures.lives_among(|_| true));
        }
        let &(key, _) = erased.1.get(&customer.stable())?;
        Some((key, erasures.life_at(&key, position))).filter(|(_, life)| !life.is_empty())
    }
}
