//! Carries a checkpoint over to another roster, one range of keys at a time, and brings it up to date.
//!
//! A checkpoint has a [`History`] of its own roster, and a list of the [`Absent`]. A customer moves between the two as the
//! bank's tables come and go, and their memory is the same in either.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use bytes::{Buf, Bytes};
use charter::{MemberId, Row};

use super::{
    History,
    facts::{Customer, Event, Fact, Memory, Reason, Standing, UNKNOWN_PEAK, UNSEEN},
    own_head::Steps,
};

const NOTE_BYTES: usize = 16 + 1 + Memory::BYTES;

/// The memories of those whom a roster lacks, in the order of their keys. One broken table can make most customers
/// leave, so the bytes may be mapped from a disk.
#[derive(Clone, Default)]
pub struct Absent(pub Bytes);

impl Absent {
    pub fn among(&self, keys: RangeInclusive<u64>) -> impl Iterator<Item = (Customer, MemberId, Memory)> {
        let all = self.0.as_chunks::<NOTE_BYTES>().0;
        let first = all.partition_point(|it| Customer::read(&mut &it[..]).stable < *keys.start());
        let read = |note: &[u8; NOTE_BYTES]| {
            let mut bytes = &note[..];
            (Customer::read(&mut bytes), MemberId(bytes.get_u8()), Memory::read(bytes))
        };
        all[first..].iter().map(read).take_while(move |it| keys.contains(&it.0.stable))
    }

    pub(super) fn get(&self, customer: Customer, member: MemberId) -> Memory {
        let found =
            self.among(customer.stable..=customer.stable).find(|it| (it.0, it.1) == (customer, member));
        found.map_or(Memory::NONE, |it| it.2)
    }
}

/// All that is remembered of the customers in one range of keys, which one shard of a roster covers.
#[derive(Clone)]
pub struct Carried {
    pub history: History,
    /// The customer in each of the shard's rows, in the order of their stable keys.
    customers: Vec<Customer>,
    keys: RangeInclusive<u64>,
    absent: BTreeMap<(Customer, MemberId), Memory>,
}

impl Carried {
    /// A range of keys of which nothing is remembered yet. Its shard begins at the roster's row `first`.
    pub fn new(members: usize, first: usize, customers: Vec<Customer>, keys: RangeInclusive<u64>) -> Self {
        let history = History::empty_shard(members, first..first + customers.len());
        Self { history, customers, keys, absent: BTreeMap::new() }
    }

    pub fn keys(&self) -> RangeInclusive<u64> {
        self.keys.clone()
    }

    fn rows_of(&self, customer: Customer) -> impl Iterator<Item = Row> {
        let first = self.customers.partition_point(|it| it.stable < customer.stable);
        let namesakes =
            (first..self.customers.len()).take_while(move |&at| self.customers[at].stable == customer.stable);
        namesakes.filter(move |&at| self.customers[at] == customer).map(|at| Row(at as u32))
    }

    /// Copies in one shard of the checkpoint's history, whose rows belong to these `customers`. Those whom the new
    /// roster lacks become absent. `towers` has the tag of each member's towers in that checkpoint.
    pub fn take_over(&mut self, from: &History, customers: &[Customer], towers: &[u16]) {
        let (mut earlier, mut at) = (vec![None; self.customers.len()], 0);
        for (was, &customer) in customers.iter().enumerate().filter(|(_, it)| self.keys.contains(&it.stable))
        {
            // Both lists are sorted, so a search is needed only where customers share a stable key.
            at += self.customers[at..].iter().take_while(|it| it.stable < customer.stable).count();
            let row = match self.customers.get(at) == Some(&customer) && earlier[at].is_none() {
                true => Some(at),
                false => self.rows_of(customer).map(|it| it.0 as usize).find(|&it| earlier[it].is_none()),
            };
            if let Some(row) = row {
                earlier[row] = Some(Row((from.first + was) as u32));
                continue;
            }
            for ((member, past), &towers) in (0..).map(MemberId).zip(&from.members).zip(towers) {
                let memory = Memory { towers, ..past.get(Row(was as u32)) };
                if memory.has_held || memory.is_alerted() {
                    self.absent.insert((customer, member), memory);
                }
            }
        }
        self.history.take_over(from, &earlier);
    }

    /// Copies in those whom the checkpoint's roster lacked. `place` maps a member's place then to its place now.
    pub fn take_over_absent(&mut self, absent: &Absent, place: impl Fn(MemberId) -> Option<MemberId>) {
        for (customer, member, memory) in absent.among(self.keys()) {
            let Some(member) = place(member) else { continue };
            self.change(customer, member, |it| *it = memory);
            for Row(row) in Vec::from_iter(self.rows_of(customer)) {
                self.history.members[member.index()].of_seals.peaks[row as usize] = memory.peak;
            }
        }
    }

