//! What a column's cells mean: labels, numbers or categories.

use std::sync::LazyLock;

use arrow_array::{
    Array, ArrayRef, BinaryArray,
    cast::AsArray,
    timezone::Tz,
    types::{ArrowPrimitiveType, Float32Type, Float64Type, Int32Type, Int64Type},
};
use arrow_cast::{cast, display::array_value_to_string, parse::string_to_datetime};
use arrow_schema::{DataType, TimeUnit};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// How CSV writers spell null.
const NULLS: [&[u8]; 9] = [b"", b"NA", b"N/A", b"#N/A", b"NULL", b"null", b"NaN", b"nan", b"\\N"];
/// How writers of Parquet spell null in a folder's name, if not as Hive does.
const NULL_FOLDERS: [&[u8]; 6] = [b"", b"NULL", b"null", b"NaN", b"nan", b"\\N"];
/// These too stand for a null among numbers, in upper or lower case. Among categories they are names
/// like any other, since "none" may well mean something else than an empty cell does.
const NO_NUMBER: [&str; 16] = [
    "na", "n/a", "n.a.", "#n/a", "#na", "<na>", "nat", "null", "(null)", "none", "nil", "missing", "unknown",
    "?", "-", ".",
];

/// The hash of a string, so that a category costs eight bytes however long its name is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Category(pub(super) u64);

impl Category {
    pub fn named(name: &[u8]) -> Self {
        Self(xxh3_64(name))
    }

    /// As CSV is read: without padding, and `None` for a spelling of null.
    pub fn tidied(name: &[u8]) -> Option<Self> {
        unless_null(name).map(Self::named)
    }
}

/// The position within its batch of the first cell that is not of the kind asked for.
pub(crate) struct Misfit(pub usize);

/// One column of a batch.
pub(crate) enum Cells {
    /// From Parquet, where the column's type says whether it holds numbers.
    Typed(ArrayRef),
    /// From CSV, where only the cells can say.
    Text(BinaryArray, DecimalMark),
    /// From a folder's name in a Parquet table. It has no type, but as a category it is taken as it is written.
    Folder(BinaryArray),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
pub(crate) enum DecimalMark {
    #[default]
    #[serde(rename = ".")]
    Point,
    #[serde(rename = ",")]
    Comma,
}

impl Cells {
    pub(super) fn supports(kind: &DataType) -> bool {
        let time = kind.is_temporal() && !matches!(kind, DataType::Interval(_));
        kind.is_numeric() || time || is_string(kind) || matches!(kind, DataType::Boolean | DataType::Null)
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Text(cells, _) | Self::Folder(cells) => cells.len(),
            Self::Typed(cells) => cells.len(),
        }
    }

    pub fn slice(&self, start: usize, len: usize) -> Self {
        match self {
            Self::Typed(cells) => Self::Typed(cells.slice(start, len)),
            Self::Text(cells, mark) => Self::Text(cells.slice(start, len), *mark),
            Self::Folder(cells) => Self::Folder(cells.slice(start, len)),
        }
    }

    pub(super) fn is_null(&self, at: usize) -> bool {
        match self {
            Self::Text(cells, _) => unless_null(cells.value(at)).is_none(),
            Self::Folder(cells) => NULL_FOLDERS.contains(&cells.value(at).trim_ascii()),
            Self::Typed(cells) => cells.is_null(at) || matches!(self.value(at).trim(), "" | "NaN"),
        }
    }

    pub fn are_durations(&self) -> bool {
        matches!(self, Self::Typed(cells) if matches!(cells.data_type(), DataType::Duration(_)))
    }

    /// Whether their type says that they are dates, times or durations, and so gives them a unit.
    pub fn are_temporal(&self) -> bool {
        matches!(self, Self::Typed(cells) if cells.data_type().is_temporal())
    }

    /// Whether a cell that reads as a number is a date, a time or a duration.
    pub fn is_time(&self, at: usize) -> bool {
        match self {
            Self::Text(cells, _) | Self::Folder(cells) => {
                matches!(cells.value(at).trim_ascii(), [b'0'..=b'9', _, _, _, b'-', _, _, b'-', ..])
            }
            Self::Typed(cells) => self.are_temporal() && cells.is_valid(at),
        }
    }

    pub fn first_time(&self) -> Option<usize> {
        let may_have = !matches!(self, Self::Typed(_)) || self.are_temporal();
        may_have.then(|| (0..self.len()).find(|&at| self.is_time(at)))?
    }

    /// Those of its [`Self::numbers`] that could be dates which were written as bare numbers, with their positions.
    /// A small number, or one of nines alone, is a code such as "never".
    pub fn bare(&self, numbers: &[f64]) -> impl Iterator<Item = (usize, f64)> {
        let is_code =
            |size: f64| size < 10_000.0 || (5..16).any(|digits| size == 10_u64.pow(digits) as f64 - 1.0);
        let is_bare = move |&(at, number): &(usize, f64)| {
            number.is_finite() && !is_code(number.abs()) && !self.is_time(at)
        };
        numbers.iter().copied().enumerate().filter(is_bare)
    }

