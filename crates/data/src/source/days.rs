//! Reading a column that holds nothing but dates: those of a history's rows, of loans, or of their outcomes.
//!
//! A time is an instant, and counts in UTC. But databases also write a *day* as a time: its first instant or its last
//! minute, on the clock of their own zone. Such a stamp is that day, or a month that begins east of Greenwich would pass
//! for the month before. A stamp that has been turned to UTC has lost its zone, which the description must then state.

use std::{collections::BTreeMap, sync::Arc, thread};

use arrow_array::{Array, ArrayRef, BinaryArray, cast::AsArray, types::Int64Type};
use arrow_cast::cast;
use arrow_schema::{DataType, TimeUnit};
use chrono::{DateTime, FixedOffset, NaiveDate, Offset, TimeZone};
use chrono_tz::Tz;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    Cells, Description, Notation, Source, Value, YEARS,
    dates::{self, DateOrder},
};
use crate::{DataError, Moment, Month, Problem};

/// For each column that has been searched, which of the day and the month comes first in it, if it shows just one order.
pub(super) type Orders = Arc<Mutex<BTreeMap<String, Option<DateOrder>>>>;

impl Source {
    /// Reads some cells of a column of dates, in which `20260131` and `202601` are dates too. A month stands for its first
    /// day. In a period's `to`, `infinity` is an open end, as in PostgreSQL and DuckDB.
    pub(crate) fn moments(
        &self,
        cells: &Cells,
        column: &str,
        first_row: u64,
    ) -> Result<Vec<Option<Moment>>, Problem> {
        let are_ends = self.description.valid.iter().any(|it| it.to == column);
        let reading = Reading { column, first_row, are_ends, zone: self.description.zone };
        match (cells.text(), cells.typed()) {
            (Some(text), _) => match reading.of_text(&text, cells.notation()) {
                Err(Problem::Ambiguous { .. }) if cells.notation().order.is_none() => reading
                    .of_text(&text, Notation { order: self.order_of_dates(column)?, ..cells.notation() }),
                read => read,
            },
            (None, Some(typed)) if matches!(typed.data_type(), DataType::Timestamp(..)) => {
                reading.of_stamps(typed)
            }
            (None, _) => reading.of_numbers(cells),
        }
    }

    /// The order that the whole of a column shows. A period's two columns show it together.
    fn order_of_dates(&self, column: &str) -> Result<Option<DateOrder>, Problem> {
        let mut orders = self.orders.lock();
        if let Some(&order) = orders.get(column) {
            return Ok(order);
        }
        let names = if self.is_dated() { Vec::from_iter(self.date_columns()) } else { vec![column] };
        let description = Description { as_of: None, valid: None, ..self.description.clone() };
        let undated = Self { description, ..self.clone() };
        // It has a pool of its own. A thread of the caller's could take up another batch meanwhile, and wait for this lock.
        let search = || {
            let pool =
                rayon::ThreadPoolBuilder::new().num_threads(2).build().map_err(std::io::Error::other)?;
            pool.install(|| undated.shown_order(&names))
        };
        let order = thread::scope(|scope| scope.spawn(search).join()).expect("the search does not panic")?;
        orders.extend(names.into_iter().map(|name| (name.into(), order)));
        Ok(order)
    }

    fn shown_order(&self, names: &[&str]) -> Result<Option<DateOrder>, Problem> {
        let mut shown = Vec::new();
        let scanned = self.scan_rows(names, |batch| {
            for (text, stated) in batch.columns.iter().filter_map(|it| Some((it.text()?, it.notation()))) {
                let mut last = None;
                for cell in text.iter().flatten().filter(|&cell| last.replace(cell) != Some(cell)) {
                    let mut notation = stated;
                    notation.read(cell);
                    shown.extend(notation.order.filter(|order| !shown.contains(order)));
                }
            }
            Ok(())
        });
        match scanned {
            Err(DataError::File { problem, .. }) => Err(problem),
            _ => Ok(if let [only] = shown[..] { Some(only) } else { None }),
        }
    }
}

/// Whether a column of dates is written in months, such as `2026-01` or `202601`, going by its first value.
pub(super) fn are_months(cells: &Cells) -> bool {
    let first = first_value(cells);
    first.parse().is_ok_and(has_only_a_month) || dates::parse_month(&first).is_some()
}

