//! What a description says of single cells: the codes and words that stand for a null, and the pattern of its dates.

use std::{collections::BTreeMap, sync::Arc};

use arrow_array::{BinaryArray, StringArray};
use arrow_schema::DataType;
use charter::column_key;
use chrono::{
    Datelike, NaiveDate, NaiveTime,
    format::{Item, Parsed, StrftimeItems, parse},
};
use serde::{Deserialize, Serialize};

use super::{Cells, Notation, Value, dates::is_likely_year};

/// One setting for every feature, or one for each of some columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "`missing` must be a list such as [9999, \"no score\"], or a table of columns with such lists"
)]
pub(super) enum ByColumn<T> {
    Every(T),
    Named(BTreeMap<String, T>),
}

impl<T> ByColumn<T> {
    pub fn of(&self, column: &str) -> Option<&T> {
        match self {
            Self::Every(setting) => Some(setting),
            Self::Named(all) => all.iter().find(|it| column_key(it.0) == column_key(column)).map(|it| it.1),
        }
    }

    pub fn named(&self) -> impl Iterator<Item = &String> {
        (if let Self::Named(all) = self { Some(all.keys()) } else { None }).into_iter().flatten()
    }
}

/// A number, a date or a word that stands for a null.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "toml::Value")]
pub(crate) struct NullCode(String);

impl NullCode {
    pub(super) fn is_number(&self) -> bool {
        self.0.parse::<f64>().is_ok()
    }
}

impl From<toml::Value> for NullCode {
    fn from(value: toml::Value) -> Self {
        Self(value.as_str().map_or_else(|| value.to_string(), |word| word.trim().into()))
    }
}

/// A pattern of `strftime`'s, which gives at least a year and a month.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct DatePattern(String);

impl TryFrom<String> for DatePattern {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let pattern = Self(text);
        let reads_back = |example: String| {
            pattern.read(&pattern.items(), &example).is_some_and(|it| it.starts_with("2026-11"))
        };
        pattern.example().is_some_and(reads_back).then_some(pattern).ok_or("it is no pattern of a date")
    }
}

impl DatePattern {
    fn items(&self) -> Vec<Item<'_>> {
        StrftimeItems::new(&self.0).collect()
    }

    fn example(&self) -> Option<String> {
        let (time, mut text) =
            (NaiveDate::from_ymd_opt(2026, 11, 23)?.and_hms_opt(14, 15, 16)?, String::new());
        time.and_utc().format(&self.0).write_to(&mut text).ok().map(|()| text)
    }

    /// Whether it has no day.
    pub fn is_of_months(&self) -> bool {
        self.example()
            .and_then(|it| self.read(&self.items(), &it))
            .is_some_and(|it| it.starts_with("2026-11-01"))
    }

    /// The length of every date, if they are written as digits alone.
    fn digits(&self) -> Option<usize> {
        self.example().filter(|it| it.bytes().all(|byte| byte.is_ascii_digit())).map(|it| it.len())
    }

    /// Rewrites a time of this pattern in ISO 8601.
    fn read(&self, items: &[Item], text: &str) -> Option<String> {
        let mut parsed = Parsed::new();
        parse(&mut parsed, text.trim(), items.iter()).ok()?;
        if parsed.day().is_none() && parsed.ordinal().is_none() {
            parsed.set_day(1).ok()?;
        }
        let date = parsed.to_naive_date().ok().filter(|it| is_likely_year(it.year()))?;
        let time = if parsed.minute().is_some() { parsed.to_naive_time().ok()? } else { NaiveTime::MIN };
        let zone = String::from_iter(parsed.to_fixed_offset().ok().map(|it| it.to_string()));
        Some(format!("{date}T{time}{zone}"))
    }
}

impl Cells {
    /// These cells with nulls for these codes, or `None` if no cell has one. A number or a date matches however it is
    /// written, and a word whatever its capitals. `known` is as for [`Self::parse`].
    pub fn without_codes(&self, codes: &[NullCode], known: Notation) -> Option<Self> {
        if codes.is_empty() {
            return None;
        }
        let values = Vec::from_iter(codes.iter().map(|code| { Notation::POINT }.read(code.0.as_bytes())));
        let are_codes: Vec<_> = match self.text() {
            Some(text) => {
                let notation = self.notation().or(known);
                let is_code = |cell: &[u8]| {
                    codes.iter().any(|code| cell.trim_ascii().eq_ignore_ascii_case(code.0.as_bytes()))
                        // `false` is read as 0, but is no way to write that code.
                        || cell.iter().any(u8::is_ascii_digit)
                            && matches!({ notation }.read(cell), it @ (Value::Number(_) | Value::Time(_)) if values.contains(&it))
                };
                text.iter().map(|cell| cell.is_some_and(is_code)).collect()
            }
            None => {
                let kind = self.typed().map(|it| it.data_type()).filter(|&it| *it != DataType::Boolean)?;
                let wanted = values.iter().filter_map(|value| match *value {
                    Value::Number(code) if *kind == DataType::Float32 => Some(f64::from(code as f32)),
                    Value::Number(code) if !kind.is_temporal() => Some(code),
                    Value::Time(code) if kind.is_temporal() => Some(code),
                    _ => None,
                });
                let wanted = Vec::from_iter(wanted);
                self.numbers(known).ok()?.iter().map(|number| wanted.contains(number)).collect()
            }
        };
        are_codes.contains(&true).then(|| {
            let mut cells = self.clone();
            cells.blank(&are_codes);
            cells
        })
    }

    /// These cells with the dates of this pattern in ISO 8601, or `None` if no cell is one.
    pub(super) fn with_dates_of(&self, pattern: &DatePattern) -> Option<Self> {
        let (items, digits) = (pattern.items(), pattern.digits());
        let text = match self {
            // `20260131` is a date whether or not its file gives it a type.
            Self::Typed(cells) if digits.is_some() && cells.data_type().is_numeric() => {
                let numbers = self.numbers(Notation::default()).ok()?;
                let written = numbers.iter().map(|it| (!it.is_nan()).then(|| it.to_string()));
                StringArray::from_iter(written).into()
            }
            _ => self.text()?,
        };
        let date = |cell: Option<&[u8]>| {
            let cell = str::from_utf8(cell?).ok()?.trim();
            let cell = if digits.is_some() { cell.strip_suffix(".0").unwrap_or(cell) } else { cell };
            digits.is_none_or(|digits| cell.len() == digits).then(|| pattern.read(&items, cell))?
        };
        let dates = Vec::from_iter(text.iter().map(date));
        dates.iter().any(Option::is_some).then_some(())?;
        let cells = dates.iter().zip(&text).map(|(date, cell)| date.as_deref().map(str::as_bytes).or(cell));
        let cells = BinaryArray::from_iter(cells);
        Some(match *self {
            Self::Typed(_) => Self::Typed(Arc::new(cells)),
            Self::Text(_, notation) => Self::Text(cells, notation),
            Self::Strings(_, notation) => Self::Strings(cells, notation),
            Self::Folder(_, notation) => Self::Folder(cells, notation),
        })
    }
}
