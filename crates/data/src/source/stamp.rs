//! A cell of a column of order. Two are compared only if their form leaves no doubt of which is the later.

use std::cmp::Ordering;

use super::{Cells, Value, notation::has_two_meanings};

/// From here on, a float no longer holds every whole number.
const EXACT_IN_F64: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

#[derive(PartialEq)]
pub(super) enum Stamp {
    Absent,
    /// A number, or a position such as `16/B374D848` or `mysql-bin.000042:120`. Each section has its count of digits
    /// before them, and so sorts rightly as decimal and as hexadecimal.
    Counter {
        /// All that is not a digit, which must be the same in both.
        frame: String,
        sections: Vec<(usize, String)>,
        fraction: String,
    },
    /// In seconds since 1970.
    Time(f64),
    /// A number that has been through a float, so that two equal ones may have differed.
    Rounded(f64),
    /// SQL Server's positions, as Parquet keeps them.
    Bytes(Vec<u8>),
    Unreadable(String),
}

impl Stamp {
    /// Only a position in a tool's log may have sections or bare hexadecimal. Elsewhere those could be dates and words.
    pub fn read(cells: &Cells, at: usize, is_position: bool) -> Self {
        if let Some(bytes) = cells.typed().and(cells.text())
            && bytes.value(at).contains(&0)
        {
            return Self::Bytes(bytes.value(at).into());
        }
        if cells.is_null(at) {
            return Self::Absent;
        }
        if cells.are_temporal()
            && let Ok(seconds) = cells.slice(at, 1).numbers(cells.notation())
        {
            return Self::Time(seconds[0]);
        }
        let cell = cells.value(at);
        let text = cell.trim().to_ascii_lowercase();
        let is_float =
            text.contains(['.', '+']) || cells.typed().is_some_and(|it| it.data_type().is_floating());
        let rounded = text.parse().ok().filter(|&it| is_float && (text.contains('e') || it >= EXACT_IN_F64));
        let time = || match cells.notation().read(cell.as_bytes()) {
            Value::Time(seconds) => Some(Self::Time(seconds)),
            _ => None,
        };
        let read = || rounded.map(Self::Rounded).or_else(|| Self::counter(&text, is_position)).or_else(time);
        (!has_two_meanings(text.as_bytes())).then(read).flatten().unwrap_or(Self::Unreadable(cell))
    }

    fn counter(text: &str, is_position: bool) -> Option<Self> {
        let is_in = |radix, digits: &str| !digits.is_empty() && digits.chars().all(|it| it.is_digit(radix));
        let section = |digits: &str| {
            let digits = digits.trim_start_matches('0');
            (digits.len(), digits.to_owned())
        };
        let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
        if is_in(10, whole) && is_in(10, fraction) {
            let (sections, fraction) = (vec![section(whole)], fraction.trim_end_matches('0').into());
            return Some(Self::Counter { frame: String::new(), sections, fraction });
        }
        let is_files_name = text.contains('.')
            && whole.starts_with(char::is_alphabetic)
            && whole.chars().all(|it| it.is_alphanumeric() || "-_".contains(it))
            && !is_in(16, whole);
        let (prefix, rest) = match text.get(..2) {
            Some("0x" | "\\x") => text.split_at(2),
            _ if !is_position => return None,
            _ => text.split_at(if is_files_name { whole.len() + 1 } else { 0 }),
        };
        let separators = [':', '/', '.', '_'];
        let sections = rest.split(separators).map(|it| is_in(16, it.trim()).then(|| section(it.trim())));
        let frame = String::from_iter([prefix].into_iter().chain(rest.matches(separators)));
        Some(Self::Counter { frame, sections: sections.collect::<Option<_>>()?, fraction: String::new() })
    }

    /// Whether it is 0, or the first instant of 1970.
    pub fn is_zero(&self) -> bool {
        match self {
            Self::Counter { sections, fraction, .. } => {
                sections.iter().all(|it| it.0 == 0) && fraction.is_empty()
            }
            Self::Time(number) | Self::Rounded(number) => *number == 0.0,
            Self::Absent | Self::Bytes(_) | Self::Unreadable(_) => false,
        }
    }

    /// `None` if they are not of one form.
    pub fn compare(&self, other: &Self) -> Option<Ordering> {
        match (self, other) {
            _ if self == other => Some(Ordering::Equal),
            (Self::Time(ours), Self::Time(theirs)) | (Self::Rounded(ours), Self::Rounded(theirs)) => {
                ours.partial_cmp(theirs)
            }
            (Self::Bytes(ours), Self::Bytes(theirs)) if ours.len() == theirs.len() => Some(ours.cmp(theirs)),
            (
                Self::Counter { frame, sections, fraction },
                Self::Counter { frame: its_frame, sections: its_sections, fraction: its_fraction },
            ) if frame == its_frame => Some((sections, fraction).cmp(&(its_sections, its_fraction))),
            _ => None,
        }
    }
}
