//! The coordinator's one question: what has changed, under this version, since this cursor? A switch, a
//! rollback, a failover and an empty disk are all that question asked again, so no answer is remembered.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bundle::changes::{Changes, MAX_ROWS, PositionsBefore, WITHHELD};
use charter::{Cursor, CustomerKey, ErasedAfter, Role, RosterChange, Row, SignedVersion, Version};
use cluster::{on_own_thread, store::StoreError, wire};
use data::{MISSING, Roster};
use tokio::{
    sync::OwnedMutexGuard,
    time::{Instant, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use updates::{Entry, Loss, Losses, Renewals, Segment, Sent, WHILE_EXPELLED};

use super::{
    Home,
    roster_changes::{MAX_ROSTER_CHANGES, RosterChanges},
    sealed::Sealed,
};
use crate::waiting::{Absent, Instead, Waiting};

/// How long a question waits for news.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long a question waits for a version to load, or spends reading entries for it. A version that is far behind
/// shares each reply with the one that is served, whose news must not wait for it.
const TURN: Duration = Duration::from_millis(300);
const ASKED_WITHIN: Duration = Duration::from_secs(3);
/// How long a version that is rolling out waits for sweeps. None may come, as when the active version is beyond repair.
const SWEEP_PATIENCE: Duration = Duration::from_secs(60);
/// A reply takes no further entry once it has this many rows, this many bytes of embeddings, or this many entries.
const REPLY_ROWS: usize = 32_768;
const REPLY_BYTES: usize = 1 << 20;
const REPLY_ENTRIES: usize = 512;

/// What the coordinator has told this embedder.
#[derive(Default)]
pub struct Told {
    /// The versions of the latest question, the active one first.
    versions: Vec<Followed>,
    when: Option<Instant>,
    /// Erased customers whose rows may still be in the log, each with a position that came before the erasure.
    pub erased: HashMap<CustomerKey, ErasedAfter>,
}

/// Why a version can never catch up.
#[derive(Debug, thiserror::Error)]
enum Barred {
    #[error(
        "only a table that states `contains_updates = {}` or more has the updates that its store lost; train on one",
        .0.last
    )]
    LeftToTable(Loss),
    #[error(
        "its log has dropped the updates up to position {0}, since its store had lost this version; train anew"
    )]
    Dropped(u64),
    /// Nothing stores a version again once it has been announced.
    #[error("its store has lost this version ({0}); train anew")]
    Lost(String),
    /// The intake prevents this for the served version, but not for an older one.
    #[error(
        "the version has no room for more additions and erasures; bring the bank's table up to date with its \
         customers, and run `refresh`"
    )]
    Full,
}

type Loading = AbortOnDropHandle<Result<(Arc<Sealed>, Roster)>>;

pub struct Followed {
    pub version: Version,
    pub signed: SignedVersion,
    pub since: Cursor,
    pub roster_changes: RosterChanges,
    /// The furthest position that any version has reached.
    floor: u64,
    /// Whether the bank has caught up in the version, and has no more roster changes to relay.
    pub is_settled: bool,
    /// The head of the log when the previous question was answered.
    offered: u64,
    /// Set once everyone whom the bank erased before the cursor is off this roster, to [`Losses::mending`] by then.
    vetted_at: Option<(u64, u64)>,
    /// If the latest answer passes a loss and stops short of the rows that replace it, where those end.
    whole_at: u64,
    /// When it first had to wait for a sweep.
    held_up_at: Option<Instant>,
    /// If the latest answer stops at an entry that waits for a sweep, that entry's position.
    unswept: Option<u64>,
    /// The load carries on between questions, but only while they name this version, so that loads cannot pile up.
    loading: Option<Loading>,
}

