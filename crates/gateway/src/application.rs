//! What clients ask for, in columns. Most applications are only a customer's ID, and take no more room than its text.

use std::{
    ops::{Deref, Range},
    sync::Arc,
};

use charter::{Charter, CustomerId, FieldValues, InvalidId};

#[derive(Clone, Default)]
pub struct Applications {
    /// The customers' IDs, end to end.
    customers: String,
    ends: Vec<u32>,
    /// Those that this is too short for have none.
    details: Vec<Details>,
}

#[derive(Clone, Copy)]
pub struct Application<'a> {
    pub customer: &'a str,
    pub details: &'a Details,
}

/// All that an application may say beside its customer.
#[derive(Clone, PartialEq)]
pub struct Details {
    /// The client's own name for it, which the answer and the decision log repeat.
    pub id: Option<String>,
    /// The application fields by name, with NaN for a null. Only a version can say which names are right.
    pub fields: Vec<(Arc<str>, f64)>,
    /// The product that the request names. Only a version can say whether there is such a product.
    pub product: Option<Arc<str>>,
    /// A cut-off in place of the charter's. Only a version can say whether it is within the range.
    pub cutoff: Option<f64>,
    pub explain: bool,
    /// Implies `explain`.
    pub receipt: bool,
}

impl Details {
    pub const NONE: Self =
        Self { id: None, fields: Vec::new(), product: None, cutoff: None, explain: false, receipt: false };

    /// The cut-off that it named, or else its product's. There is none if the charter's own applies.
    pub fn cutoff_under(&self, charter: &Charter) -> Option<f64> {
        self.cutoff.or_else(|| Some(charter.products.get(self.product.as_deref()?)?.cutoff))
    }

    pub fn field_values(&self, charter: &Charter) -> FieldValues {
        FieldValues::new(charter, self.product.as_deref(), |field| {
            self.fields.iter().find(|(name, _)| **name == *field).map(|&(_, value)| value)
        })
    }
}

impl Applications {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Adds an application with no details.
    #[inline]
    pub fn push(&mut self, customer: &str) -> Result<(), InvalidId> {
        CustomerId::check(customer)?;
        self.customers.push_str(customer);
        self.ends.push(self.customers.len() as u32);
        Ok(())
    }

    pub fn describe_last(&mut self, details: Details) {
        if details != Details::NONE {
            self.details.resize(self.len() - 1, Details::NONE);
            self.details.push(details);
        }
    }

    pub fn append(&mut self, mut other: Self) {
        if !other.details.is_empty() {
            self.details.resize(self.len(), Details::NONE);
            self.details.append(&mut other.details);
        }
        let start = self.customers.len() as u32;
        self.ends.extend(other.ends.iter().map(|end| start + end));
        self.customers.push_str(&other.customers);
    }

    pub fn remove(&mut self, rows: Range<usize>) {
        let text = self.start(rows.start)..self.start(rows.end);
        self.ends[rows.end..].iter_mut().for_each(|end| *end -= text.len() as u32);
        self.customers.drain(text);
        self.details.drain(rows.start.min(self.details.len())..rows.end.min(self.details.len()));
        self.ends.drain(rows);
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> Application<'_> {
        static NONE: Details = Details::NONE;
        Application {
            customer: &self.customers[self.start(row)..self.ends[row] as usize],
            details: self.details.get(row).unwrap_or(&NONE),
        }
    }

    /// By row. It may end after the last row that has any, so a plain batch costs nothing to look through.
    pub fn details(&self) -> &[Details] {
        &self.details
    }

    /// One for each row.
    pub fn all_details(&mut self) -> &mut [Details] {
        self.details.resize(self.len(), Details::NONE);
        &mut self.details
    }

    #[inline(always)]
    fn start(&self, row: usize) -> usize {
        row.checked_sub(1).map_or(0, |before| self.ends[before] as usize)
    }
}

impl<'a> Deref for Application<'a> {
    type Target = &'a Details;

    fn deref(&self) -> &Self::Target {
        &self.details
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, option, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn details_stay_with_their_customers_as_calls_join_and_leave(
            mut calls in vec(vec((".{1,5}", option::of("[a-z]{2}")), 0..4), 1..6),
            leaving: prop::sample::Index,
        ) {
            let mut all = Applications::default();
            for call in &calls {
                let mut own = Applications::default();
                for (customer, id) in call {
                    own.push(customer).unwrap();
                    own.describe_last(Details { id: id.clone(), ..Details::NONE });
                }
                all.append(own);
            }
            let leaving = leaving.index(calls.len());
            let first = calls[..leaving].concat().len();
            all.remove(first..first + calls.remove(leaving).len());
            let left = (0..all.len()).map(|row| all.get(row)).map(|it| (it.customer.to_owned(), it.id.clone()));
            prop_assert_eq!(Vec::from_iter(left), calls.concat());
        }
    }
}
