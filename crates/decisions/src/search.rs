//! Reading the log back, a stream at a time, and checking it on the way.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Write,
    ops::Range,
    slice,
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use arrow_array::{ArrayRef, BooleanArray, RecordBatch, cast::AsArray, types::UInt64Type};
use arrow_json::{WriterBuilder, writer::LineDelimited};
use arrow_select::filter::filter_record_batch;
use charter::{CustomerId, Digest, Version};
use chrono::NaiveDate;
use cluster::{blocking, identity::Identity, store::Store};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use serde_json::{Map, Value};

use crate::{
    DecisionId,
    closing::Closing,
    columns::{self, APPLICATION_ID, CUSTOMER_ID, Logged},
    export::{Export, Share},
    file::{self, FOLDER, File, Kind, Name},
    gaps::{Chain, Coverage, Gap, Loss},
    index, marks,
    opened::Opened,
    plan::{Clue, Part, Plan, Step},
    recent::{Application, TERMS},
    repeats::Repeats,
    spares,
    stream::Stream,
};

const PARALLEL_STREAMS: usize = 16;
const PARALLEL_FILES: usize = 8;
/// A look-up keeps next to nothing of each file. But fresh memory for so many large ones takes longer than reading them.
const PARALLEL_SMALL_FILES_OF_A_LOOK_UP: usize = 32;
const SMALL_FILE_ROWS: u64 = 1 << 16;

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
    /// Whether that fills in [`Logged::marks`].
    pub reads_marks: bool,
}

/// Gives an application that was answered at some revision another risk and action, if it can.
pub type Challenger =
    Arc<dyn Fn(Application, charter::Revision) -> Option<(f64, &'static str)> + Send + Sync>;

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
    /// The ledger says that the gateways have [adopted](crate::vouchers) the log.
    pub is_adopted: bool,
    /// The reader's own, by whose charter it knows the bank's gateways. Without one it takes any stream for theirs.
    pub identity: Option<Identity>,
}

/// What the store holds of one stream.
#[derive(Default)]
struct Inventory {
    names: Vec<String>,
    /// The number after the last in those of its [`spares`] that have yet to be swept.
    spared: u64,
    /// The ledger names it, or a list that the ledger names.
    is_witnessed: bool,
    /// Nothing of it is to be read: nobody vouches for it, or it only stands for a day whose list is lost.
    loss: Option<Loss>,
}

/// A file that matches the digest in its name.
struct Found<T> {
    previous: Option<Digest>,
    is_forged: bool,
    /// What was made of its wanted decisions.
    share: T,
}

/// What a search makes of each file, on any thread. It is told whether the stream's key has signed the file.
type Make<T> = fn(&Opened, bool) -> Result<T>;

/// Which of a file's rows are wanted.
struct Filter {
    sequence: Option<u64>,
    /// Columns, and the text that each must have.
    texts: Vec<(&'static str, String)>,
}

impl Search {
    /// Writes one JSON object a line.
    pub async fn print(&self, store: &Store, mut out: impl Write) -> Result<Coverage> {
        self.each(store, |file, _| json_lines(&columns::for_users(file)?), |lines| Ok(out.write_all(&lines)?))
            .await
    }

    /// Gives `take` the same lines, some at a time, but only those that are chosen by their stream and sequence.
    pub async fn print_chosen(
        &self,
        store: &Store,
        is_chosen: impl Fn(&str, u64) -> bool,
        mut take: impl FnMut(Vec<u8>) -> Result<()>,
    ) -> Result<Coverage> {
        let mut pick = |table: &RecordBatch| {
            let answers = columns::read(table).context("a file of the log lacks a column")?;
            let chosen = BooleanArray::from_iter(answers.map(|it| Some(is_chosen(it.stream, it.sequence))));
            take(json_lines(&[filter_record_batch(table, &chosen)?])?)
        };
        self.each(store, |file, _| columns::for_users(file), |tables| tables.iter().try_for_each(&mut pick))
            .await
    }

    /// Writes one Parquet file, which states its gaps in its metadata. Also returns how many rows it has.
    pub async fn export(&self, store: &Store, out: impl Write + Send) -> Result<(u64, Coverage)> {
        let mut export = Export::to(out)?;
        let coverage = self.each(store, Share::of, |share| export.add(share)).await?;
        Ok((export.finish(&coverage)?, coverage))
    }