impl Home {
    pub async fn changes(
        self: &Arc<Self>,
        request: wire::ChangesRequest,
    ) -> Result<wire::ChangesReply, Status> {
        let mut wanted = Vec::new();
        for version in request.versions {
            let signed = (&version.signed.clone().unwrap_or_default()).try_into()?;
            if !self.has_signed(&signed) {
                return Err(Status::invalid_argument("this member has not signed that version"));
            }
            self.note_position(
                version.floor.max(version.since.unwrap_or_default().position),
                Role::Coordinator,
            );
            wanted.push((signed, version));
        }
        if !wanted.is_empty() {
            self.renew_word();
        }
        let cursors: Vec<_> = wanted.iter().map(|(_, wanted)| wanted.since.unwrap_or_default()).collect();
        let (home, mut told) = (self.clone(), self.told.clone().lock_owned().await);
        let when = Some(Instant::now());
        let reply = on_own_thread(async move {
            told.when = when;
            told.take_in(wanted, home.log.head())?;
            Ok::<_, Status>(home.answer(told).await)
        })
        .await?;
        let is_idle = |(found, since): (&wire::ChangesFound, wire::Cursor)| {
            let is_level = since.position >= reply.head && since.roster_changes == found.roster_changes_held;
            !found.problem.is_empty() || (found.changes.is_none() && is_level)
        };
        if reply.versions.iter().zip(cursors).all(is_idle)
            && timeout(PATIENCE, self.log.wait_beyond(reply.head)).await.is_ok()
        {
            let told = self.told.clone().lock_owned().await;
            // Otherwise a later question has taken this one's place.
            if told.when == when {
                return Ok(on_own_thread(self.clone().answer(told)).await);
            }
        }
        Ok(reply)
    }

    async fn answer(self: Arc<Self>, mut told: OwnedMutexGuard<Told>) -> wire::ChangesReply {
        let head = self.log.head();
        let (mut versions, mut active) = (Vec::new(), None);
        for followed in &mut told.versions {
            (followed.whole_at, followed.unswept) = (0, None);
            let (held, found) = (followed.roster_changes.len(), self.find(followed, active, head).await);
            followed.offered = head;
            let is_barred = found.as_ref().is_err_and(|it| it.is::<Barred>() || it.is::<Absent>());
            let (changes, problem) = match found {
                // Another embedder may have accepted updates that this one cannot see, so "no changes" could be false.
                Ok(None) if !self.log.is_followed() => (None, "it cannot read the member's log".into()),
                Ok(None) if self.lack.lasted().is_some() => (None, super::lack::LACKS_THE_VERSION.into()),
                Ok(changes) => (changes, String::new()),
                Err(error) => (None, cluster::quote(format!("{error:#}"))),
            };
            let (roster_changes_held, whole_at) = (held as u64, followed.whole_at);
            versions.push(wire::ChangesFound { changes, roster_changes_held, problem, whole_at, is_barred });
            active = active.or(Some(&followed.roster_changes));
        }
        let open_loss = self.log.open_loss().map(|loss| loss.to_string()).unwrap_or_default();
        wire::ChangesReply { versions, head, open_loss }
    }

