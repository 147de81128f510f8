//! A note in the member's store, by which its trainers tell its embedders whether raw columns may reach a tower.
//!
//! The consent is in the trainers' configuration alone, and a version that was made with it may be served long after it
//! is withdrawn. There is no note until some trainer has lacked the consent. Each node holds on to the newest that it has
//! seen, on its disk too, so a store that is put back or unmounted does not bring a consent back. Trainers also leave it
//! with the bank, which shows it to an embedder with each question, in case that one has lost its disk as well.
//!
//! The note names the trainers that have withdrawn, and only one of those can begin to end the withdrawal. It cannot know
//! whether the others still exist, so it asks them, and the withdrawal ends if none of them repeats it.

use std::{collections::BTreeSet, convert::Infallible};

use charter::{PublicKey, Secret, SignedConsent};
use cluster::{
    Node, Remembered,
    store::{Store, StoreError},
    wire,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::notes::unix_time;

const NOTE: &str = "consent/raw-columns";

pub const WITHDRAWN: &str = "the served version reads raw columns, and a trainer of this member lacks \
    `consent.raw_columns`; have the bank train on grades, or give every trainer that consent and restart them and the embedders. \
    If the trainer that lacked it is gone, start another without it, and then with it";

/// For so many of a trainer's statements, those that were asked may still repeat their withdrawal.
const ROUNDS_TO_OBJECT: u32 = 3;

/// So many of each list's addresses always fit a [`SignedConsent`].
const ADDRESSES_FOR_THE_BANK: usize = 3;

/// Trainers go by their advertised addresses, since two may have one name.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Note {
    /// Above that of every note which its writer had seen.
    number: u64,
    withdrawn_by: BTreeSet<String>,
    /// They had withdrawn, and have said nothing since another trainer consented anew.
    asked: BTreeSet<String>,
}

impl Note {
    fn is_withdrawal(&self) -> bool {
        !self.withdrawn_by.is_empty() || !self.asked.is_empty()
    }
}

#[derive(Default)]
pub struct ConsentNote {
    seen: Mutex<Seen>,
    on_disk: Option<Remembered<Note>>,
}

#[derive(Clone, Default)]
struct Seen {
    newest: Note,
    is_damaged: bool,
    /// How many of this trainer's statements have left that note as it was.
    rounds: u32,
}

impl ConsentNote {
    /// Begins from the newest note that this node has ever seen.
    pub fn of(node: &Node) -> Self {
        let on_disk = Remembered::in_file(node, "consent.json");
        Self { seen: Seen { newest: on_disk.get(), ..Seen::default() }.into(), on_disk: Some(on_disk) }
    }

    /// Writes each newer note to the node's disk.
    pub async fn keep(&self) -> Infallible {
        match &self.on_disk {
            Some(on_disk) => on_disk.keep().await,
            None => std::future::pending().await,
        }
    }

    fn remember(&self, newest: &Note) {
        self.on_disk.iter().for_each(|it| it.modify(|kept| kept.clone_from(newest)));
    }

    /// As of the last [`Self::read`]. A damaged note may have said so.
    pub fn is_withdrawn(&self) -> bool {
        let Seen { newest, is_damaged, .. } = &*self.seen.lock();
        newest.is_withdrawal() || *is_damaged
    }

    pub fn has_returned(&self) -> bool {
        !self.is_withdrawn() && self.seen.lock().newest.number > 0
    }

    /// The newest note, for the bank to keep. There is none unless the consent was once withdrawn.
    pub fn signed(&self, secret: &Secret) -> Option<SignedConsent> {
        let Note { number, withdrawn_by, asked } = self.seen.lock().newest.clone();
        let [withdrawn_by, asked] =
            [withdrawn_by, asked].map(|it| it.into_iter().take(ADDRESSES_FOR_THE_BANK).collect());
        let note = serde_json::json!(Note { number, withdrawn_by, asked }).to_string();
        (number > 0).then(|| SignedConsent::sign(number, note, secret))
    }

    /// Takes in the note that the bank has kept, if it is a withdrawal and the member with this `key` has signed it.
    pub fn heed(&self, kept: &SignedConsent, key: &PublicKey) {
        let mut seen = self.seen.lock();
        if kept.number > seen.newest.number
            && let Some(newer) =
                kept.note_by(key).and_then(|it| serde_json::from_str(it).ok()).filter(Note::is_withdrawal)
        {
            self.remember(&newer);
            seen.newest = newer;
        }
    }

    /// For an embedder that has found the store's note to be older. Its peers may not know of the withdrawal, and a trainer
    /// can end only one that it sees. A consent is never put back, since it might replace a withdrawal that has just come.
    pub async fn put_back_a_withdrawal(&self, store: &Store) -> Result<(), StoreError> {
        let Seen { newest, is_damaged, .. } = self.seen.lock().clone();
        if newest.is_withdrawal() && !is_damaged {
            store.put(NOTE, wire::json(&newest)).await
        } else {
            Ok(())
        }
    }

    /// Returns whether the store has the newest note.
    pub async fn read(&self, store: &Store) -> Result<bool, StoreError> {
        let stored =
            cluster::store::unless_lost(store.read_json::<Note>(NOTE).await)?.map(Option::unwrap_or_default);
        let mut seen = self.seen.lock();
        if let Some(newer) = stored.as_ref().filter(|&it| *it > seen.newest) {
            *seen = Seen { newest: newer.clone(), ..Seen::default() };
            self.remember(newer);
        }
        seen.is_damaged = stored.is_none();
        Ok(stored.as_ref() == Some(&seen.newest))
    }

