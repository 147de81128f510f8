//! What the coordinator has told this embedder of the versions that it asks about.

use std::sync::Arc;

use anyhow::Result;
use bundle::changes::MAX_ROWS;
use bytes::Bytes;
use charter::{Cursor, CursorSet, Digest, LogCursor, SignedVersion, Version};
use cluster::wire;
use tokio::{
    sync::{Mutex, OwnedMutexGuard},
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use updates::{ReadAhead, version_table::VersionTable};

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
    roster_checksum: u64,
    roster_changes: Bytes,
}

/// The versions that the coordinator asks about. Its lock is held while a question on the active one is answered.
#[derive(Default)]
pub struct Told {
    /// The first version in the latest question that was not about a backlog. That is the active one, if it was asked
    /// about.
    first: Option<Followed>,
    /// The next version. It has a lock of its own, which is taken after the other, so that its backlog holds up no fresh row.
    next: Arc<Mutex<Option<Followed>>>,
    is_rolling_out: bool,
    asked_at: Option<Instant>,
    times_asked: u64,
}

/// Which versions a call is about.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    /// The only version that is wanted.
    One,
    Both,
    /// The active version alone, while the next one's backlog has calls of its own.
    Active,
    Backlog,
}

/// The right to answer for the versions of one call.
pub struct Turn {
    told: Option<OwnedMutexGuard<Told>>,
    next: Option<OwnedMutexGuard<Option<Followed>>>,
}

pub struct Followed {
    pub(super) version: Version,
    pub signed: SignedVersion,
    pub(super) since: Cursor,
    asked_at: Instant,
    pub roster_changes: RosterChanges,
    /// Whether the latest question has shown those to be the coordinator's.
    pub(super) is_confirmed: bool,
    /// How much of the log has been served, under any version.
    pub(super) floor: CursorSet,
    /// How far the log had come when the previous question was answered.
    pub(super) offered: LogCursor,
    /// At the bank, the register's digest when all its erasures were last seen to have ended their places in this
    /// version.
    pub(super) vetted: Option<Digest>,
    /// The version's load, which goes on between questions only while they name it, so that loads cannot pile up.
    pub(super) loading: Option<Loading>,
    pub(super) ahead: ReadAhead,
    /// The index's [sheddings](updates::Index::sheddings) when the log was last seen to have all that this version needs.
    pub(super) whole_at: Option<u64>,
}

impl Question {
    pub fn parse(wanted: wire::ChangesWanted) -> Result<Self, Status> {
        Ok(Self {
            version: Version(wanted.version),
            signed: (&wanted.signed.unwrap_or_default()).try_into()?,
            since: wanted.since.unwrap_or_default().try_into()?,
            floor: wire::cursor_set(&wanted.floor)?,
            first_roster_change: wanted.first_roster_change as usize,
            roster_checksum: wanted.roster_checksum,
            roster_changes: wanted.roster_changes,
        })
    }
}

impl Told {
    /// The active version, if the coordinator is asking this embedder, and has sent it the roster changes.
    pub fn active(&self) -> Option<&Followed> {
        let is_asked = self.asked_at.is_some_and(|at| at.elapsed() < timers::ASKED_WITHIN);
        self.first.as_ref().filter(|it| is_asked && it.roster_changes.len() as u64 >= it.since.roster_changes)
    }

    /// A version that has been active since this call began, or none if the coordinator has stopped asking.
    ///
    /// A switch may just have ended, and the next question may have been written before that. The one after it was not.
    pub async fn active_now(told: &Mutex<Self>) -> Option<SignedVersion> {
        let before = told.lock().await.times_asked;
        loop {
            let told = told.lock().await;
            let active = told.active()?;
            if !told.is_rolling_out || told.times_asked >= before + 2 {
                return Some(active.signed.clone());
            }
            drop(told);
            sleep(timers::SWITCH_POLL).await;
        }
    }
}

impl Scope {
    pub fn of(request: &wire::ChangesRequest) -> Result<Self, Status> {
        match (request.versions.len(), request.is_for_backlog, request.leaves_out_backlog) {
            (0 | 1, false, false) => Ok(Self::One),
            (2, false, false) => Ok(Self::Both),
            (1, false, true) => Ok(Self::Active),
            (1, true, false) => Ok(Self::Backlog),
            _ => {
                Err(Status::invalid_argument("while a backlog has its own calls, each is about one version"))
            }
        }
    }
}

