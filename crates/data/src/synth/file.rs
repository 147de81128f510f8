//! One member's Parquet file, made a row group at a time with the columns shared among threads.

use std::{fs::File, io::BufWriter, ops::Range, path::Path, sync::Arc};

use arrow_array::{ArrayRef, Int8Array, RecordBatch, UInt32Array, UInt64Array};
use arrow_schema::{DataType, Field, Schema};
use charter::MAX_MEMBERS;
use parquet::{
    arrow::{ArrowWriter, arrow_writer::compute_leaves},
    basic::Compression,
    errors::Result,
    file::{
        metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader},
        properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder},
    },
};
use rayon::prelude::*;

use super::{
    MAX_MONTHS, Purpose, World,
    columns::{self, Column, Habit},
    risk::Factors,
    rng::SeededRng,
};
use crate::{ID_COLUMN, LABEL_COLUMN};

pub(super) const GROUP_ROWS: u64 = 131_072;
/// They follow the bank's label, in the order of [`World::loan`].
pub(super) const LOAN_COLUMNS: [&str; 2] = ["amount", "term"];
/// A prime above any number of customers, so that stepping by a power of it visits each exactly once.
const STRIDE_PRIME: u128 = (1 << 61) - 1;

pub(crate) struct MemberFile<'a> {
    world: &'a World,
    member: usize,
    rng: SeededRng,
    habits: Vec<Habit>,
    columns: Vec<Column>,
}

impl<'a> MemberFile<'a> {
    pub fn new(world: &'a World, member: usize) -> Self {
        let rng = world.rng(Purpose::Columns, member as u64);
        let (habits, columns) =
            columns::draw(&world.settings, member, world.settings.columns_of(member), rng);
        // Months have passed since the history, so the same habits are seen through other noise.
        let noise = member + if world.settings.history { MAX_MEMBERS } else { 0 };
        Self { world, member, rng: world.rng(Purpose::Cells, noise as u64), habits, columns }
    }

    /// Calls `advance` with the number of customers that each row group has dealt with.
    pub fn write(&self, file: File, mut advance: impl FnMut(u64)) -> Result<()> {
        let schema = Arc::new(Schema::new(self.fields()));
        let (mut writer, factory) =
            ArrowWriter::try_new(BufWriter::new(file), schema.clone(), Some(properties(&schema).build()))?
                .into_serialized_writer()?;
        for group in 0..self.groups() {
            let encoders = factory.create_column_writers(group as usize)?.into_par_iter();
            let chunks = encoders.zip(self.whole(group, &self.customers_in(group))).enumerate().map(
                |(position, (mut encoder, cells))| {
                    compute_leaves(schema.field(position), &cells)?
                        .iter()
                        .try_for_each(|leaf| encoder.write(leaf))?;
                    encoder.close()
                },
            );
            let mut row_group = writer.next_row_group()?;
            for chunk in chunks.collect::<Result<Vec<_>>>()? {
                chunk.append_to_row_group(&mut row_group)?;
            }
            row_group.close()?;
            advance(self.places(group).count() as u64);
        }
        writer.close().map(drop)
    }

    pub fn changed(&self, indices: &[u64], noise: u64) -> Result<Vec<u8>> {
        let schema = Arc::new(Schema::new(self.fields()));
        let mut writer = ArrowWriter::try_new(Vec::new(), schema.clone(), Some(properties(&schema).build()))?;
        writer.write(&RecordBatch::try_new(schema, self.whole(noise, indices))?)?;
        writer.into_inner()
    }

    /// The IDs and features of a dated world's people, each as of some snapshot.
    pub(super) fn dated_rows(&self, rows: &[(u64, u32)]) -> Vec<(String, ArrayRef)> {
        let habits = self.habits_of(
            rows.par_iter().map(|&(index, snapshot)| (index, self.world.factors_shown(index, snapshot))),
        );
        let noise =
            |&(index, snapshot): &(u64, u32)| index as usize * (MAX_MONTHS as usize + 1) + snapshot as usize;
        let noise = Vec::from_iter(rows.iter().map(noise));
        let features = self.columns.par_iter().enumerate().map(|(at, column)| {
            (
                column.field().name().clone(),
                column.cells(&noise, &habits[column.habit], self.rng.fork(at as u64)),
            )
        });
        let ids = UInt64Array::from_iter_values(rows.iter().map(|row| self.world.customer_number(row.0)));
        rayon::iter::once((ID_COLUMN.into(), Arc::new(ids) as ArrayRef)).chain(features).collect()
    }

    pub fn groups(&self) -> u64 {
        self.people().div_ceil(GROUP_ROWS)
    }

    fn people(&self) -> u64 {
        self.world.settings.people_at(self.member)
    }

    /// Every cell of a row group that has these customers.
    fn whole(&self, group: u64, customers: &[u64]) -> Vec<ArrayRef> {
        self.rows(
            group,
            customers,
            &Vec::from_iter(0..customers.len()),
            &Vec::from_iter(0..self.fields().len()),
        )
    }

    /// Only some of those rows, and only the fields at these positions.
    pub fn rows(&self, group: u64, customers: &[u64], rows: &[usize], positions: &[usize]) -> Vec<ArrayRef> {
        let (indices, rng): (Vec<_>, _) =
            (rows.iter().map(|&row| customers[row]).collect(), self.rng.fork(group));
        let has_features = positions.iter().any(|position| (1..=self.columns.len()).contains(position));
        let customers = indices.par_iter().map(|&index| (index, self.world.factors_today(index)));
        let habits = if has_features { self.habits_of(customers) } else { Vec::new() };
        positions
            .par_iter()
            .map(|&at| self.cells(at, (rows, &indices), &habits, rng.fork(at as u64)))
            .collect()
    }