    pub fn mark(&self) -> DecimalMark {
        if let Self::Text(_, mark) = self { *mark } else { DecimalMark::Point }
    }

    /// Nulls are NaN, booleans are 0 and 1, and times are seconds, whatever unit the file uses.
    pub fn numbers(&self) -> Result<Vec<f64>, Misfit> {
        match self {
            Self::Text(cells, _) | Self::Folder(cells) => parse_numbers(cells, self.mark()),
            Self::Typed(cells) => match strings(cells) {
                None => cast_numbers(cells).ok_or(Misfit(0)),
                Some(strings) => match strings.iter().position(|cell| !cell.unwrap_or_default().is_empty()) {
                    None => Ok(vec![f64::NAN; cells.len()]),
                    Some(position) => Err(Misfit(position)),
                },
            },
        }
    }

    /// The categories at some positions. An empty string counts as null.
    pub fn categories(&self, at: impl Iterator<Item = usize>) -> Result<Vec<Option<Category>>, Misfit> {
        match self {
            Self::Text(cells, _) => Ok(at.map(|at| Category::tidied(cells.value(at))).collect()),
            Self::Folder(cells) => {
                Ok(at.map(|at| (!self.is_null(at)).then(|| Category::named(cells.value(at)))).collect())
            }
            Self::Typed(cells) => match strings(cells) {
                Some(cells) => {
                    let name =
                        |at| cells.is_valid(at).then(|| cells.value(at)).filter(|name| !name.is_empty());
                    Ok(at.map(|at| name(at).map(Category::named)).collect())
                }
                None => match self.numbers()?.iter().position(|number| !number.is_nan()) {
                    None => Ok(at.map(|_| None).collect()),
                    Some(position) => Err(Misfit(position)),
                },
            },
        }
    }

    /// Keys that put numbers in order, and bring equal categories together, and nulls too.
    pub(super) fn sort_keys(&self) -> Vec<u64> {
        let ordered = |number: f64| if number < 0.0 { !number.to_bits() } else { number.to_bits() | 1 << 63 };
        match self.numbers() {
            Ok(numbers) => numbers.into_iter().map(ordered).collect(),
            Err(_) => self.text().iter().flatten().map(|cell| xxh3_64(cell.unwrap_or_default())).collect(),
        }
    }

    /// One cell, as people write it.
    pub fn value(&self, at: usize) -> String {
        match self {
            Self::Text(cells, _) | Self::Folder(cells) => {
                String::from_utf8_lossy(cells.value(at).trim_ascii()).into()
            }
            Self::Typed(cells) => match strings(&cells.slice(at, 1)) {
                Some(string) => String::from_utf8_lossy(string.value(0)).into(),
                // A time in a named zone cannot be printed, but its seconds since 1970 can.
                None => array_value_to_string(cells, at).unwrap_or_else(|_| {
                    cast_numbers(cells).map(|all| all[at].to_string()).unwrap_or_default()
                }),
            },
        }
    }

    pub fn labels(&self) -> Result<Vec<Option<bool>>, Misfit> {
        let numbers = self.text().map_or_else(|| self.numbers(), |text| parse_numbers(&text, self.mark()))?;
        let label = |(position, number): (usize, f64)| match number {
            0.0 => Ok(Some(false)),
            1.0 => Ok(Some(true)),
            _ if number.is_nan() => Ok(None),
            _ => Err(Misfit(position)),
        };
        numbers.into_iter().enumerate().map(label).collect()
    }

    pub fn text(&self) -> Option<BinaryArray> {
        match self {
            Self::Text(cells, _) | Self::Folder(cells) => Some(cells.clone()),
            Self::Typed(cells) => strings(cells),
        }
    }
}

pub(super) fn is_string(kind: &DataType) -> bool {
    matches!(kind, DataType::Utf8 | DataType::Binary | DataType::FixedSizeBinary(_))
}

fn strings(cells: &ArrayRef) -> Option<BinaryArray> {
    let cells = is_string(cells.data_type()).then(|| cast(cells, &DataType::Binary))?.ok()?;
    cells.as_binary_opt().cloned()
}

