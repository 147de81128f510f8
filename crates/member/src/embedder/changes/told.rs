//! What the coordinator has told this embedder of the versions that it asks about.

use std::sync::Arc;

use anyhow::Result;
use bundle::changes::MAX_ROWS;
use bytes::Bytes;
use charter::{Cursor, CursorSet, Digest, LogCursor, SignedVersion, Version};
use cluster::wire;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use updates::version_table::VersionTable;

use super::roster_changes::{MAX_ROSTER_CHANGES, RosterChanges};
use crate::{embedder::sealed::Sealed, timers};

type Loading = AbortOnDropHandle<Result<(Arc<Sealed>, Arc<VersionTable>)>>;

/// A [`wire::ChangesWanted`]. The roster changes are parsed later, on a thread that no ping needs.
pub struct Question {
    version: Version,
    pub signed: SignedVersion,
    pub since: Cursor,
    pub floor: CursorSet,
    first_roster_change: usize,
    roster_changes: Bytes,
}

#[derive(Default)]
pub struct Told {
    /// The versions of the latest question, the active one first.
    pub(super) versions: Vec<Followed>,
    pub(super) asked_at: Option<Instant>,
    times_asked: u64,
}

pub struct Followed {
    pub(super) version: Version,
    pub signed: SignedVersion,
    pub(super) since: Cursor,
    pub roster_changes: RosterChanges,
    /// All of the log that any active version has had.
    pub(super) floor: CursorSet,
    /// The whole log when the previous question was answered.
    pub(super) offered: LogCursor,
    /// At the bank, the digest of a register whose erasures have all ended their customers' places in this version.
    pub(super) vetted: Option<Digest>,
    /// The load carries on between questions, but only while they name this version, so that loads cannot pile up.
    pub(super) loading: Option<Loading>,
}

impl Question {
    pub fn parse(wanted: wire::ChangesWanted) -> Result<Self, Status> {
        Ok(Self {
            version: Version(wanted.version),
            signed: (&wanted.signed.unwrap_or_default()).try_into()?,
            since: wanted.since.unwrap_or_default().try_into()?,
            floor: wire::cursor_set(&wanted.floor)?,
            first_roster_change: wanted.first_roster_change as usize,
            roster_changes: wanted.roster_changes,
        })
    }
}

impl Told {
    /// The active version, if the coordinator is asking this embedder, and has sent it the roster changes.
    pub fn active(&self) -> Option<&Followed> {
        let is_asked = self.asked_at.is_some_and(|at| at.elapsed() < timers::ASKED_WITHIN);
        self.versions
            .first()
            .filter(|it| is_asked && it.roster_changes.len() as u64 >= it.since.roster_changes)
    }

    /// A version that has been active since this call began, or none if the coordinator has stopped asking.
    ///
    /// A switch may just have ended, and the next question may have been written before that. The one after it was not.
    pub async fn active_now(told: &Mutex<Self>) -> Option<SignedVersion> {
        let before = told.lock().await.times_asked;
        loop {
            let told = told.lock().await;
            let active = told.active()?;
            if told.versions.len() == 1 || told.times_asked >= before + 2 {
                return Some(active.signed.clone());
            }
            drop(told);
            sleep(timers::SWITCH_POLL).await;
        }
    }

    pub(super) fn take_in(
        &mut self,
        questions: Vec<Question>,
        asked_at: Instant,
        head: &LogCursor,
    ) -> Result<(), Status> {
        (self.asked_at, self.times_asked) = (Some(asked_at), self.times_asked + 1);
        let mut before = std::mem::take(&mut self.versions);
        for Question { version, signed, since, floor, first_roster_change: first, roster_changes } in
            questions
        {
            let known = before.iter().position(|it| (it.version, &it.signed) == (version, &signed));
            let mut followed = known.map(|at| before.swap_remove(at)).unwrap_or_else(|| Followed {
                version,
                signed,
                since: Cursor::default(),
                roster_changes: RosterChanges::default(),
                floor: CursorSet::default(),
                offered: head.clone(),
                vetted: None,
                loading: None,
            });
            if first <= followed.roster_changes.len() {
                followed.roster_changes.truncate(first);
                let changes = wire::RosterChange::parse_list(roster_changes, MAX_ROWS)?;
                changes
                    .iter()
                    .take(MAX_ROSTER_CHANGES - first)
                    .for_each(|it| followed.roster_changes.push(it));
            }
            // The version's updates are being collected anew.
            followed.vetted.take_if(|_| !since.covers(&followed.since));
            (followed.since, followed.floor) = (since, floor);
            self.versions.push(followed);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The version that a caller gets who comes just after the first of these questions, which are 2.5 s apart.
    async fn active_among(questions: &[&[u64]]) -> Option<u64> {
        let told = Mutex::new(Told::default());
        let question = |&number: &u64| Question {
            version: Version(number),
            signed: SignedVersion {
                version: Version(number),
                manifest: Digest::default(),
                signature: charter::Signature([0; 64]),
            },
            since: Cursor::default(),
            floor: CursorSet::default(),
            first_roster_change: 0,
            roster_changes: Bytes::new(),
        };
        let coordinator = async {
            for versions in questions {
                let asked = versions.iter().map(question).collect();
                told.lock().await.take_in(asked, Instant::now(), &LogCursor::default()).unwrap();
                sleep(Duration::from_millis(2500)).await;
            }
        };
        tokio::join!(biased; coordinator, Told::active_now(&told)).1.map(|it| it.version.0)
    }

    #[tokio::test(start_paused = true)]
    async fn a_version_that_a_switch_may_have_replaced_is_not_called_active() {
        assert_eq!(active_among(&[&[1, 2], &[2]]).await, Some(2));
        assert_eq!(active_among(&[&[1, 2], &[1, 2], &[2]]).await, Some(2));
        assert_eq!(active_among(&[&[1, 2]]).await, None);
        assert_eq!(active_among(&[&[1, 2], &[1, 2], &[1, 2]]).await, Some(1));
        assert_eq!(active_among(&[&[1]]).await, Some(1));
    }
}
