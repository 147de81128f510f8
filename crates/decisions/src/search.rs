//! Reading the log back, a stream at a time, and checking it on the way.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use arrow_array::{BooleanArray, RecordBatch, cast::AsArray};
use arrow_json::{WriterBuilder, writer::LineDelimited};
use arrow_select::filter::filter_record_batch;
use charter::{CustomerId, Digest};
use chrono::NaiveDate;
use cluster::{blocking, store::Store};
use futures::{StreamExt, TryStreamExt, stream};
use parquet::{arrow::ArrowWriter, file::metadata::KeyValue};

use crate::{
    columns::{self, APPLICATION_ID, CUSTOMER_ID, Logged, Rows},
    file::{self, Closing, FOLDER, File, Kind, Name},
    gaps::{Chain, Coverage},
    index,
    stream::{Origin, Stream},
};

const PARALLEL_FILES: usize = 8;
/// The key, in an export's metadata, of its [`Coverage`] as JSON.
const COVERAGE: &str = "tribunal.coverage";

/// Which decisions are wanted. They come stream by stream, in the order in which the streams began.
#[derive(Clone, Default)]
pub struct Search {
    /// In UTC.
    pub day: Option<NaiveDate>,
    /// Days before this one are neither read nor missed.
    pub since: Option<NaiveDate>,
    pub customer: Option<CustomerId>,
    pub application_id: Option<String>,
    /// The name of the token that asked.
    pub token: Option<String>,
    pub witnessed: Witnessed,
}

/// What is known of the streams from outside the store.
#[derive(Clone, Default)]
pub struct Witnessed {
    /// These exist, even if the store has never heard of them.
    pub begun: BTreeSet<Stream>,
    /// These are still being written, so they are not expected to have a closing record. Each comes with
    /// the number of decisions that the store should have by now.
    pub open: BTreeMap<Stream, u64>,
    /// Each of these has given at least so many answers, whatever a closing record says.
    pub logged: BTreeMap<Stream, u64>,
}

/// What the store holds of one stream.
#[derive(Default)]
struct Inventory {
    /// By first sequence number. An old disk can add a second file that starts at the same one.
    parts: BTreeMap<u64, Vec<Part>>,
    closing: Option<Closing>,
}

struct Part {
    name: String,
    rows: Range<u64>,
    digest: Digest,
}

/// An intact file's link to the one before it, and those of its decisions that are wanted.
type Found = (Option<Digest>, Vec<RecordBatch>);

impl Search {
    /// Writes one JSON object a line.
    pub async fn print(&self, store: &Store, out: impl Write) -> Result<Coverage> {
        let mut writer = WriterBuilder::new().with_explicit_nulls(true).build::<_, LineDelimited>(out);
        let coverage = self.each(store, |table| Ok(writer.write(&table)?)).await?;
        writer.finish()?;
        Ok(coverage)
    }

    /// Writes one Parquet file, which states its gaps in its metadata. Also returns how many rows it has.
    pub async fn export(&self, store: &Store, out: impl Write + Send) -> Result<(u64, Coverage)> {
        let empty = columns::table(&Stream::new("", <_>::default())?, &Origin::default(), &Rows::default())?;
        let mut writer = ArrowWriter::try_new(out, empty.schema(), Some(columns::properties()))?;
        let coverage = self.each(store, |table| Ok(writer.write(&table)?)).await?;
        writer.append_key_value_metadata(KeyValue::new(COVERAGE.into(), serde_json::to_string(&coverage)?));
        Ok((writer.close()?.file_metadata().num_rows() as u64, coverage))
    }

    /// Reads every file, only to check it.
    pub async fn check(&self, store: &Store) -> Result<Coverage> {
        self.each(store, |_| Ok(())).await
    }

