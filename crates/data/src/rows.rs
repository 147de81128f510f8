//! Whole rows as their owner handed them in. They stay raw, since each version bins them in its own way.

use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, RecordBatch, cast::AsArray};
use arrow_ipc::{
    MetadataVersion,
    reader::StreamReader,
    writer::{IpcWriteOptions, StreamWriter},
};
use arrow_schema::{ArrowError, Field, Schema};
use arrow_select::concat::concat_batches;
use charter::CustomerId;

use crate::{
    DataError, ID_COLUMN, Problem, RowBinner, Source,
    source::{Cells, DecimalMark},
};

/// The key, among a column's metadata, that says that its cells came from CSV, and with which decimal mark.
const DECIMAL_MARK: &str = "decimal";
/// The key, among the rows' metadata, that says that no bare number in them was acknowledged as a duration.
const NO_BARE_SECONDS: &str = "units";
/// A small Parquet file can hold a vast table.
const MAX_MEGABYTES: usize = 1024;

/// The features, sorted by name, and then the IDs. They are stored as an Arrow stream.
#[derive(Clone, Debug)]
pub struct Rows(RecordBatch);

impl Source {
    /// Every row, in pieces of at most `piece_rows`. It fails unless `binner` can read them all, and each
    /// customer has only one. Columns that `binner` does not know are kept for later versions.
    pub fn whole_rows(
        &self,
        is_label_holder: bool,
        binner: &RowBinner,
        piece_rows: usize,
    ) -> Result<Vec<Rows>, DataError> {
        let names = self.features(is_label_holder);
        // A batch of wide rows ends early, so each piece is gathered from as many batches as it takes to fill it.
        let (mut pieces, mut room, mut bytes) = (Vec::<Vec<RecordBatch>>::new(), 0, 0);
        self.scan_distinct(&names, |batch| {
            let column = |(name, cells): (&&str, &Cells)| match cells {
                Cells::Typed(cells) => (Field::new(*name, cells.data_type().clone(), true), cells.clone()),
                Cells::Text(text, _) | Cells::Folder(text) => {
                    let mark = if cells.mark() == DecimalMark::Comma { "," } else { "." };
                    let field = Field::new(*name, arrow_schema::DataType::Binary, true);
                    (field.with_metadata([(DECIMAL_MARK, mark)]), Arc::new(text.clone()) as ArrayRef)
                }
            };
            let customers = Cells::Typed(Arc::new(batch.ids.text.clone()));
            let (fields, columns): (Vec<_>, _) =
                names.iter().zip(&batch.columns).chain([(&ID_COLUMN, &customers)]).map(column).unzip();
            let schema = Schema::new(fields).with_metadata([(NO_BARE_SECONDS, "typed")]);
            let rows = Rows(RecordBatch::try_new(schema.into(), columns).map_err(|_| Problem::Corrupt)?);
            binner.check(&rows, batch.row_number(0))?;
            bytes += rows.0.get_array_memory_size() + rows.len() * size_of::<charter::CustomerKey>();
            if bytes > MAX_MEGABYTES << 20 {
                return Err(Problem::TooMany { what: "megabytes of cells", limit: MAX_MEGABYTES });
            }
            let mut start = 0;
            while start < rows.len() {
                if room == 0 {
                    pieces.push(Vec::new());
                    room = piece_rows;
                }
                let taken = room.min(rows.len() - start);
                pieces.last_mut().expect("a piece has room").push(rows.0.slice(start, taken));
                (start, room) = (start + taken, room - taken);
            }
            Ok(())
        })?;
        let join = |parts: Vec<RecordBatch>| concat_batches(parts[0].schema_ref(), &parts).map(Rows);
        pieces.into_iter().map(join).collect::<Result<_, _>>().map_err(|_| self.error(Problem::Corrupt))
    }
}

impl Rows {
    #[expect(clippy::len_without_is_empty, reason = "there is always a row")]
    pub fn len(&self) -> usize {
        self.0.num_rows()
    }

    pub fn customers(&self) -> impl Iterator<Item = CustomerId> {
        let ids = self.0.column(self.0.num_columns() - 1).as_string::<i32>();
        ids.iter().map(|id| id.unwrap_or_default().parse().expect("every ID was checked"))
    }

    /// Whether they were logged by a release that took bare numbers for seconds, as 2.0.0 did.
    pub(crate) fn may_have_bare_seconds(&self) -> bool {
        self.0.schema_ref().metadata().get(NO_BARE_SECONDS).is_none()
    }

    pub(crate) fn column(&self, name: &str) -> Option<Cells> {
        let fields = &self.0.schema_ref().fields()[..self.0.num_columns() - 1];
        let at = fields.binary_search_by(|field| field.name().as_str().cmp(name)).ok()?;
        let cells = self.0.column(at);
        Some(match fields[at].metadata().get(DECIMAL_MARK) {
            Some(mark) if mark == "," => Cells::Text(cells.as_binary_opt()?.clone(), DecimalMark::Comma),
            Some(_) => Cells::Text(cells.as_binary_opt()?.clone(), DecimalMark::Point),
            None => Cells::Typed(cells.clone()),
        })
    }

    #[must_use]
    pub fn slice(&self, start: usize, rows: usize) -> Self {
        Self(self.0.slice(start, rows))
    }

    #[must_use]
    pub fn filter(&self, chosen: &[bool]) -> Self {
        let chosen = BooleanArray::from(chosen.to_vec());
        Self(arrow_select::filter::filter_record_batch(&self.0, &chosen).expect("each row is chosen or not"))
    }

    /// Some lines of several parts of one update. Each is given by its part, and its place there.
    pub fn gather(parts: &[Self], lines: &[(usize, usize)]) -> Result<Self, DataError> {
        let parts = Vec::from_iter(parts.iter().map(|part| &part.0));
        arrow_select::interleave::interleave_record_batch(&parts, lines).map(Self).map_err(damaged)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let write = || {
            let tight = IpcWriteOptions::try_new(8, false, MetadataVersion::V5)?;
            let mut stream = StreamWriter::try_new_with_options(Vec::new(), self.0.schema_ref(), tight)?;
            stream.write(&self.0)?;
            stream.into_inner()
        };
        write().expect("memory takes any write")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DataError> {
        let batch = StreamReader::try_new(bytes, None).map_err(damaged)?.next();
        batch.unwrap_or(Err(ArrowError::IpcError("it is empty".into()))).map(Self).map_err(damaged)
    }
}

fn damaged(error: ArrowError) -> DataError {
    DataError::Damaged { what: "update", reason: error.to_string() }
}
