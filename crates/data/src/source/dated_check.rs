//! Checking that a dated table has at most one row for a customer at any moment, and finding its [`Calendar`].
//!
//! It covers every row, and knows nothing of the loans. Only short hashes of the IDs are sorted, so a clash among those is
//! a mere suspicion, which a second reading confirms and names.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytemuck::Pod;
use charter::{CustomerKey, Digest};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{
    Batch, Period, Source, Stretch, contents::Stamps, dated::customers_part, first_error, lowest::Lowest,
    midnights::TimesOfDay, piles::Piles,
};
use crate::{
    Calendar, DataError, Doubt, Ending, Moment, Month, Problem, Span, doubt::Concern,
    preprocessing::SAMPLE_ROWS,
};

/// The most clashing hashes that are kept from each pile. Chance gives hardly one, so among this many some are real.
const MAX_SUSPECTS: usize = 64;
/// One date in so many may be a typing error, and so says nothing of how late the others are.
const STRAYS_ONE_IN: u64 = 500;

/// The files that have passed together, which spares the next check those that have not changed. It names no customer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckedDates {
    /// Each file's days, by a digest of its [contents](Source::contents).
    files: BTreeMap<Digest, Days>,
    #[serde(default)]
    stamps: Stamps,
    /// `None` for snapshots.
    ending: Option<Ending>,
}

/// How many of a file's rows each snapshot has, or how many periods begin on each day.
type Days = BTreeMap<Moment, u64>;

/// Ends a check early by failing.
type CarryOn<'a> = &'a (dyn Fn() -> Result<(), DataError> + Sync);

impl CheckedDates {
    /// A digest of all the files' bytes and names, and of how they are read.
    pub fn digest(&self) -> Digest {
        Digest::of_json(&Vec::from_iter(self.files.keys()))
    }

    /// How many rows each snapshot has, or how many periods begin on each day.
    pub fn days(&self) -> BTreeMap<Moment, u64> {
        let mut all = Days::new();
        self.files.values().flatten().for_each(|(&day, rows)| *all.entry(day).or_default() += rows);
        all
    }

    pub fn calendar(&self) -> Calendar {
        self.ending
            .map_or_else(|| Calendar::Snapshots(self.months().into_keys().collect()), Calendar::Periods)
    }

    /// The month that the history's rows reach up to, a few strays aside. If they reach into a month, it is the one whose
    /// start is nearer, unless that month has just one day, and so is named by it.
    pub fn next_month(&self) -> Option<Month> {
        let days = self.days();
        let likely = || days.iter().filter(|(day, _)| day.is_likely());
        let mut strays = likely().map(|it| it.1).sum::<u64>() / STRAYS_ONE_IN;
        let (&latest, _) =
            likely().rfind(|(_, count)| strays.checked_sub(**count).map(|left| strays = left).is_none())?;
        let month = Month::of(latest);
        let is_named = days.range(month.start()..month.plus(1).start()).count() == 1;
        Some(if is_named { month.plus(1) } else { Month::of(latest.plus(16 * Moment::MICROS_PER_DAY)) })
    }

    /// Each month's rows in all, and on its fullest day.
    fn months(&self) -> BTreeMap<Month, [u64; 2]> {
        let mut months = BTreeMap::new();
        for (day, rows) in self.days() {
            let [all, most] = months.entry(Month::of(day)).or_insert([0; 2]);
            (*all, *most) = (*all + rows, rows.max(*most));
        }
        months
    }

    /// Doubts a snapshot with under half the rows of the one before, whose absent customers would seem to have no
    /// record. A month may have fewer copies of the table, or spread one over more days, so both counts must have fallen.
    pub(crate) fn doubt(&self, column: &str) -> Option<Doubt> {
        let rows = Vec::from_iter(self.months().into_values());
        let is_thin = |pair: &[[u64; 2]]| (0..2).all(|at| 2 * pair[1][at] < pair[0][at]);
        let before = rows.windows(2).position(is_thin).filter(|_| self.ending.is_none())?;
        Some(Concern::ThinSnapshot { number: before + 2, of: rows.len() }.about(column))
    }
}

impl Source {
    /// Refuses two rows of one customer and date, periods that overlap, and any date that cannot be read. It does not
    /// read again what has passed `earlier`, unless a new file could clash with that.
    pub fn check_dates(&self, earlier: &CheckedDates, carry_on: CarryOn) -> Result<CheckedDates, DataError> {
        let check = || {
            let (files, stamps) = self.contents(&earlier.stamps, carry_on)?;
            let checked = match self.description.valid {
                None => self.check_snapshots(&files, earlier, carry_on)?,
                Some(_) if BTreeSet::from_iter(files.values()).into_iter().eq(earlier.files.keys()) => {
                    earlier.clone()
                }
                Some(_) => self.check_periods(&files, carry_on)?,
            };
            Ok(CheckedDates { stamps, ..checked })
        };
        self.unless_changed(check())
    }

