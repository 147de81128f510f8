use std::{fs, sync::Arc, sync::atomic::AtomicBool};

use arrow_array::{Array, ArrayRef, RecordBatch, UInt64Array};
use bytes::Bytes;
use charter::{CustomerId, Input, Row, Secret};
use data::{CustomerList, DataError, Preprocessing, Roster, SortedFile, Source, Table};
use parquet::{arrow::ArrowWriter, file::properties::WriterProperties};
use tempfile::TempDir;

pub type Column = (&'static str, ArrayRef);

pub fn column(name: &'static str, cells: impl Array + 'static) -> Column {
    (name, Arc::new(cells))
}

pub fn ids(ids: impl IntoIterator<Item = u64>) -> Column {
    column("customer_id", UInt64Array::from_iter_values(ids))
}

/// Customers 0, 1, 2 and so on.
pub fn roster(customers: u64) -> Roster {
    roster_of(&CustomerList::sorted((0..customers).map(CustomerId::from)))
}

pub fn roster_of(list: &CustomerList) -> Roster {
    Roster::new(list, &Secret::new([1; 32])).unwrap()
}

/// Takes something for each row of a [`roster`], and puts it in the order of the IDs.
pub fn by_id<T: Clone>(roster: &Roster, by_row: &[T]) -> Vec<T> {
    let row = |id| roster.row(CustomerId::from(id)).unwrap().0 as usize;
    (0..by_row.len() as u64).map(|id| by_row[row(id)].clone()).collect()
}

pub fn parquet_bytes(columns: Vec<Column>, group_rows: usize) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter_with_nullable(
        columns.into_iter().map(|(name, cells)| (name, cells, true)),
    )
    .unwrap();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(group_rows)).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

/// A folder that holds the bank's file.
pub struct Export(pub TempDir);

impl Export {
    pub fn of(name: &str, contents: impl AsRef<[u8]>) -> Self {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join(name), contents).unwrap();
        Self(folder)
    }

    pub fn csv(text: impl AsRef<[u8]>) -> Self {
        Self::of("bank.csv", text)
    }

    pub fn parquet(columns: Vec<Column>) -> Self {
        Self::of("bank.parquet", parquet_bytes(columns, 1 << 20))
    }

    pub fn source(&self) -> Result<Source, DataError> {
        Source::find(self.0.path(), "bank")
    }

    pub fn fit(&self) -> Result<Preprocessing, DataError> {
        Preprocessing::fit(&self.source()?, true)
    }

    pub fn shards(&self, roster: &Roster, preprocessing: &Preprocessing) -> Result<Vec<Bytes>, DataError> {
        shards_of(&self.source()?, roster, preprocessing)
    }

    /// The inputs of customers 0, 1, 2 and so on, under a preprocessing fitted earlier.
    pub fn refresh(&self, roster: &Roster, fitted: &Preprocessing) -> Result<Vec<Vec<f32>>, DataError> {
        Ok(by_id(roster, &decode(&Table::new(fitted.clone(), self.shards(roster, fitted)?)?)))
    }

    pub fn inputs(&self, roster: &Roster) -> Result<Vec<Vec<f32>>, DataError> {
        self.refresh(roster, &self.fit()?)
    }
}

pub fn shards_of(source: &Source, roster: &Roster, fitted: &Preprocessing) -> Result<Vec<Bytes>, DataError> {
    let (scratch, mut shards) = (TempDir::new().unwrap(), Vec::new());
    let (cancelled, keep) = (AtomicBool::new(false), |shard| {
        shards.push(shard);
        Ok(())
    });
    let outcome = SortedFile::read(source, fitted, scratch.path(), &cancelled)
        .and_then(|file| file.into_shards(roster, &cancelled, keep));
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0, "scratch must be left empty");
    assert!(outcome.is_ok() || shards.is_empty(), "a bad file must emit nothing");
    outcome.map(|_| shards)
}

pub fn decode(table: &Table) -> Vec<Vec<f32>> {
    const UNWRITTEN: Input = Input(i8::MIN);
    let (rows, width): (Vec<Row>, _) = ((0..table.rows() as u32).map(Row).collect(), table.inputs());
    let mut inputs = vec![UNWRITTEN; rows.len() * width];
    table.decode(&rows, &mut inputs);
    assert!(!inputs.contains(&UNWRITTEN));
    (0..rows.len())
        .map(|row| inputs[row * width..][..width].iter().map(|input| input.value()).collect())
        .collect()
}

pub fn on_threads<T: Send>(threads: usize, work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(work)
}

/// Bad cells in these tests contain 31337, which no message may repeat.
#[track_caller]
pub fn assert_refused<T>(outcome: Result<T, DataError>, phrases: &[&str]) {
    let error = outcome.err().expect("the input should be refused");
    let message = error.to_string();
    assert!(error.is_bad_input(), "{message}");
    assert!(phrases.iter().all(|phrase| message.contains(phrase)), "{message}");
    assert!(!format!("{message} {error:?}").contains("31337"), "{message}");
}
