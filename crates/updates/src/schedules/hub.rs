//! What the coordinator and the gateways ask of an embedder. They get only short cursors, and compare them by `covers`.

use std::{collections::BTreeSet, sync::Arc};

use charter::{BatchId, Erasure, Life, LogCursor, Register};

use super::{
    flaws::{self, Flaw},
    intake::row_of,
    oracle::{Event, Outcome, need},
    runs::Version,
    world::{Answer, BANK, Customer, KEYS, MEMBER, Party, World},
};
use crate::LoggedRow;

pub struct Hub {
    pub version: Arc<Version>,
    pub register: Register,
    pub parties: [Followed; 2],
}

#[derive(Default)]
pub struct Followed {
    /// The floor.
    pub served: Cursors,
    /// From the replies to pings.
    pub heard: Cursors,
    /// How far the served version has been collected.
    pub cursor: Option<LogCursor>,
    /// For each customer, with the life that it is for.
    overlay: [Option<(Answer, Life)>; 2],
}

#[derive(Default)]
pub struct Cursors {
    cursors: Vec<LogCursor>,
    /// For the oracle: what they stand for.
    pub batches: BTreeSet<BatchId>,
}

impl Cursors {
    fn add(&mut self, cursor: LogCursor, batches: BTreeSet<BatchId>) {
        self.cursors.retain(|it| !cursor.covers(it));
        if !self.cursors.iter().any(|it| it.covers(&cursor)) {
            self.cursors.push(cursor);
        }
        self.batches.extend(batches);
    }

    pub fn union(&self) -> LogCursor {
        self.cursors.iter().fold(LogCursor::EMPTY, |union, cursor| union.union(cursor))
    }
}

impl Followed {
    pub fn has_caught_up(&self) -> bool {
        self.cursor.as_ref().is_some_and(|cursor| self.served.cursors.iter().all(|it| cursor.covers(it)))
    }
}

impl Hub {
    pub fn new(version: Arc<Version>) -> Self {
        Self { version, register: Register::default(), parties: Default::default() }
    }

    /// The overlay is collected anew, and the floor stays.
    pub fn switch(&mut self, version: Arc<Version>) {
        self.version = version;
        self.parties.iter_mut().for_each(|it| (it.cursor, it.overlay) = Default::default());
    }

    /// `None` if the party is missing.
    pub fn answer(&self, party: Party, customer: Customer) -> Option<Answer> {
        let (answer, life) = self.parties[party].overlay[customer]?;
        (life == self.register.life(&KEYS[customer]) && self.parties[party].has_caught_up()).then_some(answer)
    }
}

impl World {
    pub fn ping(&mut self, at: usize, number: usize) -> Outcome {
        self.is_pinged(at, number).map(drop)
    }

    /// One reply in three gets through.
    pub fn is_pinged(&mut self, at: usize, number: usize) -> Outcome<bool> {
        if self.embedders[at].process.is_none() || self.embedders[at].is_cut_from_bank {
            return Ok(false);
        }
        let (party, log) = (self.embedders[at].party, self.embedders[at].log());
        if log.unfollowed_for().is_none() && !self.look(at)? {
            return Ok(false);
        }
        if number % 3 == 2 {
            let (held, index) = (self.held(at), log.index());
            self.hub.parties[party].heard.add(index.shorten(index.cursor()), held);
        }
        let Followed { served, heard, .. } = &self.hub.parties[party];
        let echoed = heard.cursors.iter().filter(|_| !self.has(Flaw::NoEcho));
        served
            .cursors
            .iter()
            .chain(echoed)
            .filter(|_| !self.has(Flaw::IgnoreShown))
            .for_each(|it| log.show(it));
        for version in self.kept.iter().filter(|_| !self.has(Flaw::BelowTable)) {
            log.number_above(version.tables[party].shipped.contains.highest_position());
        }
        let process = self.embedders[at].process();
        process.shown.extend(served.batches.union(&heard.batches));
        process.member_served = process.member_served.max(self.hub.parties[MEMBER].served.union().position());
        Ok(true)
    }