    /// The first record of an answer under this version and revision, as [`Self::print`] would write it.
    pub async fn first_at(
        &self,
        store: &Store,
        version: Version,
        revision: u64,
    ) -> Result<Option<Map<String, Value>>> {
        let mut line = Vec::new();
        let mut take = |table: RecordBatch| {
            let column = |name| table.column_by_name(name).context("a file of the log lacks a column");
            let (versions, revisions, risks) = (column("version")?, column("revision")?, column("risk")?);
            let number = |column: &ArrayRef, row| Some(column.as_primitive_opt::<UInt64Type>()?.value(row));
            let is_wanted = |&row: &usize| {
                risks.is_valid(row)
                    && number(versions, row).zip(number(revisions, row)) == Some((version.0, revision))
            };
            let Some(row) = (0..table.num_rows()).find(is_wanted) else { return Ok(()) };
            line = json_lines(&[table.slice(row, 1)])?;
            bail!("the search need go no further")
        };
        let searched = self
            .each(store, |file, _| file.whole(), |tables| tables.into_iter().try_for_each(&mut take))
            .await;
        match &line[..] {
            [] => searched.map(|_| None),
            line => Ok(serde_json::from_slice(line)?),
        }
    }

    /// Reads every file, only to check it.
    pub async fn check(&self, store: &Store) -> Result<Coverage> {
        self.each(store, |_, _| Ok(()), Ok).await
    }