    /// `active` has the roster changes of the active version, if this is another.
    async fn find(
        self: &Arc<Self>,
        followed: &mut Followed,
        active: Option<&RosterChanges>,
        head: u64,
    ) -> Result<Option<wire::Changes>> {
        let (since, held) = (followed.since, followed.roster_changes.len());
        // An embedder behind the cursor could miss an erasure, or a row that waits for its customer to be added.
        ensure!(since.position <= head, "it has not read the member's log as far as the cursor");
        let Some(unanswered) = held.checked_sub(since.roster_changes as usize) else { return Ok(None) };
        let may_have_erased = self.is_bank
            && head > 0
            && followed.vetted_at != Some(self.log.customers().await.losses.mending());
        if since.position >= head && unanswered == 0 && !may_have_erased {
            return Ok(None);
        }
        let (home, signed) = (self.clone(), followed.signed.clone());
        let load = async move { home.versions.with_roster(&signed).await };
        let loading = followed.loading.get_or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(load)));
        let loaded = timeout(TURN, loading).await.ok().context("it is still loading")?;
        followed.loading = None;
        let (sealed, roster) = loaded?.map_err(|error| match error.downcast_ref::<StoreError>() {
            Some(cause) if cause.is_lost() => Barred::Lost(cause.to_string()).into(),
            _ => error,
        })?;
        ensure!(since.position >= sealed.start, "the cursor is before the version's start");
        if self.may_read_swept_rows(followed).await {
            self.log.forget_replaced().await?;
        }

        let (losses, mut draft) =
            (self.log.customers().await.losses.clone(), Draft::new(self, &sealed, &roster, followed));
        // The row that waits for a new customer may be among the lost, even if this version has passed them.
        let blocking = losses.open.filter(|loss| unanswered > 0 && loss.first <= since.position);
        if self.is_bank {
            ensure!(unanswered == 0, "it was sent roster changes that the bank has yet to make");
            // The bank's files may make up for lost rows, but never for lost erasures.
            losses.open.filter(|loss| loss.first <= sealed.start).map_or(Ok(()), Err)?;
            draft.erase_stragglers(losses.mending()).await?;
        }
        // A version that is further behind takes entries first, and answers for new customers once it is near.
        // It must also reach the latest repair, whose rows may be theirs, and this very reply may get there.
        let is_near = blocking.is_none() && since.position >= self.log.customers().await.horizon;
        let take_roster_changes = |draft: &mut Draft| {
            if !self.is_bank && is_near && draft.until.position >= losses.repaired {
                draft.until.roster_changes = since.roster_changes + unanswered.min(draft.limit / 2) as u64;
            }
        };
        take_roster_changes(&mut draft);
        if draft.roster_changes.is_empty() {
            draft.take_entries(head, &losses, active).await?;
        }
        take_roster_changes(&mut draft);
        if !self.is_bank {
            draft.answer_additions().await?;
        }
        draft.followed.whole_at =
            Some(draft.followed.whole_at).filter(|&it| it > draft.until.position).unwrap_or(0);
        // A sweep spares only the versions that the store has, and this one may have outlived a restore in memory.
        // The mark is written before the sweep, so it is read after the entries.
        if since.position < draft.followed.floor {
            let dropped = updates::compact::dropped_through(self.log.store()).await?;
            ensure!(since.position >= dropped, Barred::Dropped(dropped));
        }
        blocking.filter(|_| draft.until == since).map_or(Ok(()), Err)?;
        draft.sign().await
    }

    /// A sweep drops nothing beyond the floor. A reply goes back before that only if its version is behind another, or
    /// for the row that waits for an added customer.
    async fn may_read_swept_rows(&self, Followed { since, floor, roster_changes, .. }: &Followed) -> bool {
        let (first, customers) = (since.roster_changes as usize, self.log.customers().await);
        let mut added = roster_changes.additions(first..roster_changes.len().min(first + REPLY_ROWS));
        since.position < *floor || added.any(|it| customers.row(&it.key).is_some())
    }
}

impl Told {
    /// The active version, if this is the embedder that the coordinator is asking.
    pub fn active(&self) -> Option<&Followed> {
        self.versions.first().filter(|_| self.when.is_some_and(|when| when.elapsed() < ASKED_WITHIN))
    }

    /// Whether a version that is rolling out waits for a sweep, and the active one has come far enough for that.
    pub fn wants_sweep(&self) -> bool {
        let mut unswept = self.versions.iter().filter_map(|it| it.unswept);
        self.active().is_some_and(|active| unswept.any(|position| position <= active.since.position))
    }

    fn take_in(
        &mut self,
        wanted: Vec<(SignedVersion, wire::ChangesWanted)>,
        head: u64,
    ) -> Result<(), Status> {
        let mut before = std::mem::take(&mut self.versions);
        for (signed, wanted) in wanted {
            let (version, since) = (Version(wanted.version), wanted.since.unwrap_or_default().into());
            let known = before.iter().position(|it| (it.version, &it.signed) == (version, &signed));
            let mut followed = known.map(|at| before.swap_remove(at)).unwrap_or_else(|| Followed {
                version,
                signed,
                since,
                roster_changes: RosterChanges::default(),
                floor: 0,
                is_settled: false,
                offered: head,
                vetted_at: None,
                whole_at: 0,
                held_up_at: None,
                unswept: None,
                loading: None,
            });
            let (first, held) = (wanted.first_roster_change as usize, &mut followed.roster_changes);
            if first <= held.len() {
                held.truncate(first);
                let changes = wire::RosterChange::parse_list(wanted.roster_changes.clone(), MAX_ROWS)?;
                let mut positions =
                    wanted.positions_before.as_chunks().0.iter().copied().map(ErasedAfter::from_bytes);
                for change in changes.into_iter().take(MAX_ROSTER_CHANGES - first) {
                    let before = positions.next().unwrap_or_default();
                    // A position that the bank has never seen in this log says nothing of its rows.
                    let was_expelled = before.position == WHILE_EXPELLED;
                    let is_seen = was_expelled || before.position <= head.max(wanted.floor);
                    held.push(&change, if is_seen { before } else { ErasedAfter::default() });
                    let ends_rows = before.position > 0 && !before.is_repaired && !was_expelled;
                    if ends_rows && self.erased.len() < MAX_ROSTER_CHANGES {
                        self.erased.insert(
                            change.key(),
                            ErasedAfter { position: before.position.min(head), ..before },
                        );
                    }
                }
            }
            followed.is_settled = !wanted.is_bank_behind
                && wanted.roster_changes.is_empty()
                && since.roster_changes == held.len() as u64;
            followed.vetted_at.take_if(|_| {
                since.roster_changes < followed.since.roster_changes
                    || since.position < followed.since.position
            });
            (followed.since, followed.floor) = (since, wanted.floor);
            self.versions.push(followed);
        }
        Ok(())
    }
}

