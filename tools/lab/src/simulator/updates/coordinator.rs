//! A coordinator around the production [`Sequencer`].

use std::mem;

use charter::{Cursor, Digest, MemberId, MemberSet, SignedCursor, Version};
use commit::overlay::{Head, Offer, Origin, Question, Sequencer, Wanted};
use rand::RngExt;

use super::{
    BANK, Broken, Event, Flaw, KEPT_VERSIONS, TICK_MS, World,
    member::{Changes, count, cursor},
    require,
    storage::{Entry, Ledger},
};

/// A reply to an earlier one finds nobody waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stint {
    pub node: usize,
    number: u32,
}

#[derive(Default)]
pub struct Coordinator {
    seat: Option<u64>,
    /// As it was when this coordinator took its seat, with its own changes since.
    record: Wanted,
    stints: u32,
    sequencer: Option<Sequencer<Changes>>,
    asking: MemberSet,
    /// It has allowed a switch, and has yet to write that down.
    is_cleared: bool,
}

impl Coordinator {
    pub fn leads(&self, ledger: &Ledger) -> bool {
        self.seat == Some(ledger.seat)
    }

    pub fn crash(&mut self) {
        *self = Self { stints: self.stints + 1, ..Self::default() };
    }
}

impl World {
    /// Real standbys wait for the leader's pulse to stop. Safety may not rest on that, so these do not.
    pub(super) fn seize(&mut self, node: usize) {
        self.ledger.writes += 1;
        (self.ledger.seat, self.ledger.leader) = (self.ledger.writes, node);
        let coordinator = &mut self.coordinators[node];
        coordinator.crash();
        (coordinator.seat, coordinator.record) = (Some(self.ledger.seat), self.record.clone());
        self.begin_stint(node);
    }

    fn begin_stint(&mut self, node: usize) {
        if self.ledger.leader != node {
            return self.coordinators[node].crash();
        }
        let known = self.coordinators[node].sequencer.take().map(|it| it.head().clone()).unwrap_or_default();
        let mut head = known.or_later(self.ledger.head.clone());
        if !self.has(Flaw::NoAdoption) {
            head = head.or_later(self.store.newest());
        }
        let lost = !self.can_read(node, &head);
        self.agenda.tally.add("overlays begun again", lost.into());
        self.agenda.tally.add("entries adopted", head.revision.0 - self.ledger.head.revision.0);
        let coordinator = &mut self.coordinators[node];
        coordinator.sequencer = Some(Sequencer::new(head, self.ledger.head.clone(), lost));
        (coordinator.stints, coordinator.asking) = (coordinator.stints + 1, MemberSet::EMPTY);
    }

    fn can_read(&self, node: usize, head: &Head) -> bool {
        let Wanted { active, next, .. } = &self.coordinators[node].record;
        active.iter().chain(next).all(|origin| self.store.read(origin, head).is_some())
    }

    fn stint(&self, node: usize) -> Stint {
        Stint { node, number: self.coordinators[node].stints }
    }

    /// The sequencer of this stint, if that goes on.
    fn sequencer(&mut self, stint: Stint) -> Option<&mut Sequencer<Changes>> {
        let is_in_step = !self.has(Flaw::NoLockstep);
        let Coordinator { stints, record, sequencer, .. } = &mut self.coordinators[stint.node];
        let sequencer = sequencer.as_mut().filter(|_| *stints == stint.number)?;
        sequencer.on_record(Wanted { is_switching: record.is_switching && is_in_step, ..record.clone() });
        Some(sequencer)
    }

    pub(super) fn tick(&mut self, node: usize) -> Result<(), Broken> {
        let after_ms = self.agenda.rng.random_range(1..TICK_MS);
        self.agenda.add(after_ms, Event::Tick(node));
        let (stint, now) = (self.stint(node), self.now());
        let Some(seat) = self.coordinators[node].seat else { return Ok(()) };
        let (announced, head_written) = (self.ledger.head.clone(), self.ledger.head_written);
        let Some(sequencer) = self.sequencer(stint) else { return Ok(()) };
        let (head, is_restarting) = (sequencer.head().clone(), sequencer.is_restarting());
        let is_overtaken = announced.revision > head.revision;
        sequencer.on_announced(announced);
        let (announcement, draft) = (sequencer.announcement(now), sequencer.draft(now));

        if let Some(head) = announcement {
            self.send(Event::Announce(head.into(), [seat, head_written]));
        }
        if let Some(draft) = draft {
            let part = |it: Offer<Changes>| Some((it.question.version, it.question.member, it.changes?));
            let digest = Digest(self.agenda.rng.random());
            let head = Head { revision: draft.revision, digest, summary: draft.summary };
            let parts = draft.offers.into_iter().filter_map(part).collect();
            self.send(Event::Put(stint, Entry { head, previous: draft.previous, parts }.into()));
        }
        for member in MemberSet::all(self.members.len()).iter() {
            self.ask(stint, member);
        }
        if self.agenda.rng.random_bool(0.1) {
            self.store.tidy(&head);
        }

        // A deposed leader goes on for a while, until its pulse is refused.
        let Coordinator { record, .. } = &self.coordinators[node];
        if !self.coordinators[node].leads(&self.ledger) || record.record != self.record.record {
            if self.agenda.rng.random_bool(0.2) {
                self.coordinators[node].crash();
            }
        } else if is_overtaken
            || !is_restarting && mem::take(&mut self.ledger.has_report) && !self.can_read(node, &head)
        {
            self.begin_stint(node);
        } else if self.agenda.rng.random_bool(0.3) {
            self.roll_out(stint)?;
        }
        Ok(())
    }

