//! A note in the member's store, by which its trainers tell its embedders whether raw columns may reach a tower.
//!
//! The consent is in the trainers' configuration alone, and a version that was made with it may be served long after it
//! is withdrawn. There is no note until some trainer has lacked the consent. Each node holds on to the newest that it has
//! seen, so a store that is put back or unmounted does not bring a consent back.

use cluster::{
    store::{Store, StoreError},
    wire,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::notes::unix_time;

const NOTE: &str = "consent/raw-columns";

pub const WITHDRAWN: &str = "the served version reads raw columns, and a trainer of this member lacks \
    `consent.raw_columns`; have the bank train on grades, or give every trainer that consent and restart them and the embedders";

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Note {
    /// Above that of every note which its writer had seen.
    number: u64,
    is_withdrawn: bool,
}

#[derive(Default)]
pub struct ConsentNote(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    newest: Note,
    is_damaged: bool,
    /// This trainer has had its say since it started.
    is_stated: bool,
}

impl ConsentNote {
    /// As of the last [`Self::read`]. A damaged note may have said so.
    pub fn is_withdrawn(&self) -> bool {
        let seen = self.0.lock();
        seen.newest.is_withdrawn || seen.is_damaged
    }

    /// Returns whether the store has the newest note.
    pub async fn read(&self, store: &Store) -> Result<bool, StoreError> {
        let stored =
            cluster::store::unless_lost(store.read_json::<Note>(NOTE).await)?.map(Option::unwrap_or_default);
        let mut seen = self.0.lock();
        seen.newest = seen.newest.max(stored.unwrap_or_default());
        seen.is_damaged = stored.is_none();
        Ok(stored == Some(seen.newest))
    }

    /// For a trainer, again and again. It gives its consent only the first time, so one that lacks it has the last word.
    pub async fn state(&self, store: &Store, consents: bool) -> Result<(), StoreError> {
        let is_stored = self.read(store).await?;
        let Seen { newest, is_damaged, is_stated } = *self.0.lock();
        let is_withdrawn = !consents || is_stated && newest.is_withdrawn;
        let mut note = newest;
        if is_withdrawn != newest.is_withdrawn || is_damaged {
            // The time puts it above the notes that a restore has hidden from this trainer.
            note = Note { number: (newest.number + 1).max(unix_time().as_millis() as u64), is_withdrawn };
        }
        if note != newest || !is_stored {
            store.put(NOTE, wire::json(&note)).await?;
        }
        *self.0.lock() = Seen { newest: note, is_damaged: false, is_stated: true };
        Ok(())
    }
}

#[tokio::test]
async fn a_withdrawal_outlasts_a_standby_a_restore_and_damage_and_ends_with_a_new_consent() {
    let folder = tempfile::tempdir().unwrap();
    let open = |name| Store::open(&cluster::store::StoreConfig::folder(&folder.path().join(name))).unwrap();
    let [store, restored] = ["store", "restored"].map(open);
    let [trainer, standby, embedder] = std::array::from_fn(|_| ConsentNote::default());
    let withholds = async |embedder: &ConsentNote, store| {
        embedder.read(store).await.unwrap();
        embedder.is_withdrawn()
    };
    standby.state(&store, true).await.unwrap();
    assert!(!withholds(&embedder, &store).await);
    trainer.state(&store, false).await.unwrap();
    standby.state(&store, true).await.unwrap();
    assert!(withholds(&embedder, &store).await && withholds(&embedder, &restored).await);
    standby.state(&restored, true).await.unwrap();
    assert!(withholds(&ConsentNote::default(), &restored).await);

    store.put(NOTE, "{".into()).await.unwrap();
    assert!(withholds(&ConsentNote::default(), &store).await);
    ConsentNote::default().state(&restored, true).await.unwrap();
    assert!(!withholds(&embedder, &restored).await);
}
