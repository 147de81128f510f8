//! Reading the log back, a stream at a time, and checking it on the way.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
    ops::Range,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use arrow_array::{ArrayRef, BooleanArray, RecordBatch, cast::AsArray, types::UInt64Type};
use arrow_json::{WriterBuilder, writer::LineDelimited};
use arrow_select::filter::filter_record_batch;
use charter::{CustomerId, Digest, Version};
use chrono::NaiveDate;
use cluster::{blocking, store::Store};
use futures::{StreamExt, TryStreamExt, stream};
use parquet::{arrow::ArrowWriter, file::metadata::KeyValue};
use rayon::prelude::*;
use serde_json::{Map, Value};

use crate::{
    DecisionId,
    closing::Closing,
    columns::{self, APPLICATION_ID, CUSTOMER_ID, Logged},
    file::{self, FOLDER, File, Kind, Name},
    gaps::{Chain, Coverage, Gap, Loss},
    index,
    joined::Shelf,
    recent::Application,
    repeats::Repeats,
    stream::Stream,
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
    pub decision: Option<DecisionId>,
    /// The name of the token that asked.
    pub token: Option<String>,
    pub witnessed: Witnessed,
    /// For [`Self::for_each_application`].
    pub challenger: Option<Challenger>,
}

/// Gives an application another risk and action, if it can.
pub type Challenger = Arc<dyn Fn(Application) -> Option<(f64, &'static str)> + Send + Sync>;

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
    /// For the days whose streams are too old to be among those, the digest of their [list](index).
    pub lists: BTreeMap<NaiveDate, Digest>,
}

/// What the store holds of one stream.
#[derive(Default)]
struct Inventory {
    /// Its files of decisions, joined or not.
    names: Vec<String>,
    closings: Vec<Closing>,
    /// It is no stream, but stands for a day whose list is lost.
    is_unlisted: bool,
}

struct Part {
    name: String,
    rows: Range<u64>,
    digest: Digest,
}

/// A file that matches the digest in its name.
struct Found {
    previous: Option<Digest>,
    is_forged: bool,
    /// Those of its decisions that are wanted.
    tables: Vec<RecordBatch>,
}

impl Search {
    /// Writes one JSON object a line.
    pub async fn print(&self, store: &Store, out: impl Write) -> Result<Coverage> {
        let mut writer = WriterBuilder::new().with_explicit_nulls(true).build::<_, LineDelimited>(out);
        let coverage =
            self.each(store, |table| Ok(writer.write(&columns::with_decision_ids(&table)?)?)).await?;
        writer.finish()?;
        Ok(coverage)
    }

    /// Writes one Parquet file, which states its gaps in its metadata. Also returns how many rows it has.
    pub async fn export(&self, store: &Store, out: impl Write + Send) -> Result<(u64, Coverage)> {
        let schema = columns::with_decision_ids(&RecordBatch::new_empty(columns::schema()?))?.schema();
        let mut writer = ArrowWriter::try_new(out, schema, Some(columns::properties()))?;
        let coverage =
            self.each(store, |table| Ok(writer.write(&columns::with_decision_ids(&table)?)?)).await?;
        writer.append_key_value_metadata(KeyValue::new(COVERAGE.into(), serde_json::to_string(&coverage)?));
        Ok((writer.close()?.file_metadata().num_rows() as u64, coverage))
    }

    /// The first record of an answer under this version and revision, as [`Self::print`] would write it.
    pub async fn first_at(
        &self,
        store: &Store,
        version: Version,
        revision: u64,
    ) -> Result<Option<Map<String, Value>>> {
        let mut writer = WriterBuilder::new().with_explicit_nulls(true).build::<_, LineDelimited>(Vec::new());
        let take = |table: RecordBatch| {
            let column = |name| table.column_by_name(name).context("a file of the log lacks a column");
            let (versions, revisions, risks) = (column("version")?, column("revision")?, column("risk")?);
            let number = |column: &ArrayRef, row| Some(column.as_primitive_opt::<UInt64Type>()?.value(row));
            let is_wanted = |&row: &usize| {
                risks.is_valid(row)
                    && number(versions, row).zip(number(revisions, row)) == Some((version.0, revision))
            };
            let Some(row) = (0..table.num_rows()).find(is_wanted) else { return Ok(()) };
            writer.write(&table.slice(row, 1))?;
            bail!("the search need go no further")
        };
        let searched = self.each(store, take).await;
        match &writer.into_inner()[..] {
            [] => searched.map(|_| None),
            line => Ok(serde_json::from_slice(line)?),
        }
    }