    /// Any warning for the member about a table that has passed [`Self::check_dates`].
    pub fn doubt_of_dates(&self, checked: &CheckedDates) -> Option<Doubt> {
        checked.doubt(self.date_columns().next()?)
    }

    fn check_snapshots(
        &self,
        files: &BTreeMap<usize, Digest>,
        earlier: &CheckedDates,
        carry_on: CarryOn,
    ) -> Result<CheckedDates, DataError> {
        let (piles, record) =
            (Piles::default(), |batch: &Batch, at: usize| [batch.ids.keys[at].prefix() as i64]);
        let (old, new): (Vec<usize>, Vec<usize>) =
            files.keys().partition(|it| earlier.files.contains_key(&files[it]));
        let mut days = self.pile_up(&new, (&piles, record), carry_on)?.0;
        let new_days = BTreeSet::from_iter(days.values().flat_map(Days::keys).copied());
        days.extend(old.iter().map(|&file| (file, earlier.files[&files[&file]].clone())));
        let shared = old.into_iter().filter(|file| days[file].keys().any(|day| new_days.contains(day)));
        self.pile_up(&Vec::from_iter(shared), (&piles, record), carry_on)?;

        let repeats = piles.map(|sorted| suspects(sorted.windows(2).filter(|it| it[0] == it[1])))?;
        let checked = CheckedDates { files: by_digest(days, files), ..<_>::default() };
        self.refuse_clashes(&checked.calendar(), &repeats.concat(), CustomerKey::prefix)?;
        Ok(checked)
    }

    fn check_periods(
        &self,
        files: &BTreeMap<usize, Digest>,
        carry_on: CarryOn,
    ) -> Result<CheckedDates, DataError> {
        let record = |batch: &Batch, at: usize| {
            [customers_part(&batch.ids.keys[at]) as i64, batch.periods[at].from.0, batch.periods[at].to.0]
        };
        let piles = Piles::default();
        let (days, is_in_months) =
            self.pile_up(&Vec::from_iter(files.keys().copied()), (&piles, record), carry_on)?;
        let counts = piles.map(|sorted| {
            let (mut shown, mut pairs) = ([0; Ending::ALL.len()], 0);
            for pair in sorted.windows(2).filter(|it| it[0][0] == it[1][0]) {
                Ending::shown_by(Moment(pair[0][2]), Moment(pair[1][1]))
                    .inspect(|&it| shown[it as usize] += 1);
                pairs += 1;
            }
            (shown, pairs)
        })?;
        let shown = Ending::ALL.map(|ending| counts.iter().map(|it| it.0[ending as usize]).sum());
        let ending = Ending::commonest(shown, counts.iter().map(|it| it.1).sum(), is_in_months);
        let span = |&[_, from, to]: &[i64; 3]| {
            Calendar::Periods(ending).span(Period { from: Moment(from), to: Moment(to) })
        };
        let overlaps = piles.map(|sorted| {
            let customers = sorted.chunk_by(|a, b| a[0] == b[0]);
            suspects(customers.filter(|own| Span::overlaps(own.iter().map(span)).next().is_some()))
        })?;
        let checked = CheckedDates { files: by_digest(days, files), ending: Some(ending), ..<_>::default() };
        self.refuse_clashes(&checked.calendar(), &overlaps.concat(), customers_part)?;
        Ok(checked)
    }

    /// Puts a record of each live row of these files on the piles, and counts each file's rows by day. Also says whether
    /// the periods' ends are written as months.
    fn pile_up<const N: usize>(
        &self,
        files: &[usize],
        (piles, record): (&Piles<N>, impl Fn(&Batch, usize) -> [i64; N] + Sync),
        carry_on: CarryOn,
    ) -> Result<(BTreeMap<usize, Days>, bool), DataError>
    where
        [i64; N]: Pod,
    {
        let days = Mutex::new(BTreeMap::from_iter(files.iter().map(|&file| (file, Days::new()))));
        // Only Parquet's rows have their true numbers here. A remote table is fetched as its sample is drawn.
        let is_whole =
            files.len() == self.filled().count() && !self.groups.contains(&None) && !self.is_remote();
        let sample = is_whole.then(|| Mutex::new(Lowest::new(SAMPLE_ROWS, u64::MAX)));
        let is_in_months = AtomicBool::new(false);
        let starts = Mutex::new(BTreeMap::<usize, TimesOfDay>::new());
        self.scan_files(files, |file, batch| {
            carry_on()?;
            is_in_months.fetch_or(batch.periods.end_in_months, Relaxed);
            *starts.lock().entry(file).or_default() += &batch.periods.starts;
            if let Some(sample) = &sample {
                let mut own = sample.lock().fork();
                own.add(batch, || Some(false));
                sample.lock().join(own);
            }
            let mut records = Vec::with_capacity(batch.ids.keys.len());
            records.extend(batch.live().map(|(at, _)| record(batch, at)));
            let counts = match batch.periods.shared().filter(|_| !records.is_empty()) {
                Some(period) => vec![(period.from.midnight(), records.len() as u64)],
                None => {
                    let mut own = Vec::from_iter(batch.live().map(|(at, _)| batch.periods[at].from));
                    own.sort_unstable();
                    own.chunk_by(Moment::eq).map(|it| (it[0].midnight(), it.len() as u64)).collect()
                }
            };
            if let Some(days) = days.lock().get_mut(&file) {
                counts.into_iter().for_each(|(day, rows)| *days.entry(day).or_default() += rows);
            }
            piles.add(&records)
        })?;
        let column = self.date_columns().next().unwrap_or_default();
        for (file, times) in starts.into_inner() {
            self.require_zone(column, &times).map_err(|problem| self.error_in(file, problem))?;
        }
        sample.into_iter().for_each(|sample| _ = self.sampled.set(sample.into_inner()));
        Ok((days.into_inner(), is_in_months.into_inner()))
    }

