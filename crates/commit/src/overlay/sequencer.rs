use std::{collections::BTreeMap, time::Duration};

use charter::{Charter, Cursor, CursorSet, Digest, MemberId, MemberSet, Revision, Version};

use super::{Head, Origin, Summary};
use crate::{Job, Moment, Phase, PresentKeys, Record, UnchangedTimer};

/// How long everyone waits for a member other than the bank to catch up, where they could go on without it.
const PATIENCE: Duration = Duration::from_secs(6);
/// The same for one that a rollback has already waited for in vain, and that has yet to send anything for it.
const PATIENCE_AFTER_EXCUSAL: Duration = Duration::from_secs(1);
/// A switch keeps the gap between entries that it began in for this long. With a slow store it would not find another.
const GAP_KEPT_FOR: Duration = Duration::from_secs(3);

/// What the ledger's record asks of the overlay.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Wanted {
    pub record: u64,
    pub active: Option<Origin>,
    pub next: Option<Origin>,
    /// Oldest first.
    pub kept: Vec<Version>,
    pub is_rollback: bool,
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
    /// The member's floor. It has caught up once its cursor covers this.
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
    /// The member has nothing more to say for now.
    pub is_all: bool,
}

impl<C> Offer<C> {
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

/// An entry that is to be written.
#[derive(Clone, Debug)]
pub struct Draft<C> {
    pub revision: Revision,
    pub previous: Digest,
    pub summary: Summary,
    pub offers: Vec<Offer<C>>,
}

/// One leader's side of the protocol. `C` is a member's changes, which it never looks into.
#[derive(Clone, Debug)]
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
    awaited_for_switch: UnchangedTimer<Version>,
    awaited_for_announcement: UnchangedTimer<(Revision, bool)>,
}

