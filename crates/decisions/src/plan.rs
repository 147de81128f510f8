//! Which of one stream's files a search reads.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use charter::Digest;
use cluster::store::Store;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    closing::Closing,
    file::{self, Name},
    id_index,
    joined::Shelf,
    opened::Opened,
    stream::Stream,
};

const PARALLEL_INDEXES: usize = 16;

/// What lets a search pass over files.
#[derive(Clone, Copy)]
pub enum Clue<'a> {
    Sequence(u64),
    /// A `customer_id` or an `application_id`.
    Id(&'a str),
}

pub struct Plan<'a> {
    pub shelf: Shelf<'a>,
    /// In the stream's order.
    pub steps: Vec<Step>,
    unwanted: Vec<Range<u64>>,
}

pub enum Step {
    Read(Part),
    /// The store has a file for these numbers, and they cannot be wanted.
    Skip(Range<u64>),
}

pub struct Part {
    pub name: String,
    /// Of a spare, only those that no other part has.
    pub rows: Range<u64>,
    pub digest: Digest,
}

impl<'a> Plan<'a> {
    /// `names` are those of the stream's files.
    pub async fn of(
        store: &'a Store,
        (stream, names): (&Stream, &[String]),
        closing: Option<Closing>,
        clue: Option<Clue<'_>>,
    ) -> Result<Self> {
        // An unsigned stream has only its chain, so each file is checked by the next.
        let unwanted = unwanted(store, (stream, names), clue.filter(|_| stream.is_signed())).await?;
        let mut steps = Vec::new();
        let is_ruled_out = |rows: &Range<u64>| {
            let around = unwanted[..unwanted.partition_point(|it| it.start <= rows.start)].last();
            around.is_some_and(|it| rows.start < it.end && rows.end <= it.end)
        };
        let mut must_open = |name: &String| {
            let Some(rows) = file::numbers(name).or_else(|| file::joined_numbers(name)) else { return false };
            let is_unwanted = is_ruled_out(&rows);
            steps.extend(is_unwanted.then_some(Step::Skip(rows)));
            !is_unwanted
        };
        let shelf = Shelf::of(store, names.iter().filter(|name| must_open(name)).cloned().collect()).await?;
        let parts = shelf.names().into_iter().filter(must_open).filter_map(Part::named).collect();
        steps.extend(choose(&shelf, parts, closing).await?.into_iter().map(Step::Read));
        for part in fill_with_spares(&steps, names) {
            steps.push(if is_ruled_out(&part.rows) { Step::Skip(part.rows) } else { Step::Read(part) });
        }
        steps.sort_by_key(|step| (step.rows().start, step.rows().end));
        Ok(Self { shelf, steps, unwanted })
    }

    /// Those of a part's sequence numbers that have not been ruled out, in order. `None` if that is its whole file.
    pub fn wanted(&self, part @ Part { rows, .. }: &Part) -> Option<Vec<Range<u64>>> {
        let later = &self.unwanted[self.unwanted.partition_point(|it| it.end <= rows.start)..];
        let within = &later[..later.partition_point(|it| it.start < rows.end)];
        let starts = [rows.start].into_iter().chain(within.iter().map(|it| it.end));
        let ends = within.iter().map(|it| it.start).chain([rows.end]);
        let between = starts.zip(ends).map(|(start, end)| start..end).filter(|it| !it.is_empty());
        (!within.is_empty() || part.is_spare()).then(|| between.collect())
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.steps.iter().filter_map(|step| if let Step::Read(part) = step { Some(part) } else { None })
    }
}

impl Step {
    fn rows(&self) -> Range<u64> {
        let (Self::Skip(rows) | Self::Read(Part { rows, .. })) = self;
        rows.clone()
    }
}

impl Part {
    pub fn is_spare(&self) -> bool {
        file::spare_numbers(&self.name).is_some()
    }

    fn named(name: String) -> Option<Self> {
        Some(Self { rows: file::numbers(&name)?, digest: Name::parse(&name)?.digest, name })
    }
}

/// What the spares among these files have, and the `steps` lack. Spares may overlap, and no decision is given twice.
fn fill_with_spares(steps: &[Step], names: &[String]) -> Vec<Part> {
    let (mut parts, mut next) = (Vec::new(), 0);
    // The names are in order of their first numbers.
    for name in names {
        let (Some(rows), Some(Name { digest, .. })) = (file::spare_numbers(name), Name::parse(name)) else {
            continue;
        };
        let holes = file::holes(rows.start.max(next)..rows.end, steps.iter().map(Step::rows));
        parts.extend(holes.into_iter().map(|rows| Part { name: name.clone(), rows, digest }));
        next = next.max(rows.end);
    }
    parts
}

/// Ranges of sequence numbers, in order, of which no two touch.
async fn unwanted(
    store: &Store,
    (stream, names): (&Stream, &[String]),
    clue: Option<Clue<'_>>,
) -> Result<Vec<Range<u64>>> {
    let mut ranges = match clue {
        None => Vec::new(),
        Some(Clue::Sequence(sequence)) => vec![0..sequence, sequence + 1..u64::MAX],
        Some(Clue::Id(id)) => {
            let indexes = names.iter().filter_map(|name| Some((name.clone(), file::indexed_numbers(name)?)));
            let ruled_out = stream::iter(indexes).map(|index| id_index::rule_out(store, stream, index, id));
            ruled_out.buffered(PARALLEL_INDEXES).try_concat().await?
        }
    };
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, range| {
        let touches = next.start <= range.end;
        range.end = if touches { range.end.max(next.end) } else { range.end };
        touches
    });
    Ok(ranges)
}

/// One file for each place in the stream: the one that the next names, or else the longest.
async fn choose(shelf: &Shelf<'_>, all: Vec<Part>, closing: Option<Closing>) -> Result<Vec<Part>> {
    // An old disk can add a second file that starts at the same sequence number.
    let mut parts = BTreeMap::<u64, Vec<Part>>::new();
    for part in all {
        parts.entry(part.rows.start).or_default().push(part);
    }
    let mut chosen: Vec<Part> = Vec::new();
    for rivals in parts.into_values().rev() {
        let named = match chosen.last() {
            _ if rivals.len() == 1 => None,
            Some(next) => shelf.get(&next.name).await?.and_then(|file| Opened::of(file).ok()?.previous()),
            None => closing.and_then(|closing| closing.last),
        };
        // An old image of a disk can make a closing record for a file that was cut short.
        let trusted = |part: &Part| Some(part.digest) == named && closing.is_none_or(|it| !it.recovered);
        let rank = |part: &Part| (trusted(part), part.rows.end, Some(part.digest) == named);
        chosen.extend(rivals.into_iter().max_by_key(rank));
    }
    Ok(chosen)
}