fn cast_numbers(cells: &ArrayRef) -> Option<Vec<f64>> {
    let per_second = |unit: &TimeUnit| match unit {
        TimeUnit::Second => 1.0,
        TimeUnit::Millisecond => 1e3,
        TimeUnit::Microsecond => 1e6,
        TimeUnit::Nanosecond => 1e9,
    };
    let of_ticks =
        |seconds: &dyn Fn(i64) -> f64| widen::<Int64Type>(&cast(cells, &DataType::Int64).ok()?, seconds);
    match cells.data_type() {
        // Nearly all cells are of these types, and Arrow's cast would go through them one at a time.
        DataType::Float32 => widen::<Float32Type>(cells, f64::from),
        DataType::Int32 => widen::<Int32Type>(cells, f64::from),
        DataType::Int64 => widen::<Int64Type>(cells, |number| number as f64),
        DataType::Date32 => of_ticks(&|days| days as f64 * 86_400.0),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => {
            of_ticks(&|ticks| seconds(ticks.div_euclid(1000), ticks.rem_euclid(1000) as u32))
        }
        DataType::Timestamp(unit, _)
        | DataType::Time32(unit)
        | DataType::Time64(unit)
        | DataType::Duration(unit) => of_ticks(&|ticks| ticks as f64 / per_second(unit)),
        _ => widen::<Float64Type>(&cast(cells, &DataType::Float64).ok()?, |number| number),
    }
}

/// A time must come to the very same number in every unit and as text, and today's nanoseconds do not fit an `f64`.
fn seconds(micros: i64, nanos: u32) -> f64 {
    micros as f64 / 1e6 + f64::from(nanos) / 1e9
}

fn widen<T: ArrowPrimitiveType>(cells: &ArrayRef, convert: impl Fn(T::Native) -> f64) -> Option<Vec<f64>> {
    let mut numbers: Vec<f64> =
        cells.as_primitive_opt::<T>()?.values().iter().map(|&it| convert(it)).collect();
    if let Some(nulls) = cells.nulls() {
        (!nulls.inner()).set_indices().for_each(|position| numbers[position] = f64::NAN);
    }
    Some(numbers)
}

impl DecimalMark {
    pub(super) fn other(self) -> Self {
        if self == Self::Point { Self::Comma } else { Self::Point }
    }

    /// Also reads thousands, as in `1,234.5` or `1.234,5`, but only in groups of three. So a number with the
    /// wrong decimal mark is seldom a number at all, and its column draws a warning.
    pub(super) fn parse(self, text: &str) -> Option<f64> {
        let (mark, other) = if self == Self::Point { ('.', ',') } else { (',', '.') };
        if (self == Self::Point || !text.contains(other))
            && let Ok(number) = text.parse()
        {
            return Some(number);
        }
        // A spreadsheet writes a number as it shows it.
        let (sign, text) = match text.split_at_checked(1) {
            Some((sign @ ("-" | "+"), rest)) if rest.starts_with(['$', '€', '£']) => (sign, rest),
            _ => ("", text),
        };
        let text = text.trim_matches(['$', '€', '£', '%', ' ', '\u{a0}']);
        let (whole, fraction) = text.split_once(mark).unwrap_or((text, ""));
        let (separators, digits) =
            ([other, ' ', '\u{a0}', '\u{202f}', '\''], whole.trim_start_matches(['-', '+']));
        let mut groups = digits.split(separators);
        let leads =
            groups.next().is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'));
        let is_grouped = leads && groups.all(|group| group.len() == 3);
        (is_grouped || !digits.contains(separators))
            .then(|| format!("{sign}{}.{fraction}", whole.replace(separators, "")).parse().ok())?
    }
}

fn unless_null(cell: &[u8]) -> Option<&[u8]> {
    Some(cell.trim_ascii()).filter(|cell| !NULLS.contains(cell))
}

/// `None` for a cell that stands for a null among numbers.
pub(super) fn is_number(cell: &[u8], mark: DecimalMark) -> Option<bool> {
    match parse_number(unless_null(cell)?, mark) {
        Some(number) if number.is_nan() => None,
        number => Some(number.is_some()),
    }
}

fn parse_numbers(cells: &BinaryArray, mark: DecimalMark) -> Result<Vec<f64>, Misfit> {
    let number = |cell: Option<&[u8]>| {
        cell.and_then(unless_null).map_or(Some(f64::NAN), |cell| parse_number(cell, mark))
    };
    cells.iter().enumerate().map(|(position, cell)| number(cell).ok_or(Misfit(position))).collect()
}

pub(super) fn parse_number(cell: &[u8], mark: DecimalMark) -> Option<f64> {
    static UTC: LazyLock<Option<Tz>> = LazyLock::new(|| "+00:00".parse().ok());
    match str::from_utf8(cell).ok()? {
        "true" | "True" | "TRUE" => Some(1.0),
        "false" | "False" | "FALSE" => Some(0.0),
        text => mark.parse(text).or_else(|| {
            if NO_NUMBER.iter().any(|spelling| spelling.eq_ignore_ascii_case(text)) {
                return Some(f64::NAN);
            }
            let time = string_to_datetime(UTC.as_ref()?, text).ok()?;
            Some(seconds(time.timestamp_micros(), time.timestamp_subsec_nanos() % 1000))
        }),
    }
}