    /// Whether the store already has all that this trainer would [state](Self::state).
    pub async fn is_stated(&self, store: &Store, trainer: &str, consents: bool) -> Result<bool, StoreError> {
        let is_stored = self.read(store).await?;
        let Note { withdrawn_by, asked, .. } = &self.seen.lock().newest;
        Ok(is_stored && asked.is_empty() && withdrawn_by.contains(trainer) != consents)
    }

    /// For a trainer, again and again.
    pub async fn state(&self, store: &Store, trainer: &str, consents: bool) -> Result<(), StoreError> {
        let is_stored = self.read(store).await?;
        let Seen { newest, is_damaged, mut rounds } = self.seen.lock().clone();
        let mut note = newest.clone();
        note.asked.remove(trainer);
        if !consents {
            note.withdrawn_by.insert(trainer.into());
        } else if note.withdrawn_by.remove(trainer) {
            note.asked.append(&mut note.withdrawn_by);
        } else if is_damaged {
            note.asked.insert("whoever the damaged note named".into());
        } else if rounds >= ROUNDS_TO_OBJECT {
            note.asked.clear();
        }
        rounds = rounds.saturating_add(1);
        if note != newest {
            // The time puts it above the notes that a restore has hidden from this trainer.
            note.number = (newest.number + 1).max(unix_time().as_millis() as u64);
            rounds = 0;
        }
        if note != newest || !is_stored {
            store.put(NOTE, wire::json(&note)).await?;
        }
        self.remember(&note);
        *self.seen.lock() = Seen { newest: note, is_damaged: false, rounds };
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
    standby.state(&store, "standby", true).await.unwrap();
    assert!(!withholds(&embedder, &store).await);
    trainer.state(&store, "trainer", false).await.unwrap();
    standby.state(&store, "standby", true).await.unwrap();
    assert!(withholds(&embedder, &store).await && withholds(&embedder, &restored).await);
    standby.state(&restored, "standby", true).await.unwrap();
    assert!(withholds(&ConsentNote::default(), &restored).await);

    store.put(NOTE, "{".into()).await.unwrap();
    assert!(withholds(&ConsentNote::default(), &store).await);
    ConsentNote::default().state(&restored, "trainer", true).await.unwrap();
    assert!(!withholds(&embedder, &restored).await);
}

#[tokio::test]
async fn a_new_consent_overrules_a_trainer_that_is_gone_but_none_that_runs() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
    let [first, second, standby] = std::array::from_fn(|_| ConsentNote::default());
    first.state(&store, "first", false).await.unwrap();
    for _ in 0..3 * ROUNDS_TO_OBJECT {
        second.state(&store, "second", false).await.unwrap();
        first.state(&store, "first", true).await.unwrap();
        assert!(first.is_withdrawn());
    }
    for _ in 0..3 * ROUNDS_TO_OBJECT {
        standby.state(&store, "standby", true).await.unwrap();
        assert!(standby.is_withdrawn(), "silence alone has ended it");
    }
    first.state(&store, "first", false).await.unwrap();
    for _ in 0..ROUNDS_TO_OBJECT + 2 {
        assert!(first.is_withdrawn());
        first.state(&store, "first", true).await.unwrap();
    }
    assert!(first.has_returned());
}

#[tokio::test]
async fn a_trainer_with_an_empty_disk_ends_its_withdrawal_after_a_restore() {
    let stays_withdrawn = async |keeps_its_disk: bool| {
        let folder = tempfile::tempdir().unwrap();
        let open =
            |name| Store::open(&cluster::store::StoreConfig::folder(&folder.path().join(name))).unwrap();
        let [store, restored] = ["store", "restored"].map(open);
        let [trainer, embedder] = std::array::from_fn(|_| ConsentNote::default());
        trainer.state(&store, "trainer", false).await.unwrap();
        embedder.read(&store).await.unwrap();
        assert!(embedder.is_withdrawn());
        let trainer = if keeps_its_disk { trainer } else { ConsentNote::default() };
        for _ in 0..3 * ROUNDS_TO_OBJECT {
            trainer.state(&restored, "trainer", true).await.unwrap();
            if !embedder.read(&restored).await.unwrap() {
                embedder.put_back_a_withdrawal(&restored).await.unwrap();
            }
        }
        embedder.is_withdrawn()
    };
    assert!(!stays_withdrawn(true).await);
    assert!(!stays_withdrawn(false).await, "the new consent ends nothing");
}

#[tokio::test]
async fn the_bank_can_show_a_withdrawal_but_can_neither_end_nor_forge_one() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
    let own = Secret::new([1; 32]);
    let (banks, key) = (own.derive("another"), PublicKey::of(&own));
    let [trainer, embedder] = std::array::from_fn(|_| ConsentNote::default());
    let state = async |number: u8, consents| {
        trainer.state(&store, &format!("{number:0255}"), consents).await.unwrap();
        SignedConsent::later(trainer.signed(&own).as_ref(), None)
    };
    assert_eq!(state(0, true).await, None);
    state(0, false).await;
    let consent = state(0, true).await.unwrap();
    for number in 0..16 {
        embedder.heed(&state(number, false).await.expect("the bank keeps it"), &key);
    }
    embedder.heed(&consent, &key);
    assert!(embedder.is_withdrawn());

    let (consenting, mut renumbered) = (ConsentNote::default(), trainer.signed(&own).unwrap());
    renumbered.number += 1;
    for forged in [trainer.signed(&banks).unwrap(), renumbered] {
        consenting.heed(&forged, &key);
        assert!(!consenting.is_withdrawn());
    }
}