impl Turn {
    /// Takes the locks for a call of this scope. A call about the backlog first lets the active version's reply end.
    pub async fn wait(told: &Arc<Mutex<Told>>, scope: Scope) -> Self {
        let told = told.clone().lock_owned().await;
        let next = told.next.clone();
        let told = (scope != Scope::Backlog).then_some(told);
        let next = if scope == Scope::Active { None } else { Some(next.lock_owned().await) };
        Self { told, next }
    }

    /// The versions of this turn, the active one first.
    pub fn versions(&mut self) -> impl Iterator<Item = &mut Followed> {
        self.told.iter_mut().flat_map(|it| &mut it.first).chain(self.next.iter_mut().flat_map(|it| &mut **it))
    }

    /// Whether the questions that came at `asked_at` are still the latest.
    pub fn is_for(&mut self, asked_at: Instant) -> bool {
        self.told.as_ref().is_none_or(|it| it.asked_at == Some(asked_at))
            && self.versions().all(|it| it.asked_at == asked_at)
    }

    pub fn take_in(
        &mut self,
        questions: Vec<Question>,
        scope: Scope,
        asked_at: Instant,
        head: &LogCursor,
    ) -> Result<(), Status> {
        let first = self.told.as_deref_mut().map(|told| {
            (told.asked_at, told.times_asked) = (Some(asked_at), told.times_asked + 1);
            told.is_rolling_out = scope != Scope::One;
            &mut told.first
        });
        let mut slots = Vec::from_iter(first.into_iter().chain(self.next.as_deref_mut()));
        let mut before = Vec::from_iter(slots.iter_mut().filter_map(|slot| slot.take()));
        for (slot, question) in slots.into_iter().zip(questions) {
            let Question {
                version,
                signed,
                since,
                floor,
                first_roster_change: first,
                roster_checksum,
                roster_changes,
            } = question;
            let known = before.iter().position(|it| (it.version, &it.signed) == (version, &signed));
            let mut followed = known.map(|at| before.swap_remove(at)).unwrap_or_else(|| Followed {
                version,
                signed,
                since: Cursor::default(),
                asked_at,
                roster_changes: RosterChanges::default(),
                is_confirmed: false,
                floor: CursorSet::default(),
                offered: head.clone(),
                vetted: None,
                loading: None,
                ahead: ReadAhead::default(),
                whole_at: None,
            });
            followed.is_confirmed = followed.roster_changes.keep_first(first, roster_checksum);
            if followed.is_confirmed {
                let changes = wire::RosterChange::parse_list(roster_changes, MAX_ROWS)?;
                changes
                    .iter()
                    .take(MAX_ROSTER_CHANGES - first)
                    .for_each(|it| followed.roster_changes.push(it));
            }
            // A cursor that has gone back means that the version's updates are being collected anew.
            followed.vetted.take_if(|_| !since.covers(&followed.since));
            *slot = Some(Followed { since, floor, asked_at, ..followed });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    async fn ask(told: &Arc<Mutex<Told>>, scope: Scope, versions: &[u64]) -> Turn {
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
            roster_checksum: 0,
            roster_changes: Bytes::new(),
        };
        let mut turn = Turn::wait(told, scope).await;
        turn.take_in(versions.iter().map(question).collect(), scope, Instant::now(), &LogCursor::default())
            .unwrap();
        turn
    }

    /// The version that a caller gets who comes just after the first of these questions, which are 2.5 s apart.
    async fn active_among(questions: &[&[u64]]) -> Option<u64> {
        let told = Arc::default();
        let coordinator = async {
            for versions in questions {
                ask(&told, if versions.len() == 1 { Scope::One } else { Scope::Both }, versions).await;
                sleep(Duration::from_millis(2500)).await;
            }
        };
        tokio::join!(biased; coordinator, Told::active_now(&told)).1.map(|it| it.version.0)
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_holds_up_no_question_about_the_active_version_and_is_remembered_after_the_switch() {
        let (told, mark) = (Arc::default(), Some(Digest::of(b"vetted")));
        let mut backlog = ask(&told, Scope::Backlog, &[2]).await;
        backlog.versions().for_each(|it| it.vetted = mark);
        let active = tokio::time::timeout(Duration::from_secs(1), ask(&told, Scope::Active, &[1])).await;
        assert!(active.expect("it has waited for the backlog").versions().map(|it| it.version.0).eq([1]));
        assert!(Told::active_now(&told).await.is_none(), "a switch may have ended");
        drop(backlog);
        assert!(ask(&told, Scope::Both, &[1, 2]).await.versions().map(|it| it.vetted).eq([None, mark]));
        assert!(ask(&told, Scope::One, &[2]).await.versions().map(|it| it.vetted).eq([mark]));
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
