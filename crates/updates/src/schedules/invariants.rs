//! What the hub's answers must be, given what the oracle knows. The exceptions are the limits in `docs/limits.md`.

use std::collections::BTreeSet;

use charter::{BatchId, LogCursor, Register};

use super::{
    flaws,
    oracle::{Event, Outcome, Sent, need},
    world::{Answer, BANK, Customer, KEYS, MEMBER, Party, World},
};
use crate::{batch::Content, numbering::has_only_notes};

/// One party's answer for one customer.
struct Check<'a> {
    world: &'a World,
    party: Party,
    customer: Customer,
    given: Answer,
    /// The submission that the answer's row is from.
    source: Option<&'a Sent>,
    rows: Vec<&'a Sent>,
    erasures: Vec<&'a Sent>,
    /// Whether the answer must reflect a submission.
    counts: &'a dyn Fn(&Sent) -> bool,
    /// The batches that the answer was made from.
    held: &'a BTreeSet<BatchId>,
    /// The batches that a note among those says were put back.
    put_back: BTreeSet<BatchId>,
    /// The batches that a write-off among the held ones gives up.
    written_off: BTreeSet<BatchId>,
    /// The faults have ended, and the hub has caught up.
    is_healed: bool,
}

impl World {
    pub fn check_served(&self) -> Outcome {
        let [bank, member] = &self.hub.parties;
        let served = &(&bank.served.batches | &member.served.batches) - &self.oracle.given_up;
        self.check(&|it| it.acked.is_some_and(|acked| served.contains(&acked.batch)), &served, false)
    }

    pub fn check_at_the_end(&mut self) -> Outcome {
        self.heal()?;
        let alive = &self.alive(BANK) | &self.alive(MEMBER);
        (0..self.embedders.len()).try_for_each(|at| self.check_losses(at, &alive))?;
        (0..self.embedders.len()).try_for_each(|at| self.repair(at, 0))?;
        self.heal()?;
        let is_registered = |it: &Sent| {
            self.embedders.iter().any(|embedder| self.has_erasure(embedder.log().index().register(), it))
        };
        self.check(
            &|it| it.acked.is_some_and(|acked| alive.contains(&acked.batch) || is_registered(it)),
            &alive,
            true,
        )?;
        // A version goes on serving the rows that it had before they were given up, until it is collected anew.
        if !self.oracle.given_up.is_subset(&alive) {
            self.hub.switch(self.hub.version.clone());
            self.heal()?;
        }
        self.check_convergence()?;
        self.check_new_rows()
    }

    /// The batches of which some copy is left.
    fn alive(&self, party: Party) -> BTreeSet<BatchId> {
        let journals = [0, 1].map(|at| self.embedders[2 * party + at].journalled());
        &self.in_store(party)
            | &self.oracle.batches_that(party, |batch| journals.iter().any(|it| it.contains(batch)))
    }

    fn has_erasure(&self, register: &Register, it: &Sent) -> bool {
        let mut erasures =
            register.of(&KEYS[it.customer]).iter().map(|erasure| self.oracle.erasures[&erasure.name]);
        erasures.any(|submission| std::ptr::eq(&self.oracle.submissions[submission], it))
    }

    fn check_losses(&self, at: usize, alive: &BTreeSet<BatchId>) -> Outcome {
        let (party, gaps) = (self.embedders[at].party, self.embedders[at].log().index().gaps().clone());
        let followed = &self.hub.parties[party];
        let mut heard = &followed.served.batches | &followed.heard.batches;
        heard.extend(self.held(at).iter().flat_map(|batch| &self.oracle.batches[party][batch].seen));
        let reported = self.oracle.batches_that(party, |batch| gaps.contains(batch));
        // A short cursor leaves it to its batches to name the older streams, and those names are lost with them.
        let batches = &self.oracle.batches[party];
        if BTreeSet::from_iter(batches.keys().map(|batch| batch.stream)).len() > LogCursor::MAX_STREAMS {
            let lost = reported.union(&self.oracle.given_up).filter_map(|batch| batches.get(batch));
            lost.flat_map(|batch| &batch.seen).for_each(|batch| _ = heard.remove(batch));
        }
        if !reported.is_empty() {
            self.oracle.count(Event::LossReported);
        }
        need(
            (&(&heard - alive) - &self.oracle.given_up).is_subset(&reported),
            "loss reported",
            "a gap is not",
        )?;
        let is_lost = |batch| self.oracle.batches[party][batch].is_stored && !alive.contains(batch);
        need(reported.iter().all(is_lost), "no false loss", "a gap has a batch that is not lost")
    }

