use std::{collections::BTreeMap, time::Duration};

use charter::{Cursor, Digest, MemberId, MemberSet, Revision, Version};

use super::{Head, Origin, Summary};
use crate::{Job, Moment, Record, UnchangedTimer};

/// How long everyone waits for a member other than the bank to catch up, where they could go on without it.
const PATIENCE: Duration = Duration::from_secs(6);

/// What the ledger's record asks of the overlay.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wanted {
    pub record: u64,
    pub active: Option<Origin>,
    /// It may be left out until the coordinator has loaded it.
    pub next: Option<Origin>,
    /// Oldest first.
    pub kept: Vec<Version>,
    pub is_rollback: bool,
    pub is_switching: bool,
}

impl Wanted {
    /// `None` if the active version is not `loaded` yet.
    pub fn of(record: &Record, loaded: impl Fn(Version) -> Option<Origin>) -> Option<Self> {
        let serving = &record.serving;
        let wanted = Self {
            record: record.sequence,
            active: serving.version().and_then(&loaded),
            next: serving.next.as_ref().and_then(|next| loaded(next.publication.version)),
            kept: serving.kept().map(|kept| kept.version).collect(),
            is_rollback: record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. })),
            is_switching: record.is_switching(),
        };
        // Only a leader that knows the next version can keep the active one from running ahead of it.
        let is_known = wanted.active.is_some() == serving.active.is_some();
        (is_known && (wanted.next.is_some() || !wanted.is_switching)).then_some(wanted)
    }

    fn origins(&self) -> impl Iterator<Item = &Origin> {
        self.active.iter().chain(&self.next)
    }
}

/// What a member is asked about one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    pub version: Version,
    /// Its place in that version.
    pub member: MemberId,
    pub since: Cursor,
    /// How many the bank has made. It is `None` for the bank, which may make more.
    pub roster_changes: Option<u64>,
    /// The member's log is known to go up to here, so getting this far is catching up.
    pub floor: u64,
}

/// A member's answer to one [`Question`].
#[derive(Clone, Debug)]
pub struct Offer<C> {
    pub question: Question,
    pub since: Cursor,
    pub until: Cursor,
    pub changes: C,
}

/// What no honest member does. Each reads on from the member's name.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misconduct {
    #[error("sent changes from another cursor than it was asked for, as a replay of old ones would")]
    Replay,
    #[error("sent changes that give a second meaning to a position that it had already reported")]
    Equivocation,
    #[error("answered roster changes that the bank has not made")]
    Invention,
}

/// An entry that is to be written.
#[derive(Clone, Debug)]
pub struct Draft<C> {
    pub revision: Revision,
    pub previous: Digest,
    pub summary: Summary,
    pub offers: Vec<Offer<C>>,
}

/// One leader's side of the protocol. `C` is a member's changes, which it never looks into.
#[derive(Debug)]
pub struct Sequencer<C> {
    /// The newest entry that is known to be in the store.
    head: Head,
    announced: Head,
    wanted: Wanted,
    /// One reply from each member at most, by its name. It is not asked again until that has been dealt with.
    replies: BTreeMap<String, Vec<Offer<C>>>,
    /// The summary of the entry that is being written.
    writing: Option<Summary>,
    has_written: bool,
    /// The store has lost entries, so the overlays of the wanted versions must begin again.
    restarting: bool,
    /// The next version, with the roster changes that it had when the bank first caught up in it.
    roster_target: Option<(Version, u64)>,
    /// The next version, once a switch to it has been allowed.
    in_step: Option<Version>,
    awaited_for_switch: UnchangedTimer<(Version, MemberSet)>,
    awaited_for_announcement: UnchangedTimer<(Revision, bool)>,
}