/// One version's changes, as they are gathered.
struct Draft<'a> {
    home: &'a Home,
    sealed: &'a Sealed,
    roster: &'a Roster,
    followed: &'a mut Followed,
    limit: usize,
    until: Cursor,
    roster_changes: Vec<RosterChange>,
    /// Each row's latest cells, unless it is withheld.
    rows: BTreeMap<Row, Option<Vec<u8>>>,
    /// How many added customers are withheld because the table's row for them was not kept.
    unkept: usize,
    /// How many are withheld because their row may be from before their erasure.
    undated: usize,
}

impl<'a> Draft<'a> {
    fn new(home: &'a Home, sealed: &'a Sealed, roster: &'a Roster, followed: &'a mut Followed) -> Self {
        let limit = REPLY_ROWS.min(REPLY_BYTES / sealed.embedding_bytes);
        Self {
            home,
            sealed,
            roster,
            limit,
            until: followed.since,
            followed,
            roster_changes: Vec::new(),
            rows: BTreeMap::new(),
            unkept: 0,
            undated: 0,
        }
    }

    fn row(&self, key: &CustomerKey) -> Option<Row> {
        self.followed.roster_changes.row(self.roster, key, self.until.roster_changes as usize)
    }

    /// The bank's own rows need no such position, since they are in one log with the erasures.
    fn erased_after(&self, key: &CustomerKey) -> ErasedAfter {
        if self.home.is_bank {
            ErasedAfter::default()
        } else {
            self.followed.roster_changes.erased_after(key)
        }
    }

    fn has_old_place(&self, key: &CustomerKey) -> bool {
        self.row(key).is_some_and(|row| (row.0 as usize) < self.roster.len())
    }

    fn room(&self) -> usize {
        MAX_ROSTER_CHANGES.saturating_sub(self.followed.roster_changes.len())
    }

    async fn has_room_for(&self, entry: &Entry) -> bool {
        if entry.renewed().len() > 0 {
            return 2 * entry.renewed().filter(|key| self.has_old_place(key)).count() <= self.room();
        }
        if !self.home.is_bank || entry.keys().len() <= self.room() {
            return true;
        }
        let customers = self.home.log.customers().await;
        let changes_the_roster = |key: &CustomerKey| match self.row(key) {
            Some(_) => entry.erases,
            None => !entry.erases && !customers.is_erased_after(key, entry.position),
        };
        entry.keys().filter(changes_the_roster).count() <= self.room()
    }

    /// Only the bank's embedder changes the roster.
    fn change_roster(&mut self, change: RosterChange) {
        self.followed.roster_changes.push(&change, ErasedAfter::default());
        self.roster_changes.push(change);
        self.until.roster_changes += 1;
    }