fn first_value(cells: &Cells) -> String {
    (0..cells.len()).find(|&at| !cells.is_null(at)).map(|at| cells.value(at)).unwrap_or_default()
}

/// Some cells of one column.
struct Reading<'a> {
    column: &'a str,
    first_row: u64,
    are_ends: bool,
    /// The zone of stamps that have none of their own.
    zone: Option<Zone>,
}

impl Reading<'_> {
    fn of_text(&self, text: &BinaryArray, notation: Notation) -> Result<Vec<Option<Moment>>, Problem> {
        let read = |at, cell: &[u8]| {
            let cell = str::from_utf8(cell).map_err(|_| self.bad(at))?.trim();
            if self.are_ends && cell.eq_ignore_ascii_case("infinity") {
                return Ok(None);
            }
            let read = |text: &str| { notation }.read(in_whole_micros(text).as_bytes());
            let instant = self.of_value(at, read(cell))?;
            let local = before_offset(cell).and_then(|clock| self.of_value(at, read(clock)).ok()?);
            let day = local.filter(|&it| it == it.midnight() || it.is_in_last_minute());
            Ok(day.or_else(|| self.zone?.day_at(instant?)).or(instant))
        };
        in_runs(text.iter().map(Option::unwrap_or_default), read)
    }

    fn of_stamps(&self, stamps: &dyn Array) -> Result<Vec<Option<Moment>>, Problem> {
        let DataType::Timestamp(unit, zone) = stamps.data_type() else { return Err(self.bad(0)) };
        let unknown = || Problem::UnknownZone(self.column.into());
        let zone = zone.as_deref().filter(|it| !is_utc(it)).map(|it| Zone::named(it).ok_or_else(unknown));
        let zone = zone.transpose()?.or(self.zone);
        let moment = |ticks: i64| {
            let instant = Moment(match unit {
                TimeUnit::Second => ticks.saturating_mul(1_000_000),
                TimeUnit::Millisecond => ticks.saturating_mul(1000),
                TimeUnit::Microsecond => ticks,
                TimeUnit::Nanosecond => ticks.div_euclid(1000),
            });
            zone.and_then(|zone| zone.day_at(instant)).unwrap_or(instant)
        };
        let ticks: ArrayRef = cast(stamps, &DataType::Int64).map_err(|_| self.bad(0))?;
        in_runs(ticks.as_primitive::<Int64Type>().iter(), |_, ticks| Ok(ticks.map(moment)))
    }

    fn of_numbers(&self, cells: &Cells) -> Result<Vec<Option<Moment>>, Problem> {
        let has_dates =
            cells.typed().is_some_and(|it| matches!(it.data_type(), DataType::Date32 | DataType::Date64));
        let value = |number: f64| match number {
            _ if number.is_nan() => Value::Null,
            _ if has_dates => Value::Time(number),
            _ if cells.are_temporal() => Value::Word,
            _ => Value::Number(number),
        };
        let numbers = cells.numbers(cells.notation()).map_err(|_| self.bad(0))?;
        in_runs(numbers.into_iter(), |at, number| self.of_value(at, value(number)))
    }

    fn of_value(&self, at: usize, value: Value) -> Result<Option<Moment>, Problem> {
        let read = match value {
            Value::Null => return Ok(None),
            Value::Ambiguous => {
                return Err(Problem::Ambiguous {
                    column: self.column.into(),
                    row: self.first_row + at as u64,
                });
            }
            Value::Time(seconds) => Some(Moment::of_seconds(seconds)),
            Value::Number(digits) => date_of_digits(digits).map(Moment::from),
            Value::Word => None,
        };
        read.map(Some).ok_or_else(|| self.bad(at))
    }

    fn bad(&self, at: usize) -> Problem {
        Problem::BadDate { column: self.column.into(), row: self.first_row + at as u64 }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(super) enum Zone {
    Fixed(FixedOffset),
    Named(Tz),
}

impl TryFrom<String> for Zone {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        Self::named(&name)
            .ok_or("`zone` must be a name such as \"Europe/Berlin\", or an offset such as \"+01:00\"")
    }
}

