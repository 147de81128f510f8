//! New versions, and the upkeep of the log that follows them.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, LazyLock},
    time::Duration,
};

use charter::{BatchId, CustomerId, Life, Lives, Register};
use cluster::wire;
use data::{CustomerList, Roster};
use futures::FutureExt;

use super::{
    exports::Cells,
    flaws::Flaw,
    oracle::{Event, Outcome},
    world::{BANK, Customer, KEYS, MEMBER, NAMES, Party, World},
};
use crate::{
    LogView, LoggedRow, Needs,
    rule::{Contains, History},
    shelf::EXPIRED,
    tables::MembersLog,
    version_table::{KeptRow, RosterLives, VersionTable},
};

pub struct Version {
    pub made: u64,
    pub roster: BTreeSet<Customer>,
    /// Whom the bank's table has dropped, with no erasure.
    pub leaver: Option<Customer>,
    /// Whom the bank's own file has. It does not drop those whom it erases.
    in_file: BTreeSet<Customer>,
    /// As the run found it in the bank's store.
    pub register: Register,
    pub tables: [Table; 2],
}

#[derive(Clone)]
pub struct Table {
    pub shipped: Arc<VersionTable>,
    pub truth: Export,
    /// Who is sealed or kept, under the life that the bank knew.
    pub kept: BTreeSet<Customer>,
}

/// For the oracle: what a table really has.
#[derive(Clone, Default)]
pub struct Export {
    /// All that was sent before this time.
    pub exported: u64,
    pub compared: BTreeSet<BatchId>,
    /// If it is a real file.
    pub cells: Option<Cells>,
}

impl Version {
    pub fn first() -> Arc<Self> {
        static FIRST: LazyLock<Arc<Version>> = LazyLock::new(|| {
            let roster = BTreeSet::from([0]);
            let table = |party| {
                let kept = [(1, Life::EMPTY)].into();
                let shipped = shipped(party, Contains::NOTHING, &roster, Lives::default(), &kept).into();
                Table { shipped, truth: Export::default(), kept: [0, 1].into() }
            };
            let (tables, register) = ([BANK, MEMBER].map(table), Register::default());
            Version { made: 0, in_file: roster.clone(), roster, leaver: None, register, tables }.into()
        });
        FIRST.clone()
    }
}

/// The member's table has everyone, and the bank's has nobody off the roster.
fn shipped(
    party: Party,
    contains: Contains,
    roster: &BTreeSet<Customer>,
    lives: Lives,
    kept: &HashMap<Customer, Life>,
) -> VersionTable {
    let roster = CustomerList::sorted(roster.iter().map(|&it| it as u64).chain([2]).map(CustomerId::from));
    let row =
        |(&customer, &life)| (KEYS[customer], KeptRow { life, cells: (party == MEMBER).then(Vec::new) });
    VersionTable {
        contains,
        roster: Roster::for_inspection(&roster).unwrap(),
        lives: RosterLives::Listed(lives),
        kept: kept.iter().map(|it: (&Customer, &Life)| row(it)).collect(),
        withheld: Default::default(),
        left_out: Default::default(),
        strangers: None,
        keeps_strangers: false,
        is_banks: party == BANK,
    }
}

impl World {
    /// A run. Each party keeps its table, or exports one that states its position, or one that is compared.
    pub fn publish(&mut self, _: usize, number: usize) -> Outcome {
        self.publish_with([number % 3, number / 3 % 3], (number / 9).is_multiple_of(2), None);
        Ok(())
    }

    pub fn day(&mut self, _: usize, _: usize) -> Outcome {
        self.heal()
    }

    /// A run, and the tidying after it. The bank's table states its position, and now and then drops a customer.
    pub fn night(&mut self, at: usize, number: usize) -> Outcome {
        self.heal()?;
        self.tick();
        self.publish_with([1, (number % 4).min(1)], true, (number / 4).is_multiple_of(4).then_some(at % 2));
        self.heal()?;
        (0..self.embedders.len()).try_for_each(|at| self.thin(at, number / 16))
    }

