//! Nights whose tables are real files, which the shipped [`tables::find`] holds against the log.
//!
//! A table may come from a stale replica, and may state no position. Nothing fails and no two changes overlap, so the oracle
//! knows the very cell that each answer must have.

use std::{
    fs,
    path::Path,
    sync::{Arc, LazyLock},
};

use cluster::store::{Store, StoreConfig};
use data::{Description, Preprocessing, Source};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use super::{
    oracle::{Outcome, Sent, need},
    runs::Export,
    world::{Answer, BANK, Customer, KEYS, MEMBER, NAMES, Party, World},
};
use crate::{
    rule::Contains,
    tables::{self, Table, TableError},
};

/// For each customer who has a row, the number of the submission that it is from, or [`FIRST`].
pub type Cells = [Option<usize>; 2];

/// The cell of the first tables. No schedule here has so many submissions.
const FIRST: usize = 40;
const FIRST_TABLES: [Cells; 2] = [[Some(FIRST), None], [Some(FIRST); 2]];

/// Each cell has a bin of its own.
pub fn bins() -> &'static Preprocessing {
    static BINS: LazyLock<Preprocessing> = LazyLock::new(|| {
        let rows = (0..50 * (FIRST + 1)).map(|at| format!("{at},{}\n", at % (FIRST + 1)));
        let text = format!("customer_id,number\n{}", String::from_iter(rows));
        Preprocessing::fit(&Description::default().open_rows(Path::new("rows"), text.into()).unwrap(), false)
            .unwrap()
    });
    &BINS
}

/// The tables, and what each party's runs note of them.
pub struct Files {
    runtime: Runtime,
    notes: [Store; 2],
    folder: TempDir,
}

impl Files {
    fn new() -> Arc<Self> {
        let folder = tempfile::tempdir().unwrap();
        let notes = NAMES.map(|name| Store::open(&StoreConfig::folder(&folder.path().join(name))).unwrap());
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        Self { runtime, notes, folder }.into()
    }

    /// A third customer's ID makes tables of two editions differ in their bytes.
    fn write(&self, cells: Cells, stated: Option<u64>, edition: u64) -> Arc<Table> {
        let rows = (0..).zip(cells).filter_map(|(customer, cell)| Some(format!("{customer},{}\n", cell?)));
        let text = format!("customer_id,number\n{}{},0\n", String::from_iter(rows), 2 + edition);
        let line = stated.map_or_else(String::new, |it| format!("contains_updates = {it}"));
        let [file, description] = ["table.csv", "table.toml"].map(|name| self.folder.path().join(name));
        fs::write(file, text).unwrap();
        fs::write(&description, format!("source = 'table.csv'\n{line}")).unwrap();
        let source = Source::at(&description).unwrap();
        let digest = source.digest().unwrap();
        Table { source, digest, preprocessing: bins().clone(), is_label_holder: false }.into()
    }
}

impl World {
    /// The change is served before anything else happens.
    pub fn alone(
        &mut self,
        change: fn(&mut Self, usize, usize) -> Outcome,
        at: usize,
        number: usize,
    ) -> Outcome {
        change(self, at, number)?;
        self.check_cells()
    }

    /// A run, and the tidying after it.
    pub fn night_with_files(&mut self, at: usize, number: usize) -> Outcome {
        let files = self.files.get_or_insert_with(Files::new).clone();
        let bank = self.export_a_file(&files, BANK, number % 30)?;
        if let (Some(bank), Some(member)) = (bank, self.export_a_file(&files, MEMBER, number / 30)?) {
            self.publish_tables([bank, member], true, None);
        }
        self.check_cells()?;
        for party in [BANK, MEMBER] {
            let kept =
                Vec::from_iter(self.kept.iter().map(|it| it.tables[party].shipped.contains.by_statement()));
            files.runtime.block_on(tables::will_drop(&files.notes[party], &kept)).unwrap();
        }
        (0..self.embedders.len()).try_for_each(|embedder| self.thin(embedder, at))
    }

