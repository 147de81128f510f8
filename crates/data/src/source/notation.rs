//! What a cell of text means as a number.
//!
//! `1.250` and `01/02/2026` each have two meanings. Other cells of the same column, such as `12,5` or `31/01/2026`,
//! show which its writer meant. A [`Notation`] holds what is known so far, and nothing is ever guessed.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::dates::{self, DateOrder};

/// How CSV writers spell null.
const NULLS: [&[u8]; 9] = [b"", b"NA", b"N/A", b"#N/A", b"NULL", b"null", b"NaN", b"nan", b"\\N"];
/// MySQL writes this, with or without a time of zeros.
const NO_DATE: &str = "0000-00-00";
/// These too stand for a null among numbers, in upper or lower case. Among categories they may be names
/// like any other, since "none" may well mean something else than an empty cell does.
pub(crate) const NO_NUMBER: [&str; 17] = [
    "na", "n/a", "n.a.", "#n/a", "#na", "<na>", "nat", "null", "(null)", "none", "nil", "missing", "unknown",
    "?", "-", ".", "",
];
/// How Excel saves a zero in its accounting and comma styles. With a currency it is as in `$-` or `- €`.
const ACCOUNTANTS_ZERO: &[u8] = b" -   ";
const CURRENCIES: [char; 5] = ['$', '€', '£', '¥', '₹'];

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum DecimalMark {
    #[serde(rename = ".")]
    Point,
    #[serde(rename = ",")]
    Comma,
}

/// What is known of how one column writes its numbers and dates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Notation {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mark: Option<DecimalMark>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<DateOrder>,
    /// `None` in Parquet.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub delimiter: Option<Delimiter>,
    /// Whether the mark is a point only because that is usual in such a file. See [`super::Points`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_presumed: bool,
    /// Whether the only cells that could show a presumed point are JSON's numbers, which say nothing of its strings.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cannot_be_shown: bool,
    /// Whether a small number may be a date, as days since 1970. That ends once it is acknowledged as a code.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_count_days: bool,
    /// In a stored update, whether the column was acknowledged as one of dates.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_of_dates: bool,
}

/// What separates the cells of a CSV file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Delimiter {
    pub byte: u8,
    /// Whether the description or the file's extension gave it, and not only the header.
    pub was_expected: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Value {
    Null,
    /// A boolean is 0 or 1.
    Number(f64),
    /// In seconds since 1970.
    Time(f64),
    /// One of two numbers, or of two dates.
    Ambiguous,
    Word,
}

impl Notation {
    pub const POINT: Self = Self {
        mark: Some(DecimalMark::Point),
        order: None,
        delimiter: None,
        is_presumed: false,
        cannot_be_shown: false,
        may_count_days: false,
        is_of_dates: false,
    };
    pub const PRESUMED_POINT: Self = Self { is_presumed: true, ..Self::POINT };

    /// Fills the gaps from what another file of the same table showed. One with another delimiter came from
    /// another program or locale, so its decimal mark says nothing of this one's.
    pub fn or(self, other: Self) -> Self {
        let is_alike = self.delimiter.map(|it| it.byte) == other.delimiter.map(|it| it.byte);
        Self {
            mark: self.mark.or(other.mark.filter(|_| is_alike)),
            order: self.order.or(other.order),
            ..self
        }
    }

    pub fn agrees_with(self, other: Self) -> bool {
        self.mark.zip(other.mark).is_none_or(|(a, b)| a == b)
            && self.order.zip(other.order).is_none_or(|(a, b)| a == b)
    }

    /// Reads a cell, and takes note of anything that it settles.
    #[inline]
    pub fn read(&mut self, cell: &[u8]) -> Value {
        match short_decimal(cell, self.mark == Some(DecimalMark::Point)) {
            Some(number) => Value::Number(number),
            None if cell.is_empty() => Value::Null,
            None => self.read_any(cell),
        }
    }

    fn read_any(&mut self, cell: &[u8]) -> Value {
        let Ok(text) = str::from_utf8(cell.trim_ascii()) else { return Value::Word };
        if (self.mark == Some(DecimalMark::Point) || !text.contains('.'))
            && let Ok(number) = text.parse::<f64>()
        {
            return if number.is_nan() { Value::Null } else { Value::Number(number) };
        }
        match cell {
            ACCOUNTANTS_ZERO => Value::Number(0.0),
            _ if NULLS.contains(&text.as_bytes()) => Value::Null,
            _ => self.read_formatted(&in_ascii(text)),
        }
    }

    fn read_formatted(&mut self, text: &str) -> Value {
        let text = text.trim_matches(|letter: char| letter == ' ' || letter.is_control());
        if !text.bytes().any(|byte| byte.is_ascii_digit()) {
            let is = |word: &str| word.eq_ignore_ascii_case(text);
            return match ["false", "true"].into_iter().position(is) {
                Some(truth) => Value::Number(truth as f64),
                None if NO_NUMBER.into_iter().any(is) => Value::Null,
                None if is_dash_with_currency(text) => Value::Number(0.0),
                None => Value::Word,
            };
        }
        if text.starts_with(NO_DATE) && text.bytes().all(|byte| b"0-:. T".contains(&byte)) {
            return Value::Null;
        }
        if let Some(seconds) = dates::iso(text) {
            return Value::Time(seconds);
        }
        let number = |mark: DecimalMark| mark.parse(text).map(Value::Number);
        let date = |order| dates::parse_in(text, order).map(Value::Time);
        either(&mut self.mark, [DecimalMark::Point, DecimalMark::Comma], number)
            .or_else(|| either(&mut self.order, [DateOrder::DayFirst, DateOrder::MonthFirst], date))
            .unwrap_or(Value::Word)
    }
}