    fn publish_with(&mut self, exports: [usize; 2], keeps_everyone: bool, leaver: Option<Customer>) {
        let export = |party: Party| self.export(party, exports[party], &self.read_log(party)?);
        if let [Some(bank), Some(member)] = [BANK, MEMBER].map(export) {
            self.publish_tables([bank, member], keeps_everyone, leaver);
        }
    }

    pub fn publish_tables(
        &mut self,
        exports: [(Contains, Export); 2],
        keeps_everyone: bool,
        leaver: Option<Customer>,
    ) {
        if let Some(version) = self.run(exports, keeps_everyone, leaver) {
            self.kept = vec![self.kept.pop().unwrap(), version.into()];
            self.hub.switch(self.kept[1].clone());
            self.oracle.count(Event::Version);
        }
    }

    /// `None` if it halts.
    fn run(
        &self,
        exports: [(Contains, Export); 2],
        keeps_everyone: bool,
        leaver: Option<Customer>,
    ) -> Option<Version> {
        let (logs, last) = ([self.read_log(BANK)?, self.read_log(MEMBER)?], self.kept.last()?);
        let mut erased = logs[BANK].erased(&exports[BANK].0).ok()?;
        if self.has(Flaw::ThinReturns) {
            let index = logs[BANK].view.index();
            let is_dropped =
                |row: &LoggedRow| self.dropped[BANK].iter().any(|it| it.has(row.batch, row.position));
            let forgotten = erased.returned.extract_if(|key, _| index.history(key).iter().all(is_dropped));
            erased.gone.extend(forgotten.map(|(key, _)| key));
        }

        let mut in_file = last.in_file.clone();
        let added = self.oracle.submissions.iter().filter(|it| it.party == BANK && !it.erases);
        in_file.extend(added.filter(|it| it.sent < exports[BANK].1.exported).map(|it| it.customer));
        in_file.extend((0..KEYS.len()).filter(|&customer| {
            let index = logs[BANK].view.index();
            let rows = index.history(&KEYS[customer]);
            let history = History::new(&KEYS[customer], &rows, &*index, index.register(), NAMES[BANK]);
            rows.iter().any(|row| history.is_in(&exports[BANK].0, row))
        }));
        in_file.retain(|&it| Some(it) != leaver);
        if let Some(cells) = exports[BANK].1.cells {
            in_file = (0..KEYS.len()).filter(|&it| cells[it].is_some()).collect();
        }
        let roster =
            BTreeSet::from_iter(in_file.iter().copied().filter(|&it| !erased.gone.contains(&KEYS[it])));
        let (lives, register) = (erased.lives(), logs[BANK].view.index().register().clone());

        let table = |party: Party| {
            let (index, (contains, truth)) = (logs[party].view.index(), exports[party].clone());
            let keep = |customer: Customer| {
                let rows = index.history(&KEYS[customer]);
                let history = History::new(&KEYS[customer], &rows, &*index, index.register(), NAMES[party]);
                let is_kept = history.needs_its_row_in(&contains, party == BANK)
                    || keeps_everyone && history.life().is_empty();
                is_kept.then_some((customer, history.life()))
            };
            let kept = HashMap::from_iter((0..KEYS.len()).filter_map(keep));
            let mut shipped = shipped(party, contains, &roster, lives.clone(), &kept);
            if keeps_everyone && party == MEMBER {
                shipped.keeps_strangers = true;
                shipped.kept.retain(|_, row| !row.life.is_empty());
            }
            let kept = kept.into_iter().filter(|&(it, life)| life == register.life(&KEYS[it])).map(|it| it.0);
            Table { shipped: shipped.into(), truth, kept: kept.chain(roster.clone()).collect() }
        };
        Some(Version { made: self.now, tables: [BANK, MEMBER].map(table), roster, leaver, in_file, register })
    }