    /// Reads every file, only to check it.
    pub async fn check(&self, store: &Store) -> Result<Coverage> {
        self.each(store, |_| Ok(())).await
    }

    /// The same, for a log that is being written. A stream may begin between the witness's word and the listing of the
    /// store. So if one that it did not know has a gap, it is asked again, and that stream is checked again.
    pub async fn check_live(
        &self,
        store: &Store,
        ask_again: impl AsyncFnOnce() -> Result<Witnessed>,
    ) -> Result<Coverage> {
        let mut coverage = self.check(store).await?;
        let with_gaps = BTreeSet::from_iter(coverage.gaps.iter().map(|gap| gap.stream.clone()));
        let unknown = &with_gaps - &self.witnessed.begun;
        if !unknown.is_empty() {
            let later = Self { witnessed: ask_again().await?, ..self.clone() };
            let mut streams = later.inventories(store).await?;
            streams.retain(|stream, _| unknown.contains(stream) && later.witnessed.begun.contains(stream));
            coverage.gaps.retain(|gap| !streams.contains_key(&gap.stream));
            coverage.recovered.retain(|stream| !streams.contains_key(stream));
            let Coverage { gaps, open, recovered, .. } = later.each_of(store, streams, |_| Ok(())).await?;
            coverage.gaps.extend(gaps);
            coverage.open.extend(open);
            coverage.recovered.extend(recovered);
        }
        Ok(coverage)
    }

    /// Whether a stream is signed, and known from outside the store. Whoever can write there could have made any other.
    pub async fn vouches_for(&self, store: &Store, stream: &Stream) -> Result<bool> {
        let Witnessed { begun, lists, .. } = &self.witnessed;
        let is_known = match lists.get(&stream.day) {
            Some(&digest) if !begun.contains(stream) => {
                let listed = index::read_list(store, &index::list(store).await?, stream.day, digest).await?;
                listed.is_some_and(|listed| listed.contains(stream))
            }
            _ => begun.contains(stream),
        };
        Ok(is_known && stream.is_signed())
    }

