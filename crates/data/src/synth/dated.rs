//! The files of a dated world: today's tables, each member's past rows in one of the ways in which real ones keep them,
//! the bank's loans, and how next month's loans will turn out.

use std::{
    fs::{self, File},
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use arrow_array::{
    ArrayRef, Date32Array, Int8Array, RecordBatch, StringArray, UInt32Array, UInt64Array, types::Date32Type,
};
use arrow_schema::{Field, Schema};
use chrono::{Days, NaiveDate};
use parquet::{arrow::ArrowWriter, errors::Result};
use rayon::prelude::*;

use super::{
    Application, OUTCOMES, Purpose, Settings, World,
    file::{self, GROUP_ROWS, LOAN_COLUMNS, MemberFile},
    lives::{MATURES_MONTHS, first_day, snapshot_day},
    write_whole,
};
use crate::{DataError, HISTORY, ID_COLUMN, LABEL_COLUMN};

const LOANS: &str = "loans.parquet";
/// The first line of every description that is written here.
const MARK: &str = "# Written by `tribunal synth`.\n";

/// How a member keeps its past rows.
#[derive(Clone, Copy, PartialEq)]
enum Keeping {
    /// A folder for each snapshot, whose name has the date.
    Partitions,
    /// A file for each snapshot, with a column of dates.
    Column,
    /// One file of rows that each held for a while.
    Periods,
}

impl Keeping {
    fn of(member: usize) -> Self {
        match member {
            2 => Self::Periods,
            _ if member % 3 == 1 => Self::Column,
            _ => Self::Partitions,
        }
    }
}

#[derive(Clone, Copy)]
enum Content {
    Today(usize),
    Snapshot(usize, u32),
    Periods(usize),
    Loans,
    Outcomes,
}

pub(super) struct Book<'a> {
    pub world: &'a World,
    pub months: u32,
}