    fn ask(&mut self, stint: Stint, id: MemberId) {
        let name = self.active().members[id.index()].clone();
        let questions = self.sequencer(stint).map(|it| it.questions(&name)).unwrap_or_default();
        let is_down = self.agenda.now_ms < self.members[id.index()].down_until_ms;
        if is_down && self.has(Flaw::SilenceVets) {
            let nothing = |question: &Question| Offer {
                question: question.clone(),
                since: question.since.clone(),
                until: question.since.clone(),
                changes: None,
                rows: 0,
                is_all: true,
            };
            self.send(Event::Reply(stint, id, questions.iter().map(nothing).collect()));
        }
        if questions.is_empty() || is_down || self.coordinators[stint.node].asking.contains(id) {
            return;
        }
        let mut offers = Vec::new();
        for question in questions {
            let bound = if self.agenda.is_stormy() { self.agenda.rng.random_range(1..6) } else { 20 };
            let mut offer =
                self.members[id.index()].answer(question.clone(), &self.versions[&question.version].1, bound);
            if self.liar.contains(id) {
                self.spoil(id, &mut offer);
            }
            offers.push(offer);
        }
        if offers.iter().any(|offer| offer.changes.is_some()) || id == BANK {
            self.coordinators[stint.node].asking = self.coordinators[stint.node].asking.with(id);
            self.send(Event::Reply(stint, id, offers));
        }
    }

    /// A liar lies in the storm and after it.
    fn spoil(&mut self, liar: MemberId, offer: &mut Offer<Changes>) {
        let (Cursor { log, roster_changes }, said) =
            (offer.since.clone(), self.members[liar.index()].said.len());
        let changes = |through: &SignedCursor| {
            Some(Changes {
                after: log.cursor().clone(),
                through: through.cursor().clone(),
                erasures: Vec::new(),
            })
        };
        match self.pick(0..8) {
            0 if said > 0 => {
                let old = self.pick(0..said);
                *offer = Offer {
                    question: offer.question.clone(),
                    ..self.members[liar.index()].said[old].clone()
                };
            }
            1 => (offer.until, offer.changes) = (offer.since.clone(), changes(&log)),
            2 => {
                (offer.until.roster_changes, offer.changes) =
                    (roster_changes + 1000, changes(&offer.until.log))
            }
            // It claims batches that it will give no other version, and so never runs out of news.
            3 => {
                offer.until.log = SignedCursor::unsigned(cursor(|stream| count(&log, stream) + 1000));
                offer.changes = changes(&offer.until.log);
            }
            4 => (offer.until, offer.changes) = (offer.since.clone(), None),
            _ => {}
        }
    }

    pub(super) fn on_reply(
        &mut self,
        stint: Stint,
        member: MemberId,
        mut offers: Vec<Offer<Changes>>,
    ) -> Result<(), Broken> {
        if self.has(Flaw::UncheckedCursor) {
            offers.iter_mut().for_each(|offer| offer.since = offer.question.since.clone());
        }
        let name = self.active().members[member.index()].clone();
        let Some(sequencer) = self.sequencer(stint) else { return Ok(()) };
        let is_named = sequencer.on_reply(&name, offers).is_err();
        self.coordinators[stint.node].asking = self.coordinators[stint.node].asking.without(member);
        self.agenda.tally.add("lies named", is_named.into());
        let blame = Broken::WrongBlame { named: MemberSet::only(member), liar: self.liar.iter().next() };
        require(!is_named || self.liar.contains(member), blame)
    }

