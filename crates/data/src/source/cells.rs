//! What a column's cells mean: labels, numbers or categories.

use std::ops::Range;

use arrow_array::{
    Array, ArrayRef, BinaryArray, BooleanArray,
    cast::AsArray,
    types::{ArrowPrimitiveType, Float32Type, Float64Type, Int32Type, Int64Type},
};
use arrow_cast::{cast, display::array_value_to_string};
use arrow_schema::{DataType, TimeUnit};
use arrow_select::nullif::nullif;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    dates::seconds,
    notation::{Notation, Value, unless_null},
};

/// How writers of Parquet spell null in a folder's name, if not as Hive does.
const NULL_FOLDERS: [&[u8]; 6] = [b"", b"NULL", b"null", b"NaN", b"nan", b"\\N"];

/// Those in which a customer's dates lie. Writers use others, such as 1900 and 9999, for "never".
pub(crate) const YEARS: Range<f64> = 1901.0..2100.0;

/// The position within its batch of the first cell that is not of the kind asked for.
pub(crate) struct Misfit(pub usize);

/// One column of a batch.
#[derive(Clone)]
pub(crate) enum Cells {
    /// From Parquet, where the column has a type.
    Typed(ArrayRef),
    /// From CSV, where only the cells can say.
    Text(BinaryArray, Notation),
    /// Parquet's strings, if the description says how their numbers or dates are written.
    Strings(BinaryArray, Notation),
    /// From a folder's name in a Parquet table. It has no type, but as a category it is taken as it is written.
    Folder(BinaryArray, Notation),
}

/// A column of a batch, as numbers.
pub(crate) struct Numbers {
    /// Nulls are NaN, booleans are 0 and 1, and times are seconds, whatever unit the file uses.
    pub values: Vec<f64>,
    /// Which are dates, times or durations. It is empty if none is.
    times: Vec<bool>,
    /// The positions of the cells that still have two meanings. Their values are NaN.
    pub ambiguous: Vec<usize>,
    /// What was known before, with what these cells have shown.
    pub notation: Notation,
}

impl Numbers {
    pub fn is_time(&self, at: usize) -> bool {
        self.times.get(at) == Some(&true)
    }

    pub fn first_time(&self) -> Option<usize> {
        self.times.iter().position(|&is_time| is_time)
    }

    /// Those that could be dates which were written as bare numbers, with their positions.
    /// A small number that is no year, or one of nines alone, is a code such as "never".
    pub fn bare(&self) -> impl Iterator<Item = (usize, f64)> {
        let is_code = |size: f64| {
            size < 10_000.0 && !YEARS.contains(&size)
                || (5..16).any(|digits| size == 10_u64.pow(digits) as f64 - 1.0)
        };
        let is_bare = move |&(at, number): &(usize, f64)| {
            number.is_finite() && !is_code(number.abs()) && !self.is_time(at)
        };
        self.values.iter().copied().enumerate().filter(is_bare)
    }

    fn parse(cells: &BinaryArray, notation: Notation) -> Result<Self, Misfit> {
        let values = vec![f64::NAN; cells.len()];
        let mut numbers = Self { values, times: Vec::new(), ambiguous: Vec::new(), notation };
        for (at, cell) in cells.iter().enumerate() {
            numbers.set(at, cell.unwrap_or_default())?;
        }
        // A later cell may have settled them.
        for at in std::mem::take(&mut numbers.ambiguous) {
            numbers.set(at, cells.value(at))?;
        }
        Ok(numbers)
    }

    #[inline]
    fn set(&mut self, at: usize, cell: &[u8]) -> Result<(), Misfit> {
        match self.notation.read(cell) {
            Value::Null => {}
            Value::Number(number) => self.values[at] = number,
            Value::Time(seconds) => {
                self.times.resize(self.values.len(), false);
                (self.values[at], self.times[at]) = (seconds, true);
            }
            Value::Ambiguous => self.ambiguous.push(at),
            Value::Word => return Err(Misfit(at)),
        }
        Ok(())
    }
}