    fn change(&mut self, customer: Customer, member: MemberId, change: impl Fn(&mut Memory)) {
        let rows = Vec::from_iter(self.rows_of(customer));
        if rows.is_empty() {
            change(self.absent.entry((customer, member)).or_insert(Memory::NONE));
        }
        let past = &mut self.history.members[member.index()];
        for row in rows {
            let mut memory = past.get(row);
            change(&mut memory);
            past.put(row, memory);
        }
    }

    /// Takes in one sealed view of a version whose own checkpoint is lost. A sealed `replay` proves a leap, so if no
    /// known peak explains it, the peak is recorded as [unknown](UNKNOWN_PEAK).
    pub fn take_in_seal(&mut self, customer: Customer, member: MemberId, view: Steps, has_a_replay: bool) {
        let (threshold, is_absent) =
            (self.history.members[member.index()].threshold, self.rows_of(customer).next().is_none());
        self.change(customer, member, |memory| {
            (memory.peak, memory.has_held) = (memory.peak.max(view), memory.has_held || is_absent);
            if has_a_replay && memory.replay.is_none() {
                let is_known = threshold > 0 && memory.peak.saturating_sub(view) > threshold;
                let peak = if is_known { memory.peak } else { UNKNOWN_PEAK };
                memory.apply(Event::Raised { kind: super::Kind::Replay, view, peak, threshold });
            }
        });
        for Row(row) in Vec::from_iter(self.rows_of(customer)) {
            let (past, row) = (&mut self.history.members[member.index()], row as usize);
            past.of_seals.peaks[row] = view.max(past.of_seals.peaks[row]);
            past.approved.set(row, false);
        }
    }

    /// Takes in one sealed view of a run whose `own` checkpoint says which rows were empty, and which an update may have
    /// replaced. If the facts of that run's version are `at_hand`, they say which of the latter were served.
    pub fn take_in_served_seal(
        &mut self,
        (own, at_hand): (&Self, bool),
        customer: Customer,
        member: MemberId,
        view: Steps,
    ) {
        let (is_withdrawn, is_updated) = match own.rows_of(customer).next() {
            Some(row) => {
                let past = &own.history.members[member.index()];
                (past.withdrawn.holds(row.0 as usize), past.all.get(row).is_updated)
            }
            None => (own.absent.get(&(customer, member)))
                .map_or((false, false), |it| (it.has_held && !it.holds && !it.is_updated, it.is_updated)),
        };
        if !(is_withdrawn || is_updated && at_hand) {
            self.take_in_seal(customer, member, view, false);
        }
    }

    /// Takes in the `facts` since the checkpoint, which are in the order of their keys, as a run does before it judges.
    pub fn take_in(&mut self, facts: &[Fact]) {
        // Every member has caught up in the checkpoint's version, so the facts will mark again each update that is
        // still served. The latest views are kept meanwhile, since a row that is only sent again does not repeat one.
        let notes = self.history.members.iter_mut().flat_map(|it| it.all.notes.values_mut());
        notes.chain(self.absent.values_mut()).for_each(|memory| memory.is_updated = false);
        self.among(facts)
            .iter()
            .for_each(|it| self.change(it.customer, it.member, |memory| memory.apply(it.event)));
        self.change_all(Memory::confirm_doubt);
    }

