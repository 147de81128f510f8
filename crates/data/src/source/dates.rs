//! Dates and times as text. A year needs four digits, since nothing says which century `31/01/26` is in.

use arrow_cast::parse::string_to_datetime;
use chrono::{
    NaiveDate, NaiveTime, Utc,
    format::{Parsed, StrftimeItems, parse},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum DateOrder {
    DayFirst,
    MonthFirst,
}

// In these formats a space matches any number of them, or none, and `%B` a month's English name, whole or short.
const YEAR_FIRST: [&str; 4] = ["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%Y-%B-%d"];
const DAY_FIRST: [&str; 3] = ["%d/%m/%Y", "%d.%m.%Y", "%d-%m-%Y"];
/// No locale writes the month first with points.
const MONTH_FIRST: [&str; 3] = ["%m/%d/%Y", "%d.%m.%Y", "%m-%d-%Y"];
const NAMED: [&str; 5] = ["%d %B %Y", "%d-%B-%Y", "%d/%B/%Y", "%B %d, %Y", "%B %d %Y"];
const YEAR_AND_MONTH: [&str; 4] = ["%Y-%m", "%Y/%m", "%Y-%B", "%YM%m"];
const MONTH_AND_YEAR: [&str; 5] = ["%B-%Y", "%B %Y", "%m/%Y", "%m.%Y", "%m-%Y"];
/// Oracle and Db2 put points between the hours, the minutes and the seconds.
const TIMES: [&str; 6] =
    ["%I:%M:%S%.f %p", "%I:%M %p", "%H:%M:%S%.f", "%H:%M", "%I.%M.%S%.f %p", "%H.%M.%S%.f"];

/// A time must come to the very same number in every unit and as text, and today's nanoseconds do not fit an `f64`.
pub(super) fn seconds(micros: i64, nanos: u32) -> f64 {
    micros as f64 / 1e6 + f64::from(nanos) / 1e9
}

/// The seconds since 1970 of a date or a time in ISO 8601. With no zone it is in UTC.
pub(super) fn iso(text: &str) -> Option<f64> {
    let is_shaped = matches!(text.as_bytes(), [_, _, _, _, b'-', _, _, b'-', ..]);
    let time = is_shaped.then(|| string_to_datetime(&Utc, text))?.ok()?;
    Some(seconds(time.timestamp_micros(), time.timestamp_subsec_nanos() % 1000))
}

/// Most codes with the shape of a date, such as `4711-01`, have no such year.
pub(super) fn is_likely_year(year: i32) -> bool {
    matches!(year, 1 | 1753 | 1800..2200 | 2999 | 9999)
}

fn year_in(text: &str) -> Option<&str> {
    let is_year = |digits: &&str| digits.len() == 4 && digits.parse().is_ok_and(is_likely_year);
    text.split(|letter: char| !letter.is_ascii_digit()).find(is_year)
}

/// The first day of a month that is written with no day, such as `2026-01` or `Jan-2026`.
pub(super) fn parse_month(text: &str) -> Option<NaiveDate> {
    month_in(text, year_in(text)?)
}

fn month_in(text: &str, year: &str) -> Option<NaiveDate> {
    let formats: &[&str] = if text.starts_with(year) { &YEAR_AND_MONTH } else { &MONTH_AND_YEAR };
    formats.iter().find_map(|format| {
        let mut parsed = Parsed::new();
        parse(&mut parsed, text, StrftimeItems::new(format)).and_then(|()| parsed.set_day(1)).ok()?;
        parsed.to_naive_date().ok()
    })
}

/// Reads a date that is not spelt as in ISO 8601. A month stands for its first day.
pub(super) fn parse_in(text: &str, order: DateOrder) -> Option<f64> {
    let year = year_in(text)?;
    let days: [&[&str]; 2] = match order {
        _ if text.starts_with(year) => [&YEAR_FIRST, &[]],
        DateOrder::DayFirst => [&DAY_FIRST, &NAMED],
        DateOrder::MonthFirst => [&MONTH_FIRST, &NAMED],
    };
    let day = |format: &&str| NaiveDate::parse_and_remainder(text, format).ok();
    let month = month_in(text, year).map(|first| (first, ""));
    let (date, rest) = month.or_else(|| days.into_iter().flatten().find_map(day))?;
    // Db2 joins the time to the date with a hyphen, which may otherwise begin a zone, as in `2026-01-31-05:00`.
    let rest = rest.strip_prefix('-').filter(|time| time.get(2..3) == Some(".")).unwrap_or(rest);
    let (time, zone) = match rest.trim_start_matches([' ', 'T', ':', ',']) {
        "" => (NaiveTime::MIN, ""),
        // Db2 ends a day, and so all time, with this.
        rest if rest.starts_with("24.00.00") => (NaiveTime::from_hms_micro_opt(23, 59, 59, 999_999)?, ""),
        rest => TIMES.into_iter().find_map(|format| NaiveTime::parse_and_remainder(rest, format).ok())?,
    };
    let offset = ["UTC", "GMT"]
        .into_iter()
        .fold(zone.trim(), |zone, name| zone.trim_start_matches(name).trim_end_matches(name).trim());
    Some(format!("{date}T{time}{offset}")).filter(|it| it.starts_with(year)).and_then(|it| iso(&it))
}