    /// One table in three is stale, and two in five state nothing. It gives `None` if the run halts.
    fn export_a_file(
        &self,
        files: &Files,
        party: Party,
        number: usize,
    ) -> Outcome<Option<(Contains, Export)>> {
        let own = || self.oracle.submissions.iter().filter(|it| it.party == party && !it.erases);
        let lacked = if number.is_multiple_of(3) { 1 + number % 2 } else { 0 };
        let exported = own().rev().take(lacked).map(|it| it.sent).min().unwrap_or(self.now);
        let cells = [0, 1].map(|customer| self.cell_before(exported, party, customer));
        let position = own().filter(|it| it.sent < exported).map(|it| it.acked.unwrap().position).max();
        let stated = (number % 5 >= 2).then_some(position.unwrap_or(0));
        let table = files.write(cells, stated, if number.is_multiple_of(5) { 0 } else { self.now });

        let log = self.read_log(party).unwrap().noting_in(files.notes[party].clone());
        let last = &self.kept.last().unwrap().tables[party].shipped.contains;
        let found = files.runtime.block_on(tables::find(&log, table, Some(last)));
        match found {
            Ok(found) => Ok(Some((
                found.contains,
                Export { exported: self.now, cells: Some(cells), ..Export::default() },
            ))),
            Err(TableError::FollowsDroppedRows { .. }) if stated.is_none() => Ok(None),
            Err(TableError::TooOld { .. }) if stated.is_none() || lacked > 0 => Ok(None),
            Err(TableError::InDoubt { .. }) if stated.is_none() && lacked > 0 => Ok(None),
            Err(error) => need(false, "a sound table passes", &error.to_string()).map(|()| None),
        }
    }

    fn last_before(&self, time: u64, is_meant: impl Fn(&Sent) -> bool) -> Option<(usize, &Sent)> {
        self.oracle.submissions.iter().enumerate().rfind(|(_, it)| it.sent < time && is_meant(it))
    }

    /// What the party's own database had.
    fn cell_before(&self, time: u64, party: Party, customer: Customer) -> Option<usize> {
        let last =
            self.last_before(time, |it| (it.party, it.customer, it.erases) == (party, customer, false));
        last.map_or(FIRST_TABLES[party][customer], |(number, it)| (!it.withdraws).then_some(number))
    }

    fn check_cells(&mut self) -> Outcome {
        self.heal()?;
        for (party, customer) in [(BANK, 0), (BANK, 1), (MEMBER, 0), (MEMBER, 1)] {
            let (given, allowed) = (self.served_cell(party, customer), self.allowed(party, customer));
            let is_asked = party == BANK || self.served_cell(BANK, customer).flatten().is_some();
            let how =
                format!("party {party} gives {given:?} for customer {customer}, and not one of {allowed:?}");
            need(allowed.contains(&given) || !is_asked, "the latest row", &how)?;
        }
        Ok(())
    }

    /// `None` if it is withheld, and `Some(None)` for no record.
    fn served_cell(&self, party: Party, customer: Customer) -> Option<Option<usize>> {
        let table = &self.hub.version.tables[party];
        let cells = table.truth.cells.unwrap_or(FIRST_TABLES[party]);
        let is_sealed = table.shipped.sealed_row(&KEYS[customer], &self.hub.register).is_some();
        match self.hub.answer(party, customer)? {
            Answer::Row(row) => Some(Some(self.oracle.source_of(party, &row))),
            Answer::Table => Some(cells[customer]),
            Answer::NoRecord => Some(None),
            // The bank then gives them no place.
            Answer::Withheld if party == BANK && !is_sealed => Some(None),
            Answer::Withheld => None,
        }
    }

    /// What "Erasure" in `docs/updates.md` says.
    fn allowed(&self, party: Party, customer: Customer) -> Vec<Option<Option<usize>>> {
        let (latest, no_record) = (Some(self.cell_before(u64::MAX, party, customer)), Some(None));
        let own = || self.oracle.submissions.iter().filter(|it| it.customer == customer);
        let last_row = own().rfind(|it| it.party == party && !it.erases);
        let erasure = own().rfind(|it| it.erases).filter(|it| last_row.is_none_or(|row| row.sent < it.sent));
        let Some(erasure) = erasure else { return vec![latest] };
        let contains = |party: Party| &self.hub.version.tables[party].shipped.contains;
        let is_in = |table: &Contains, it: &Sent| it.acked.is_some_and(|it| table.has(it.batch, it.position));
        let is_a_return =
            |it: &&Sent| it.party == BANK && !it.erases && !it.withdraws && it.sent > erasure.sent;
        if party == BANK || !own().filter(is_a_return).any(|it| is_in(contains(BANK), it)) {
            vec![no_record]
        } else if last_row.is_none_or(|row| is_in(&contains(MEMBER).by_statement(), row)) {
            vec![latest]
        } else {
            vec![no_record, None]
        }
    }
}