    pub(super) fn put(&mut self, stint: Stint, entry: Entry) {
        let head = entry.head.clone().into();
        let is_ours = self.store.put(entry, self.flaw);
        self.agenda.tally.add(if is_ours { "entries" } else { "entries overtaken" }, 1);
        self.send(Event::Written(stint, head, is_ours));
    }

    pub(super) fn on_written(&mut self, stint: Stint, head: &Head, is_ours: bool) {
        match self.sequencer(stint) {
            Some(sequencer) if is_ours => sequencer.on_written(head.digest),
            Some(_) => self.begin_stint(stint.node),
            None => {}
        }
    }

    pub(super) fn announce(&mut self, head: Head, fence: [u64; 2]) -> Result<(), Broken> {
        if fence != [self.ledger.seat, self.ledger.head_written] {
            return Ok(());
        }
        self.store.require_one_meaning(&head)?;
        self.ledger.writes += 1;
        (self.ledger.head, self.ledger.head_written) = (head, self.ledger.writes);
        self.require_the_bank()
    }

    /// Gateways refuse everything while the bank is behind. Only a ledger that forgets may bring that about.
    fn require_the_bank(&self) -> Result<(), Broken> {
        let is_behind = self.ledger.head.summary.behind(self.active()).contains(BANK);
        require(!is_behind || self.climate.restore > 0.0, Broken::BankBehind)
    }

    /// Takes one step, as the leader.
    fn roll_out(&mut self, stint: Stint) -> Result<(), Broken> {
        let (now, flaw, mut record) = (self.now(), self.flaw, self.record.clone());
        let is_cleared = mem::take(&mut self.coordinators[stint.node].is_cleared);
        let may_announce = self.has(Flaw::UnwrittenFloors)
            || self.sequencer(stint).is_some_and(|it| it.allows_another_version());
        let mut is_allowed = |version| {
            let sequencer = self.sequencer(stint).expect("the stint goes on");
            match flaw {
                Some(Flaw::SwitchBeforeCatchUp) => true,
                Some(Flaw::NoLockstep) if record.is_switching => true,
                Some(Flaw::NoLockstep) if !record.is_rollback => {
                    sequencer.clone().allow_switch(version, now).is_ok()
                }
                _ => sequencer.allow_switch(version, now).is_ok(),
            }
        };
        match record.next.as_ref().map(|next| next.version) {
            Some(version) if record.is_switching => {
                if is_allowed(version) {
                    record.active = record.next.take();
                    record.kept.drain(..record.kept.len().saturating_sub(KEPT_VERSIONS));
                }
                record.is_switching = false;
            }
            Some(_) if is_cleared => record.is_switching = true,
            Some(version) if is_allowed(version) => self.coordinators[stint.node].is_cleared = true,
            // A rollback takes the place of a run that is under way.
            Some(_) if self.order != Some(true) || record.is_rollback => {}
            _ if may_announce => self.carry_out_order(&mut record),
            _ => {}
        }
        if record != self.record {
            let has_switched = record.active != self.record.active;
            record.record += 1;
            (self.coordinators[stint.node].record, self.record) = (record.clone(), record);
            if has_switched {
                let behind = self.ledger.head.summary.behind(self.active());
                self.agenda
                    .tally
                    .add(if behind.is_empty() { "switches" } else { "switches without a member" }, 1);
            }
        }
        self.require_the_bank()
    }

    fn carry_out_order(&mut self, record: &mut Wanted) {
        let Some(is_rollback) = self.order.take().filter(|_| self.agenda.is_stormy()) else { return };
        record.kept.retain(|&kept| record.next.as_ref().is_none_or(|next| next.version != kept));
        let version = Version(self.versions.len() as u64 + 1);
        let (mut origin, mut unheeded) = self.versions[&record.kept[0]].clone();
        if !is_rollback {
            for (start, member) in origin.cursors.iter_mut().zip(&self.members) {
                let contained = |stream| match self.streams.contains(&stream) {
                    true => self.agenda.rng.random_range(0..=count(&member.head, stream)),
                    false => 0,
                };
                start.log = SignedCursor::unsigned(cursor(contained));
            }
            origin.follows_updates = !origin.cursors[BANK.index()].log.is_empty();
            unheeded = self.members[BANK.index()].erasures.clone();
            unheeded.retain(|&at| {
                origin.cursors[BANK.index()].log.contains(at) && self.agenda.rng.random_bool(0.5)
            });
        }
        let origin = Origin { version, ..origin };
        self.versions.insert(version, (origin.clone(), unheeded));
        record.kept.push(version);
        (record.next, record.is_rollback) = (Some(origin), is_rollback);
    }
}
