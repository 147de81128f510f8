//! Laying a checkpoint over another roster, one range of keys at a time, and bringing it up to date.
//!
//! A checkpoint has a [`History`] of its own roster, and a list of the [`Absent`]. A customer moves between the two as the
//! bank's tables come and go, and their memory is the same in either.

use std::{collections::BTreeMap, ops::RangeInclusive};

use bytes::{Buf, Bytes};
use charter::{MemberId, Row};

use super::{
    History,
    facts::{Customer, Event, Fact, Memory, Reason, UNKNOWN_PEAK, UNSEEN},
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
pub struct Carried {
    pub history: History,
    /// Of the shard's rows, in the order of their stable keys.
    customers: Vec<Customer>,
    keys: RangeInclusive<u64>,
    absent: BTreeMap<(Customer, MemberId), Memory>,
}

impl Carried {
    /// Nothing is remembered yet. The shard begins at the roster's row `first`.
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

    /// Takes over one shard of the checkpoint's history, whose rows are of these `customers`. `towers` are by member.
    pub fn take_over(&mut self, from: &History, customers: &[Customer], towers: &[u16]) {
        let (mut earlier, mut at) = (vec![None; self.customers.len()], 0);
        for (was, &customer) in customers.iter().enumerate().filter(|(_, it)| self.keys.contains(&it.stable))
        {
            // Both are in one order, so a search is needed only for namesakes.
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

    /// Takes over those whom the checkpoint's roster lacked. `place` gives a member's present place.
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

    /// Takes in what a version has sealed, if its own checkpoint is lost. Only a member that has leapt has a `replay`, so
    /// one that is not known to have was from a peak that is lost.
    pub fn take_in_seal(&mut self, customer: Customer, member: MemberId, view: Steps, has_a_replay: bool) {
        let (threshold, is_absent) =
            (self.history.members[member.index()].threshold, self.rows_of(customer).next().is_none());
        self.change(customer, member, |memory| {
            (memory.peak, memory.has_held) = (memory.peak.max(view), memory.has_held || is_absent);
            if has_a_replay && memory.replay.is_none() {
                let is_known = threshold > 0 && memory.peak.saturating_sub(view) > threshold;
                let peak = if is_known { memory.peak } else { UNKNOWN_PEAK };
                memory.apply(Event::Raised { kind: super::Kind::Replay, view, peak });
            }
        });
        for Row(row) in Vec::from_iter(self.rows_of(customer)) {
            let peak = &mut self.history.members[member.index()].of_seals.peaks[row as usize];
            *peak = view.max(*peak);
        }
    }

    /// Takes in the `facts` since the checkpoint, which are in the order of their keys, as a run does before it judges.
    pub fn take_in(&mut self, facts: &[Fact]) {
        // Every member has caught up in the checkpoint's version, so each update that it still serves is among the facts.
        // Its latest view is kept until those are in, since a row that is sent again does not repeat it.
        let notes = self.history.members.iter_mut().flat_map(|it| it.all.notes.values_mut());
        notes.chain(self.absent.values_mut()).for_each(|memory| memory.is_updated = false);
        let first = facts.partition_point(|it| it.customer.stable < *self.keys.start());
        let end = facts.partition_point(|it| it.customer.stable <= *self.keys.end());
        facts[first..end]
            .iter()
            .for_each(|it| self.change(it.customer, it.member, |memory| memory.apply(it.event)));
        self.change_all(Memory::confirm_doubt);
    }

    fn change_all(&mut self, change: impl Fn(&mut Memory)) {
        self.history.members.iter_mut().for_each(|past| past.all.change_notes(|_, memory| change(memory)));
        self.absent.values_mut().for_each(change);
    }

    /// Gives every customer a `replay` against the member, since a gap could hide any of them.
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

    /// Ends the member's alerts, or forgets its `withdrawals`, for the chosen stable keys. Returns those that had any.
    pub fn clear(
        &mut self,
        member: MemberId,
        withdrawals: bool,
        is_chosen: impl Fn(u64) -> bool,
    ) -> Vec<u64> {
        let stable = |row: Row| self.customers[row.0 as usize].stable;
        let rows = match withdrawals {
            true => self.history.clear_withdrawals(member, |row| is_chosen(stable(row))),
            false => self.history.clear_alerts(member, |row| is_chosen(stable(row))),
        };
        let mut cleared = Vec::from_iter(rows.into_iter().map(stable));
        let chosen = |(customer, of): &(Customer, MemberId)| {
            *of == member && is_chosen(customer.stable) && !withdrawals
        };
        for ((customer, _), memory) in self.absent.iter_mut().filter(|it| chosen(it.0)) {
            cleared.extend(memory.end(Reason::Cleared, |_| true).then_some(customer.stable));
        }
        cleared
    }

    /// Brings the member's peaks and limits down to those of the same range as it would be `without` some runs' tables.
    pub fn void(&mut self, member: MemberId, without: &Self) {
        let (past, theirs) =
            (&mut self.history.members[member.index()], &without.history.members[member.index()]);
        (past.troughs, past.threshold, past.fade) = (theirs.troughs.clone(), theirs.threshold, theirs.fade);
        // A peak that is unknown was set by no table.
        let lowered = |own: Steps, other: Steps| if own == UNKNOWN_PEAK { own } else { own.min(other) };
        let end = |memory: &mut Memory| {
            let (peak, view) = (memory.peak, memory.view);
            let is_explained =
                |name| peak.saturating_sub(if view == UNSEEN { name } else { view }) <= theirs.threshold;
            memory.end(Reason::Voided, |it| it.kind == super::Kind::Replay && is_explained(it.name));
        };
        for (own, other) in [(&mut past.all, &theirs.all), (&mut past.of_seals, &theirs.of_seals)] {
            own.peaks.iter_mut().zip(&other.peaks).for_each(|(own, &other)| *own = lowered(*own, other));
            own.change_notes(|_, memory| end(memory));
        }
        for (key, memory) in self.absent.iter_mut().filter(|it| it.0.1 == member) {
            memory.peak = lowered(memory.peak, without.absent.get(key).map_or(UNSEEN, |it| it.peak));
            end(memory);
        }
    }

    /// Takes the absent through one run, as [`Rules::raise`](super::Rules::raise) does the roster. They are forgotten once
    /// they are `erased`, or have had no row and no alert for the `lifetime`.
    pub fn age_the_absent(&mut self, lifetime: u16, is_erased: impl Fn(Customer) -> bool) {
        self.absent.retain(|&(customer, member), memory| {
            let past = &self.history.members[member.index()];
            memory.age(lifetime);
            // No row can show that ordinary change has explained an alert, so its peak waits as it is.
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