impl From<Zone> for String {
    fn from(zone: Zone) -> Self {
        match zone {
            Zone::Fixed(offset) => offset.to_string(),
            Zone::Named(zone) => zone.name().into(),
        }
    }
}

impl Zone {
    fn named(name: &str) -> Option<Self> {
        name.parse().map(Self::Fixed).or_else(|_| name.parse().map(Self::Named)).ok()
    }

    /// What its clocks show at an instant.
    fn clock_at(self, instant: Moment) -> Option<Moment> {
        let offset = match self {
            Self::Fixed(offset) => offset,
            Self::Named(zone) => {
                zone.offset_from_utc_datetime(&DateTime::from_timestamp_micros(instant.0)?.naive_utc()).fix()
            }
        };
        instant.0.checked_add(i64::from(offset.local_minus_utc()) * 1_000_000).map(Moment)
    }

    /// The start or the end of the day that an instant stands for, if it stands for one.
    fn day_at(self, instant: Moment) -> Option<Moment> {
        let (clock, before) = (self.clock_at(instant)?, self.clock_at(Moment(instant.0.checked_sub(1)?))?);
        // Where summer time begins at midnight, that day's first instant is at one o'clock.
        if clock == clock.midnight() || before < clock.midnight() {
            return Some(clock.midnight());
        }
        clock.is_in_last_minute().then_some(clock)
    }
}

/// How the texts of times in UTC end.
pub(super) const UTC: [&str; 9] = ["UTC", "GMT", "Z", "z", "+00", "+0000", "+00:00", "-0000", "-00:00"];

/// Whether a zone keeps UTC in winter and in summer, under whatever name.
pub(super) fn is_utc(zone: &str) -> bool {
    let seasons = [1, 7].map(|month| Month::new(2026, month).start());
    UTC.contains(&zone)
        || Zone::named(zone).is_some_and(|zone| seasons.iter().all(|&it| zone.clock_at(it) == Some(it)))
}

/// A time without the offset that ends it, as `+01:00` or `-0500` does, if it has one.
pub(super) fn before_offset(text: &str) -> Option<&str> {
    let (clock, offset) = text.split_at(text.rfind(['+', '-'])?);
    let is_offset = offset.len() <= 6 && offset[1..].bytes().all(|it| it.is_ascii_digit() || it == b':');
    (is_offset && clock.len() > "2026-01-31".len()).then(|| clock.trim_end())
}

/// A day's last nanosecond is no `f64`, and would be rounded into the next day.
fn in_whole_micros(text: &str) -> std::borrow::Cow<'_, str> {
    const LAST: &str = ".999999";
    match text.len().checked_sub(LAST.len() + "2026-01-31".len()).and_then(|_| text.split_once(LAST)) {
        Some((time, rest)) => {
            [time, LAST, rest.trim_start_matches(|it: char| it.is_ascii_digit())].concat().into()
        }
        None => text.into(),
    }
}

/// Reads a cell only if it differs from the one before, as few of a snapshot's do.
fn in_runs<T: PartialEq + Copy>(
    cells: impl Iterator<Item = T>,
    read: impl Fn(usize, T) -> Result<Option<Moment>, Problem>,
) -> Result<Vec<Option<Moment>>, Problem> {
    let (mut all, mut last) = (Vec::with_capacity(cells.size_hint().0), None);
    for (at, cell) in cells.enumerate() {
        all.push(if last.replace(cell) == Some(cell) { all[at - 1] } else { read(at, cell)? });
    }
    Ok(all)
}

/// Whether a number is like `202601`, or is `999912` for the end of all time.
fn has_only_a_month(number: f64) -> bool {
    YEARS.contains(&(number / 100.0)) || number == 999_912.0
}

fn date_of_digits(number: f64) -> Option<NaiveDate> {
    let day = if has_only_a_month(number) { 100.0 * number + 1.0 } else { number };
    let is_date = number.fract() == 0.0 && (1e7..1e8).contains(&day);
    // Oracle's applications end all time on 31 December 4712.
    let is_likely = |&day: &u32| dates::is_likely_year(day as i32 / 10_000) || day == 47_121_231;
    let day = is_date.then_some(day as u32).filter(is_likely)?;
    NaiveDate::from_ymd_opt(day as i32 / 10_000, day / 100 % 100, day % 100)
}