    /// Reads again the rows whose `part` of the key is among the `suspects`, and refuses the first that overlaps
    /// another.
    fn refuse_clashes(
        &self,
        calendar: &Calendar,
        suspects: &[u64],
        part: fn(&CustomerKey) -> u64,
    ) -> Result<(), DataError> {
        if suspects.is_empty() {
            return Ok(());
        }
        let (suspects, mut rows) = (BTreeSet::from_iter(suspects), Vec::<(CustomerKey, Period, u64)>::new());
        self.scan_rows(&[], |batch| {
            let live = batch.live().filter(|(_, key)| suspects.contains(&part(key)));
            rows.extend(
                live.map(|(at, _)| (batch.ids.customers_key(at), batch.periods[at], batch.row_number(at))),
            );
            Ok(())
        })?;
        rows.sort_unstable();
        let clashes = rows.chunk_by(|a, b| a.0 == b.0).flat_map(|own| {
            let pairs = match calendar {
                Calendar::Snapshots(_) => Vec::from_iter(
                    (1..own.len()).filter(|&at| own[at - 1].1 == own[at].1).map(|at| [at - 1, at]),
                ),
                Calendar::Periods(_) => Span::overlaps(own.iter().map(|it| calendar.span(it.1))).collect(),
            };
            pairs.into_iter().map(|pair| pair.map(|at| own[at].2))
        });
        let Some((row, first)) = clashes.map(|[one, other]| (one.max(other), one.min(other))).min() else {
            return Ok(());
        };
        Err(self.error(match calendar {
            Calendar::Snapshots(_) => Problem::TwiceAtOneDate { row, first },
            Calendar::Periods(_) => Problem::Overlap { row, first },
        }))
    }

    /// Visits the batches of some files, with no features, in any order and on every thread.
    pub(super) fn scan_files(
        &self,
        files: &[usize],
        visit: impl Fn(usize, &Batch) -> Result<(), DataError> + Sync,
    ) -> Result<(), DataError> {
        let at_once = rayon::current_num_threads();
        if self.groups.contains(&None) {
            let scan = |&file: &usize| self.scan_file((file, None), &[], 1, &mut |batch| visit(file, &batch));
            return match files
                .chunks(at_once)
                .try_for_each(|it| first_error(it.par_iter().map(scan)).map(drop))
            {
                // A row of CSV gets its true number only if all those before it have been counted.
                Err(error) if error.is_bad_input() => self.scan_rows(&[], |_| Ok(())).and(Err(error)),
                scanned => scanned,
            };
        }
        let pieces = self.stretches().into_iter().flat_map(|it| it.pieces);
        let pieces = pieces.filter(|piece| files.binary_search(&piece.file).is_ok());
        let stretches = Vec::from_iter(pieces.map(|it| Stretch {
            number: 0,
            first_row: it.rows.start,
            pieces: vec![it],
        }));
        let scan = |stretch: &Stretch| {
            self.scan_stretch::<()>(
                stretch,
                (&[], &mut []),
                |_, _, _| Ok(()),
                |_, batches| batches.iter().try_for_each(|batch| visit(stretch.pieces[0].file, batch)),
            )
        };
        stretches.chunks(at_once).try_for_each(|wave| first_error(wave.par_iter().map(scan)).map(drop))
    }
}

/// The hashes in the first few of some groups of records.
fn suspects<'a, const N: usize>(groups: impl Iterator<Item = &'a [[i64; N]]>) -> Vec<u64> {
    groups.take(MAX_SUSPECTS).map(|group| group[0][0] as u64).collect()
}

fn by_digest(days: BTreeMap<usize, Days>, files: &BTreeMap<usize, Digest>) -> BTreeMap<Digest, Days> {
    days.into_iter().map(|(file, days)| (files[&file], days)).collect()
}