    /// Each embedder, and a new reader of the store, gives what the hub has collected bit by bit.
    fn check_convergence(&self) -> Outcome {
        for party in [BANK, MEMBER] {
            let (reader, logs) =
                (self.read_log(party), [0, 1].map(|at| self.embedders[2 * party + at].log()));
            need(reader.is_some(), "replicas converge", "the store still has a gap")?;
            for index in [logs[0].index(), logs[1].index(), reader.as_ref().unwrap().view.index()] {
                for (customer, key) in KEYS.iter().enumerate() {
                    let own = flaws::value(self, &index, party, customer, index.history(key));
                    let hubs = self.hub.answer(party, customer);
                    let agree = match (own, hubs) {
                        (Answer::Row(own), Some(Answer::Row(hubs))) => {
                            (own.batch, own.row) == (hubs.batch, hubs.row)
                        }
                        _ => Some(own) == hubs,
                    };
                    need(agree, "replicas converge", &format!("{own:?} against the hub's {hubs:?}"))?;
                }
            }
        }
        Ok(())
    }

    /// Whatever has happened, a new row counts.
    fn check_new_rows(&mut self) -> Outcome {
        let first = self.oracle.submissions.len();
        for at in 0..self.embedders.len() {
            self.tick();
            self.send(at, at % 2)?;
        }
        self.heal()?;
        for (submission, it) in self.oracle.submissions.iter().enumerate().skip(first) {
            let given = self.hub.answer(it.party, it.customer);
            let counts = matches!(given, Some(Answer::Row(row)) if self.oracle.source_of(it.party, &row) == submission);
            need(counts, "a new row counts", &format!("{given:?}"))?;
        }
        Ok(())
    }

    fn check(&self, counts: &dyn Fn(&Sent) -> bool, held: &BTreeSet<BatchId>, is_healed: bool) -> Outcome {
        let oracle = &self.oracle;
        for (party, customer) in [(BANK, 0), (BANK, 1), (MEMBER, 0), (MEMBER, 1)] {
            let Some(given) = self.hub.answer(BANK, customer).and(self.hub.answer(party, customer)) else {
                continue;
            };
            let own = oracle.submissions.iter().filter(|it| it.customer == customer);
            let (mut put_back, mut written_off) = (BTreeSet::new(), BTreeSet::new());
            for content in
                held.iter().filter_map(|it| oracle.batches[party].get(it)).flat_map(|it| it.head.contents())
            {
                if let Content::Found { batches, by_journal: true, .. } = content {
                    put_back.extend(oracle.batches_that(party, |batch| batches.contains(batch)));
                }
                if let Content::WrittenOff { batches, .. } = content {
                    written_off.extend(oracle.batches_that(party, |batch| batches.contains(batch)));
                }
            }
            let source = match given {
                Answer::Row(row) => {
                    need(
                        !oracle.cellless.contains(&(row.batch, row.row)),
                        "nothing lost",
                        "a row has no cells",
                    )?;
                    Some(&oracle.submissions[oracle.source_of(party, &row)])
                }
                _ => None,
            };
            let rows = own.clone().filter(|it| !it.erases && it.party == party).collect();
            let erasures = own.filter(|it| it.erases).collect();
            let check = Check {
                world: self,
                party,
                customer,
                given,
                source,
                rows,
                erasures,
                counts,
                held,
                put_back,
                written_off,
                is_healed,
            };
            oracle.count(Event::AnswerChecked);
            check.all().map_err(|mut broken| {
                broken.how += &format!(": party {party}, customer {customer}");
                broken
            })?;
        }
        Ok(())
    }
}