/// Reads most cells of most files. Fifteen digits and their power of ten are both exact as floats, so the one division
/// rounds just as the standard library's parser does.
#[inline]
fn short_decimal(cell: &[u8], may_have_point: bool) -> Option<f64> {
    let (sign, digits) = cell.strip_prefix(b"-").map_or((1.0, cell), |digits| (-1.0, digits));
    if digits.len() > 15 || !digits.last()?.is_ascii_digit() {
        return None;
    }
    let (mut whole, mut scale) = (0i64, 0i64);
    for &byte in digits {
        match byte {
            b'0'..=b'9' => (whole, scale) = (10 * whole + i64::from(byte - b'0'), 10 * scale),
            b'.' if may_have_point && scale == 0 => scale = 1,
            _ => return None,
        }
    }
    Some(sign * whole as f64 / scale.max(1) as f64)
}

fn is_dash_with_currency(text: &str) -> bool {
    let after = || text.strip_suffix(CURRENCIES)?.strip_suffix(' ');
    text.strip_prefix(CURRENCIES).or_else(after).is_some_and(|rest| rest.trim() == "-")
}

/// Reads a cell in the known way, or else in both. If only one of those works, that way is known from then on.
fn either<T: Copy>(known: &mut Option<T>, ways: [T; 2], read: impl Fn(T) -> Option<Value>) -> Option<Value> {
    if let Some(way) = *known {
        return read(way);
    }
    let (value, way) = match ways.map(read) {
        [Some(one), Some(other)] => return Some(if one == other { one } else { Value::Ambiguous }),
        [Some(value), None] => (value, ways[0]),
        [None, value] => (value?, ways[1]),
    };
    *known = Some(way);
    Some(value)
}

/// Replaces the signs, spaces and digits of typesetting and of East Asian keyboards.
fn in_ascii(text: &str) -> Cow<'_, str> {
    let plain = |letter| match letter {
        '\u{2212}' | '\u{2013}' | '\u{2014}' => '-',
        '\u{a0}' | '\u{2009}' | '\u{202f}' | '\u{3000}' => ' ',
        '\u{2019}' => '\'',
        '\u{ff01}'..='\u{ff5e}' => char::from((letter as u32 - 0xfee0) as u8),
        other => other,
    };
    if text.is_ascii() { text.into() } else { text.chars().map(plain).collect() }
}

impl DecimalMark {
    /// Also reads thousands, as in `1,234.5` or `1.234,5`, but only in groups of three. So a number with the
    /// wrong decimal mark is seldom a number at all.
    pub(super) fn parse(self, text: &str) -> Option<f64> {
        let (mark, other) = if self == Self::Point { ('.', ',') } else { (',', '.') };
        if !text.contains(other)
            && let Ok(number) = text.parse()
        {
            return Some(number);
        }
        // A spreadsheet writes a number as it shows it, and accountants have two more ways to write a minus.
        let is_trimming = |letter: char| CURRENCIES.contains(&letter) || matches!(letter, '%' | ' ');
        let text = text.trim_matches(is_trimming);
        let owed = text.strip_prefix('(').and_then(|it| it.strip_suffix(')')).or(text.strip_suffix('-'));
        let (sign, text) = match (owed, text.split_at_checked(1)) {
            (Some(amount), _) => ("-", amount),
            (_, Some((sign @ ("-" | "+"), rest))) if rest.starts_with(CURRENCIES) => (sign, rest),
            // COBOL writes either sign last.
            _ => text.strip_suffix('+').map_or(("", text), |amount| ("+", amount)),
        };
        let text = text.trim_matches(is_trimming);
        let (whole, fraction) = text.split_once(mark).unwrap_or((text, ""));
        let (separators, digits) = ([other, ' ', '\''], whole.trim_start_matches(['-', '+']));
        let mut groups = digits.split(separators);
        let leads =
            groups.next().is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'));
        let is_grouped = leads && groups.all(|group| group.len() == 3);
        (is_grouped || !digits.contains(separators))
            .then(|| format!("{sign}{}.{fraction}", whole.replace(separators, "")).parse().ok())?
    }
}

/// Whether it is like `1.250` or `1,250`.
pub(super) fn has_two_meanings(cell: &[u8]) -> bool {
    let Some(at) = memchr::memchr2(b'.', b',', cell) else { return false };
    let are_digits = |bytes: &[u8]| bytes.iter().all(u8::is_ascii_digit);
    // A whole column may be like this, so the plain case is spared the parsers.
    if are_digits(&cell[..at]) && are_digits(&cell[at + 1..]) {
        return (1..=3).contains(&at) && cell[0] != b'0' && cell.len() == at + 4;
    }
    Notation::default().read(cell) == Value::Ambiguous && { Notation::POINT }.read(cell) != Value::Ambiguous
}

/// The cell without its padding, unless it is one of CSV's spellings of null.
pub(crate) fn unless_null(cell: &[u8]) -> Option<&[u8]> {
    Some(cell.trim_ascii()).filter(|cell| !NULLS.contains(cell))
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn a_short_decimal_has_the_bits_that_the_standard_parser_gives(cell in "-?[0-9]{0,9}[.]{0,2}[0-9]{0,9}") {
        if let Some(number) = short_decimal(cell.as_bytes(), true) {
            assert_eq!(number.to_bits(), cell.parse::<f64>().unwrap().to_bits());
        }
    }
}
