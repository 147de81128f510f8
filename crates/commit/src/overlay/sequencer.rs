use std::{collections::BTreeMap, time::Duration};

use charter::{Charter, Cursor, CursorSet, Digest, MemberId, MemberSet, Revision, Version};

use super::{
    Head, Origin, Summary,
    queue::{self, Queue},
};
use crate::{Job, Moment, Phase, PresentKeys, Record, UnchangedTimer};

/// How long everyone waits for a member other than the bank to catch up, where they could go on without it.
const PATIENCE: Duration = Duration::from_secs(6);
/// A rollback waits a second more for each so many rows that the member sends, since an honest one may have a long log.
const ROWS_FOR_A_SECOND: u32 = 20_000;
/// A liar can send rows too. So the wait ends after this long and a second for each so many customers, and at most after
/// [`LONGEST_PATIENCE`].
const PATIENCE_WITH_ROWS: Duration = Duration::from_secs(12);
const CUSTOMERS_FOR_A_SECOND: u32 = 200_000;
const LONGEST_PATIENCE: Duration = Duration::from_secs(60);
/// Replaces [`PATIENCE`] for a member that a rollback has already waited for in vain, and that has sent nothing since.
const PATIENCE_AFTER_EXCUSAL: Duration = Duration::from_secs(1);
/// How long no entry is drafted after a switch's first step. With a slow store, the second would find no other gap.
const GAP_KEPT_FOR: Duration = Duration::from_secs(3);
/// Backlogs give way for this long after an entry has had rows for the active version.
const FRESH_FOR: Duration = Duration::from_secs(2);

/// What the ledger's record asks of the overlay.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wanted {
    pub record: u64,
    pub active: Option<Origin>,
    pub next: Option<Origin>,
    /// The kept versions, the oldest first.
    pub kept: Vec<Version>,
    pub is_rollback: bool,
    /// How many customers are on the next version's roster.
    pub customers: u32,
    /// The member that the next version was signed without, by its place there.
    pub excused: Option<MemberId>,
    pub is_switching: bool,
    pub keys: PresentKeys,
}

impl Wanted {
    pub fn of(record: &Record, charter: &Charter) -> Self {
        let (serving, bank) = (&record.serving, &charter.label_holder);
        Self {
            record: record.sequence,
            active: serving.active.as_ref().map(|active| Origin::of(active, bank)),
            next: serving.next.as_ref().map(|next| Origin::of(&next.publication, bank)),
            kept: serving.departed.iter().chain(serving.kept()).map(|kept| kept.version).collect(),
            is_rollback: record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. })),
            customers: serving.next.as_ref().map_or(0, |next| next.publication.manifest.customers),
            excused: serving.next.as_ref().and_then(|next| Some(next.publication.carried_over?.member)),
            is_switching: record.is_switching(),
            keys: PresentKeys::of(charter),
        }
    }

    fn origins(&self) -> impl Iterator<Item = &Origin> {
        self.active.iter().chain(&self.next)
    }

    fn origin(&self, version: Version) -> Option<&Origin> {
        self.origins().find(|origin| origin.version == version)
    }
}

/// What a member is asked about one version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    pub version: Version,
    /// The member's place in that version's charter.
    pub member: MemberId,
    pub since: Cursor,
    /// How many additions and erasures the bank has made under this version.
    pub roster_changes: u64,
    /// The member's floor. It has caught up once its cursor covers this. In a [`Draft`], it is the floor before that entry.
    pub floor: CursorSet,
}

/// A member's answer to one [`Question`].
#[derive(Clone, Debug)]
pub struct Offer<C> {
    pub question: Question,
    pub since: Cursor,
    pub until: Cursor,
    /// If there are no changes, `since` and `until` both equal the question's `since`.
    pub changes: Option<C>,
    /// How many rows the changes have.
    pub rows: usize,
    /// The member has nothing more to say for now.
    pub is_all: bool,
}

impl<C> Offer<C> {
    /// Its rows, less one for each roster change that it answers, since the bank has asked for those.
    pub fn own_rows(&self) -> usize {
        self.rows.saturating_sub(self.until.roster_changes.saturating_sub(self.since.roster_changes) as usize)
    }

    fn vets(&self, origin: &Origin) -> bool {
        self.is_all && self.question.member == origin.bank
    }
}

/// What no honest member does. Each message is printed after the member's name.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misconduct {
    #[error("sent changes from another cursor than it was asked for, as a replay of old ones would")]
    Replay,
    #[error("sent changes that give a second meaning to a cursor that it had already reported")]
    Equivocation,
    #[error("answered roster changes that the bank has not made")]
    Invention,
}

/// Where the leader's alerts stand.
#[derive(Clone, Debug, Default)]
pub struct Judging {
    /// The versions that need other alerts, even if no member has sent anything.
    pub due: Vec<Version>,
    /// The leader has yet to load the next version, and so cannot give it an alert.
    pub lacks_the_next: bool,
    /// For each version that is loaded, how many of each member's rows are to be judged once that member has caught up.
    pub deferred: BTreeMap<Version, Vec<usize>>,
}

/// An entry that is to be written. A member's offers for one version come in the order of their cursors.
#[derive(Clone, Debug)]
pub struct Draft<C> {
    pub revision: Revision,
    pub previous: Digest,
    pub summary: Summary,
    pub offers: Vec<Offer<C>>,
    /// How many deferred rows to judge of the summary's `unjudged` members. Any other that has caught up has all judged.
    pub deferred_share: usize,
}