    /// Gives `take` each answer to a real application, which leaves out what operators have asked.
    pub async fn for_each_application(
        &self,
        store: &Store,
        mut take: impl FnMut(Logged<'_>) -> Result<()>,
    ) -> Result<Coverage> {
        let take = |table| {
            let table = columns::applications(&table)?;
            columns::read(&table).context("a file of the log lacks a column")?.try_for_each(&mut take)
        };
        self.each(store, take).await
    }

    async fn each(&self, store: &Store, mut take: impl FnMut(RecordBatch) -> Result<()>) -> Result<Coverage> {
        let mut coverage = Coverage::default();
        for (stream, inventory) in self.inventories(store).await? {
            let (mut chain, closing) = (Chain::new(&stream, &mut coverage), inventory.closing);
            let parts = stream::iter(self.choose(store, inventory).await?);
            let read = async |part: Part| self.read(store, &part).await.map(|found| (part, found));
            let mut files = parts.map(read).buffered(PARALLEL_FILES);
            while let Some((part, found)) = files.try_next().await? {
                match found {
                    Some((previous, tables)) => {
                        chain.add_intact(part.rows, part.digest, previous);
                        tables.into_iter().try_for_each(&mut take)?;
                    }
                    None => chain.add_damaged(part.rows),
                }
            }
            let logged = self.witnessed.logged.get(&stream).copied().unwrap_or_default();
            chain.end(closing, logged, self.witnessed.open.get(&stream).copied());
        }
        Ok(coverage)
    }

    /// Every stream that has left any trace.
    async fn inventories(&self, store: &Store) -> Result<BTreeMap<Stream, Inventory>> {
        let folder = self.day.map_or(FOLDER.into(), file::folder);
        let known = index::list(store).await?.into_iter().chain(self.witnessed.begun.iter().cloned());
        let mut streams: BTreeMap<_, _> = known.map(|stream| (stream, Inventory::default())).collect();
        for name in store.list(&folder).await? {
            let Some(Name { stream, kind, digest }) = Name::parse(&name) else {
                tracing::warn!("{name} is not a file of the decision log, and is left out");
                continue;
            };
            let inventory = streams.entry(stream).or_default();
            match kind {
                Kind::Decisions { first, rows } => {
                    let rows = first..first + u64::from(rows);
                    inventory.parts.entry(first).or_default().push(Part { name, rows, digest });
                }
                Kind::Closing => {
                    let both = inventory.closing.into_iter().chain(closing(store, &name).await?);
                    inventory.closing =
                        both.max_by_key(|it| (it.decisions, !it.recovered, it.last.is_some()));
                }
                Kind::Damaged => {}
            }
        }
        streams.retain(|it, _| self.day.is_none_or(|day| it.day == day) && Some(it.day) >= self.since);
        ensure!(!streams.is_empty(), "the bank's store has no decisions under {folder}/");
        Ok(streams)
    }

    /// One file for each place in the stream: the one that the next names, or else the longest.
    async fn choose(&self, store: &Store, Inventory { parts, closing }: Inventory) -> Result<Vec<Part>> {
        let mut chosen: Vec<Part> = Vec::new();
        for rivals in parts.into_values().rev() {
            let named = match chosen.last() {
                _ if rivals.len() == 1 => None,
                Some(next) => self.read(store, next).await?.and_then(|(previous, _)| previous),
                None => closing.and_then(|closing| closing.last),
            };
            // An old image of a disk can make a closing record for a file that was cut short.
            let trusted = |part: &Part| Some(part.digest) == named && closing.is_none_or(|it| !it.recovered);
            let rank = |part: &Part| (trusted(part), part.rows.end, Some(part.digest) == named);
            chosen.extend(rivals.into_iter().max_by_key(rank));
        }
        chosen.reverse();
        Ok(chosen)
    }

    /// `None` if the file is damaged, or has just been deleted.
    async fn read(&self, store: &Store, part: &Part) -> Result<Option<Found>> {
        let Some(bytes) = store.get(&part.name).await? else { return Ok(None) };
        let (name, rows) = (part.name.clone(), part.rows.end - part.rows.start);
        let customer = self.customer.map(|customer| customer.to_string());
        let wanted = [
            (CUSTOMER_ID, customer),
            (APPLICATION_ID, self.application_id.clone()),
            ("token", self.token.clone()),
        ];
        Ok(blocking(move || {
            let (previous, reader) = File::checked(&name, bytes)?.open().ok()?;
            (reader.metadata().file_metadata().num_rows() as u64 == rows).then_some(())?;
            let tables = reader.build().ok()?.map(|table| wanted.iter().try_fold(table?, keep_equal));
            Some((previous, tables.collect::<Result<_>>().ok()?))
        })
        .await)
    }
}

/// Whether the store has a stream's first `logged` decisions, and unless it is `open`, its closing record.
/// This reads no decisions, so it is cheap enough to wait on.
pub async fn has_arrived(store: &Store, stream: &Stream, logged: u64, open: bool) -> Result<bool> {
    let (mut end, mut closed_at) = (0, None);
    for name in store.list(&format!("{}/{stream}", file::folder(stream.day))).await? {
        match Name::parse(&name).map(|name| name.kind) {
            Some(Kind::Decisions { first, rows }) => end = end.max(first + u64::from(rows)),
            Some(Kind::Closing) => {
                closed_at = closed_at.max(closing(store, &name).await?.map(|closing| closing.decisions));
            }
            _ => {}
        }
    }
    Ok(end >= logged && (open || closed_at >= Some(end)))
}

/// The rows that have this text in this column, or all of them if there is no text.
fn keep_equal(table: RecordBatch, (column, text): &(&str, Option<String>)) -> Result<RecordBatch> {
    let Some(text) = text else { return Ok(table) };
    let texts = table.column_by_name(column).and_then(|texts| texts.as_string_opt::<i32>());
    let equal = BooleanArray::from_unary(texts.context("a column is absent")?, |found| found == text);
    Ok(filter_record_batch(&table, &equal)?)
}

/// A damaged record counts as absent.
async fn closing(store: &Store, name: &str) -> Result<Option<Closing>> {
    let file = store.get(name).await?.and_then(|bytes| File::checked(name, bytes));
    Ok(file.and_then(|file| serde_json::from_slice(&file.bytes).ok()))
}