    /// A roster is made without the customers who were erased before it. This catches any that slipped through.
    /// Erasures that a repair has handed in again are made here too, before the version passes the loss.
    async fn erase_stragglers(&mut self, mending @ (repaired, _): (u64, u64)) -> Result<()> {
        if self.followed.vetted_at == Some(mending) {
            return Ok(());
        }
        let yet_to_return = self.yet_to_return().await?;
        let customers = self.home.log.customers().await;
        let cursor = self.followed.since.position;
        // The log may have been read afresh since the caller looked.
        customers.losses.open.filter(|loss| loss.first <= self.sealed.start).map_or(Ok(()), Err)?;
        let stands = |&(key, &erased): &(&CustomerKey, &u64)| {
            // A version that has moved has made this erasure already, and may have taken a return that is now lost.
            let may_have_returned = customers.losses.may_hide_return(erased, self.sealed.start, cursor);
            erased <= cursor.max(repaired)
                && !may_have_returned
                && (customers.row(key).is_none_or(|added| added < erased) || yet_to_return.contains(key))
        };
        let erased = customers.erasures.iter().filter(stands).map(|(&key, _)| key);
        let stragglers: Vec<_> = erased.filter(|key| self.row(key).is_some()).take(self.limit / 2).collect();
        ensure!(stragglers.len() <= self.room(), Barred::Full);
        self.followed.vetted_at = stragglers.is_empty().then_some(mending);
        stragglers.into_iter().for_each(|key| self.change_roster(RosterChange::Erased(key)));
        Ok(())
    }

    /// Those who stand erased at the start, and are on the roster only because a later entry adds them again.
    /// A version takes no entry before they are off it.
    async fn yet_to_return(&self) -> Result<HashSet<CustomerKey>> {
        let (cursor, customers) = (self.followed.since.position, self.home.log.customers().await);
        let may_be_one = |(key, &erased): (&CustomerKey, &u64)| {
            erased <= cursor && customers.row(key).is_some_and(|row| row > cursor) && self.row(key).is_some()
        };
        let candidates: HashSet<_> =
            customers.erasures.iter().filter(|&it| may_be_one(it)).map(|it| *it.0).collect();
        drop(customers);
        if candidates.is_empty() || cursor > self.sealed.start {
            return Ok(HashSet::new());
        }
        // Their latest row need not be the one that added them.
        let table = updates::Reach { position: cursor, ..self.sealed.reach() };
        Ok(&candidates & &updates::position::erased_for(self.home.log.store(), table).await?)
    }

    /// Takes the entries after the cursor, in order, each whole or not at all. It stops at a loss that is not repaired.
    async fn take_entries(
        &mut self,
        head: u64,
        losses: &Losses,
        active: Option<&RosterChanges>,
    ) -> Result<()> {
        let (began, repaired, mut rows, mut entries) = (Instant::now(), losses.repaired, 0, 0);
        // A version that has passed a loss may be served at once, so the same reply must bring the rows that replace it,
        // or say where they end.
        let mut is_repairing = false;
        while self.until.position < head {
            let segment =
                self.home.log.segment(self.until.position + 1).await?.context("its log ends early")?;
            for (at, entry) in segment.entries().iter().enumerate() {
                if entry.position <= self.until.position {
                    continue;
                }
                if entry.position > head {
                    self.until.position = head;
                }
                // An unknown customer may have been added by the bank since this question was sent. Skipping the row
                // would tell the submitter that it is served too soon, so it waits for the next question.
                let must_wait = !self.home.is_bank
                    && entry.position > self.followed.offered
                    && entry.keys().any(|key| self.row(&key).is_none());
                is_repairing &= entry.position <= repaired;
                let is_long = entries >= REPLY_ENTRIES || (entries > 0 && began.elapsed() > TURN);
                if entry.position > head || must_wait || rows >= self.limit || (is_long && !is_repairing) {
                    return Ok(());
                }
                if let Some(loss) = entry.loss().filter(|&loss| !is_repairing || !losses.is_repaired(loss)) {
                    // No entry up to `offered` has to wait for the next question.
                    if !losses.is_repaired(loss) || repaired > self.followed.offered.min(head) {
                        return match self.until == self.followed.since {
                            true if losses.is_left_to_table(loss) => Err(Barred::LeftToTable(loss).into()),
                            true => Err(loss.into()),
                            false => Ok(()),
                        };
                    }
                    if entries > 0 {
                        return Ok(());
                    }
                    (is_repairing, self.followed.whole_at) = (true, repaired);
                }
                if !self.has_room_for(entry).await {
                    ensure!(self.until != self.followed.since, Barred::Full);
                    return Ok(());
                }
                if let Some(active) = active
                    && self.awaits_sweep(entry, active).await
                {
                    self.followed.unswept = Some(entry.position);
                    return Ok(());
                }
                self.take_entry(&segment, at).await?;
                (rows, entries) = (rows + entry.keys().len() + 2 * entry.renewed().len(), entries + 1);
                self.until.position = entry.position;
            }
            self.until.position = segment.last().min(head);
        }
        Ok(())
    }