    /// Checks a log that is being written. A stream may begin between the witness's word and the listing of the store.
    /// So if one that it did not know has a gap, it is asked again, and that stream is checked again.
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
            streams.retain(|stream, inventory| unknown.contains(stream) && inventory.is_witnessed);
            coverage.gaps.retain(|gap| !streams.contains_key(&gap.stream));
            coverage.recovered.retain(|stream| !streams.contains_key(stream));
            let Coverage { gaps, open, recovered, .. } =
                later.each_of(store, streams, |_, _| Ok(()), Ok).await?;
            coverage.gaps.extend(gaps);
            coverage.open.extend(open);
            coverage.recovered.extend(recovered);
        }
        Ok(coverage)
    }

    /// Whether a stream is signed, and known from outside the store. Whoever can write there could have made any other.
    pub async fn vouches_for(&self, store: &Store, stream: &Stream) -> Result<bool> {
        Ok(stream.is_signed() && self.witnessed.unknown(store, [stream.clone()].into()).await?.is_empty())
    }

    /// Gives `take` one answer for each real application, in no order: its last, if it was [repeated](crate::repeats).
    /// That leaves out what operators have asked.
    pub async fn for_each_application(
        &self,
        store: &Store,
        mut take: impl FnMut(Logged<'_>) -> Result<()>,
    ) -> Result<Coverage> {
        let mut repeats = Repeats::new();
        let mut sort = |table: &RecordBatch| {
            let answers = columns::read(table).context("a file of the log lacks a column")?;
            let mut challenges = self.challenge(table).into_iter();
            let marks = marks::of_rows(table).unwrap_or_default();
            let mut marks = marks.iter().map(String::as_str);
            let mut answers = answers.map(|it| Logged {
                challenger: challenges.next().flatten(),
                marks: marks.next().unwrap_or_default(),
                ..it
            });
            answers.try_for_each(|it| if it.application_id.is_some() { repeats.add(&it) } else { take(it) })
        };
        let applications: Make<_> = match self.challenger {
            Some(_) => |file, _| columns::applications(file, &[&TERMS[..], &["revision"]].concat()),
            None if self.reads_marks => |file, _| columns::applications(file, &marks::COLUMNS),
            None => |file, _| columns::applications(file, &[charter::PRODUCT]),
        };
        let coverage = self.each(store, applications, |tables| tables.iter().try_for_each(&mut sort)).await?;
        repeats.for_each_last(take).map(|()| coverage)
    }

    /// One for each row, or none if there is no challenger.
    fn challenge(&self, table: &RecordBatch) -> Vec<Option<(f64, &'static str)>> {
        let Some(challenger) = &self.challenger else { return Vec::new() };
        let rows = (0..table.num_rows()).into_par_iter().with_min_len(256);
        let revisions: Option<&arrow_array::UInt64Array> =
            table.column_by_name("revision").and_then(|it| it.as_any().downcast_ref());
        rows.map(|row| challenger(Application::at(table, row)?, charter::Revision(revisions?.value(row))))
            .collect()
    }

    async fn each<T: Send + 'static>(
        &self,
        store: &Store,
        make: Make<T>,
        take: impl FnMut(T) -> Result<()>,
    ) -> Result<Coverage> {
        self.each_of(store, self.inventories(store).await?, make, take).await
    }

    async fn each_of<T: Send + 'static>(
        &self,
        store: &Store,
        streams: BTreeMap<Stream, Inventory>,
        make: Make<T>,
        mut take: impl FnMut(T) -> Result<()>,
    ) -> Result<Coverage> {
        let plans = stream::iter(&streams).map(|(stream, inventory)| self.plan(store, stream, inventory));
        let plans: Vec<_> = plans.buffered(PARALLEL_STREAMS).try_collect().await?;
        let filter = Arc::new(self.filter());
        let read = async |(plan, part): (&Plan<'_>, &Part)| {
            let (file, filter) = (plan.shelf.get(&part.name).await?, filter.clone());
            let wanted = plan.wanted(part);
            anyhow::Ok(blocking(move || filter.read(file?, wanted, make).ok()).await)
        };
        let parts = plans.iter().flat_map(|(plan, _)| plan.parts().map(move |part| (plan, part)));
        let is_small = |Part { rows, .. }: &Part| rows.end - rows.start <= SMALL_FILE_ROWS;
        let is_light = self.clue().is_some() && plans.iter().all(|(plan, _)| plan.parts().all(is_small));
        let at_once = if is_light { PARALLEL_SMALL_FILES_OF_A_LOOK_UP } else { PARALLEL_FILES };
        let mut files = stream::iter(parts).map(read).buffered(at_once);

        let mut coverage = Coverage::default();
        for ((stream, inventory), (plan, closing)) in streams.iter().zip(&plans) {
            if let Some(loss) = inventory.loss {
                coverage.gaps.push(Gap { stream: stream.clone(), from: 0, until: None, loss });
                continue;
            }
            let mut chain = Chain::new(stream, &mut coverage);
            for step in &plan.steps {
                match step {
                    Step::Skip(rows) => chain.add_unread(rows.clone()),
                    Step::Read(part @ Part { rows, digest, .. }) => match files.try_next().await?.flatten() {
                        Some(Found { previous, is_forged, share }) => {
                            match is_forged {
                                true => chain.add_forged(rows.clone()),
                                false if part.is_spare() => chain.add_spare(rows.clone()),
                                false => chain.add_intact(rows.clone(), *digest, previous),
                            }
                            take(share)?;
                        }
                        None => chain.add_damaged(rows.clone()),
                    },
                }
            }
            chain.end(*closing, self.logged(stream), self.witnessed.open.get(stream).copied());
        }
        Ok(coverage)
    }

    /// Also returns the record that proves where the stream ended.
    async fn plan<'a>(
        &self,
        store: &'a Store,
        stream: &Stream,
        Inventory { names, spared, .. }: &Inventory,
    ) -> Result<(Plan<'a>, Option<Closing>)> {
        let closing =
            Closing::proven(&closings(store, names).await?, self.logged(stream).max(*spared), end(names));
        Ok((Plan::of(store, (stream, names), closing, self.clue()).await?, closing))
    }

    fn logged(&self, stream: &Stream) -> u64 {
        self.witnessed.logged.get(stream).copied().unwrap_or_default()
    }

    fn clue(&self) -> Option<Clue<'_>> {
        let id = self.application_id.as_deref().or(self.customer.as_ref().map(CustomerId::as_str));
        self.decision.map(|decision| Clue::Sequence(decision.sequence)).or(id.map(Clue::Id))
    }

    fn filter(&self) -> Filter {
        let customer = self.customer.map(|customer| customer.to_string());
        let texts = [
            (APPLICATION_ID, self.application_id.clone()),
            (CUSTOMER_ID, customer),
            ("token", self.token.clone()),
        ];
        Filter {
            sequence: self.decision.map(|decision| decision.sequence),
            texts: texts.into_iter().filter_map(|(column, text)| Some((column, text?))).collect(),
        }
    }

    /// Every stream that has left any trace.
    async fn inventories(&self, store: &Store) -> Result<BTreeMap<Stream, Inventory>> {
        store.require_its_log().await?;
        let folder = self.day.or(self.decision.map(|id| id.day)).map_or(FOLDER.into(), file::folder);
        let is_wanted = |it: NaiveDate| self.day.is_none_or(|day| it == day) && Some(it) >= self.since;
        let index = index::list(store).await?;
        let mut streams =
            BTreeMap::from_iter(index.iter().map(|stream| (stream.clone(), Inventory::default())));
        let mut witnessed = self.witnessed.begun.clone();
        for (&day, &digest) in &self.witnessed.lists {
            if !is_wanted(day) {
                continue;
            }
            match index::read_list(store, &index, day, digest).await? {
                Some(listed) => witnessed.extend(listed),
                None => streams.entry(Stream::whole_day(day)).or_default().loss = Some(Loss::Unlisted),
            }
        }
        witnessed.into_iter().for_each(|stream| streams.entry(stream).or_default().is_witnessed = true);
        // These come first, since one is deleted only once its stream's folder has its decisions.
        for (stream, spared) in spares::ends(store).await? {
            streams.entry(stream).or_default().spared = spared;
        }
        for name in store.list(&folder).await? {
            let Some(Name { stream, .. }) = Name::parse(&name) else {
                tracing::warn!("{name} is not a file of the decision log, and is left out");
                continue;
            };
            streams.entry(stream).or_default().names.push(name);
        }
        streams.retain(|stream, _| is_wanted(stream.day));
        ensure!(!streams.is_empty(), "the bank's store has no decisions under {folder}/");
        streams.retain(|stream, _| self.decision.is_none_or(|id| id.is_in(stream)));
        let unknown = streams.values().filter(|it| !it.is_witnessed);
        let files = Vec::from_iter(unknown.flat_map(|it| &it.names).cloned());
        for stream in self.witnessed.strangers(store, &files).await? {
            streams.insert(stream, Inventory { loss: Some(Loss::Unvouched), ..Inventory::default() });
        }
        Ok(streams)
    }
}