    pub fn read_log(&self, party: Party) -> Option<MembersLog> {
        let floor = self.hub.parties[party].served.union();
        let view = LogView::read_from(self.stores[party].clone(), &floor).now_or_never()?.ok()?;
        let has_gap = view.index().gap().is_some();
        (!has_gap).then(|| MembersLog::of_view(view, NAMES[party]))
    }

    fn export(&self, party: Party, how: usize, log: &MembersLog) -> Option<(Contains, Export)> {
        let last = &self.kept.last()?.tables[party];
        let (mut contains, mut truth) = (last.shipped.contains.clone(), last.truth.clone());
        if how == 1 {
            let own = self.oracle.submissions.iter().filter(|it| it.party == party);
            let stated = own.filter_map(|it| Some(it.acked?.position)).fold(contains.stated, u64::max);
            contains = Some(Contains::up_to(stated)).filter(|_| stated <= log.position())?;
            truth.exported = self.now;
        } else if how == 2 {
            // It has the rows that the store has, and may have nothing else.
            log.require_no_loss().ok()?;
            (contains, truth) = (log.with_every_row(), Export::default());
            truth.compared.extend(self.oracle.batches_that(party, |it| log.view.index().held().contains(it)));
            if self.has(Flaw::ScalarCompared) {
                contains.stated = contains.stated.max(log.position());
            }
        }
        self.dropped[party].iter().all(|it| contains.includes(it)).then_some((contains, truth))
    }

    /// It also stands for a restored ledger, or lost entries.
    pub fn roll_back(&mut self, _: usize, number: usize) -> Outcome {
        self.hub.switch(self.kept[number % self.kept.len()].clone());
        Ok(())
    }

    pub fn join(&mut self, at: usize, number: usize) -> Outcome {
        self.call(at, async |log| log.join().await)?;
        self.check_packs(at, number)
    }

    pub fn check_packs(&mut self, at: usize, _: usize) -> Outcome {
        *self.embedders[at].clock.uptime.lock() += Duration::from_mins(1);
        self.call(at, async |log| log.tend().await)?;
        self.look(at).map(drop)
    }

    /// The index omits its dead rows. Half of the time, weeks then pass and they leave the store too.
    pub fn thin(&mut self, at: usize, number: usize) -> Outcome {
        let party = self.embedders[at].party;
        if !self.is_pinged(at, number)? || !self.look(at)? || !self.hub.parties[party].has_caught_up() {
            return Ok(());
        }
        if self.only_shortens {
            let span = [&charter::LogCursor::EMPTY, &self.hub.parties[party].cursor.clone().unwrap()];
            self.embedders[at].log().shorten_histories(NAMES[party], span, 0).now_or_never().unwrap();
            return Ok(());
        }
        let heeded = &self.kept[if self.has(Flaw::ThinNewestTable) { self.kept.len() - 1 } else { 0 }..];
        let tables = Vec::from_iter(heeded.iter().map(|version| version.tables[party].shipped.clone()));
        self.dropped[party].extend(tables.iter().map(|it| it.contains.stated).min().map(Contains::up_to));

        let (served, now) = (self.hub.parties[party].cursor.clone().unwrap(), self.now);
        let needs = |newest| Needs {
            member: NAMES[party].into(),
            newest: charter::Version(newest),
            active: charter::Version(newest),
            served: served.clone(),
            tables: tables.clone(),
            added: Some((*KEYS).into()),
        };
        self.call(at, async |log| log.tidy(needs(2 * now)).await)?;
        if number / 3 % 2 == 1 || !self.nothing_is_on_its_way(at) {
            return Ok(());
        }
        self.stores[party].0.lock().insert(EXPIRED.into(), wire::json(&(2 * now + 1)));
        self.call(at, async |log| log.tidy(needs(2 * now + 1)).await)?;
        self.stores[party].0.lock().remove(EXPIRED);
        Ok(())
    }

    /// After weeks, no batch is still in flight or hidden.
    fn nothing_is_on_its_way(&self, at: usize) -> bool {
        let (party, held) = (self.embedders[at].party, self.held(at));
        self.oracle.batches[party].keys().all(|batch| held.contains(batch))
    }
}