/// One leader's side of the protocol. `C` is a member's changes, which it never looks into.
#[derive(Clone, Debug)]
pub struct Sequencer<C> {
    /// The newest entry that is known to be in the store.
    head: Head,
    announced: Head,
    /// A history that was cut may have used the revisions up to this one.
    leap: Revision,
    wanted: Wanted,
    /// The offers that wait for an entry, by member's name and version. No queue is empty.
    queues: BTreeMap<(String, Version), Queue<C>>,
    /// When an entry with rows for the active version was last drafted.
    fresh_at: Option<Moment>,
    /// When an entry was last drafted that left some backlog waiting.
    left_a_backlog_at: Option<Moment>,
    /// The summary of the entry that is being written.
    writing: Option<Summary>,
    has_written: bool,
    /// The store has lost entries, so the overlays of the wanted versions must begin again.
    restarting: bool,
    /// The next version, and its count of roster changes when the bank caught up in it. All must answer that many.
    roster_target: Option<(Version, u64)>,
    /// The entry with which the active version's overlay began again, and its count of roster changes when the bank
    /// caught up in it. The announcement waits for all to answer that many.
    restart_target: Option<(Revision, u64)>,
    /// The next version, once a switch to it has been allowed.
    in_step: Option<Version>,
    /// When a switch began, if it has yet to take its second step.
    gap_kept_since: Option<Moment>,
    /// The bank's latest reply brought nothing for the active version.
    is_bank_at_a_stand: bool,
    /// The next version, while the leader cannot ask about it. That time counts against no member.
    unloaded: Option<Version>,
    /// How many rows each member has sent for the next version.
    rows_for_next: BTreeMap<(Version, MemberId), u32>,
    awaited_for_switch: UnchangedTimer<Version>,
    awaited_for_announcement: UnchangedTimer<(Revision, bool)>,
}

impl<C> Sequencer<C> {
    /// Starts from `head`, the later of the ledger's and the store's. Pass `lost` if the entries up to it cannot be
    /// read, and every member will be asked for all of its changes again.
    pub fn new(head: Head, announced: Head, lost: bool) -> Self {
        Self {
            head,
            announced,
            leap: Revision(0),
            wanted: Wanted::default(),
            queues: BTreeMap::new(),
            fresh_at: None,
            left_a_backlog_at: None,
            writing: None,
            has_written: false,
            restarting: lost,
            roster_target: None,
            restart_target: None,
            in_step: None,
            gap_kept_since: None,
            is_bank_at_a_stand: false,
            unloaded: None,
            rows_for_next: BTreeMap::new(),
            awaited_for_switch: UnchangedTimer::default(),
            awaited_for_announcement: UnchangedTimer::default(),
        }
    }

    /// Numbers the next entry above this revision. It still follows on from the head, so nothing is collected anew.
    #[must_use]
    pub fn leaping_past(self, leap: Revision) -> Self {
        Self { leap, ..self }
    }

