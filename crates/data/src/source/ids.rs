//! Reading the column of IDs.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use arrow_array::{
    Array, ArrayRef, BinaryArray, StringArray,
    builder::{BinaryBuilder, StringBuilder},
    cast::AsArray,
    types::{ArrowPrimitiveType, Int64Type, UInt64Type},
};
use arrow_cast::cast;
use arrow_schema::DataType::{self, Decimal32, Decimal64, Decimal128, Decimal256};
use charter::{CustomerId, CustomerKey, InvalidId, hash_each};
use rayon::prelude::*;

use super::{
    Cells,
    dated::{Periods, row_key, row_keys},
    id_form::{
        Decimals, IdForm, Rounded, capitals_of, has_lost_digits, is_name, name_before_number, says_total,
    },
};
use crate::Problem;

/// Fewer rows than this are not worth another thread's while.
pub(crate) const ROWS_PER_TASK: usize = 1_024;

/// A batch's IDs. Each is taken exactly as it is written, with any spaces or leading zeros, unless an [`IdForm`] says otherwise.
pub(crate) struct Ids {
    /// A dated table's integers are written out only if that is asked for, which it seldom is.
    pub text: LazyLock<StringArray, Box<dyn FnOnce() -> StringArray + Send>>,
    /// The column itself, if the file holds integers there.
    pub(super) integers: Option<ArrayRef>,
    /// The customers' keys or, in a dated table, [the rows' own](row_key).
    pub keys: Vec<CustomerKey>,
    /// The position of the first that was written like `42.0`, and that the form has made into `420`.
    pub first_dotted: Option<usize>,
    /// For each count of decimals, the position of the first ID that was written with it.
    pub decimals: BTreeMap<Decimals, usize>,
}

impl Ids {
    /// Only a dated table has `periods`.
    pub(super) fn read(
        column: &str,
        (cells, periods): (&Cells, &Periods),
        form: &IdForm,
        first_row: u64,
    ) -> Result<Self, Problem> {
        if let Cells::Typed(typed) = cells
            && periods.get(0).is_some()
            && *form == IdForm::default()
            && let Some(ids) =
                Self::dated::<Int64Type>(typed, periods).or_else(|| Self::dated::<UInt64Type>(typed, periods))
        {
            return Ok(ids);
        }
        let bad =
            |at: usize, cause| Problem::BadId { column: column.into(), row: first_row + at as u64, cause };
        let bytes = as_text(column, cells, form, first_row)?;
        let mut text = StringArray::try_from_binary(bytes.clone()).map_err(|_| {
            let at = bytes.iter().position(|cell| str::from_utf8(cell.unwrap_or_default()).is_err());
            bad(at.unwrap_or_default(), InvalidId::NotText)
        })?;
        let ids = || text.iter().map(Option::unwrap_or_default);
        let rounded = |at: usize| Problem::RoundedId { column: column.into(), row: first_row + at as u64 };
        if let Some(at) = ids().position(has_lost_digits) {
            return Err(rounded(at));
        }
        let is_like_others = |word: &str| {
            let mut names = ids().filter_map(|id| name_before_number(id.as_bytes()));
            names.any(|name| capitals_of(name) & capitals_of(word.as_bytes()) != 0)
        };
        // The reader of CSV has left such rows out already.
        if matches!(cells, Cells::Typed(typed) if !typed.data_type().is_integer())
            && !ids().any(|id| is_name(id.as_bytes()) && !says_total(id.as_bytes()))
            && let Some(at) = ids().skip(1).position(|id| says_total(id.as_bytes()) && !is_like_others(id))
        {
            return Err(Problem::Totals { row: first_row + 1 + at as u64 });
        }
        let mut is_rewritten = false;
        let (mut first_dotted, mut decimals) = (None, BTreeMap::new());
        if *form != IdForm::default() {
            let (mut formed, mut id) = (StringBuilder::new(), String::new());
            for (at, written) in ids().enumerate() {
                form.apply(written, &mut id).map_err(|Rounded| rounded(at))?;
                first_dotted = first_dotted.or(form.confuses(written).then_some(at));
                if let Some(its) = form.decimals(written) {
                    decimals.entry(its).or_insert(at);
                }
                is_rewritten |= id != written;
                formed.append_value(&id);
            }
            text = formed.finish();
        }
        for (at, cell) in text.iter().enumerate() {
            CustomerId::check(cell.unwrap_or_default()).map_err(|cause| bad(at, cause))?;
        }
        let integers = match cells {
            Cells::Typed(typed) if typed.data_type().is_integer() && !is_rewritten => Some(typed.clone()),
            _ => None,
        };
        // A row's key costs too little to share out.
        let of_row = |at: usize| Some(row_key(text.value(at).as_bytes(), periods.get(at)?));
        let keys = (0..text.len()).map(of_row).collect::<Option<_>>().unwrap_or_else(|| keys_of(&text));
        Ok(Self { keys, text: LazyLock::new(Box::new(|| text)), integers, first_dotted, decimals })
    }

    /// What [`Self::read`] gives for a dated table's integers, each of which is a sound ID. `None` for any other cells.
    fn dated<T: ArrowPrimitiveType<Native: itoa::Integer>>(
        cells: &ArrayRef,
        periods: &Periods,
    ) -> Option<Self> {
        let numbers = cells.as_primitive_opt::<T>().filter(|it| it.null_count() == 0)?.values();
        let (keys, integers) = (row_keys(numbers, periods), cells.clone());
        let text =
            move || cast(&integers, &DataType::Utf8).expect("integers can be written").as_string().clone();
        let text = LazyLock::new(Box::new(text) as _);
        Some(Self {
            keys,
            text,
            integers: Some(cells.clone()),
            first_dotted: None,
            decimals: BTreeMap::new(),
        })
    }