    /// A version whose roster has a returned customer may never hear of their erasure. So it does not take a row that
    /// the erasure has ended, but waits for the sweep under the active version, which also hides that row from `reasons`.
    async fn awaits_sweep(&mut self, entry: &Entry, active: &RosterChanges) -> bool {
        if self.home.is_bank || self.sealed.outranks(entry) {
            return false;
        }
        let customers = self.home.log.customers().await;
        let is_replaced =
            |key| customers.row(&key).is_some_and(|row| entry.position < row && row <= self.followed.floor);
        let would_come_back = |key: CustomerKey| {
            active.returned_after(&key).is_some_and(|it| entry.is_ended_by(it))
                && self.has_old_place(&key)
                && !is_replaced(key)
        };
        entry.keys().any(would_come_back)
            && self.followed.held_up_at.get_or_insert_with(Instant::now).elapsed() < SWEEP_PATIENCE
    }

    async fn take_entry(&mut self, segment: &Segment, at: usize) -> Result<()> {
        let entry = &segment.entries()[at];
        if entry.erases {
            self.erase(entry.keys());
        } else if entry.renewed().len() > 0 {
            self.renew(entry).await?;
        }
        if !entry.has_rows() {
            return Ok(());
        }
        let rows = segment.rows(at)?;
        let is_added =
            |key: CustomerKey| self.row(&key).is_some_and(|row| row.0 as usize >= self.roster.len());
        let table = self.table_over(entry, entry.keys().any(is_added)).await?;
        // The bank keeps no cells for those who stood erased when its table was read, though it may have newer ones.
        let is_outdated = self.home.is_bank && entry.is_outranked_by(self.sealed.reach().only_as_stated());
        let (cells, customers) = (self.sealed.cells(&rows, entry.position), self.home.log.customers().await);
        for ((key, customer), cells) in entry.keys().zip(rows.customers()).zip(cells) {
            // Add no customer who was erased later, or a version that replays the log would learn their ID.
            if self.home.is_bank
                && self.row(&key).is_none()
                && !customers.is_erased_after(&key, entry.position)
            {
                self.change_roster(RosterChange::Added(customer));
            }
            let is_in_table = |row: &Row| (row.0 as usize) < self.roster.len() && self.sealed.outranks(entry);
            if let Some(row) = self.row(&key).filter(|row| !is_in_table(row)) {
                match entry.sent(self.erased_after(&key), &customers.losses) {
                    Sent::Before => {}
                    Sent::InDoubt => self.withhold_undated(row),
                    Sent::After if is_outdated => self.withhold(row),
                    Sent::After => self.give(row, &key, cells, table),
                }
            }
        }
        Ok(())
    }

    fn erase(&mut self, customers: impl IntoIterator<Item = CustomerKey>) {
        for key in customers {
            if let Some(row) = self.row(&key) {
                self.rows.remove(&row);
                self.change_roster(RosterChange::Erased(key));
            }
        }
    }

    /// Gives a new place to each customer whose erasure and return this version has missed.
    async fn renew(&mut self, entry: &Entry) -> Result<()> {
        let renewals = self.home.log.renewals(entry, self.sealed.reach(), |key| self.has_old_place(key));
        let Renewals { erased, rows } = renewals.await?;
        if !erased.is_empty() {
            self.erase(erased);
        }
        for (position, rows) in rows {
            let cells = self.sealed.cells(&rows, position);
            for (customer, cells) in rows.customers().zip(cells) {
                self.change_roster(RosterChange::Added(customer));
                let row = self.row(&customer.key()).context("an added customer has no row")?;
                self.rows.insert(row, cells);
            }
        }
        Ok(())
    }

