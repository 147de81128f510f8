use std::collections::HashMap;

use charter::{Charter, Contents, CustomerKey, Fingerprint, Life, Lives};
use cluster::store::{Store, StoreError, unless_lost};

use super::peaks::LifeTag;

/// The life in which each customer on a version's roster was sealed.
pub struct SealedLives {
    returned: HashMap<Fingerprint, (CustomerKey, Life)>,
    of_the_rest: LifeTag,
}

impl SealedLives {
    /// If the file is lost, those who had returned are taken to have begun afresh since.
    pub async fn load(store: &Store, contents: &Contents, charter: &Charter) -> Result<Self, StoreError> {
        let mut lives = Lives::default();
        if let Some(digest) = contents.lives_file() {
            let file = unless_lost(store.load(&bundle::folder(contents.run), digest).await)?;
            lives = file.and_then(|file| Lives::from_bytes(&file).ok()).unwrap_or_default();
        }
        let of_the_rest = match (contents.lives, contents.place(&charter.label_holder)) {
            (None, Some(bank)) => LifeTag::placed_at(contents.positions[bank.index()]),
            _ => LifeTag::of(Life::EMPTY),
        };
        Ok(Self {
            returned: lives.iter().map(|it| (it.0.fingerprint(&contents.salt), it)).collect(),
            of_the_rest,
        })
    }

    pub fn of(&self, customer: Fingerprint) -> LifeTag {
        self.returned(customer).map_or(self.of_the_rest, |(_, life)| LifeTag::of(life))
    }

    /// The customer's key and life, if the version lists them as having been erased before.
    pub fn returned(&self, customer: Fingerprint) -> Option<(CustomerKey, Life)> {
        self.returned.get(&customer).copied()
    }
}
