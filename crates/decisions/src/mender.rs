//! Holds the store to the files that it was [sent](crate::sent), and sends again those that it has lost or damaged.
//!
//! A loss shows in a listing, so each round looks for all of them. Damage shows only in a file's bytes, which are too
//! many for one round. So the rounds take turns at them, and each file is read once more before its copy goes.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use cluster::store::{Store, StoreError};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use crate::{
    file::{self, folder_of},
    joined::Shelf,
    sent::{Kept, Sent},
};

/// The pause between two looks for files that the store has lost.
pub const ROUND_EVERY: Duration = Duration::from_secs(60);
/// One round's turn has about so much.
const TURN_FILES: usize = 512;
const TURN_BYTES: u64 = 128 << 20;
/// A slow store must not keep this node's disk from being cleared, nor its losses from being looked for.
const READING_PATIENCE: Duration = Duration::from_secs(60);
const PARALLEL_FILES: usize = 8;

#[derive(Clone, Copy, PartialEq)]
enum Look {
    AtNames,
    AtBytes,
}

struct Mender<'a> {
    store: &'a Store,
    sent: &'a Sent,
    /// The next turn begins after this name.
    last_read: String,
}

pub(crate) async fn keep_mending(store: &Store, sent: &Sent) -> Infallible {
    let mut mender = Mender { store, sent, last_read: String::new() };
    loop {
        if let Err(error) = mender.round().await {
            tracing::warn!(%error, "cannot see whether the store still has the decisions that it was sent");
        }
        if let Err(error) = store.keep_log_pointer().await {
            tracing::warn!(%error, "cannot see whether the store still says where its decision log is");
        }
        timeout(ROUND_EVERY, sent.until_crowded()).await.ok();
    }
}

impl Mender<'_> {
    async fn round(&mut self) -> Result<(), StoreError> {
        let [kept, mut leaving] = self.sent.sort_out().await?;
        let last_look = patiently(self.until_they_may_go(&leaving)).await;
        if !matches!(last_look, Ok(true)) && !self.store.settling().is_zero() {
            // The earlier rounds have seen the store to have all but the last that it took.
            let newest = kept.iter().chain(&leaving).map(|it| it.age).min().unwrap_or_default();
            leaving.retain(|it| it.age > newest + ROUND_EVERY + self.store.settling());
        }
        for file in &leaving {
            self.sent.delete(&file.name).await;
        }
        self.mend(&kept, Look::AtNames).await?;
        let turn = next_turn(&kept, &mut self.last_read);
        patiently(self.mend(turn, Look::AtBytes)).await.and(last_look).map(drop)
    }

    async fn until_they_may_go(&self, files: &[Kept]) -> Result<(), StoreError> {
        if files.is_empty() {
            return Ok(());
        }
        self.store.until_settled(|| self.mend(files, Look::AtBytes)).await
    }

    /// Sends again the files that the store lacks or has damaged. Returns whether there were any.
    async fn mend(&self, files: &[Kept], look: Look) -> Result<bool, StoreError> {
        let mut has_resent = false;
        for of_one_stream in files.chunk_by(|a, b| folder_of(&a.name) == folder_of(&b.name)) {
            let listed = self.store.list(folder_of(&of_one_stream[0].name)).await?;
            let mut held = BTreeSet::from_iter(listed.iter().cloned());
            // Only those joined files are opened that may have taken the place of one of these.
            let gone = of_one_stream.iter().filter(|it| !held.contains(&it.name));
            let gone = BTreeSet::from_iter(gone.filter_map(|it| Some(file::numbers(&it.name)?.start)));
            let is_wanted = |name: &String| {
                file::joined_numbers(name).is_none_or(|it| gone.iter().any(|first| it.contains(first)))
            };
            let shelf = Shelf::of(self.store, listed.into_iter().filter(is_wanted).collect()).await?;
            held.extend(shelf.names());
            let doubted = of_one_stream.iter().map(|it| (&it.name, held.contains(&it.name)));
            let doubted = doubted.filter(|&(_, is_held)| !is_held || look == Look::AtBytes);
            let mends =
                Vec::from_iter(doubted.map(|(name, is_held)| self.mend_one(name, is_held.then_some(&shelf))));
            let resent: Vec<_> = stream::iter(mends).buffered(PARALLEL_FILES).try_collect().await?;
            has_resent |= resent.contains(&true);
        }
        Ok(has_resent)
    }

    /// A file that the store cannot read counts as damaged. One that this disk cannot read holds up no other.
    async fn mend_one(&self, name: &str, held_on: Option<&Shelf<'_>>) -> Result<bool, StoreError> {
        if let Some(shelf) = held_on
            && matches!(shelf.get(name).await, Ok(Some(_)))
        {
            return Ok(false);
        }
        let Some(file) = self.sent.get(name).await else { return Ok(false) };
        self.store.put(name, file.bytes).await?;
        let harm = if held_on.is_some() { "damaged" } else { "lost" };
        tracing::warn!(name, "the store had {harm} a file of decisions, and has been sent it again");
        Ok(true)
    }
}

/// Returns whether the reading ended in time.
async fn patiently<T>(reading: impl Future<Output = Result<T, StoreError>>) -> Result<bool, StoreError> {
    let Ok(read) = timeout(READING_PATIENCE, reading).await else {
        tracing::warn!("the store is too slow for all of its decisions to be checked for damage");
        return Ok(false);
    };
    read.map(|_| true)
}

/// The files after `last_read`, which moves on, and goes back to the start once it is at the end.
fn next_turn<'a>(files: &'a [Kept], last_read: &mut String) -> &'a [Kept] {
    let (rest, mut bytes) = (&files[files.partition_point(|it| it.name <= *last_read)..], 0);
    let has_room = |file: &&Kept| {
        let before = bytes;
        bytes += file.bytes;
        before < TURN_BYTES
    };
    let (turn, later) = rest.split_at(rest.iter().take(TURN_FILES).take_while(has_room).count());
    *last_read = turn.last().filter(|_| !later.is_empty()).map(|it| it.name.clone()).unwrap_or_default();
    turn
}

#[test]
fn the_turns_come_to_every_file_however_large_and_then_begin_again() {
    let sizes = [2 * TURN_BYTES].into_iter().chain([1; TURN_FILES + 1]);
    let files = Vec::from_iter((0..).zip(sizes).map(|(at, bytes)| Kept {
        name: format!("{at:04}"),
        bytes,
        age: Duration::ZERO,
    }));
    let mut last_read = String::new();
    assert_eq!([(); 4].map(|()| next_turn(&files, &mut last_read).len()), [1, TURN_FILES, 1, 1]);
    assert_eq!(last_read, "0000");
}