impl Check<'_> {
    fn all(&self) -> Outcome {
        self.counted(&self.erasures).try_for_each(|erasure| self.no_erased_row(erasure))?;
        self.withheld_for_a_reason()?;
        self.no_blind_retry()?;
        self.a_row_after_an_erasure_counts()?;
        if self.order_is_excused() {
            self.world.oracle.count(Event::OrderExcused);
            return self.no_clock_orders_two_rows();
        }
        // A row was thinned, and the one that replaced it may have been written off.
        let is_any_lost = self.rows.iter().any(|row| !row.copies.is_subset(self.held));
        let mut rows = self.counted(&self.rows).filter(|row| !(row.has_expired && is_any_lost));
        rows.try_for_each(|row| self.not_undone(row))
    }

    fn counted<'a>(&self, submissions: &[&'a Sent]) -> impl Iterator<Item = &'a Sent> {
        submissions.iter().copied().filter(|it| (self.counts)(it))
    }

    /// Whether this is a known limit: a retry after a restore, whose original nobody had heard of, and is still away.
    /// That ends once the answers reflect the loss's write-off, unless a wrong clock may have put the retry below the
    /// loss.
    fn is_an_orphan(&self, it: &Sent) -> bool {
        let has_come_to_light = !self.world.oracle.has_wrong_clocks
            && it.copies.difference(self.held).all(|lost| self.written_off.contains(lost));
        it.was_blind
            && it.copies.len() > 1
            && !it.copies.is_subset(self.held)
            && !it.original_was_heard_of
            && !has_come_to_light
    }

    /// No retry of a written-off submission is served, since nobody can tell what it would undo.
    fn no_blind_retry(&self) -> Outcome {
        let (Answer::Row(row), Some(source)) = (self.given, self.source) else { return Ok(()) };
        let blind_to = &self.world.oracle.batches[self.party][&row.batch].blind_to;
        let is_lost =
            |copy| blind_to.contains(copy) && self.written_off.contains(copy) && !self.held.contains(copy);
        let mut others = source.copies.iter().filter(|&&copy| copy != row.batch).peekable();
        let is_blind = others.peek().is_some() && others.all(is_lost);
        need(
            !is_blind || self.world.oracle.has_wrong_clocks,
            "applied once",
            "a lost submission's retry is served",
        )
    }

    /// Whether the row was numbered with no sign of a lost batch of submissions that the answer still lacks. If that
    /// batch had not seen the row's either, nothing tells a late put from a retry under a slow clock.
    fn may_be_a_retry(&self, row: &Sent) -> bool {
        let batches = &self.world.oracle.batches[self.party];
        let is_away = |batch: &BatchId| {
            batches[batch].is_stored && !has_only_notes(batch.stream) && !self.is_back(*batch)
        };
        let overlapped = |copy: &BatchId| {
            let (own, position) = (*copy, batches[copy].head.position);
            let later =
                batches.iter().filter(move |(_, it)| it.head.position > position && !it.seen.contains(&own));
            later.map(|(batch, _)| batch)
        };
        row.copies.iter().any(|copy| batches[copy].blind_to.iter().chain(overlapped(copy)).any(is_away))
    }

    /// The answers catch up with a return only through a note, so this goes by the end of the schedule.
    fn is_back(&self, batch: BatchId) -> bool {
        self.is_healed && self.held.contains(&batch)
    }

    fn no_erased_row(&self, erasure: &Sent) -> Outcome {
        let (hub, invariant) = (&self.world.hub, "no erased row");
        if let (Answer::Row(row), Some(source)) = (self.given, self.source) {
            // Before 6.0.0, a wrong clock could pass a member's row that had not yet been served.
            let was_unserved = erasure.served_before.as_ref().is_some_and(|it| source.copies.is_disjoint(it));
            let is_excused = self.is_an_orphan(source)
                || self.world.is_former
                    && self.world.oracle.has_wrong_clocks
                    && self.party == MEMBER
                    && was_unserved;
            need(!source.was_acked_before(erasure.sent) || is_excused, invariant, "a row outlasted it")?;
            let written = &self.world.oracle.batches[self.party][&row.batch].head;
            let knew = written.row(row.row).unwrap().1.life == hub.register.life(&row.customer)
                && self.world.has_erasure(&hub.register, erasure);
            need(self.party != BANK || knew, invariant, "a row that knew nothing of it undid it")?;
        }
        if self.given == Answer::Table {
            let may_speak = hub.version.roster.contains(&self.customer)
                || hub.version.leaver == Some(self.customer)
                || hub.version.tables[BANK].truth.cells.is_some_and(|it| it[self.customer].is_none())
                || !self.rows.is_empty();
            need(may_speak && hub.version.made > erasure.sent, invariant, "the table's old row came back")?;
        }
        Ok(())
    }

    /// Only a row is withheld that could not have known of an erasure, of another row or of a loss, or that a run missed.
    fn withheld_for_a_reason(&self) -> Outcome {
        let (hub, key) = (&self.world.hub, &KEYS[self.customer]);
        let may_have_missed = |row: &Sent, erasure: &Sent| {
            row.was_blind || row.was_repaired || erasure.told[self.party].is_none_or(|told| told >= row.sent)
        };
        let is_in_doubt = |erasure: &&Sent| {
            self.rows.iter().any(|row| may_have_missed(row, erasure))
                || erasure.told[self.party].is_some() && !self.world.has_erasure(&hub.register, erasure)
        };
        let has_reason = self.erasures.iter().any(is_in_doubt)
            || self.rows.iter().any(|one| self.rows.iter().any(|other| self.have_no_order(one, other)))
            || self.rows.iter().any(|row| self.may_be_a_retry(row))
            || !hub.version.tables[self.party].kept.contains(&self.customer)
            || hub.version.register.life(key) != hub.register.life(key);
        need(self.given != Answer::Withheld || has_reason, "nothing lost", "withheld for no reason")
    }

    /// One was numbered with no sign of the other, both have been stored, and no row that counts has followed them.
    fn have_no_order(&self, one: &Sent, other: &Sent) -> bool {
        let batches = &self.world.oracle.batches[self.party];
        let is_settled = |pair: [&BatchId; 2]| {
            let follows = |copy| pair.iter().all(|it| batches[copy].seen.contains(it));
            let is_above = |position| pair.iter().all(|it| position > batches[*it].head.position);
            self.counted(&self.rows)
                .any(|row| row.copies.iter().all(follows) && is_above(row.acked.unwrap().position))
        };
        let is_blind =
            |own| other.copies.iter().any(|it| batches[own].blind_to.contains(it) && !is_settled([own, it]));
        !std::ptr::eq(one, other) && one.copies.iter().any(is_blind)
    }

    fn a_row_after_an_erasure_counts(&self) -> Outcome {
        let version = &self.world.hub.version;
        let precedes = |erasure: &Sent, row: &Sent| {
            let was_known = erasure.told[MEMBER].is_some_and(|told| told < row.sent)
                && !row.was_blind
                && !row.was_repaired;
            erasure.was_acked_before(row.sent)
                && (self.counts)(erasure)
                && if self.world.is_former { !erasure.had_no_ping } else { was_known }
                && !erasure.was_blind
        };
        let follows_all = |row: &Sent| !row.has_expired && self.erasures.iter().all(|it| precedes(it, row));
        let applies = self.party == MEMBER
            && !self.erasures.is_empty()
            && !self.world.oracle.has_wrong_clocks
            && version.tables[MEMBER].kept.contains(&self.customer)
            && self.counted(&self.rows).any(follows_all);
        if !applies {
            return Ok(());
        }
        self.world.oracle.count(Event::AnswerAfterAnErasure);
        // A limit: the table contains the row, and its run had missed the erasure.
        let was_missed =
            |it: &&Sent| it.was_acked_before(version.made) && !self.world.has_erasure(&version.register, it);
        let is_sound = self.given != Answer::Withheld || self.erasures.iter().any(was_missed);
        need(is_sound, "a row after an erasure counts", "it is withheld")
    }

    /// The limits on order. The last is an original that only a second restore has brought back.
    fn order_is_excused(&self) -> bool {
        let came_back_unnoted = |row: &Sent| {
            row.was_taken_for_new && row.acked.is_some_and(|it| !self.put_back.contains(&it.batch))
        };
        self.world.oracle.misnumbered.contains(&self.customer)
            || self.rows.iter().any(|row| self.is_an_orphan(row) || came_back_unnoted(row))
    }

    /// Only a retry can excuse an earlier row's being served.
    fn no_clock_orders_two_rows(&self) -> Outcome {
        let has_a_retry = self.rows.iter().any(|it| it.copies.len() > 1);
        let is_earlier =
            |source: &Sent| self.counted(&self.rows).any(|row| source.was_acked_before(row.sent));
        need(
            has_a_retry || !self.source.is_some_and(is_earlier),
            "later wins",
            "a clock has ordered two rows",
        )
    }

    /// The answer is this acknowledged row, or something that may have come after it.
    fn not_undone(&self, row: &Sent) -> Outcome {
        let (table, acked) = (&self.world.hub.version.tables[self.party], row.acked.unwrap());
        let (stated, compared) = (table.shipped.contains.stated, &table.truth.compared);
        // An erasure that was taken a second time counts from its first copy again, once that is back.
        let is_back = |it: &Sent| {
            it.was_taken_for_new && it.copies.is_subset(self.held) && !self.world.oracle.has_wrong_clocks
        };
        let may_follow =
            |it: &&Sent| !it.was_acked_before(row.sent) || it.was_blind && !is_back(it) || !(self.counts)(it);
        let may_be_erased = self.erasures.iter().any(may_follow);
        let has_left = self.world.hub.version.leaver == Some(self.customer);
        match (self.given, self.source) {
            (_, Some(source)) if std::ptr::eq(source, row) => {
                need(acked.position > stated, "later wins", "a row outranks a table that has it")
            }
            (_, Some(source @ Sent { acked: Some(served), .. })) => {
                need(served.at >= row.sent, "later wins", "an earlier row is served")?;
                let undoes_a_retry =
                    served.at < acked.attempt && served.position < acked.position && source.copies.len() == 1;
                // A limit: a retry takes the place of a first attempt that landed after it.
                let is_in_table = |batch| {
                    let mut submissions = self.world.oracle.batches[self.party][batch].submissions();
                    compared.contains(batch)
                        || submissions.any(|(it, at)| {
                            std::ptr::eq(&self.world.oracle.submissions[it], row) && at <= stated
                        })
                };
                let was_spent = row.was_blind
                    || !self.erasures.is_empty()
                    || !row.copies.is_disjoint(&self.put_back)
                    || row.copies.iter().any(is_in_table);
                need(!undoes_a_retry || row.copies.len() > 1 && was_spent, "later wins", "a retry was undone")
            }
            (Answer::NoRecord, _) if self.party == BANK && has_left && row.sent < table.truth.exported => {
                Ok(())
            }
            (Answer::NoRecord, _) => {
                let may_be_withdrawn =
                    self.rows.iter().any(|it| it.withdraws && !it.was_acked_before(row.sent));
                need(may_be_erased || may_be_withdrawn, "nothing lost", "a row is gone")
            }
            (Answer::Table, _) => {
                let mut no_older = self.rows.iter().filter(|other| !other.was_acked_before(row.sent));
                let has_it =
                    row.sent < table.truth.exported || no_older.any(|it| !it.copies.is_disjoint(compared));
                let is_excused = may_be_erased && self.party == BANK;
                need(has_it || is_excused, "nothing lost", "a table outranks a row that it lacks")
            }
            _ => Ok(()),
        }
    }
}