impl Book<'_> {
    /// Each Parquet file, by its path within the world's folder.
    fn tables(&self) -> Vec<(PathBuf, Content)> {
        let history = Path::new(HISTORY);
        let mut tables = vec![(history.join(LOANS), Content::Loans), (OUTCOMES.into(), Content::Outcomes)];
        for (member, name) in self.world.members().enumerate() {
            tables.push((format!("{name}.parquet").into(), Content::Today(member)));
            let folder = history.join(folder_of(name));
            let snapshot = |snapshot| {
                let (day, content) = (snapshot_day(snapshot), Content::Snapshot(member, snapshot));
                match Keeping::of(member) {
                    Keeping::Partitions => (folder.join(format!("month={day}/part-0.parquet")), content),
                    _ => (folder.join(format!("{day}.parquet")), content),
                }
            };
            match Keeping::of(member) {
                Keeping::Periods => tables.push((folder.join("periods.parquet"), Content::Periods(member))),
                _ => tables.extend((0..=self.months).map(snapshot)),
            }
        }
        tables
    }

    fn descriptions(&self) -> impl Iterator<Item = (PathBuf, String)> {
        self.world.members().enumerate().map(|(member, name)| {
            let dates = match Keeping::of(member) {
                Keeping::Periods => r#"valid = { from = "valid_from", to = "valid_to" }"#,
                _ => r#"as_of = "month""#,
            };
            let mut text = format!("{MARK}source = \"{}\"\n{dates}\n", folder_of(name));
            if member == 0 {
                text += &format!(
                    "loans = {{ source = \"{LOANS}\", id = \"application_id\", date = \"applied_on\", \
                     matures_months = {MATURES_MONTHS} }}\n"
                );
            }
            (Path::new(HISTORY).join(format!("{name}.toml")), text)
        })
    }

    /// The people whom all files deal with, as [`Self::write`] counts them.
    pub fn rows(&self) -> u64 {
        self.tables().into_iter().map(|(_, content)| self.people(content).count() as u64).sum()
    }

    pub fn foreign_file_in(&self, folder: &Path) -> Option<PathBuf> {
        let tables = self.tables().into_iter().map(|(path, _)| folder.join(path));
        let is_marked = |path: &PathBuf| fs::read_to_string(path).is_ok_and(|text| text.starts_with(MARK));
        let descriptions = self.descriptions().map(|(path, _)| folder.join(path));
        (tables.filter(|path| !file::is_synthetic(path)))
            .chain(descriptions.filter(|path| !is_marked(path)))
            .find(|path| path.symlink_metadata().is_ok())
    }

    /// A snapshot that is there already is left alone, so a month more costs about one snapshot.
    pub fn write(&self, folder: &Path, advance: impl Fn(u64) + Sync) -> std::result::Result<(), DataError> {
        let origin = serde_json::json!(Settings { months: None, ..self.world.settings.clone() }).to_string();
        self.remove_other_histories(folder)?;
        self.tables().into_par_iter().try_for_each(|(path, content)| {
            let path = folder.join(path);
            if !matches!(content, Content::Snapshot(..)) || file::origin(&path).as_ref() != Some(&origin) {
                write_whole(&path, |file| self.write_table(file, content, &origin))?;
            }
            advance(self.people(content).count() as u64);
            Ok::<_, DataError>(())
        })?;
        self.descriptions().try_for_each(|(path, text)| {
            fs::write(folder.join(&path), text).map_err(DataError::disk(&folder.join(path)))
        })
    }

    /// What an undated world, or one with more months, has left in the folder would be read as part of this one.
    fn remove_other_histories(&self, folder: &Path) -> std::result::Result<(), DataError> {
        let later =
            Book { months: super::MAX_MONTHS, ..*self }.tables().into_iter().filter_map(|(path, content)| {
                matches!(content, Content::Snapshot(_, it) if it > self.months).then_some(path)
            });
        let undated = self.world.members().map(|name| Path::new(HISTORY).join(format!("{name}.parquet")));
        for path in later.chain(undated).map(|path| folder.join(path)).filter(|it| file::is_synthetic(it)) {
            fs::remove_file(&path).map_err(DataError::disk(&path))?;
            // A partition's folder is empty now, and no other is.
            drop(path.parent().map(fs::remove_dir));
        }
        Ok(())
    }

    fn people(&self, content: Content) -> Range<u64> {
        let ever = |member| 0..self.world.people_in(member, self.months).end;
        match content {
            Content::Today(member) => self.world.people_in(member, self.months),
            Content::Snapshot(member, snapshot) => self.world.people_in(member, snapshot),
            Content::Periods(member) => ever(member),
            Content::Loans | Content::Outcomes => ever(0),
        }
    }

    fn write_table(&self, file: File, content: Content, origin: &str) -> Result<()> {
        let (people, schema) = (self.people(content), self.batch(content, 0..0)?.schema());
        let mut writer = ArrowWriter::try_new(file, schema.clone(), Some(file::of_origin(&schema, origin)))?;
        // One person has many periods.
        let step = if matches!(content, Content::Periods(_)) { GROUP_ROWS / 8 } else { GROUP_ROWS };
        for first in people.clone().step_by(step as usize) {
            writer.write(&self.batch(content, first..people.end.min(first + step))?)?;
            writer.flush()?;
        }
        writer.close().map(drop)
    }

    fn batch(&self, content: Content, people: Range<u64>) -> Result<RecordBatch> {
        let (world, months) = (self.world, self.months);
        let held =
            |member| people.clone().into_par_iter().filter(move |&it| member == 0 || world.holds(member, it));
        let cells = |member, rows: Vec<_>| MemberFile::new(world, member).dated_rows(&rows);
        let loans = |end| people.clone().into_par_iter().flat_map_iter(move |it| world.applications(it, end));
        let columns = match content {
            Content::Today(member) if Keeping::of(member) == Keeping::Periods => {
                let present = |it| Some((it, world.periods(member, it, months).pop()?.start));
                cells(member, held(member).filter_map(present).collect())
            }
            Content::Today(member) => cells(member, held(member).map(|it| (it, months)).collect()),
            Content::Snapshot(member, snapshot) => {
                let mut columns = cells(member, held(member).map(|it| (it, snapshot)).collect());
                if Keeping::of(member) == Keeping::Column {
                    let days = std::iter::repeat_n(Some(snapshot_day(snapshot)), columns[0].1.len());
                    columns.push(("month".into(), dates(days)));
                }
                columns
            }
            Content::Periods(member) => {
                let of_person =
                    |it| world.periods(member, it, months).into_iter().map(move |period| (it, period));
                let periods: Vec<_> = held(member).flat_map_iter(of_person).collect();
                let mut columns =
                    cells(member, periods.iter().map(|(it, period)| (*it, period.start)).collect());
                let to = periods.iter().map(|(_, it)| (it.end <= months).then(|| snapshot_day(it.end)));
                let from = periods.iter().map(|(_, it)| Some(snapshot_day(it.start)));
                columns.extend([("valid_from".into(), dates(from)), ("valid_to".into(), dates(to))]);
                columns
            }
            Content::Loans => self.loans(&loans(months).collect::<Vec<_>>(), months),
            Content::Outcomes => {
                self.loans(&loans(months + 1).filter(|it| it.month == months).collect::<Vec<_>>(), u32::MAX)
            }
        };
        let fields = columns.iter().map(|(name, cells)| Field::new(name, cells.data_type().clone(), true));
        let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        Ok(RecordBatch::try_new(schema, columns.into_iter().map(|(_, cells)| cells).collect())?)
    }

    /// As the bank knows them on the eve of the month `now`. A loan that is still running counts as repaid so far.
    fn loans(&self, loans: &[Application], now: u32) -> Vec<(String, ArrayRef)> {
        let world = self.world;
        let rng = |loan: &Application, purpose| world.rng(purpose, loan.customer).fork(loan.month.into());
        let day = |loan, month| {
            first_day(month) + Days::new(rng(loan, Purpose::Days).fork(month.into()).bits() % 28)
        };
        let is_labelled = |loan| !rng(loan, Purpose::Labelled).chance(world.settings.unlabelled);
        let defaulted = |loan| Some(loan).filter(|&it| is_labelled(it))?.default_month.filter(|&it| it < now);
        let ids = loans.iter().map(|loan| format!("L{:03}-{:09}", loan.month, loan.customer));
        let customers = loans.iter().map(|loan| world.customer_number(loan.customer));
        let labels = loans.iter().map(|loan| is_labelled(loan).then(|| i8::from(defaulted(loan).is_some())));
        // Cards are more of the loans that default, so their odds of default are 2.25 times a car's.
        let cards = |loan: &Application| if loan.default_month.is_some() { 0.6 } else { 0.4 };
        let is_card = |loan| rng(loan, Purpose::Days).fork(u64::MAX).chance(cards(loan));
        let products = loans.iter().map(|loan| if is_card(loan) { "card" } else { "auto" });
        let mut columns: Vec<(_, ArrayRef)> = vec![
            ("application_id", Arc::new(StringArray::from_iter_values(ids))),
            (ID_COLUMN, Arc::new(UInt64Array::from_iter_values(customers))),
            ("applied_on", dates(loans.iter().map(|loan| Some(day(loan, loan.month))))),
            (charter::PRODUCT, Arc::new(StringArray::from_iter_values(products))),
            (LABEL_COLUMN, Arc::new(Int8Array::from_iter(labels))),
            ("default_date", dates(loans.iter().map(|loan| Some(day(loan, defaulted(loan)?))))),
        ];
        if world.settings.application > 0.0 {
            let terms =
                Vec::from_iter(loans.iter().map(|it| world.factors_in(it.customer, it.month).loan.terms()));
            for (at, name) in LOAN_COLUMNS.into_iter().enumerate() {
                columns.push((name, Arc::new(UInt32Array::from_iter_values(terms.iter().map(|it| it[at])))));
            }
        }
        columns.into_iter().map(|(name, cells)| (name.into(), cells)).collect()
    }
}

fn folder_of(member: &str) -> String {
    format!("{member}-rows")
}

fn dates(days: impl Iterator<Item = Option<NaiveDate>>) -> ArrayRef {
    Arc::new(Date32Array::from_iter(days.map(|day| day.map(Date32Type::from_naive_date))))
}