impl Cells {
    pub(super) fn supports(kind: &DataType) -> bool {
        let time = kind.is_temporal() && !matches!(kind, DataType::Interval(_));
        kind.is_numeric() || time || is_string(kind) || matches!(kind, DataType::Boolean | DataType::Null)
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Text(cells, _) | Self::Strings(cells, _) | Self::Folder(cells, _) => cells.len(),
            Self::Typed(cells) => cells.len(),
        }
    }

    pub fn slice(&self, start: usize, len: usize) -> Self {
        match self {
            Self::Typed(cells) => Self::Typed(cells.slice(start, len)),
            Self::Text(cells, notation) => Self::Text(cells.slice(start, len), *notation),
            Self::Strings(cells, notation) => Self::Strings(cells.slice(start, len), *notation),
            Self::Folder(cells, notation) => Self::Folder(cells.slice(start, len), *notation),
        }
    }

    pub(super) fn is_null(&self, at: usize) -> bool {
        match self {
            Self::Text(cells, _) => unless_null(cells.value(at)).is_none(),
            Self::Folder(cells, _) => NULL_FOLDERS.contains(&cells.value(at).trim_ascii()),
            Self::Strings(cells, _) => cells.is_null(at) || matches!(self.value(at).trim(), "" | "NaN"),
            Self::Typed(cells) => cells.is_null(at) || matches!(self.value(at).trim(), "" | "NaN"),
        }
    }

    pub(super) fn blank(&mut self, chosen: &[bool]) {
        match self {
            Self::Typed(cells) => {
                *cells =
                    nullif(cells, &BooleanArray::from(chosen.to_vec())).expect("each row is chosen or not");
            }
            Self::Text(cells, _) | Self::Strings(cells, _) | Self::Folder(cells, _) => {
                let cell = |(at, &is_chosen)| if is_chosen { &[][..] } else { cells.value(at) };
                *cells = BinaryArray::from_iter_values(chosen.iter().enumerate().map(cell));
            }
        }
    }

    pub fn has_three_decimals(&self) -> bool {
        use DataType::{Decimal32, Decimal64, Decimal128};
        self.typed()
            .is_some_and(|it| matches!(it.data_type(), Decimal32(_, 3) | Decimal64(_, 3) | Decimal128(_, 3)))
    }

    pub fn are_durations(&self) -> bool {
        matches!(self, Self::Typed(cells) if matches!(cells.data_type(), DataType::Duration(_)))
    }

    /// Whether their type says that they are dates, times or durations, and so gives them a unit.
    pub fn are_temporal(&self) -> bool {
        matches!(self, Self::Typed(cells) if cells.data_type().is_temporal())
    }

    /// What their file says of how they are written.
    pub fn notation(&self) -> Notation {
        match self {
            Self::Text(_, notation) | Self::Strings(_, notation) | Self::Folder(_, notation) => *notation,
            Self::Typed(_) => Notation::default(),
        }
    }

    /// These cells with the notation that their description states, if their own reader could not know that.
    #[must_use]
    pub(super) fn written_in(self, stated: Notation) -> Self {
        match self {
            _ if stated == Notation::default() => self,
            Self::Typed(ref cells) => strings(cells).map_or(self, |strings| Self::Strings(strings, stated)),
            // Programs write a folder's name with a point in every locale.
            Self::Folder(cells, own) => Self::Folder(cells, Notation { order: stated.order, ..own }),
            Self::Text(cells, own) => Self::Text(cells, Notation { order: stated.order, ..own }),
            Self::Strings(..) => self,
        }
    }

    /// These cells, in which a small number [may be a date](Notation::may_count_days).
    #[must_use]
    pub fn maybe_in_days(&self) -> Self {
        let notation = Notation { may_count_days: true, ..self.notation() };
        match (self, self.text()) {
            (Self::Text(..), Some(text)) => Self::Text(text, notation),
            (_, Some(text)) => Self::Strings(text, notation),
            (_, None) => self.clone(),
        }
    }

    /// The cells with Parquet's type, if they have one.
    pub fn typed(&self) -> Option<&dyn Array> {
        match self {
            Self::Typed(cells) => Some(cells),
            Self::Strings(cells, _) => Some(cells),
            Self::Text(..) | Self::Folder(..) => None,
        }
    }

    /// `known` is what other cells of the column have shown.
    pub fn parse(&self, known: Notation) -> Result<Numbers, Misfit> {
        let values = match (self.text(), self) {
            (Some(text), _) => return Numbers::parse(&text, self.notation().or(known)),
            (None, Self::Typed(cells)) => cast_numbers(cells),
            (None, _) => None,
        };
        let values = values.ok_or(Misfit(0))?;
        let times =
            if self.are_temporal() { values.iter().map(|it| !it.is_nan()).collect() } else { Vec::new() };
        Ok(Numbers { values, times, ambiguous: Vec::new(), notation: known })
    }

    /// Their [values](Numbers::values), if each has just one.
    pub fn numbers(&self, known: Notation) -> Result<Vec<f64>, Misfit> {
        let Numbers { values, ambiguous, .. } = self.parse(known)?;
        ambiguous.first().map_or(Ok(values), |&at| Err(Misfit(at)))
    }

    /// The names of the categories at some positions. CSV cannot tell padding or `NA` from a name, and Parquet can.
    pub fn for_each_name(
        &self,
        positions: impl Iterator<Item = usize>,
        mut visit: impl FnMut(Option<&[u8]>),
    ) {
        let Some(text) = self.text() else { return };
        for at in positions {
            visit(match self {
                Self::Text(..) => unless_null(text.value(at)),
                Self::Folder(..) => (!self.is_null(at)).then(|| text.value(at)),
                Self::Typed(_) | Self::Strings(..) => {
                    text.is_valid(at).then(|| text.value(at)).filter(|name| !name.is_empty())
                }
            });
        }
    }

    /// Keys that put numbers in order, and bring equal categories together, and nulls too.
    pub(super) fn sort_keys(&self) -> Vec<u64> {
        let ordered = |number: f64| if number < 0.0 { !number.to_bits() } else { number.to_bits() | 1 << 63 };
        match self.numbers(Notation::default()) {
            Ok(numbers) => numbers.into_iter().map(ordered).collect(),
            Err(_) => self.text().iter().flatten().map(|cell| xxh3_64(cell.unwrap_or_default())).collect(),
        }
    }

    /// One cell, as people write it.
    pub fn value(&self, at: usize) -> String {
        match self {
            Self::Text(cells, _) | Self::Folder(cells, _) => {
                String::from_utf8_lossy(cells.value(at).trim_ascii()).into()
            }
            Self::Strings(cells, _) => String::from_utf8_lossy(cells.value(at)).into(),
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
        let numbers = self.numbers(Notation::default())?;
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
            Self::Text(cells, _) | Self::Strings(cells, _) | Self::Folder(cells, _) => Some(cells.clone()),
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

fn widen<T: ArrowPrimitiveType>(cells: &ArrayRef, convert: impl Fn(T::Native) -> f64) -> Option<Vec<f64>> {
    let mut numbers: Vec<f64> =
        cells.as_primitive_opt::<T>()?.values().iter().map(|&it| convert(it)).collect();
    if let Some(nulls) = cells.nulls() {
        (!nulls.inner()).set_indices().for_each(|position| numbers[position] = f64::NAN);
    }
    Some(numbers)
}