impl<C> Sequencer<C> {
    /// `head` is the later of the ledger's and the store's. Pass `lost` if the entries up to it cannot be read, and
    /// every member will be asked for all of its changes again.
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
            restart_target: None,
            in_step: None,
            gap_kept_since: None,
            is_bank_at_a_stand: false,
            awaited_for_switch: UnchangedTimer::default(),
            awaited_for_announcement: UnchangedTimer::default(),
        }
    }

    pub fn head(&self) -> &Head {
        &self.head
    }

    pub fn announced(&self) -> &Head {
        &self.announced
    }

    /// Whether entries were lost, in which case there is no overlay to read until the next one is written.
    pub fn is_restarting(&self) -> bool {
        self.restarting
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
                since: cursors[place.index()].clone(),
                roster_changes: summary.roster_changes(origin),
                floor: summary.floor(member).clone(),
            })
        };
        let is_moving = |writing: &Summary| {
            let differs = |it: &Origin, at: MemberId| {
                writing.cursors(it)[at.index()] != summary.cursors(it)[at.index()]
            };
            self.wanted.origins().any(|origin| origin.place(member).is_some_and(|at| differs(origin, at)))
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
    pub fn on_reply(&mut self, member: &str, mut offers: Vec<Offer<C>>) -> Result<(), Misconduct> {
        let (summary, wanted) = (&self.head.summary, &self.wanted);
        if let Some(active) = wanted.active.as_ref().filter(|it| it.place(member) == Some(it.bank)) {
            self.is_bank_at_a_stand = offers
                .iter()
                .all(|offer| offer.question.version != active.version || offer.changes.is_none());
        }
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
        if !offers.is_empty() {
            self.replies.insert(member.to_owned(), offers);
        }
        Ok(())
    }

    /// The next entry, if there is anything to write. It must go to the store only if its revision is free. Then call
    /// [`Self::on_written`], or if that was taken, start afresh with a new sequencer.
    pub fn draft(&mut self, now: Moment) -> Option<Draft<C>> {
        self.draft_for(&[], now)
    }

    pub fn has_replies(&self) -> bool {
        !self.replies.is_empty()
    }

    /// [Drafts](Self::draft) an entry even if no member has sent anything, if the leader has alerts to write for some `versions`.
    pub fn draft_for(&mut self, versions: &[Version], now: Moment) -> Option<Draft<C>> {
        if self.gap_kept_since.is_some_and(|since| now.since(since) < GAP_KEPT_FOR) {
            return None;
        }
        // Another leader has written under a later record than this one knows.
        if self.writing.is_some() || self.wanted.record < self.head.summary.record {
            return None;
        }
        let (revision, mut summary) = (self.head.revision.next(), self.tidied());
        if self.restarting {
            for origin in self.wanted.origins() {
                // A gateway may switch with what it has from the lost entries, so the next version counts too.
                summary.raise_floors_to(origin, &self.wanted.keys);
                summary
                    .restarted
                    .insert(origin.version, summary.earliest(origin.version).unwrap_or(revision));
                summary.firsts.insert(origin.version, revision);
                summary.cursors.insert(origin.version, origin.cursors.clone());
                summary.vetted.retain(|&it| it != origin.version);
            }
        }
        // A new leader's first entry has no rows. It claims the sequence, so that no earlier leader can take the
        // revision of an entry with rows. That would cost this leader the state of its alerts.
        let is_claim = !self.has_written && self.head.revision > Revision(0) && !self.replies.is_empty();
        let mut offers = Vec::new();
        while !is_claim && let Some((member, reply)) = self.replies.pop_first() {
            offers.extend(self.take(&member, reply, &mut summary, revision));
        }
        self.raise_floors(&mut summary);
        for origin in self.wanted.origins().filter(|it| versions.contains(&it.version)) {
            summary.firsts.entry(origin.version).or_insert(revision);
            summary.cursors.entry(origin.version).or_insert_with(|| origin.cursors.clone());
        }
        if !is_claim && versions.is_empty() && summary == self.head.summary {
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
        let origin = |offer: &Offer<C>| self.wanted.origin(offer.question.version);
        reply.retain(|offer| {
            origin(offer).is_some_and(|it| summary.cursors(it)[offer.question.member.index()] == offer.since)
        });
        // Around a switch, the active version may not raise a floor that the next one has yet to reach.
        if let Some(next) = self.imminent()
            && let Some(place) = next.place(member).filter(|&it| !summary.behind(next).contains(it))
        {
            let offered = reply.iter().find(|offer| offer.question.version == next.version);
            let reach =
                offered.map_or(&summary.cursors(next)[place.index()], |offer| &offer.until).log.clone();
            reply.retain(|offer| reach.covers(&offer.until.log));
        }
        for (offer, origin) in reply.iter().filter_map(|offer| Some((offer, origin(offer)?))) {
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
            // A thief of the old key may have made up batches. The member has now sent all that it truly has.
            if let Some(floor) = summary.floors.get_mut(member).filter(|_| offer.is_all) {
                floor.retain(|it| self.wanted.keys.counts(member, it));
            }
        }
        reply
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
        // A member that is expelled may come back with a new log, and no rollback crosses either change.
        if let Some(active) = active {
            summary.floors.retain(|member, _| active.members.contains(member));
        }
        summary
    }

    fn raise_floors(&self, summary: &mut Summary) {
        self.wanted.active.iter().for_each(|active| summary.raise_floors_to(active, &self.wanted.keys));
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

    /// The head to write to the ledger, if any. One that would put a member behind, as when lost entries are being made
    /// again, is held back: for [`PATIENCE`], and if that member is the bank, until it has caught up in
    /// the active version or the next. So is one that would take back a member's answers for added customers.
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
        // A bank whose store has lost the active version never catches up in it, and no switch is allowed until the
        // next version is announced. Gateways then refuse until the switch. One that was only interrupted is waited for.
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
        let can_do_without = self.wanted.is_rollback && late.len() == 1 && !late.contains(next.bank);
        let is_silent =
            |it: MemberId| late.contains(it) && newest.cursors(next)[it.index()] == next.cursors[it.index()];
        let patience =
            if self.wanted.excused.is_some_and(is_silent) { PATIENCE_AFTER_EXCUSAL } else { PATIENCE };
        if late.is_empty() || can_do_without && self.awaited_for_switch.observe(version, now) >= patience {
            self.in_step = Some(version);
            return Ok(());
        }
        Err(late.iter().map(|member| next.members[member.index()].clone()).collect())
    }

    /// The same, for one of a switch's two steps. Each needs a gap between entries, so none is begun from one to the next.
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
        Offer { since: question.since.clone(), question, until, changes: Some(()), is_all: true }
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
}