    pub fn collect(&mut self, at: usize, number: usize) -> Outcome {
        self.collect_steps(at, number, usize::MAX)
    }

    /// The reply has no room for everything.
    pub fn collect_part(&mut self, at: usize, number: usize) -> Outcome {
        self.collect_steps(at, number, 1 + number / 3 % 3)
    }

    fn collect_steps(&mut self, at: usize, number: usize, most: usize) -> Outcome {
        if self.is_pinged(at, number)? {
            self.look(at)?;
            if self.exchange_registers(at)? {
                self.take_rows(at, most)?;
            }
        }
        self.check_served()
    }

    /// Returns whether the embedder has all of the hub's erasures.
    fn exchange_registers(&mut self, at: usize) -> Outcome<bool> {
        let erasures = Vec::from_iter(self.hub.register.iter().map(|it| Erasure::clone(it)));
        let has_all = self.call(at, async |log| log.store_erasures(erasures).await)?.is_some();
        if self.embedders[at].party == BANK || !self.has(Flaw::NoHandBack) {
            for erasure in self.embedders[at].log().index().register().iter() {
                self.hub.register.insert(erasure.clone());
            }
        }
        Ok(has_all)
    }

    fn take_rows(&mut self, at: usize, most: usize) -> Outcome {
        let (party, log) = (self.embedders[at].party, self.embedders[at].log());
        let (followed, index) = (&self.hub.parties[party], log.index());
        let since = followed.cursor.clone().unwrap_or_default();
        if !(index.is_whole() && index.accounts_for(&since) || self.has(Flaw::AnswerInGap)) {
            return Ok(());
        }
        let (mut until, mut touched) = (index.expand(&since), BTreeSet::new());
        for step in index.outside(&since).take(most) {
            step.advance(&mut until);
            if step.position() > since.position() || !self.has(Flaw::ScalarCursor) {
                touched.extend(step.customers());
            }
        }
        if self.has(Flaw::AnswerInGap) {
            until = until.union(index.cursor());
        }
        let mut overlay = followed.overlay;
        for (customer, key) in KEYS.iter().enumerate() {
            let life = index.register().life(key);
            if touched.contains(key) || overlay[customer].is_none_or(|(_, under)| under != life) {
                let rows = index.history_within(key, &until);
                overlay[customer] = Some((flaws::value(self, &index, party, customer, rows), life));
            }
        }
        let cursor = index.shorten(&until);
        let batches =
            self.oracle.batches_that(party, |batch| until.contains(batch) && index.held().contains(batch));
        let news = Vec::from_iter(overlay.into_iter().zip(followed.overlay).filter(|(now, was)| now != was));
        drop(index);
        for (now, _) in news {
            if let Some((Answer::Row(row), _)) = now
                && !self.fetch(at, row)?
            {
                return Ok(());
            }
        }

        if cursor.omitted() > 0 {
            self.oracle.count(Event::ShortCursor);
        }
        let followed = &mut self.hub.parties[party];
        (followed.cursor, followed.overlay) = (Some(cursor.clone()), overlay);
        if followed.has_caught_up() {
            followed.served.add(cursor, batches);
        }
        Ok(())
    }

    /// Returns whether the store could be read.
    fn fetch(&mut self, at: usize, row: LoggedRow) -> Outcome<bool> {
        let Some(fetched) = self.call(at, async |log| log.rows(&[row]).await)? else { return Ok(false) };
        let submission = self.oracle.source_of(self.embedders[at].party, &row);
        let sent = row_of(submission, &self.oracle.submissions[submission]);
        match &fetched[..] {
            [found] => {
                need(found.rows.to_bytes() == sent.to_bytes(), "nothing lost", "a row has other cells")?
            }
            // A version that is catching up passes through rows which no answer will use.
            _ => _ = self.oracle.cellless.insert((row.batch, row.row)),
        }
        Ok(true)
    }
}
