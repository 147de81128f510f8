//! The input tensors: customer IDs, as integers or as strings, and optionally application IDs, products and fields.

use std::sync::Arc;

use charter::{CustomerId, PRODUCT};
use cluster::config::Permission;

use super::Failure;
use crate::{
    application::{Applications, Details},
    edge::request::{self, Permissions, Rejection},
    limits::{MAX_BATCH_CUSTOMERS, MAX_SENT_FIELDS},
};

pub const NAME: &str = "customer_id";
pub const APPLICATION_ID: &str = "application_id";
pub const CUTOFF: &str = "cutoff";

#[derive(Clone, Copy)]
pub enum Datatype {
    Uint64,
    Int64,
    Bytes,
}

/// What the tensor says that it holds.
pub struct Input {
    pub datatype: Datatype,
    rows: usize,
}

/// A request's tensors, by what they hold.
pub struct Sorted<'a, T> {
    pub customers: &'a T,
    pub application_ids: Option<&'a T>,
    pub products: Option<&'a T>,
    /// One for each application field that is sent, and for the cut-offs.
    pub fields: Vec<&'a T>,
}

/// Sorts a call's input tensors by what they hold. `describe` gives a tensor's name and datatype.
pub fn sort<T>(inputs: &[T], describe: impl Fn(&T) -> (&str, &str)) -> Result<Sorted<'_, T>, Failure> {
    let name = |input| describe(input).0;
    // A charter with no products may have given that name to a field, whose tensor holds numbers.
    let is_products = |input: &&T| describe(input) == (PRODUCT, "BYTES");
    let named = |wanted: &str| inputs.iter().find(|&input| name(input) == wanted);
    let fields: Vec<_> = inputs
        .iter()
        .filter(|&input| ![NAME, APPLICATION_ID].contains(&name(input)) && !is_products(&input))
        .collect();
    let repeats = |at: usize| inputs[..at].iter().any(|earlier| name(earlier) == name(&inputs[at]));
    match named(NAME) {
        Some(customers) if fields.len() <= MAX_SENT_FIELDS + 1 && !(0..inputs.len()).any(repeats) => {
            Ok(Sorted {
                customers,
                application_ids: named(APPLICATION_ID),
                products: inputs.iter().find(is_products),
                fields,
            })
        }
        _ => Err(Failure::malformed(format!(
            "send one input called `{NAME}`, and at most one for `{APPLICATION_ID}`, for `{PRODUCT}`, for `{CUTOFF}` and for each application field"
        ))),
    }
}

/// Reads one number of a raw tensor.
type Decoder = fn(&[u8]) -> Option<f64>;

/// Gives each application a field from a tensor of this name and datatype, whose numbers are `listed` or
/// `raw`. NaN stands for a field that is left out, and `None` for an element that is not a number.
pub fn add_field(
    applications: &mut Applications,
    (name, datatype): (&str, &str),
    listed: impl Iterator<Item = Option<f64>>,
    raw: &[u8],
) -> Result<(), Failure> {
    let name: Arc<str> = request::shortened(name).into();
    let misshapen = || {
        Failure::malformed(format!(
            "the input `{name}` is taken for an application field or a cut-off, so it must be FP64, FP32, INT64 or INT32, \
             with one finite number for each customer"
        ))
    };
    let (bytes, decode): (_, Decoder) = match datatype {
        "FP64" => (8, |word| Some(f64::from_le_bytes(*word.as_array()?))),
        "FP32" => (4, |word| Some(f32::from_le_bytes(*word.as_array()?).into())),
        "INT64" => (8, |word| Some(i64::from_le_bytes(*word.as_array()?) as f64)),
        "INT32" => (4, |word| Some(i32::from_le_bytes(*word.as_array()?).into())),
        _ => return Err(misshapen()),
    };
    let mut values = listed.chain(raw.chunks(bytes).map(decode));
    for application in applications.all_details() {
        let value = values.next().flatten().filter(|value| !value.is_infinite()).ok_or_else(misshapen)?;
        application.fields.push((name.clone(), value));
    }
    if values.next().is_none() { Ok(()) } else { Err(misshapen()) }
}

/// Takes the cut-offs out of the fields, among which they were read. NaN stands for the charter's.
pub fn take_cutoffs(applications: &mut Applications, permissions: Permissions) -> Result<(), Rejection> {
    // Every row has the same fields.
    let place = applications
        .details()
        .first()
        .and_then(|it| it.fields.iter().position(|(name, _)| **name == *CUTOFF));
    let Some(place) = place else { return Ok(()) };
    for application in applications.all_details() {
        application.cutoff = Some(application.fields.remove(place).1).filter(|cutoff| !cutoff.is_nan());
        application.cutoff.map_or(Ok(()), |_| permissions.require(Permission::Cutoff))?;
    }
    Ok(())
}