    fn places(&self, group: u64) -> Range<u64> {
        group * GROUP_ROWS..self.people().min((group + 1) * GROUP_ROWS)
    }

    pub fn fields(&self) -> Vec<Field> {
        let has_labels = self.member == 0 && !self.world.settings.history;
        let labels = has_labels.then(|| Field::new(LABEL_COLUMN, DataType::Int8, true));
        let ids = Field::new(ID_COLUMN, DataType::UInt64, false);
        let has_loans = has_labels && self.world.settings.application > 0.0;
        let loans = LOAN_COLUMNS
            .into_iter()
            .filter(|_| has_loans)
            .map(|name| Field::new(name, DataType::UInt32, false));
        [ids].into_iter().chain(self.columns.iter().map(Column::field)).chain(labels).chain(loans).collect()
    }

    /// The cells of the field at `position`.
    fn cells(
        &self,
        position: usize,
        (rows, indices): (&[usize], &[u64]),
        habits: &[Vec<f32>],
        rng: SeededRng,
    ) -> ArrayRef {
        let world = self.world;
        match position.checked_sub(1).map(|column| self.columns.get(column)) {
            None => Arc::new(UInt64Array::from_iter_values(
                indices.iter().map(|&index| world.customer_number(index)),
            )),
            Some(Some(column)) => column.cells(rows, &habits[column.habit], rng),
            Some(None) if position > self.columns.len() + 1 => {
                let term = |&index: &u64| world.loan(index)[position - self.columns.len() - 2];
                Arc::new(UInt32Array::from(indices.par_iter().map(term).collect::<Vec<_>>()))
            }
            Some(None) => {
                let label = |&index: &u64| world.is_labelled(index).then(|| i8::from(world.defaults(index)));
                Arc::new(Int8Array::from(indices.par_iter().map(label).collect::<Vec<_>>()))
            }
        }
    }

    /// The customers at one group's places in this member's own order, less those that it lacks.
    pub fn customers_in(&self, group: u64) -> Vec<u64> {
        let customers = u128::from(self.people());
        let stride = (0..=self.member).fold(1, |stride, _| stride * STRIDE_PRIME % customers);
        let start = u128::from(self.world.rng(Purpose::Order, self.member as u64).bits());
        let first = self.world.roster().start;
        let index = |place: u64| first + ((start + u128::from(place) * stride) % customers) as u64;
        self.places(group).map(index).filter(|&index| self.world.holds(self.member, index)).collect()
    }

    /// For each habit, every customer's.
    fn habits_of(&self, customers: impl ParallelIterator<Item = (u64, Factors)>) -> Vec<Vec<f32>> {
        let quirks = |index| self.world.rng(Purpose::Quirks, index).fork(self.member as u64);
        let customers: Vec<_> = customers.map(|(index, factors)| (factors, quirks(index))).collect();
        let habit = |(key, habit): (usize, &Habit)| {
            customers
                .iter()
                .map(|(factors, quirks)| habit.of(factors, &mut quirks.fork(key as u64)))
                .collect()
        };
        self.habits.par_iter().enumerate().map(habit).collect()
    }
}

/// The labels that today's unlabelled customers will get, against which to measure their scores.
pub(super) fn write_outcomes(world: &World, file: File) -> Result<()> {
    let batch = |customers: Range<u64>| {
        let pending: Vec<_> = customers.into_par_iter().filter(|&index| !world.is_labelled(index)).collect();
        let ids = UInt64Array::from_iter_values(pending.iter().map(|&index| world.customer_number(index)));
        let labels = Int8Array::from_iter_values(pending.iter().map(|&index| world.defaults(index).into()));
        RecordBatch::try_from_iter([(ID_COLUMN, Arc::new(ids) as ArrayRef), (LABEL_COLUMN, Arc::new(labels))])
    };
    let mut writer = ArrowWriter::try_new(file, batch(0..0)?.schema(), Some(marked().build()))?;
    for first in world.roster().step_by(GROUP_ROWS as usize) {
        writer.write(&batch(first..world.roster().end.min(first + GROUP_ROWS))?)?;
    }
    writer.close().map(drop)
}

/// What every file that is written here gives as its writer.
const CREATED_BY: &str = "tribunal synth version 1";

fn marked() -> WriterPropertiesBuilder {
    WriterProperties::builder().set_created_by(CREATED_BY.into())
}

fn footer(path: &Path) -> Option<ParquetMetaData> {
    ParquetMetaDataReader::new().parse_and_finish(&File::open(path).ok()?).ok()
}

pub(super) fn is_synthetic(path: &Path) -> bool {
    footer(path).is_some_and(|footer| footer.file_metadata().created_by() == Some(CREATED_BY))
}

/// The key under which a file's footer says which world it is of.
const ORIGIN: &str = "tribunal.world";

pub(super) fn of_origin(schema: &Schema, origin: &str) -> WriterProperties {
    properties(schema)
        .set_key_value_metadata(Some(vec![KeyValue::new(ORIGIN.into(), origin.to_owned())]))
        .build()
}

pub(super) fn origin(path: &Path) -> Option<String> {
    footer(path)?.file_metadata().key_value_metadata()?.iter().find(|it| it.key == ORIGIN)?.value.clone()
}

fn properties(schema: &Schema) -> WriterPropertiesBuilder {
    // Statistics and page indexes would be held in memory until the footer, and nothing here reads them.
    let properties = marked()
        .set_compression(Compression::SNAPPY)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true);
    let distinct = |field: &&Arc<Field>| matches!(field.data_type(), DataType::Float32 | DataType::UInt64);
    (schema.fields().iter().filter(distinct)).fold(properties, |properties, field| {
        properties.set_column_dictionary_enabled(field.name().as_str().into(), false)
    })
}
