//! The one input tensor: customer IDs, as integers or as strings.

use charter::CustomerId;

use super::Failure;
use crate::edge::request::{MAX_BATCH_CUSTOMERS, Rejection};

pub const NAME: &str = "customer_id";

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

/// A request's list of inputs must have just one.
pub fn only<T>(inputs: &[T]) -> Result<&T, Failure> {
    match inputs {
        [input] => Ok(input),
        _ => Err(Failure::malformed(format!("send exactly one input, `{NAME}`"))),
    }
}

impl Input {
    pub fn new(name: &str, datatype: &str, shape: &[i64]) -> Result<Self, Failure> {
        if name != NAME {
            return Err(Failure::malformed(format!("the input must be called `{NAME}`")));
        }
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

    /// Numbers are little-endian, and each string follows its length in four bytes.
    pub fn raw(&self, mut bytes: &[u8]) -> Result<Vec<CustomerId>, Failure> {
        let element = |bytes: &mut &[u8]| match self.datatype {
            Datatype::Uint64 => {
                Some(CustomerId::from(u64::from_le_bytes(*bytes.split_off(..8)?.as_array()?)))
            }
            Datatype::Int64 => {
                Some(CustomerId::from_integer(i64::from_le_bytes(*bytes.split_off(..8)?.as_array()?)))
            }
            Datatype::Bytes => {
                let length = u32::from_le_bytes(*bytes.split_off(..4)?.as_array()?);
                CustomerId::from_utf8(bytes.split_off(..length as usize)?).ok()
            }
        };
        self.customers(std::iter::from_fn(|| (!bytes.is_empty()).then(|| element(&mut bytes))))
    }

    /// `None` stands for an element that is no ID.
    pub fn customers(
        &self,
        elements: impl Iterator<Item = Option<CustomerId>>,
    ) -> Result<Vec<CustomerId>, Failure> {
        let check = |(at, customer): (usize, Option<_>)| {
            customer.ok_or_else(|| {
                Failure::malformed(format!(
                    "`{NAME}[{at}]` is not an ID of that datatype: a 64-bit integer, or 1 to {} bytes of UTF-8", CustomerId::MAX_BYTES
                ))
            })
        };
        let customers: Vec<_> =
            elements.take(self.rows + 1).enumerate().map(check).collect::<Result<_, _>>()?;
        if customers.len() != self.rows {
            return Err(Failure::malformed(format!(
                "`{NAME}` must hold {} IDs, as its shape says",
                self.rows
            )));
        }
        Ok(customers)
    }
}