    /// Gives `take` one answer for each real application, in no order: its last, if it was [repeated](crate::repeats).
    /// That leaves out what operators have asked.
    pub async fn for_each_application(
        &self,
        store: &Store,
        mut take: impl FnMut(Logged<'_>) -> Result<()>,
    ) -> Result<Coverage> {
        let mut repeats = Repeats::new();
        let sort = |table| {
            let table = columns::applications(&table)?;
            let answers = columns::read(&table).context("a file of the log lacks a column")?;
            let mut challenges = self.challenge(&table).into_iter();
            let mut answers = answers.map(|it| Logged { challenger: challenges.next().flatten(), ..it });
            answers.try_for_each(|it| if it.application_id.is_some() { repeats.add(&it) } else { take(it) })
        };
        let coverage = self.each(store, sort).await?;
        repeats.for_each_last(take).map(|()| coverage)
    }

    /// One for each row, or none if there is no challenger.
    fn challenge(&self, table: &RecordBatch) -> Vec<Option<(f64, &'static str)>> {
        let Some(challenger) = &self.challenger else { return Vec::new() };
        let rows = (0..table.num_rows()).into_par_iter().with_min_len(256);
        rows.map(|row| challenger(Application::at(table, row)?)).collect()
    }

    async fn each(&self, store: &Store, take: impl FnMut(RecordBatch) -> Result<()>) -> Result<Coverage> {
        self.each_of(store, self.inventories(store).await?, take).await
    }

    async fn each_of(
        &self,
        store: &Store,
        streams: BTreeMap<Stream, Inventory>,
        mut take: impl FnMut(RecordBatch) -> Result<()>,
    ) -> Result<Coverage> {
        let mut coverage = Coverage::default();
        for (stream, inventory) in streams {
            if inventory.is_unlisted {
                coverage.gaps.push(Gap { stream, from: 0, until: None, loss: Loss::Unlisted });
                continue;
            }
            let logged = self.witnessed.logged.get(&stream).copied().unwrap_or_default();
            let closing = Closing::proven(&inventory.closings, logged);
            let mut chain = Chain::new(&stream, &mut coverage);
            let shelf = Shelf::of(store, inventory.names).await?;
            let parts = stream::iter(self.choose(&shelf, closing).await?);
            let read = async |part: Part| self.read(&shelf, &part).await.map(|found| (part, found));
            let mut files = parts.map(read).buffered(PARALLEL_FILES);
            while let Some((part, found)) = files.try_next().await? {
                match found {
                    Some(Found { previous, is_forged, tables }) => {
                        match is_forged {
                            true => chain.add_forged(part.rows),
                            false => chain.add_intact(part.rows, part.digest, previous),
                        }
                        tables.into_iter().try_for_each(&mut take)?;
                    }
                    None => chain.add_damaged(part.rows),
                }
            }
            chain.end(closing, logged, self.witnessed.open.get(&stream).copied());
        }
        Ok(coverage)
    }

    /// Every stream that has left any trace.
    async fn inventories(&self, store: &Store) -> Result<BTreeMap<Stream, Inventory>> {
        let folder = self.day.or(self.decision.map(|id| id.day)).map_or(FOLDER.into(), file::folder);
        let is_wanted = |it: NaiveDate| self.day.is_none_or(|day| it == day) && Some(it) >= self.since;
        let index = index::list(store).await?;
        let known = index.union(&self.witnessed.begun).cloned();
        let mut streams: BTreeMap<_, _> = known.map(|stream| (stream, Inventory::default())).collect();
        for (&day, &digest) in &self.witnessed.lists {
            if !is_wanted(day) {
                continue;
            }
            match index::read_list(store, &index, day, digest).await? {
                Some(listed) => listed.into_iter().for_each(|stream| _ = streams.entry(stream).or_default()),
                None => streams.entry(Stream::whole_day(day)).or_default().is_unlisted = true,
            }
        }
        for name in store.list(&folder).await? {
            let Some(Name { stream, kind, .. }) = Name::parse(&name) else {
                tracing::warn!("{name} is not a file of the decision log, and is left out");
                continue;
            };
            let inventory = streams.entry(stream).or_default();
            match kind {
                Kind::Decisions { .. } | Kind::Joined { .. } => inventory.names.push(name),
                Kind::Closing => inventory.closings.extend(closing(store, &name).await?),
                Kind::Damaged => {}
            }
        }
        streams.retain(|stream, _| is_wanted(stream.day));
        ensure!(!streams.is_empty(), "the bank's store has no decisions under {folder}/");
        streams.retain(|stream, _| self.decision.is_none_or(|id| id.is_in(stream)));
        Ok(streams)
    }

    /// One file for each place in the stream: the one that the next names, or else the longest.
    async fn choose(&self, shelf: &Shelf<'_>, closing: Option<Closing>) -> Result<Vec<Part>> {
        // An old disk can add a second file that starts at the same sequence number.
        let mut parts = BTreeMap::<u64, Vec<Part>>::new();
        for part in shelf.names().into_iter().filter_map(Part::named) {
            parts.entry(part.rows.start).or_default().push(part);
        }
        let mut chosen: Vec<Part> = Vec::new();
        for rivals in parts.into_values().rev() {
            let named = match chosen.last() {
                _ if rivals.len() == 1 => None,
                Some(next) => self.read(shelf, next).await?.and_then(|found| found.previous),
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
    async fn read(&self, shelf: &Shelf<'_>, part: &Part) -> Result<Option<Found>> {
        let Some(file) = shelf.get(&part.name).await? else { return Ok(None) };
        let rows = part.rows.end - part.rows.start;
        let customer = self.customer.map(|customer| customer.to_string());
        let wanted = [
            (CUSTOMER_ID, customer),
            (APPLICATION_ID, self.application_id.clone()),
            ("token", self.token.clone()),
        ];
        let sequence = self.decision.map(|id| id.sequence);
        let own = ("stream", Name::parse(&part.name).map(|name| name.stream.to_string()));
        Ok(blocking(move || {
            let mut is_forged = file.is_forged();
            let (previous, reader) = file.open().ok()?;
            (reader.metadata().file_metadata().num_rows() as u64 == rows).then_some(())?;
            let schema = columns::schema().ok()?;
            let mut tables = Vec::new();
            for table in reader.build().ok()? {
                let table = columns::brought_up_to_date(&table.ok()?, &schema).ok()?;
                // Anyone can add a stream, but its rows must not pass for those of another.
                is_forged |= keep_equal(table.clone(), &own).ok()?.num_rows() < table.num_rows();
                tables.push(wanted.iter().try_fold(keep_numbered(table, sequence)?, keep_equal).ok()?);
            }
            Some(Found { previous, is_forged, tables })
        })
        .await)
    }
}

impl Part {
    fn named(name: String) -> Option<Self> {
        Some(Self { rows: file::numbers(&name)?, digest: Name::parse(&name)?.digest, name })
    }
}

/// Whether the store has a stream's first `logged` decisions, and unless it is `open`, its closing record.
/// This reads no decisions, so it is cheap enough to wait on.
pub async fn has_arrived(store: &Store, stream: &Stream, logged: u64, open: bool) -> Result<bool> {
    let (mut end, mut closings) = (0, Vec::new());
    for name in store.list(&format!("{}/{stream}", file::folder(stream.day))).await? {
        match Name::parse(&name).map(|name| name.kind) {
            Some(Kind::Decisions { first, rows }) => end = end.max(first + u64::from(rows)),
            Some(Kind::Joined { end: joined, .. }) => end = end.max(joined),
            Some(Kind::Closing) => closings.extend(closing(store, &name).await?),
            _ => {}
        }
    }
    Ok(end >= logged && (open || Closing::proven(&closings, logged).is_some_and(|it| it.decisions >= end)))
}

/// How many decisions this day has had, by the names of its files alone.
pub async fn count(store: &Store, day: NaiveDate) -> Result<u64> {
    let end = |name: &String| Some(file::numbers(name).or_else(|| file::joined_numbers(name))?.end);
    let names = store.list(&file::folder(day)).await?;
    let streams = names.chunk_by(|a, b| file::folder_of(a) == file::folder_of(b));
    Ok(streams.filter_map(|names| names.iter().filter_map(end).max()).fold(0, u64::saturating_add))
}

/// The rows that have this text in this column, or all of them if there is no text.
fn keep_equal(table: RecordBatch, (column, text): &(&str, Option<String>)) -> Result<RecordBatch> {
    let Some(text) = text else { return Ok(table) };
    let texts = table.column_by_name(column).and_then(|texts| texts.as_string_opt::<i32>());
    let equal = BooleanArray::from_unary(texts.context("a column is absent")?, |found| found == text);
    Ok(filter_record_batch(&table, &equal)?)
}

/// The same for a sequence number.
fn keep_numbered(table: RecordBatch, sequence: Option<u64>) -> Option<RecordBatch> {
    let Some(sequence) = sequence else { return Some(table) };
    let numbers = table.column_by_name("sequence")?.as_primitive_opt::<UInt64Type>()?;
    filter_record_batch(&table, &BooleanArray::from_unary(numbers, |found| found == sequence)).ok()
}

/// A damaged or forged record counts as absent.
async fn closing(store: &Store, name: &str) -> Result<Option<Closing>> {
    let file = store.get(name).await?.and_then(|bytes| File::checked(name, bytes));
    Ok(file.and_then(|file| file.closing()))
}