    /// What the table has for added customers, if that is needed and is newer than this entry, which stands beyond it.
    async fn table_over(&self, entry: &Entry, has_added: bool) -> Result<Option<&'a Waiting>> {
        let is_over = entry.position > self.sealed.start && self.sealed.outranks(entry);
        match has_added && is_over && !self.home.is_bank {
            true => self.home.versions.waiting(self.sealed).await.map(Some),
            false => Ok(None),
        }
    }

    /// Gives a customer their cells from the log, unless what [`Self::table_over`] gave has newer ones.
    fn give(&mut self, row: Row, key: &CustomerKey, logged: Option<Vec<u8>>, table: Option<&Waiting>) {
        let instead = table.map(|it| it.instead(key, self.roster.row_of_key(key).is_some()));
        match instead.unwrap_or(Instead::Nothing) {
            Instead::Nothing => _ = self.rows.insert(row, logged),
            Instead::Cells(cells) => _ = self.rows.insert(row, Some(cells.to_vec())),
            Instead::Unknown => self.withhold(row),
        }
    }

    fn withhold(&mut self, row: Row) {
        self.rows.insert(row, None);
        self.unkept += 1;
    }

    fn withhold_undated(&mut self, row: Row) {
        self.rows.insert(row, None);
        self.undated += 1;
    }

    /// Gives each customer who was added the row that stood for them at the new cursor, or else a row of nulls.
    /// A row from before their erasure counts as swept, since a restore or a repair can bring it back at any time.
    async fn answer_additions(&mut self) -> Result<()> {
        let places = self.followed.since.roster_changes as usize..self.until.roster_changes as usize;
        let keys: Vec<_> = self.followed.roster_changes.additions(places).map(|it| it.key).collect();
        if keys.is_empty() {
            return Ok(());
        }
        let customers = self.home.log.customers().await;
        let (losses, positions) =
            (customers.losses.clone(), customers.rows_as_of(&keys, self.until.position));
        let date = |(key, position): (&CustomerKey, Option<u64>)| {
            position
                .map(|it| (it, customers.sent(it, self.erased_after(key))))
                .filter(|it| it.1 != Sent::Before)
        };
        let positions = positions.map(|all| Vec::from_iter(keys.iter().zip(all).map(date)));
        drop(customers);
        losses.open.filter(|loss| loss.first <= self.until.position).map_or(Ok(()), Err)?;
        let mut by_position = BTreeMap::<_, HashMap<_, _>>::new();
        for (key, found) in keys.into_iter().zip(positions.context("it is far behind its log")?) {
            let row = self.row(&key).context("an added customer has no row")?;
            if !self.rows.contains_key(&row) {
                by_position.entry(found).or_default().insert(key, row);
            }
        }
        let mut rowless = by_position.remove(&None).unwrap_or_default();
        for ((position, sent), mut wanted) in by_position.into_iter().filter_map(|(at, it)| Some((at?, it))) {
            self.give_waiting_rows(position, sent, &wanted, &losses).await?;
            // The rest have been swept since this embedder read the log.
            wanted.retain(|_, row| !self.rows.contains_key(row));
            rowless.extend(wanted);
        }
        let is_left_to_table =
            self.sealed.start > 0 && losses.is_left_to_table(Loss { first: 1, last: self.sealed.start });
        for (key, row) in rowless {
            let is_on_roster = self.roster.row_of_key(&key).is_some();
            if is_left_to_table && self.home.versions.waiting(self.sealed).await?.may_have(&key, is_on_roster)
            {
                // Their update may be among the lost, and nulls would pass for it.
                self.withhold(row);
            } else {
                self.rows.insert(row, Some(vec![MISSING; self.columns()]));
            }
        }
        Ok(())
    }

    /// Answers for those of these added customers whom the entry at this position still has.
    async fn give_waiting_rows(
        &mut self,
        position: u64,
        sent: Sent,
        wanted: &HashMap<CustomerKey, Row>,
        losses: &Losses,
    ) -> Result<()> {
        let segment = self.home.log.segment(position).await?.context("its log ends early")?;
        // This embedder may be the first to find that the store has lost the row.
        let mut lost = segment.entries().iter().filter_map(Entry::loss);
        lost.find(|it| it.first <= position && position <= it.last && !losses.is_repaired(*it))
            .map_or(Ok(()), Err)?;
        let Ok(at) = segment.entries().binary_search_by_key(&position, |entry| entry.position) else {
            return Ok(());
        };
        let (entry, mut chosen, mut logged) = (&segment.entries()[at], Vec::new(), Vec::new());
        for key in entry.keys() {
            let before = logged.len();
            if let Some(&row) = wanted.get(&key) {
                if sent == Sent::InDoubt {
                    self.withhold_undated(row);
                } else if position <= self.sealed.start
                    && let Some(cells) =
                        self.home.versions.waiting(self.sealed).await?.cells(&key, position)?
                {
                    // A table that contains the update has the newer row, if it has the customer at all.
                    self.rows.insert(row, Some(cells.clone()));
                } else {
                    logged.push((key, row));
                }
            }
            chosen.push(logged.len() > before);
        }
        if !logged.is_empty() {
            let cells = self.sealed.cells(&segment.rows(at)?.filter(&chosen), position);
            let table = self.table_over(entry, true).await?;
            for ((key, row), cells) in logged.into_iter().zip(cells) {
                self.give(row, &key, cells, table);
            }
        }
        Ok(())
    }

    fn columns(&self) -> usize {
        self.sealed.binner.preprocessing.columns().len()
    }

    /// What the bank's log says of the erasure of each customer in these roster changes.
    async fn positions_before(&self) -> PositionsBefore {
        let (customers, mut all, mut last) =
            (self.home.log.customers().await, PositionsBefore::default(), None);
        for (place, change) in self.roster_changes.iter().enumerate() {
            let erasure = customers.erasures.get(&change.key()).copied();
            if std::mem::replace(&mut last, erasure) != erasure {
                let members = &self.sealed.contents.members;
                all.push(
                    place,
                    erasure.and_then(|it| customers.positions_before(it, members)).unwrap_or_default(),
                );
            }
        }
        all
    }

    async fn sign(self) -> Result<Option<wire::Changes>> {
        let (Followed { version, signed, since, roster_changes, .. }, until) = (&*self.followed, self.until);
        if until == *since {
            return Ok(None);
        }
        if self.unkept > 0 {
            tracing::warn!(
                "this member counts as missing for {} added customers in version {version}, since its store may have \
                 lost their updates and their rows in its table were not kept; hand in their present rows",
                self.unkept
            );
        }
        if self.undated > 0 {
            tracing::warn!(
                "this member counts as missing for {} customers who were added again in version {version}, since a \
                 repair or an expulsion has left in doubt whether their rows are from before their erasure; hand in their present rows, or rows of nulls",
                self.undated
            );
        }
        let positions_before = self.positions_before().await;
        let nulls = vec![MISSING; self.columns()];
        let cells: Vec<_> = self.rows.values().map(|cells| cells.as_deref().unwrap_or(&nulls)).collect();
        let mut embeddings = self.sealed.embed(&cells);
        let each = embeddings.chunks_mut(self.sealed.embedding_bytes).zip(self.rows.values());
        each.filter(|(_, cells)| cells.is_none()).for_each(|(embedding, _)| embedding.fill(WITHHELD));
        let changes = Changes {
            version: *version,
            since: *since,
            until,
            roster_changes: self.roster_changes.clone(),
            positions_before,
            rows: self.rows.keys().copied().collect(),
            embeddings: embeddings.into(),
            records: cells.iter().map(|cells| data::has_record(cells)).collect(),
            salt_key: self
                .home
                .secret
                .derive(&format!("salts for changes to {version}, {since:?} to {until:?}")),
        };
        self.home.metrics.rows_sent.inc_by(cells.len() as u64);
        let customers = |row| roster_changes.fingerprint(self.roster, row);
        Ok(Some((&changes.sign(signed.manifest, customers, &self.home.secret)?).into()))
    }
}

impl Drop for Draft<'_> {
    /// The bank's new roster changes may never be committed. If they are, the coordinator relays them back.
    fn drop(&mut self) {
        let held = &mut self.followed.roster_changes;
        held.truncate(held.len() - self.roster_changes.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_sweep_trusts_the_roster_changes_of_a_version_in_which_the_bank_is_behind() {
        let mut told = Told::default();
        for is_bank_behind in [false, true, false] {
            let signed = SignedVersion {
                version: Version(1),
                manifest: charter::Digest::default(),
                signature: charter::Signature([0; 64]),
            };
            let wanted = wire::ChangesWanted { version: 1, is_bank_behind, ..Default::default() };
            told.take_in(vec![(signed, wanted)], 0).unwrap();
            assert_eq!(told.versions[0].is_settled, !is_bank_behind);
        }
    }
}