/// Gives each application its ID from a tensor of this datatype. The empty string stands for no ID, and
/// `None` for an element that is not a string.
pub fn add_ids<'a>(
    applications: &mut Applications,
    datatype: &str,
    ids: impl Iterator<Item = Option<&'a [u8]>>,
) -> Result<(), Failure> {
    add_texts(applications, (APPLICATION_ID, datatype), ids, |application, id| {
        request::application_id(id.into()).map(|id| application.id = Some(id))
    })
}

/// Gives each application its product from a tensor of strings. The empty string stands for none.
pub fn add_products<'a>(
    applications: &mut Applications,
    names: impl Iterator<Item = Option<&'a [u8]>>,
) -> Result<(), Failure> {
    add_texts(applications, (PRODUCT, "BYTES"), names, |application, name| {
        request::product_name(name).map(|name| application.product = Some(name))
    })
}

fn add_texts<'a>(
    applications: &mut Applications,
    (name, datatype): (&str, &str),
    mut texts: impl Iterator<Item = Option<&'a [u8]>>,
    set: impl Fn(&mut Details, &str) -> Result<(), Rejection>,
) -> Result<(), Failure> {
    let misshapen =
        || Failure::malformed(format!("`{name}` must be BYTES, with one string for each customer"));
    for application in applications.all_details() {
        let text = texts.next().flatten().and_then(|text| str::from_utf8(text).ok()).ok_or_else(misshapen)?;
        if !text.is_empty() {
            set(application, text)?;
        }
    }
    if datatype == "BYTES" && texts.next().is_none() { Ok(()) } else { Err(misshapen()) }
}

/// In a raw tensor, each string follows its length in four bytes.
pub fn raw_strings(mut bytes: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| {
            let length = u32::from_le_bytes(*bytes.split_off(..4)?.as_array()?);
            bytes.split_off(..length as usize)
        })
    })
}

impl Input {
    pub fn new(datatype: &str, shape: &[i64]) -> Result<Self, Failure> {
        let datatype = match datatype {
            "UINT64" => Datatype::Uint64,
            "INT64" => Datatype::Int64,
            "BYTES" => Datatype::Bytes,
            _ => return Err(Failure::malformed(format!("`{NAME}` must be BYTES, INT64 or UINT64"))),
        };
        match *shape {
            [rows] | [rows, 1] if rows > MAX_BATCH_CUSTOMERS as i64 => {
                Err(Rejection::TooManyCustomers.into())
            }
            [rows] | [rows, 1] if rows >= 0 => Ok(Self { datatype, rows: rows as usize }),
            _ => Err(Failure::malformed(format!("the shape of `{NAME}` must be [n] or [n, 1]"))),
        }
    }

    /// Numbers are little-endian.
    pub fn raw(&self, bytes: &[u8]) -> Result<Applications, Failure> {
        let words = bytes.chunks(8).map(|word| word.as_array().copied());
        match self.datatype {
            Datatype::Uint64 => {
                self.customers(words.map(|id| Some(CustomerId::from(u64::from_le_bytes(id?)))))
            }
            Datatype::Int64 => {
                self.customers(words.map(|id| Some(CustomerId::from_integer(i64::from_le_bytes(id?)))))
            }
            Datatype::Bytes => self.texts(raw_strings(bytes).map(|id| str::from_utf8(id?).ok())),
        }
    }

    /// `None` stands for an element that is no ID.
    pub fn customers(&self, ids: impl Iterator<Item = Option<CustomerId>>) -> Result<Applications, Failure> {
        self.collect(ids, CustomerId::as_str)
    }

    pub fn texts<'a>(&self, texts: impl Iterator<Item = Option<&'a str>>) -> Result<Applications, Failure> {
        self.collect(texts, |text| text)
    }

    fn collect<T>(
        &self,
        elements: impl Iterator<Item = Option<T>>,
        text: impl Fn(&T) -> &str,
    ) -> Result<Applications, Failure> {
        let mut customers = Applications::default();
        for (at, element) in elements.take(self.rows + 1).enumerate() {
            element.and_then(|id| customers.push(text(&id)).ok()).ok_or_else(|| {
                Failure::malformed(format!(
                    "`{NAME}[{at}]` is not an ID of that datatype: a 64-bit integer, or 1 to {} bytes of UTF-8", CustomerId::MAX_BYTES
                ))
            })?;
        }
        if customers.len() != self.rows {
            return Err(Failure::malformed(format!(
                "`{NAME}` must hold {} IDs, as its shape says",
                self.rows
            )));
        }
        Ok(customers)
    }
}