    pub fn next_revision(&self) -> Revision {
        self.head.revision.max(self.leap).next()
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The summary of the entry that is being written, or else the head's.
    pub fn newest(&self) -> &Summary {
        self.writing.as_ref().unwrap_or(&self.head.summary)
    }

    pub fn announced(&self) -> &Head {
        &self.announced
    }

    /// Whether entries were lost, in which case there is no overlay to read until the next one is written.
    pub fn is_restarting(&self) -> bool {
        self.restarting
    }

    pub fn next_version(&self) -> Option<Version> {
        self.wanted.next.as_ref().map(|next| next.version)
    }

    pub fn on_record(&mut self, wanted: Wanted) {
        self.wanted = wanted;
    }

    /// What to ask this member now, about every wanted version.
    pub fn questions(&self, member: &str) -> Vec<Question> {
        self.questions_about(member, |_| true)
    }

    /// What to ask this member now about the `chosen` versions. That is nothing while its queue for one of them is
    /// full.
    pub fn questions_about(&self, member: &str, chosen: impl Fn(Version) -> bool) -> Vec<Question> {
        let summary = &self.head.summary;
        let question = |(origin, place): (&Origin, MemberId)| {
            let (since, roster_changes) = (self.end(member, origin, place), summary.roster_changes(origin));
            // The bank's embedder learns of its own roster changes only once they are stored.
            let must_wait = self.restarting
                || place == origin.bank && since.roster_changes > roster_changes
                || self.queue(member, origin.version).is_some_and(Queue::is_full);
            let (version, since, floor) = (origin.version, since.clone(), summary.floor(member).clone());
            (!must_wait).then_some(Question { version, member: place, since, roster_changes, floor })
        };
        let origins = self.wanted.origins().filter(|origin| chosen(origin.version));
        let places = origins.filter_map(|origin| Some((origin, origin.place(member)?)));
        places.map(question).collect::<Option<_>>().unwrap_or_default()
    }

    /// Whether some of this member's changes to the version wait for an entry.
    pub fn has_waiting(&self, member: &str, version: Version) -> bool {
        self.queue(member, version).is_some()
    }

    fn queue(&self, member: &str, version: Version) -> Option<&Queue<C>> {
        self.queues.get(&(member.to_owned(), version))
    }

    /// Where the member will stand in this version once all that it has sent is stored.
    fn end<'a>(&'a self, member: &str, origin: &'a Origin, place: MemberId) -> &'a Cursor {
        let drafted = &self.newest().cursors(origin)[place.index()];
        self.queue(member, origin.version).and_then(Queue::end).unwrap_or(drafted)
    }

    /// Takes in the reply to a call that asked about the active version, if that could be asked about.
    pub fn on_reply(&mut self, member: &str, offers: Vec<Offer<C>>) -> Result<(), Misconduct> {
        if let Some(active) = self.wanted.active.as_ref().filter(|it| it.place(member) == Some(it.bank)) {
            self.is_bank_at_a_stand = offers
                .iter()
                .all(|offer| offer.question.version != active.version || offer.changes.is_none());
        }
        self.on_backlog(member, offers)
    }

    /// Takes in a reply about the next version's backlog alone. If one of its offers is a lie, none is taken.
    pub fn on_backlog(&mut self, member: &str, mut offers: Vec<Offer<C>>) -> Result<(), Misconduct> {
        let (summary, wanted) = (&self.head.summary, &self.wanted);
        let has_old_floor = !summary.floor(member).iter().all(|it| wanted.keys.counts(member, it));
        offers.retain(|offer| {
            let is_news = |origin| {
                offer.changes.is_some()
                    || offer.vets(origin) && summary.awaits_erasures(origin)
                    || offer.is_all && has_old_floor
            };
            wanted.origin(offer.question.version).is_some_and(is_news)
        });
        for Offer { question, since, until, .. } in offers.iter().filter(|offer| offer.changes.is_some()) {
            if *since != question.since {
                return Err(Misconduct::Replay);
            }
            if !until.is_after(since) {
                return Err(Misconduct::Equivocation);
            }
            let answers = wanted.origin(question.version).filter(|it| it.bank != question.member);
            if answers.is_some_and(|it| until.roster_changes > summary.roster_changes(it)) {
                return Err(Misconduct::Invention);
            }
        }
        for offer in offers {
            let Question { version, member: place, .. } = offer.question;
            // Keep it only if it still follows on. The offer before it may have been dropped since the member was
            // asked.
            if self.wanted.origin(version).is_some_and(|it| *self.end(member, it, place) == offer.since) {
                if Some(version) == self.next_version() {
                    self.rows_for_next.retain(|&(of, _), _| of == version);
                    let rows = self.rows_for_next.entry((version, place)).or_default();
                    *rows = rows.saturating_add(offer.rows as u32);
                }
                self.queues.entry((member.to_owned(), version)).or_default().push(offer);
            }
        }
        Ok(())
    }

    /// The next entry, if there is anything to write. It must go to the store only if its revision is free. Then call
    /// [`Self::on_written`]. If the revision was taken, start afresh with a new sequencer.
    pub fn draft(&mut self, now: Moment) -> Option<Draft<C>> {
        self.draft_for(&Judging::default(), now)
    }

    pub fn has_replies(&self) -> bool {
        !self.queues.is_empty()
    }

    /// [Drafts](Self::draft) an entry even if no member has sent anything, if alerts are due.
    ///
    /// Whatever is judged for the active version may call for an alert in the next, which may be served at any revision. So
    /// the next version has a part in that same entry, and during a switch there is no entry without it.
    pub fn draft_for(&mut self, judging: &Judging, now: Moment) -> Option<Draft<C>> {
        self.unloaded = self.next_version().filter(|_| judging.lacks_the_next);
        if judging.lacks_the_next && self.wanted.is_switching && !self.restarting {
            return None;
        }
        if self.gap_kept_since.is_some_and(|since| now.since(since) < GAP_KEPT_FOR) {
            return None;
        }
        // Another leader has written under a later record than this one knows.
        if self.writing.is_some() || self.wanted.record < self.head.summary.record {
            return None;
        }
        let (revision, mut summary) = (self.next_revision(), self.tidied());
        if self.restarting {
            for origin in self.wanted.origins() {
                // A gateway may switch with what it has from the lost entries, so the next version counts too.
                summary.raise_floors_to(origin, &self.wanted.keys);
                summary
                    .restarted
                    .insert(origin.version, summary.earliest(origin.version).unwrap_or(revision));
                summary.firsts.insert(origin.version, revision);
                summary.cursors.insert(origin.version, origin.cursors.clone());
                summary.rows.values_mut().for_each(|counts| counts.restart(origin.version));
                summary.vetted.retain(|&it| it != origin.version);
                summary.unjudged.remove(&origin.version);
            }
        }
        // A new leader's first entry has no rows, and only claims the sequence. If an earlier leader took the revision
        // of an entry with rows, this one would have judged them in vain, and would have to load its alerts again.
        self.queues.retain(|(_, version), _| self.wanted.origin(*version).is_some());
        let is_claim = !self.has_written && self.head.revision > Revision(0) && self.has_replies();
        let offers = if is_claim { Vec::new() } else { self.take_offers(&mut summary, revision, now) };
        let mut deferred_share =
            if self.has_fresh_rows(now) { queue::DEFERRED_SHARE } else { queue::IDLE_DEFERRED_SHARE };
        // An entry with neither changes nor work is not judged, so it leaves unjudged whoever was.
        let is_examined = !judging.due.is_empty() || !offers.is_empty();
        for origin in self.wanted.origins() {
            if let Some(deferred) = judging.deferred.get(&origin.version).filter(|_| is_examined) {
                self.put_off_judging(origin, deferred, &mut summary, &mut deferred_share);
            }
            // The active version comes first, and its floors decide who has caught up in the next.
            self.raise_floors(&mut summary);
        }
        let is_judged = !judging.due.is_empty() || offers.iter().any(|offer| offer.changes.is_some());
        let next = self.wanted.next.as_ref().filter(|_| is_judged && !judging.lacks_the_next);
        for origin in self.wanted.origins().filter(|it| judging.due.contains(&it.version)).chain(next) {
            summary.firsts.entry(origin.version).or_insert(revision);
            summary.cursors.entry(origin.version).or_insert_with(|| origin.cursors.clone());
        }
        if !is_claim && judging.due.is_empty() && summary == self.head.summary {
            return None;
        }
        summary.record = self.wanted.record;
        self.writing = Some(summary.clone());
        Some(Draft { revision, previous: self.head.digest, summary, offers, deferred_share })
    }

    /// Marks as [unjudged](Summary::unjudged) the members that have caught up with more `deferred` rows than there is
    /// `room` for. Every fresh row waits while an entry is judged, and a day's backlog would take a minute.
    ///
    /// The floors of such a member rise only afterwards, which must not put it behind in a later version. So only the
    /// latest version's judging is put off. Nor is the bank's in the active one, since nothing is answered without it.
    fn put_off_judging(&self, origin: &Origin, deferred: &[usize], summary: &mut Summary, room: &mut usize) {
        let is_next = self.next_version() == Some(origin.version);
        let may_wait = |member| is_next || self.wanted.next.is_none() && member != origin.bank;
        let sending = summary.with_more_to_send(origin, summary.cursors(origin));
        let mut unjudged = MemberSet::EMPTY;
        for member in self.head.summary.behind(origin).iter().filter(|&it| !sending.contains(it)) {
            let rows = deferred[member.index()];
            match rows > *room && may_wait(member) {
                true => unjudged = unjudged.with(member),
                false => *room = room.saturating_sub(rows),
            }
        }
        match unjudged.is_empty() {
            true => summary.unjudged.remove(&origin.version),
            false => summary.unjudged.insert(origin.version, unjudged),
        };
    }

    fn has_fresh_rows(&self, now: Moment) -> bool {
        self.fresh_at.is_some_and(|at| now.since(at) < FRESH_FOR)
    }

    /// Applies to `summary` the offers that go into the entry, and returns them.
    fn take_offers(&mut self, summary: &mut Summary, revision: Revision, now: Moment) -> Vec<Offer<C>> {
        let mut members = Vec::from_iter(self.queues.keys().map(|(member, _)| member.clone()));
        members.dedup();
        // The backlogs take turns at coming first.
        let first = (revision.0 as usize).checked_rem(members.len()).unwrap_or(0);
        members.rotate_left(first);
        let active = self.wanted.active.as_ref().map(|it| it.version);
        if self.queues.iter().any(|((_, version), queue)| Some(*version) == active && queue.rows() > 0) {
            self.fresh_at = Some(now);
        }
        let is_fresh = self.has_fresh_rows(now);
        let waited = self.left_a_backlog_at.map_or(Duration::ZERO, |at| now.since(at));
        let share = (waited.as_secs_f32() * queue::BACKLOG_ROWS_A_SECOND) as usize;
        let share = share.clamp(queue::SHARE, queue::LARGEST_SHARE);
        let (mut room, mut offers) = (if is_fresh { share } else { queue::IDLE_SHARE }, Vec::new());
        for member in members {
            let mut taken = self.choose(&member, summary, &mut room);
            self.apply(&member, &mut taken, summary, revision);
            offers.extend(taken);
        }
        self.queues.retain(|_, queue| !queue.is_empty());
        self.left_a_backlog_at = self.queues.keys().any(|it| Some(it.1) != active).then_some(now);
        offers
    }

    /// Takes those of a member's offers that go into the entry. `room` is how many more rows the backlogs may have.
    fn choose(&mut self, member: &str, summary: &Summary, room: &mut usize) -> Vec<Offer<C>> {
        let is_imminent = self.imminent().is_some();
        let (Wanted { active, next, .. }, queues) = (&self.wanted, &mut self.queues);
        let key = |origin: &Origin| (member.to_owned(), origin.version);
        let take = |queues: &mut BTreeMap<_, Queue<C>>, origin: &Origin, rows| {
            let since = &summary.cursors(origin)[origin.place(member)?.index()];
            Some(queues.get_mut(&key(origin))?.take(since, rows))
        };
        let rows = |offers: &[Offer<C>]| offers.iter().map(|offer| offer.rows).sum::<usize>();
        let mut fresh = active.as_ref().and_then(|it| take(queues, it, queue::SHARE)).unwrap_or_default();
        let Some((next, place)) = next.as_ref().and_then(|it| Some((it, it.place(member)?))) else {
            return fresh;
        };

        let waiting = queues.get(&key(next)).map_or(0, Queue::rows);
        let is_backlog = !is_imminent && waiting > rows(&fresh) + queue::NO_BACKLOG;
        let later = take(queues, next, if is_backlog { *room } else { usize::MAX }).unwrap_or_default();
        if is_backlog {
            *room = room.saturating_sub(rows(&later));
        }
        // Around a switch, the active version may not raise a floor that the next one has yet to reach.
        if is_imminent && !summary.behind(next).contains(place) {
            let reach = &later.last().map_or(&summary.cursors(next)[place.index()], |offer| &offer.until).log;
            if let Some(beyond) = fresh.iter().position(|offer| !reach.covers(&offer.until.log)) {
                queues.remove(&(member.to_owned(), fresh[beyond].question.version));
                fresh.truncate(beyond);
            }
        }
        fresh.extend(later);
        fresh
    }

    fn apply(&self, member: &str, offers: &mut [Offer<C>], summary: &mut Summary, revision: Revision) {
        let served = self.head.summary.floor(member);
        for offer in offers {
            let Some(origin) = self.wanted.origin(offer.question.version) else { continue };
            offer.question.floor.clone_from(served);
            // A version that had no erasures to wait for does not begin to wait as the bank's floor rises.
            if offer.vets(origin) || offer.question.member == origin.bank && !summary.awaits_erasures(origin)
            {
                summary.vetted.retain(|&it| it != origin.version);
                summary.vetted.push(origin.version);
                summary.vetted.sort_unstable();
            }
            summary.firsts.entry(origin.version).or_insert(revision);
            let cursors = summary.cursors.entry(origin.version).or_insert_with(|| origin.cursors.clone());
            cursors[offer.question.member.index()] = offer.until.clone();
            if offer.rows > 0 && offer.question.member != origin.bank {
                let is_active = self.wanted.active.as_ref().is_some_and(|it| it.version == origin.version);
                summary.rows.entry(member.to_owned()).or_default().count(offer, is_active);
            }
            // A thief of the old key may have made up batches. The member has now sent all that it truly has.
            if let Some(floor) = summary.floors.get_mut(member).filter(|_| offer.is_all) {
                floor.retain(|it| self.wanted.keys.counts(member, it));
            }
        }
    }

    /// The next version, if it could become the active one at any moment.
    fn imminent(&self) -> Option<&Origin> {
        self.wanted
            .next
            .as_ref()
            .filter(|next| self.wanted.is_switching || self.in_step == Some(next.version))
    }

    /// The head's summary, without what no kept version needs.
    fn tidied(&self) -> Summary {
        let (mut summary, Wanted { kept, active, .. }) = (self.head.summary.clone(), &self.wanted);
        // A gateway may read a head just before it reads that its version has been replaced.
        let replaced = kept.iter().rfind(|&&version| active.as_ref().is_some_and(|it| version < it.version));
        summary.firsts.retain(|version, _| kept.contains(version));
        summary.restarted.retain(|version, _| kept.contains(version));
        summary.cursors.retain(|version, _| kept.contains(version) && Some(version) >= replaced);
        summary.vetted.retain(|version| summary.cursors.contains_key(version));
        summary.unjudged.retain(|version, _| summary.cursors.contains_key(version));
        summary.rows.values_mut().for_each(|counts| counts.retain(|it| summary.cursors.contains_key(it)));
        // A member that is expelled may come back with a new log, and no rollback crosses either change.
        if let Some(active) = active {
            summary.floors.retain(|member, _| active.members.contains(member));
            summary.rows.retain(|member, _| active.members.contains(member));
        }
        summary
    }

    fn raise_floors(&self, summary: &mut Summary) {
        self.wanted.active.iter().for_each(|active| summary.raise_floors_to(active, &self.wanted.keys));
    }

    /// Notes that the entry which was last drafted is in the store, with this digest.
    pub fn on_written(&mut self, digest: Digest) {
        let summary = self.writing.take().expect("an entry was drafted");
        self.head = Head { revision: self.next_revision(), digest, summary };
        (self.has_written, self.restarting) = (true, false);
    }

    /// Notes that the ledger was found to hold this head, or has just taken it.
    pub fn on_announced(&mut self, head: Head) {
        self.announced = head;
    }

    /// The head to write to the ledger, if any. One that would put a member behind, as when lost entries are being made
    /// again, is held back for [`PATIENCE`]. So is one that would take back a member's answers for added customers. If
    /// the member is the bank, it is held back until that has caught up in the active version or the next.
    pub fn announcement(&mut self, now: Moment) -> Option<Head> {
        if self.restarting || self.head.revision <= self.announced.revision {
            return None;
        }
        let (mut loses_one, mut loses_the_bank) = (self.loses_answers(), false);
        for origin in self.wanted.active.iter().chain(self.imminent()) {
            let (before, after) = (self.announced.summary.behind(origin), self.head.summary.behind(origin));
            loses_one |= after.iter().any(|member| !before.contains(member));
            loses_the_bank |= after.contains(origin.bank) && !before.contains(origin.bank);
        }
        // A bank whose store has lost the active version never catches up in it, and no switch is allowed until a head
        // with the next version is announced. So announce it once the bank has stopped moving. Gateways refuse until
        // the switch.
        let next = self.wanted.next.as_ref().filter(|_| self.is_bank_at_a_stand);
        loses_the_bank &= next.is_none_or(|next| self.head.summary.behind(next).contains(next.bank));
        let waited = self.awaited_for_announcement.observe((self.announced.revision, loses_the_bank), now);
        (!loses_one || !loses_the_bank && waited >= PATIENCE).then(|| self.head.clone())
    }

    /// Whether the active version's overlay has begun again since the last announcement, and a member has yet to answer
    /// for the customers whom the bank has added again.
    fn loses_answers(&mut self) -> bool {
        let (Some(active), summary) = (&self.wanted.active, &self.head.summary) else { return false };
        let [before, after] = [&self.announced.summary, summary].map(|it| it.firsts.get(&active.version));
        let Some((_, &first)) = before.zip(after).filter(|(before, after)| before != after) else {
            return false;
        };
        self.restart_target.take_if(|&mut (of, _)| of != first);
        if summary.behind(active).contains(active.bank) {
            return false;
        }
        let (_, target) = *self.restart_target.get_or_insert((first, summary.roster_changes(active)));
        !summary.unanswered(active, target).is_empty()
    }

    /// Whether another version may be announced. The active one may hold updates beyond the floors, from its files or
    /// its roll-out. The raised floors must be stored before a gateway loads a version that may lack those updates.
    pub fn allows_another_version(&self) -> bool {
        // The entry that is being written may have been drafted before the active version was.
        self.writing.iter().chain([&self.head.summary]).all(|summary| {
            let mut raised = summary.clone();
            self.raise_floors(&mut raised);
            raised == *summary
        })
    }

    /// Allows a switch to this version, or returns the names of the members that have yet to catch up in it.
    /// From the moment that it is allowed, they stay caught up.
    pub fn allow_switch(&mut self, version: Version, now: Moment) -> Result<(), Vec<String>> {
        let next = self.wanted.next.as_ref().filter(|next| next.version == version && !self.restarting);
        let next = next.ok_or_else(Vec::new)?;
        let (newest, told) = (self.writing.as_ref().unwrap_or(&self.head.summary), &self.announced.summary);
        // It is not enough that a member has caught up, until gateways have been told so.
        let cursors = told.cursors(next);
        let lacking = [newest.behind(next), told.behind(next), newest.below_floors(next, cursors)];
        let mut late: MemberSet = lacking.into_iter().flat_map(MemberSet::iter).collect();
        if !late.contains(next.bank) && self.roster_target.is_none_or(|(of, _)| of != version) {
            self.roster_target = Some((version, told.roster_changes(next)));
        }
        if let Some((_, target)) = self.roster_target.filter(|&(of, _)| of == version) {
            late = told.unanswered(next, target).iter().chain(late.iter()).collect();
        }

        // One timer serves all members. Busy ones are briefly late with each entry, and must not restart it.
        let is_being_judged = !newest.unjudged_in(version).is_empty() && self.in_step != Some(version);
        let can_do_without = self.wanted.is_rollback
            && !is_being_judged
            && late.len() == 1
            && !late.contains(next.bank)
            && self.unloaded != Some(version);
        let is_silent =
            |it: MemberId| late.contains(it) && newest.cursors(next)[it.index()] == next.cursors[it.index()];
        let rows = late.iter().filter_map(|it| self.rows_for_next.get(&(version, it)).copied()).max();
        let earned = Duration::from_secs(rows.unwrap_or(0).into()) / ROWS_FOR_A_SECOND;
        let patience = match self.wanted.excused.is_some_and(is_silent) {
            true => PATIENCE_AFTER_EXCUSAL + earned,
            false => PATIENCE + earned,
        };
        let for_the_book = Duration::from_secs(self.wanted.customers.into()) / CUSTOMERS_FOR_A_SECOND;
        let patience = patience.min(PATIENCE_WITH_ROWS + for_the_book).min(LONGEST_PATIENCE);
        if late.is_empty() || can_do_without && self.awaited_for_switch.observe(version, now) >= patience {
            self.in_step = Some(version);
            return Ok(());
        }
        Err(late.iter().map(|member| next.members[member.index()].clone()).collect())
    }

    /// [Allows](Self::allow_switch) one of a switch's two steps. Both need a gap between entries, so after the first no
    /// entry is drafted until the second, or for [`GAP_KEPT_FOR`].
    pub fn allow_phase(&mut self, version: Version, phase: Phase, now: Moment) -> Result<(), Vec<String>> {
        let allowed = self.allow_switch(version, now);
        self.gap_kept_since = (allowed.is_ok() && phase == Phase::Switching).then_some(now);
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origin(version: u64) -> Origin {
        let members = ["bank", "busy", "dead"].map(String::from).into();
        Origin {
            version: Version(version),
            members,
            bank: MemberId(0),
            cursors: vec![Cursor::default(); 3],
            follows_updates: false,
        }
    }

    fn offer(question: Question, until: Cursor) -> Offer<()> {
        Offer { since: question.since.clone(), question, until, changes: Some(()), rows: 1, is_all: true }
    }

    /// The busy member sends one more change.
    fn feed(sequencer: &mut Sequencer<()>) {
        let offer = |question: Question| {
            let until = Cursor::converted(question.since.log.position() + 1, 0);
            offer(question, until)
        };
        sequencer.on_reply("busy", sequencer.questions("busy").into_iter().map(offer).collect()).unwrap();
    }

    #[test]
    fn u140_a_feed_that_never_rests_waits_from_one_step_of_a_switch_to_the_next_and_no_longer() {
        let mut sequencer = Sequencer::new(Head::default(), Head::default(), false);
        let (active, next, kept) = (Some(origin(1)), Some(origin(2)), vec![Version(1), Version(2)]);
        sequencer.on_record(Wanted { active, next, kept, ..Wanted::default() });
        let [began, soon, late] = [Duration::ZERO, GAP_KEPT_FOR / 2, GAP_KEPT_FOR].map(Moment);
        feed(&mut sequencer);
        sequencer.draft(began).unwrap();
        assert_eq!(sequencer.allow_phase(Version(2), Phase::Switching, began).unwrap_err(), ["busy"]);
        sequencer.on_written(Digest::default());
        sequencer.on_announced(sequencer.head().clone());
        feed(&mut sequencer);
        assert!(sequencer.clone().draft(began).is_some(), "a switch that was refused holds nothing up");

        sequencer.allow_phase(Version(2), Phase::Switching, began).unwrap();
        assert!(sequencer.clone().draft(late).is_some(), "a switch that stalls must let the updates go on");
        // A slow store would still be writing this entry at the second step.
        sequencer.draft(soon);
        assert_eq!(sequencer.allow_phase(Version(2), Phase::Decided, soon), Ok(()));
        assert_eq!(sequencer.draft(soon).unwrap().offers.len(), 2, "the change is kept, for both versions");
    }

    fn rolling_out(next: Origin, is_switching: bool) -> Sequencer<()> {
        let mut sequencer = Sequencer::new(Head::default(), Head::default(), false);
        let (active, next, kept) = (Some(origin(1)), Some(next), vec![Version(1), Version(2)]);
        sequencer.on_record(Wanted { active, next, kept, is_switching, ..Wanted::default() });
        sequencer
    }

    /// The member sends one more change to one version, if it is asked.
    fn send(sequencer: &mut Sequencer<()>, member: &str, version: u64, rows: usize) -> bool {
        let Some(question) = sequencer.questions_about(member, |it| it.0 == version).pop() else {
            return false;
        };
        let until = Cursor::converted(question.since.log.position() + 1, 0);
        sequencer.on_backlog(member, vec![Offer { rows, ..offer(question, until) }]).is_ok()
    }

    /// The version, the member and the position of each offer in the next entry.
    fn write(sequencer: &mut Sequencer<()>, second: u64) -> Vec<(u64, u8, u64)> {
        let offers = sequencer.draft(Moment(Duration::from_secs(second))).unwrap().offers;
        sequencer.on_written(Digest::default());
        offers
            .iter()
            .map(|it| (it.question.version.0, it.question.member.0, it.until.log.position()))
            .collect()
    }

    #[test]
    fn a_row_that_only_the_active_version_is_sent_is_judged_for_the_next_in_the_same_entry() {
        // The next version's table contains the row.
        let next = Origin { cursors: vec![Cursor::converted(1, 0); 3], ..origin(2) };
        let mut sequencer = rolling_out(next, true);
        send(&mut sequencer, "busy", 1, 1);
        let unloaded = Judging { lacks_the_next: true, ..Judging::default() };
        assert!(sequencer.draft_for(&unloaded, Moment::default()).is_none());
        let draft = sequencer.draft(Moment::default()).unwrap();
        assert_eq!((draft.offers.len(), draft.summary.firsts.get(&Version(2))), (1, Some(&draft.revision)));

        let mut sequencer = rolling_out(origin(2), false);
        send(&mut sequencer, "busy", 1, 1);
        assert!(sequencer.draft_for(&unloaded, Moment::default()).is_some(), "a long load holds up no row");
    }

    #[test]
    fn a_member_is_asked_while_its_last_reply_is_written_until_too_much_waits() {
        let mut sequencer = rolling_out(origin(2), false);
        send(&mut sequencer, "busy", 1, 1);
        sequencer.draft(Moment::default()).unwrap();
        assert_eq!((0..100).filter(|_| send(&mut sequencer, "busy", 1, 1)).count(), 8);
        assert_eq!((0..100).filter(|_| send(&mut sequencer, "dead", 1, 65_536)).count(), 4);
        sequencer.on_written(Digest::default());
        let draft = sequencer.draft(Moment::default()).unwrap();
        let rows = |member| draft.offers.iter().filter(move |it| it.question.member.0 == member);
        assert!(rows(1).map(|it| it.until.log.position()).eq(2..=9));
        assert!(rows(1).all(|it| it.question.floor.position() == 1), "the first row has been served by now");
        assert_eq!(rows(2).count(), 1, "a pay run gets only its share of an entry");
    }

    #[test]
    fn backlogs_take_turns_while_there_are_fresh_rows_and_fill_the_entries_otherwise() {
        let mut sequencer = rolling_out(origin(2), false);
        for member in ["busy", "dead"] {
            while send(&mut sequencer, member, 2, queue::SHARE) {}
        }
        send(&mut sequencer, "busy", 1, 1);
        assert_eq!(write(&mut sequencer, 0), [(2, 2, 1), (1, 1, 1)]);
        assert_eq!(write(&mut sequencer, 0), [(2, 1, 1)]);
        assert_eq!(write(&mut sequencer, 1).len(), 4, "the last entry has taken a second");
        assert_eq!(write(&mut sequencer, 2).len(), 8);
    }

    #[test]
    fn a_row_that_a_switch_holds_back_is_asked_for_again_with_all_that_followed_it() {
        let mut sequencer = rolling_out(origin(2), true);
        for version in [1, 1, 1, 2] {
            send(&mut sequencer, "busy", version, 1);
        }
        let overtaken = sequencer.questions("busy").remove(0);
        assert_eq!(write(&mut sequencer, 0), [(1, 1, 1), (2, 1, 1)]);
        sequencer.on_reply("busy", vec![offer(overtaken, Cursor::converted(4, 0))]).unwrap();
        assert!(sequencer.questions("busy").iter().all(|it| it.since.log.position() == 1));
    }

    #[test]
    fn a_bank_that_can_catch_up_only_in_the_next_version_lets_it_be_served() {
        let at = |position| vec![Cursor::converted(position, 0), Cursor::default(), Cursor::default()];
        let (floors, cursors) =
            ([("bank".into(), CursorSet::converted(1))].into(), [(Version(1), at(1))].into());
        let summary = Summary { floors, cursors, ..Summary::default() };
        let head = Head { revision: Revision(4), summary, ..Head::default() };
        let mut sequencer = Sequencer::new(head.clone(), head, true);
        let (active, next, kept) = (Some(origin(1)), Some(origin(2)), vec![Version(1), Version(2)]);
        sequencer.on_record(Wanted { active, next, kept, ..Wanted::default() });
        sequencer.draft(Moment::default()).unwrap();
        sequencer.on_written(Digest::default());
        let announce = |sequencer: &mut Sequencer<()>, from: u64| {
            (from..from + 60).find_map(|now| sequencer.announcement(Moment(Duration::from_secs(now))))
        };
        assert_eq!(announce(&mut sequencer, 0), None, "the bank has caught up in neither");

        let offer = offer(sequencer.questions("bank").remove(1), Cursor::converted(1, 0));
        sequencer.on_reply("bank", vec![offer]).unwrap();
        sequencer.draft(Moment::default()).unwrap();
        sequencer.on_written(Digest::default());
        let head = announce(&mut sequencer, 60).expect("the head is announced");
        assert!(head.summary.behind(&origin(1)).contains(MemberId(0)), "gateways refuse until the switch");
        sequencer.on_announced(head);
        assert_eq!(sequencer.allow_switch(Version(2), Moment(Duration::from_secs(120))), Ok(()));
    }

    #[test]
    fn a_rollback_does_without_a_dead_member_while_another_keeps_updating() {
        let summary =
            Summary { floors: [("dead".into(), CursorSet::converted(1))].into(), ..Summary::default() };
        let head = Head { summary, ..Head::default() };
        let mut sequencer = Sequencer::new(head.clone(), head, false);
        let (active, next, kept) = (Some(origin(1)), Some(origin(2)), vec![Version(1), Version(2)]);
        sequencer.on_record(Wanted { active, next, kept, is_rollback: true, ..Wanted::default() });
        let allowed = (0..60).map(Duration::from_secs).find(|&now| {
            feed(&mut sequencer);
            sequencer.draft(Moment(now)).unwrap();
            assert_eq!(sequencer.allow_switch(Version(2), Moment(now)).unwrap_err(), ["busy", "dead"]);
            sequencer.on_written(Digest::default());
            sequencer.on_announced(sequencer.head().clone());
            sequencer.allow_switch(Version(2), Moment(now)).is_ok()
        });
        assert_eq!(allowed, Some(PATIENCE));
    }

    /// The second at which a rollback goes on without a member that sends so many rows a second, and never catches up.
    fn outwaited_at(rows: usize, customers: u32, loaded_at: u64) -> Option<u64> {
        let floors = [("busy".into(), CursorSet::converted(1000))].into();
        let head = Head { summary: Summary { floors, ..Summary::default() }, ..Head::default() };
        let mut sequencer = Sequencer::new(head.clone(), head, false);
        let (active, next, kept) = (Some(origin(1)), Some(origin(2)), vec![Version(1), Version(2)]);
        sequencer.on_record(Wanted { active, next, kept, is_rollback: true, customers, ..Wanted::default() });
        (0..100).find(|&second| {
            let (now, lacks_the_next) = (Moment(Duration::from_secs(second)), second < loaded_at);
            assert!(lacks_the_next || send(&mut sequencer, "busy", 2, rows));
            if sequencer.draft_for(&Judging { lacks_the_next, ..Judging::default() }, now).is_some() {
                sequencer.on_written(Digest::default());
                sequencer.on_announced(sequencer.head().clone());
            }
            sequencer.allow_switch(Version(2), now).is_ok()
        })
    }

    #[test]
    fn a_rollback_waits_for_a_long_log_but_not_for_a_trickle_nor_for_ever() {
        assert_eq!(outwaited_at(0, u32::MAX, 0), Some(6));
        assert_eq!(outwaited_at(1000, u32::MAX, 0), Some(7));
        assert_eq!([0, 2_000_000, u32::MAX].map(|it| outwaited_at(30_000, it, 0)), [12, 22, 60].map(Some));
    }

    /// The busy member has just sent its backlog to version 2, and so many rows wait to be judged.
    fn caught_up_with(deferred: usize, is_rollback: bool) -> (Sequencer<()>, Judging) {
        let summary = Summary { floors: [("busy".into(), CursorSet::converted(1))].into(), ..<_>::default() };
        let head = Head { summary, ..Head::default() };
        let mut sequencer = Sequencer::new(head.clone(), head, false);
        let (active, next, kept) = (Some(origin(1)), Some(origin(2)), vec![Version(1), Version(2)]);
        sequencer.on_record(Wanted { active, next, kept, is_rollback, ..Wanted::default() });
        send(&mut sequencer, "busy", 2, 1);
        let deferred = [(Version(2), vec![0, deferred, 0])].into();
        (sequencer, Judging { due: vec![Version(2)], deferred, ..Judging::default() })
    }

    fn write_and_announce(sequencer: &mut Sequencer<()>, judging: &Judging) -> Draft<()> {
        let draft = sequencer.draft_for(judging, Moment::default()).unwrap();
        sequencer.on_written(Digest::default());
        sequencer.on_announced(sequencer.head().clone());
        draft
    }

    /// K17.
    #[test]
    fn a_long_backlog_is_judged_in_shares_beside_fresh_rows_and_its_member_is_behind_until_the_last() {
        for is_rollback in [false, true] {
            let (mut sequencer, mut judging) = caught_up_with(3 * queue::DEFERRED_SHARE + 1, is_rollback);
            for entry in 0..4 {
                [1, 2].into_iter().for_each(|version| assert!(send(&mut sequencer, "dead", version, 1)));
                let draft = write_and_announce(&mut sequencer, &judging);
                assert!(draft.offers.iter().any(|it| it.question.version == Version(1)));
                let is_behind = draft.summary.behind(&origin(2)).contains(MemberId(1));
                let allowed = sequencer.allow_switch(Version(2), Moment(LONGEST_PATIENCE * entry));
                assert_eq!((is_behind, allowed.is_err()), (entry < 3, entry < 3));
                if is_behind {
                    judging.deferred.get_mut(&Version(2)).unwrap()[1] -= draft.deferred_share;
                }
            }
        }
    }

    #[test]
    fn only_an_entry_that_judges_a_members_last_rows_lets_it_be_served() {
        let (mut sequencer, mut judging) = caught_up_with(usize::MAX, false);
        write_and_announce(&mut sequencer, &judging);
        // The version has become the active one, and a new leader has yet to load it.
        let head = sequencer.head().clone();
        let mut sequencer = Sequencer::new(head.clone(), head, false);
        sequencer.on_record(Wanted { active: Some(origin(2)), kept: vec![Version(2)], ..Wanted::default() });
        send(&mut sequencer, "busy", 2, 1);
        let stands = |Draft { summary, .. }: Draft<()>| {
            (summary.behind(&origin(2)).contains(MemberId(1)), summary.floor("busy").position())
        };
        assert_eq!(stands(write_and_announce(&mut sequencer, &Judging::default())), (true, 1));
        assert_eq!(stands(write_and_announce(&mut sequencer, &judging)), (true, 1));
        judging.deferred.insert(Version(2), vec![0, 1, 0]);
        assert_eq!(stands(write_and_announce(&mut sequencer, &judging)), (false, 2));
    }

    #[test]
    fn the_leaders_own_load_takes_none_of_a_members_time() {
        assert_eq!(outwaited_at(0, 0, 20), Some(26));
    }
}