    pub fn of(customers: impl Iterator<Item = CustomerId>) -> Self {
        let (text, keys): (Vec<_>, _) = customers.map(|it| (it.to_string(), it.key())).unzip();
        let text = LazyLock::new(Box::new(|| text.into()) as _);
        Self { text, integers: None, keys, first_dotted: None, decimals: BTreeMap::new() }
    }

    pub fn are_integers(&self) -> bool {
        self.integers.is_some()
    }

    /// For another file about the same customers.
    pub fn column(&self) -> ArrayRef {
        self.integers.clone().unwrap_or_else(|| Arc::new(self.text.clone()))
    }

    /// Works out the customer's key afresh, which is the only way in a dated table.
    pub fn customers_key(&self, position: usize) -> CustomerKey {
        let mut digits = itoa::Buffer::new();
        let integers = self.integers.as_ref();
        match (
            integers.and_then(|it| it.as_primitive_opt::<Int64Type>()),
            integers.and_then(|it| it.as_primitive_opt::<UInt64Type>()),
        ) {
            (Some(ids), _) => CustomerKey::of(digits.format(ids.value(position))),
            (_, Some(ids)) => CustomerKey::of(digits.format(ids.value(position))),
            _ => CustomerKey::of(self.text.value(position)),
        }
    }

    pub fn customer(&self, position: usize) -> CustomerId {
        self.text.value(position).parse().expect("every cell was checked")
    }
}

fn keys_of(ids: &StringArray) -> Vec<CustomerKey> {
    const HASHED_PER_TASK: usize = 4 * ROWS_PER_TASK;
    let mut keys = vec![CustomerKey([0; _]); ids.len()];
    keys.par_chunks_mut(HASHED_PER_TASK).enumerate().for_each(|(task, keys)| {
        let own = (task * HASHED_PER_TASK..).take(keys.len()).map(|at| [ids.value(at).as_bytes()]);
        let mut keys = keys.iter_mut();
        hash_each(None, own, |hash| keys.next().into_iter().for_each(|key| key.0 = hash));
    });
    keys
}

/// Parquet keeps a UUID as 16 bytes. Everyone else knows it by its usual text, in lower case.
pub(super) fn uuids_as_text(cells: &Cells) -> Cells {
    let written = |uuid: &[u8]| {
        let groups =
            [0..4, 4..6, 6..8, 8..10, 10..16].map(|at| hex::encode(uuid.get(at).unwrap_or_default()));
        groups.join("-")
    };
    Cells::Typed(Arc::new(StringArray::from_iter(Vec::from_iter(
        cells.text().iter().flatten().map(|it| it.map(written)),
    ))))
}

/// Whole numbers are written in decimal. Floats are refused, because they may already have lost digits.
fn as_text(column: &str, cells: &Cells, form: &IdForm, first_row: u64) -> Result<BinaryArray, Problem> {
    let cells = match cells {
        Cells::Text(text, _) | Cells::Strings(text, _) | Cells::Folder(text, _) => return Ok(text.clone()),
        Cells::Typed(typed) => match cells.text() {
            Some(text) => return Ok(text),
            None => typed,
        },
    };
    if let Some(text) = digits_of::<Int64Type>(cells).or_else(|| digits_of::<UInt64Type>(cells)) {
        return Ok(text);
    }
    let kind = cells.data_type();
    let scale = match *kind {
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => {
            Some(scale)
        }
        _ => None,
    };
    match cast(cells, &DataType::Utf8) {
        Ok(text) if kind.is_integer() || scale == Some(0) => Ok(text.as_string::<i32>().clone().into()),
        // Oracle's NUMBER has 10 or 18 decimals in Parquet. With three, a form that removes points may mean thousands.
        Ok(text) if scale.is_some_and(|scale| scale > 3 || !form.may_confuse()) => {
            let whole = |(at, id): (usize, Option<&'_ str>)| {
                let (whole, fraction) = id.map_or(("", ""), |id| id.split_once('.').unwrap_or((id, "")));
                let refusal = || Problem::FractionalId { column: column.into(), row: first_row + at as u64 };
                fraction
                    .bytes()
                    .all(|digit| digit == b'0')
                    .then(|| Some(whole.to_owned()))
                    .ok_or_else(refusal)
            };
            text.as_string::<i32>().iter().enumerate().map(whole).collect()
        }
        _ => Err(Problem::Unsupported {
            column: column.into(),
            found: kind.to_string(),
            wanted: "integers or strings",
        }),
    }
}

/// What Arrow's cast gives for the usual types of IDs, in far less time.
fn digits_of<T: ArrowPrimitiveType<Native: itoa::Integer>>(cells: &ArrayRef) -> Option<BinaryArray> {
    let (numbers, mut digits) = (cells.as_primitive_opt::<T>()?, itoa::Buffer::new());
    let mut text = BinaryBuilder::with_capacity(numbers.len(), 12 * numbers.len());
    numbers.iter().for_each(|number| text.append_option(number.map(|it| digits.format(it))));
    Some(text.finish())
}
