//! The schedules' clearings, voided runs, restores of the ledger and withdrawn records.

use super::*;

/// What a run is to do, besides examining its tables.
#[derive(Clone, Copy)]
pub(super) enum Order {
    /// With how many runs there were, the revision, and what the customer was owed, when it was ordered.
    Clear {
        customer: Customer,
        runs: usize,
        revision: Revision,
        then: Owed,
    },
    Void(usize),
    /// The record has lost a version, and no disk has it.
    DoubtEveryone,
}

impl Bank {
    pub(super) fn clearing(&self, customer: Customer) -> Order {
        let then = self.owed.get(&customer).copied().unwrap_or_default();
        Order::Clear { customer, runs: self.runs.len(), revision: Revision(served::next_number()), then }
    }

    /// Does as a run does to the history of these `customers`. Returns whether it could.
    pub(super) fn carry_out(
        &self,
        order: Order,
        (carried, customers): (&mut Carried, &[Customer]),
        through: Revision,
        doubts: bool,
    ) -> bool {
        let reading = |coverage| Reading::new(coverage, served::names(MEMBERS), &self.journal);
        match order {
            Order::Clear { customer, runs, revision, .. } => {
                let (mut seen, coverage) = self.recall_before(runs, customers);
                let mut reading = reading(coverage);
                seen.take_in(&reading.through(&self.journal, revision));
                if doubts {
                    seen.doubt(LIAR);
                }
                seen.disregard(&reading.through(&self.journal, through));
                if self.flaw == Some(Flaw::ClearsWhatItFinds) {
                    seen = carried.clone();
                }
                carried.clear(LIAR, false, &seen, |it| it == customer.stable);
            }
            Order::Void(run) => {
                let is_voided = |it: usize| it == run || self.voided.contains(&it);
                let first = self.first_to_redo(run);
                let first = if self.flaw == Some(Flaw::VoidDropsAClearing) { first.min(run) } else { first };
                let start = (first - usize::from(self.flaw == Some(Flaw::VoidSkipsARun))).max(1);
                if self.runs[start - 1].checkpoint.is_none() {
                    return false;
                }
                let (mut without, coverage) = self.recall_before(start, customers);
                if let Run { sealed, checkpoint: Some((_, absent, _)), before_seals: Some(history), .. } =
                    &self.runs[start - 1]
                    && is_voided(start - 1)
                {
                    without = Carried::new(MEMBERS, 0, customers.into(), 0..=u64::MAX);
                    without.take_over(history, &sealed.customers, &[1; MEMBERS]);
                    without.take_over_absent(absent, Some);
                }
                let is_flawed = matches!(self.flaw, Some(Flaw::VoidSkipsARun | Flaw::VoidDropsSeals));
                let sealed = self.runs.iter().enumerate().skip(if is_flawed { first } else { first - 1 });
                for (at, Run { sealed, checkpoint, versions, .. }) in sealed.filter(|it| !is_voided(it.0)) {
                    if checkpoint.is_none() || self.flaw == Some(Flaw::UnservedSealsCount) {
                        self.take_in_seals(&mut without, sealed, false);
                        continue;
                    }
                    let own = self.recall_before(at + 1, customers).0;
                    let at_hand = self.journal.has_caught_up(versions[0], &LIAR.0.to_string());
                    let views = self.heads.views(LIAR, &sealed.embeddings[LIAR.index()]);
                    for (&customer, view) in sealed.customers.iter().zip(views) {
                        without.take_in_served_seal((&own, at_hand), customer, LIAR, view);
                    }
                }
                // This flaw takes every table for a voided one.
                let is_dropped = |at| is_voided(at) || is_flawed;
                let voided = self.runs.iter().enumerate().filter(|it| is_dropped(it.0));
                let voided = Vec::from_iter(voided.flat_map(|it| it.1.versions.iter().copied()));
                let served = (LIAR, &floor(self.log.len() as u64));
                let Some(updates) = reading(coverage).rows_through(&self.journal, through, served, &voided)
                else {
                    return false;
                };
                without.take_in(&updates);
                carried.void(LIAR, &without);
            }
            Order::DoubtEveryone if self.flaw == Some(Flaw::RestoreDoubtsNobody) => {}
            Order::DoubtEveryone => carried.doubt(LIAR),
        }
        true
    }

    /// The run that follows the latest checkpoint in which neither this run's table counts, nor any that was voided before.
    fn first_to_redo(&self, run: usize) -> usize {
        let voids = |it: &Run, table| matches!(it.order, Some(Order::Void(voided)) if voided == table);
        let is_free = |&first: &usize| {
            self.voided.iter().chain([&run]).filter(|&&it| it < first).all(|&table| {
                self.runs[..first].iter().any(|it| voids(it, table))
                    || table + 1 == first && self.runs[table].before_seals.is_some()
            })
        };
        (1..=run + 1).rev().find(is_free).expect("the first run is never voided")
    }