impl Filter {
    /// Fails if the file is damaged. No row outside the `wanted` sequence numbers is looked at.
    fn read<T>(&self, file: File, wanted: Option<Vec<Range<u64>>>, make: Make<T>) -> Result<Found<T>> {
        let Some(Name {
            stream, kind: Kind::Decisions { first, rows } | Kind::Spare { first, rows }, ..
        }) = Name::parse(&file.name)
        else {
            bail!("it holds no decisions");
        };
        let (lacks_signature, mut file) = (file.is_forged(), Opened::of(file)?);
        ensure!(file.rows() == rows as usize, "its name counts other rows");
        if let Some(sequence) = self.sequence {
            file.want(slice::from_ref(&(sequence..sequence + 1)), first);
        } else if let Some(wanted) = wanted {
            file.want(&wanted, first);
        }
        self.texts.iter().try_for_each(|(column, text)| file.keep_equal(column, text))?;
        // One stream's rows must not pass for those of another.
        let is_forged = lacks_signature || !file.all_equal("stream", &stream.to_string())?;
        Ok(Found {
            previous: file.previous(),
            is_forged,
            share: make(&file, stream.is_signed() && !is_forged)?,
        })
    }
}

/// Whether the store has a stream's first `logged` decisions, and unless it is `open`, its closing record.
/// This reads no decisions, so it is cheap enough to wait on.
pub async fn has_arrived(store: &Store, stream: &Stream, logged: u64, open: bool) -> Result<bool> {
    Ok(arrived_files(store, stream, logged, open).await?.is_some())
}

/// The names of the stream's files, if it [`has_arrived`].
pub async fn arrived_files(
    store: &Store,
    stream: &Stream,
    logged: u64,
    open: bool,
) -> Result<Option<Vec<String>>> {
    let spared = if open { None } else { spares::ends(store).await?.remove(stream) };
    let (names, logged) = (store.list(&file::stream_folder(stream)).await?, spared.unwrap_or(0).max(logged));
    let (end, closings) = (end(&names), closings(store, &names).await?);
    let is_closed = Closing::proven(&closings, logged, end).is_some_and(|it| it.decisions == end);
    Ok((end >= logged && (open || is_closed)).then_some(names))
}

fn json_lines(tables: &[RecordBatch]) -> Result<Vec<u8>> {
    let mut writer = WriterBuilder::new().with_explicit_nulls(true).build::<_, LineDelimited>(Vec::new());
    tables.iter().try_for_each(|table| writer.write(table))?;
    Ok(writer.into_inner())
}

/// The number after the last that one stream's files hold.
fn end(names: &[String]) -> u64 {
    names
        .iter()
        .filter_map(|name| file::held_numbers(name))
        .map(|numbers| numbers.end)
        .max()
        .unwrap_or_default()
}

/// The closing records among one stream's files. A damaged or forged one counts as absent.
async fn closings(store: &Store, names: &[String]) -> Result<Vec<Closing>> {
    let mut closings = Vec::new();
    for name in names.iter().filter(|name| file::is_closing(name)) {
        closings.extend(store.get(name).await?.and_then(|bytes| File::checked(name, bytes)?.closing()));
    }
    Ok(closings)
}