impl<C> Sequencer<C> {
    /// `head` is the later of the ledger's and the store's. If the overlays cannot be read up to it, they are
    /// `lost`, and every member is asked for everything again.
    pub fn new(head: Head, announced: Head, lost: bool) -> Self {
        Self {
            head,
            announced,
            wanted: Wanted::default(),
            replies: BTreeMap::new(),
            writing: None,
            has_written: false,
            restarting: lost,
            roster_target: None,
            in_step: None,
            awaited_for_switch: UnchangedTimer::default(),
            awaited_for_announcement: UnchangedTimer::default(),
        }
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    pub fn on_record(&mut self, wanted: Wanted) {
        self.wanted = wanted;
    }

    /// What to ask this member now, which is nothing while its last reply is on its way to the store.
    pub fn questions(&self, member: &str) -> Vec<Question> {
        let summary = &self.head.summary;
        let question = |origin: &Origin| {
            let (place, cursors) = (origin.place(member)?, summary.cursors(origin));
            Some(Question {
                version: origin.version,
                member: place,
                since: cursors[place.index()],
                roster_changes: (place != origin.bank).then(|| cursors[origin.bank.index()].roster_changes),
                floor: summary.floor(member),
            })
        };
        let is_moving = |writing: &Summary| {
            let of =
                |summary: &Summary, it: &Origin| it.place(member).map(|at| summary.cursors(it)[at.index()]);
            self.wanted.origins().any(|origin| of(writing, origin) != of(summary, origin))
        };
        if self.restarting
            || self.replies.contains_key(member)
            || self.writing.as_ref().is_some_and(is_moving)
        {
            return Vec::new();
        }
        self.wanted.origins().filter_map(question).collect()
    }

    /// A reply is taken whole, or not at all.
    pub fn on_reply(&mut self, member: &str, offers: Vec<Offer<C>>) -> Result<(), Misconduct> {
        for Offer { question, since, until, .. } in &offers {
            if *since != question.since {
                return Err(Misconduct::Replay);
            }
            if !until.is_after(*since) {
                return Err(Misconduct::Equivocation);
            }
            if question.roster_changes.is_some_and(|made| until.roster_changes > made) {
                return Err(Misconduct::Invention);
            }
        }
        if !offers.is_empty() {
            self.replies.insert(member.to_owned(), offers);
        }
        Ok(())
    }

    /// The next entry, if there is anything to write. It must go to the store only if its name is free. Then call
    /// [`Self::on_written`], or if the name was taken, start afresh with a new sequencer.
    pub fn draft(&mut self) -> Option<Draft<C>> {
        // Another leader has written under a later record than this one knows.
        if self.writing.is_some() || self.wanted.record < self.head.summary.record {
            return None;
        }
        let (revision, mut summary) = (self.head.revision.next(), self.tidied());
        if self.restarting {
            for origin in self.wanted.origins() {
                summary.firsts.insert(origin.version, revision);
                summary.cursors.insert(origin.version, origin.cursors.clone());
            }
        }
        // A leader's first entry is empty. Once that is written, no earlier leader's can take a name from under one
        // with rows in it, which would cost this leader the state of its alerts.
        let is_claim = !self.has_written && self.head.revision > Revision(0) && !self.replies.is_empty();
        let mut offers = Vec::new();
        while !is_claim && let Some((member, reply)) = self.replies.pop_first() {
            offers.extend(self.take(&member, reply, &mut summary, revision));
        }
        self.raise_floors(&mut summary);
        if !is_claim && summary == self.head.summary {
            return None;
        }
        summary.record = self.wanted.record;
        self.writing = Some(summary.clone());
        Some(Draft { revision, previous: self.head.digest, summary, offers })
    }

    /// Applies to `summary` those of a member's offers that go into the entry, and returns them.
    fn take(
        &self,
        member: &str,
        mut reply: Vec<Offer<C>>,
        summary: &mut Summary,
        revision: Revision,
    ) -> Vec<Offer<C>> {
        let origin = |offer: &Offer<C>| self.wanted.origins().find(|it| it.version == offer.question.version);
        reply.retain(|offer| {
            origin(offer).is_some_and(|it| summary.cursors(it)[offer.question.member.index()] == offer.since)
        });
        // Around a switch, the active version may not raise a floor that the next one has yet to reach.
        if let Some(next) = &self.wanted.next
            && (self.wanted.is_switching || self.in_step == Some(next.version))
            && let Some(place) = next.place(member).filter(|&it| !summary.behind(next).contains(it))
        {
            let offered = reply.iter().find(|offer| offer.question.version == next.version);
            let reach = offered.map_or(summary.cursors(next)[place.index()], |offer| offer.until).position;
            reply.retain(|offer| offer.until.position <= reach);
        }
        for (offer, origin) in reply.iter().filter_map(|offer| Some((offer, origin(offer)?))) {
            summary.firsts.entry(origin.version).or_insert(revision);
            let cursors = summary.cursors.entry(origin.version).or_insert_with(|| origin.cursors.clone());
            cursors[offer.question.member.index()] = offer.until;
        }
        reply
    }

    /// The head's summary, without what no kept version needs.
    fn tidied(&self) -> Summary {
        let (mut summary, Wanted { kept, active, .. }) = (self.head.summary.clone(), &self.wanted);
        // A gateway may read a head just before it reads that its version has been replaced.
        let replaced = kept.iter().rfind(|&&version| active.as_ref().is_some_and(|it| version < it.version));
        summary.firsts.retain(|version, _| kept.contains(version));
        summary.cursors.retain(|version, _| kept.contains(version) && Some(version) >= replaced);
        // A member that is expelled may come back with a new log, and no rollback crosses either change.
        if let Some(active) = active {
            summary.floors.retain(|member, _| active.members.contains(member));
        }
        summary
    }

    fn raise_floors(&self, summary: &mut Summary) {
        let Some(active) = &self.wanted.active else { return };
        for (member, cursor) in active.members.iter().zip(summary.cursors(active).to_vec()) {
            if cursor.position > summary.floor(member) {
                summary.floors.insert(member.clone(), cursor.position);
            }
        }
    }

    /// The entry that was last drafted is in the store, with this digest.
    pub fn on_written(&mut self, digest: Digest) {
        let summary = self.writing.take().expect("an entry was drafted");
        self.head = Head { revision: self.head.revision.next(), digest, summary };
        (self.has_written, self.restarting) = (true, false);
    }

    /// The ledger was found to hold this head, or has just taken it.
    pub fn on_announced(&mut self, head: Head) {
        self.announced = head;
    }

    /// The head to write to the ledger, if it should have another. While lost entries are being made again,
    /// gateways do better to go on with what they have than to lose members.
    pub fn announcement(&mut self, now: Moment) -> Option<Head> {
        let active = self.wanted.active.as_ref().filter(|_| !self.restarting);
        let active = active.filter(|_| self.head.revision > self.announced.revision)?;
        let (before, after) = (self.announced.summary.behind(active), self.head.summary.behind(active));
        let loses_one = after.iter().any(|member| !before.contains(member));
        let awaited = (self.announced.revision, after.contains(active.bank));
        let is_patient = self.awaited_for_announcement.observe(awaited, now) < PATIENCE;
        (!loses_one || !is_patient && !after.contains(active.bank)).then(|| self.head.clone())
    }

    /// Allows a switch to this version, or returns the names of the members that have yet to catch up in it.
    /// From the moment that it is allowed, they stay caught up.
    pub fn allow_switch(&mut self, version: Version, now: Moment) -> Result<(), Vec<String>> {
        let next = self.wanted.next.as_ref().filter(|next| next.version == version && !self.restarting);
        let next = next.ok_or_else(Vec::new)?;
        let mut newest = self.writing.clone().unwrap_or_else(|| self.head.summary.clone());
        self.raise_floors(&mut newest);
        // Gateways must have been told of the floors too, which the active version's own files may have raised.
        let mut told = self.announced.summary.clone();
        let active_start = self.wanted.active.iter().flat_map(|it| it.members.iter().zip(&it.cursors));
        for (member, start) in active_start {
            told.floors.insert(member.clone(), told.floor(member).max(start.position));
        }
        let mut late = MemberSet::from_bits(newest.behind(next).bits() | told.behind(next).bits());

        let cursors = told.cursors(next);
        if !late.contains(next.bank) && self.roster_target.is_none_or(|(of, _)| of != version) {
            self.roster_target = Some((version, cursors[next.bank.index()].roster_changes));
        }
        if let Some((_, target)) = self.roster_target.filter(|&(of, _)| of == version) {
            let unanswered = (0..).map(MemberId).zip(cursors).filter(|(_, it)| it.roster_changes < target);
            late = unanswered.map(|(member, _)| member).chain(late.iter()).collect();
        }

        let waited = self.awaited_for_switch.observe((version, late), now);
        let can_do_without = self.wanted.is_rollback && late.len() == 1 && !late.contains(next.bank);
        if late.is_empty() || can_do_without && waited >= PATIENCE {
            self.in_step = Some(version);
            return Ok(());
        }
        Err(late.iter().map(|member| next.members[member.index()].clone()).collect())
    }
}