    /// The oracle: a run with this order is published.
    pub(super) fn note_order(&mut self, order: Order) {
        match order {
            // Only what the bank saw is accepted, and the oracle does not try to say what later rows then earn.
            Order::Clear { customer, runs, then, .. } => {
                let owed = self.owed.entry(customer).or_default();
                let is_unseen =
                    owed.leaps > then.leaps || then.replay == 0 && then.anomaly == 0 && then.risky == 0;
                *owed = Owed {
                    replay: u32::from(owed.replay > 0 && is_unseen),
                    leaps: owed.leaps,
                    is_odd_accepted: owed.is_odd_accepted || then.anomaly > 0,
                    cleared_in: (then.replay > 0 && *owed == then && runs == self.runs.len()).then_some(runs),
                    ..Owed::default()
                };
            }
            Order::Void(run) => {
                let first = self.first_to_redo(run);
                self.voided.insert(run);
                self.suspect.values_mut().for_each(|it| *it &= !(2 << run));
                for owed in self.owed.values_mut() {
                    owed.risky &= !(2 << run);
                    // The history starts again from before such a clearing, so a later table may undo it.
                    owed.cleared_in.take_if(|it| *it >= first);
                    owed.replay *= u32::from(owed.risky != 0);
                }
            }
            Order::DoubtEveryone => {}
        }
    }

    fn update(&mut self, customer: Customer, said: Said) {
        self.source.insert(customer, said);
        self.log.push((customer, said));
        self.send(&[(customer, said)].into(), self.log.len() as u64 - 1, true);
        self.note(customer, said, true);
    }

    /// A leap from a risky update is cleared, by a run whose table may be older than the safe row. A rollback may follow.
    pub(super) fn leap_and_clear(&mut self, draw: &mut impl FnMut(u64) -> u64, may_break: bool) -> String {
        let (customer, before, ways) = (self.actor(draw(ACTORS)), self.runs.len() - 1, [draw(2), draw(2)]);
        if self.present.contains(&customer) {
            self.update(customer, Said::Risky);
            if ways[0] == 0 {
                self.source.insert(customer, Said::Safe);
            }
            self.examine(true, None);
            self.publish();
            if ways[0] == 1 {
                self.update(customer, Said::Safe);
            }
            // The clearing's own table may be broken.
            let is_broken = may_break && ways == [0, 1] && customer.stable.is_multiple_of(2);
            if is_broken {
                self.source.insert(customer, Said::Risky);
            }
            self.examine(is_broken, Some(customer));
            self.publish();
            if is_broken {
                self.source.insert(customer, Said::Safe);
                self.order = Some(Order::Void(self.runs.len() - 1));
                self.examine(true, None);
                self.publish();
            }
            if ways[1] == 0 {
                self.serve(before, Version(served::next_number()));
            }
        }
        format!("leap and clear {ways:?} {}", customer.stable)
    }

    pub(super) fn repair(&mut self, draw: &mut impl FnMut(u64) -> u64, has_losses: bool) -> String {
        let (customer, action, runs) =
            (self.actor(draw(ACTORS)), draw(8 + u64::from(has_losses)), self.runs.len());
        let is_present = self.present.contains(&customer);
        match action {
            0 => self.order = Some(self.clearing(customer)),
            2 if is_present => {
                // A broken table is voided, and a true row comes while that run waits.
                self.source.insert(customer, Said::Risky);
                self.examine(true, None);
                self.publish();
                self.source.insert(customer, Said::Safe);
                self.order = Some(Order::Void(runs));
                self.examine(true, None);
                self.update(customer, Said::Safe);
                self.publish();
            }
            1 if runs > 1 => {
                self.order = Some(Order::Void(runs - 1 - draw(2).min(runs as u64 - 2) as usize));
                self.source.insert(customer, Said::Safe);
                self.examine(true, None);
            }
            3 if is_present => {
                // An empty row looks as risky as any. The record then comes back.
                let has_record = self.flaw == Some(Flaw::EmptyRowsCount);
                self.update(customer, Said::Safe);
                self.send_as(&[(customer, Said::Risky)].into(), self.log.len() as u64, [true, has_record]);
                self.update(customer, Said::Safe);
            }
            4 if is_present => [Said::Risky, Said::Safe].into_iter().for_each(|it| self.update(customer, it)),
            5..8 if is_present => {
                // A table has newer news than the update that it contains, and the next update takes that back.
                self.update(customer, Said::Safe);
                self.source.insert(customer, Said::Risky);
                self.examine(true, None);
                self.publish();
                self.source.insert(customer, Said::Safe);
            }
            8 if runs > 1 => {
                // The store and the ledger lose the latest run. The members hand the coordinator nothing of their logs.
                let lost = self.runs.pop().unwrap();
                self.runs.push(Run { checkpoint: None, ..self.runs[runs - 2].clone() });
                self.runs[runs - 1].contains = lost.contains.max(self.log.len() as u64);
                (self.journal, self.away) = Default::default();
                (self.order, self.has_doubted) = (Some(Order::DoubtEveryone), true);
                self.examine(true, None);
                self.runs[runs - 1] = lost;
                self.publish();
            }
            _ => {}
        }
        format!("repair {action} {}", customer.stable)
    }
}