    /// The facts in this range of keys, out of some that are in the order of their keys.
    fn among<'a>(&self, facts: &'a [Fact]) -> &'a [Fact] {
        let first = facts.partition_point(|it| it.customer.stable < *self.keys.start());
        &facts[first..facts.partition_point(|it| it.customer.stable <= *self.keys.end())]
    }

    fn change_all(&mut self, change: impl Fn(&mut Memory)) {
        self.history.members.iter_mut().for_each(|past| past.all.change_notes(|_, memory| change(memory)));
        self.absent.values_mut().for_each(change);
    }

    /// Gives every customer a `replay` against the member, since lost facts could hide a leap by any of them.
    pub fn doubt(&mut self, member: MemberId) {
        let doubted = |mut memory: Memory| {
            memory.apply(Event::Doubted);
            memory.confirm_doubt();
            memory
        };
        let all = &mut self.history.members[member.index()].all;
        (0..all.peaks.len() as u32).map(Row).for_each(|row| all.put(row, doubted(all.get(row))));
        self.absent.iter_mut().filter(|it| it.0.1 == member).for_each(|(_, it)| *it = doubted(*it));
    }

    /// Leaves out the alerts that these `later` facts have raised anew. They are in the order of their keys.
    pub fn disregard(&mut self, later: &[Fact]) {
        for fact in self.among(later) {
            if let Event::Raised { kind, .. } = fact.event {
                self.change(fact.customer, fact.member, |memory| {
                    *memory.slot(kind) = None;
                    memory.shown = UNSEEN;
                });
            }
        }
    }

    /// For the chosen stable keys, ends the member's alerts or, with `withdrawals`, accepts its withdrawn records. It
    /// does so only for those that the operator has `seen`, which is this range as it was when the order was given.
    /// Returns the keys for which there was something to clear.
    pub fn clear(
        &mut self,
        member: MemberId,
        withdrawals: bool,
        seen: &Self,
        is_chosen: impl Fn(u64) -> bool,
    ) -> Vec<u64> {
        let stable = |row: Row| self.customers[row.0 as usize].stable;
        let rows = match withdrawals {
            true => self.history.clear_withdrawals(member, &seen.history, |row| is_chosen(stable(row))),
            false => self.history.clear_alerts(member, &seen.history, |row| is_chosen(stable(row))),
        };
        let mut cleared = Vec::from_iter(rows.into_iter().map(stable));
        let chosen = |(customer, of): &(Customer, MemberId)| {
            *of == member && is_chosen(customer.stable) && !withdrawals
        };
        for (key, memory) in self.absent.iter_mut().filter(|it| chosen(it.0)) {
            cleared.extend(seen.absent.get(key).is_some_and(|it| memory.clear(it)).then_some(key.0.stable));
        }
        cleared
    }

    /// Undoes what voided runs' tables did: lowers the member's peaks to those in `without`, takes its threshold from
    /// there, and ends each `replay` that is then no leap. `without` is this range as if they had never been sealed.
    pub fn void(&mut self, member: MemberId, without: &Self) {
        let (past, theirs) =
            (&mut self.history.members[member.index()], &without.history.members[member.index()]);
        // A threshold of 0 would pass for an overhaul's, after which the absent customers' peaks are forgotten.
        (past.troughs, past.threshold, past.fade) =
            (theirs.troughs.clone(), theirs.threshold.max(1), theirs.fade);
        // A peak that is unknown was set by no table.
        let lowered = |own: Steps, other: Steps| if own == UNKNOWN_PEAK { own } else { own.min(other) };
        let void = |memory: &mut Memory, other: Memory| {
            let (peak, view) = (lowered(memory.peak, other.peak), memory.view);
            let is_explained = |it: Standing| {
                peak.saturating_sub(if view == UNSEEN { it.name } else { view })
                    <= it.held_to(theirs.threshold)
            };
            if std::mem::replace(&mut memory.peak, peak) != peak {
                memory.end(Reason::Voided, |it| it.kind == super::Kind::Replay && is_explained(it));
                // Only a voided row has moved away from the accepted view, so that view counts again.
                if !memory.is_alerted() && other.accepts(peak, theirs.threshold) {
                    (memory.accepted, memory.has_aged) = (other.accepted, other.has_aged);
                }
            }
        };
        for (own, other) in [(&mut past.all, &theirs.all), (&mut past.of_seals, &theirs.of_seals)] {
            for row in BTreeSet::from_iter(own.notes.keys().chain(other.notes.keys()).copied()) {
                let mut memory = own.get(row);
                void(&mut memory, other.get(row));
                own.put(row, memory);
            }
            own.peaks.iter_mut().zip(&other.peaks).for_each(|(own, &other)| *own = lowered(*own, other));
        }
        for (key, memory) in self.absent.iter_mut().filter(|it| it.0.1 == member) {
            void(memory, without.absent.get(key).copied().unwrap_or(Memory::NONE));
        }
    }

    /// Ages the absent customers by one run, as [`Rules::raise`](super::Rules::raise) does those on the roster. One is
    /// forgotten if they have been erased, or have no alert and have had no row for `lifetime` runs.
    pub fn age_the_absent(&mut self, lifetime: u16, is_erased: impl Fn(Customer) -> bool) {
        self.absent.retain(|&(customer, member), memory| {
            let past = &self.history.members[member.index()];
            memory.age(lifetime);
            // The peak behind a `replay` does not fade, since no row can show that ordinary change explains it.
            if memory.replay.is_none() && memory.idle > 0 {
                memory.peak =
                    if past.threshold == 0 { UNSEEN } else { memory.peak.saturating_sub(past.fade) };
            }
            (memory.idle, memory.is_updated) = (memory.idle.saturating_add(1), false);
            (memory.is_alerted() || memory.has_held && memory.idle <= lifetime) && !is_erased(customer)
        });
    }

    /// This range's part of the [`Absent`].
    pub fn absent(&self) -> Vec<u8> {
        absent_to_bytes(&self.absent)
    }
}

pub fn absent_to_bytes(absent: &BTreeMap<(Customer, MemberId), Memory>) -> Vec<u8> {
    let mut file = Vec::with_capacity(absent.len() * NOTE_BYTES);
    for (&(customer, member), memory) in absent {
        customer.write(&mut file);
        file.push(member.0);
        memory.write(&mut file);
    }
    file
}
