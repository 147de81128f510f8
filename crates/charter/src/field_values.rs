//! What one application says of the charter's application fields, and of its product.

use serde::{Serialize, Serializer};

use crate::{Charter, MAX_FIELDS};

/// One application's values, in the order of [`Charter::loan_terms`]. NaN stands for one that it leaves out.
#[derive(Clone, Copy, Debug)]
pub struct FieldValues([f64; MAX_FIELDS + 1]);

impl FieldValues {
    pub const NONE: Self = Self([f64::NAN; MAX_FIELDS + 1]);

    /// `value_of` is asked for each of the charter's fields by name. A product that the charter lacks counts as none.
    pub fn new(charter: &Charter, product: Option<&str>, value_of: impl Fn(&str) -> Option<f64>) -> Self {
        let mut values = Self::NONE;
        for (value, name) in values.0.iter_mut().zip(&charter.application) {
            *value = value_of(name).unwrap_or(f64::NAN);
        }
        if let Some(place) = product.and_then(|name| charter.product_place(name)) {
            values.0[charter.application.len()] = place as f64;
        }
        values
    }

    /// One value for each of [`Charter::loan_terms`].
    pub fn of(&self, charter: &Charter) -> &[f64] {
        &self.0[..charter.loan_term_count()]
    }

    /// The fields that were given, with their names.
    pub fn named(self, charter: &Charter) -> impl Iterator<Item = (&str, f64)> {
        charter.application.iter().map(String::as_str).zip(self.0).filter(|(_, value)| !value.is_nan())
    }

    pub fn as_map(self, charter: &Charter) -> FieldMap<'_> {
        FieldMap(self, charter)
    }
}

/// Serializes as a map from names to numbers, in which a whole number has no fraction.
pub struct FieldMap<'a>(FieldValues, &'a Charter);

impl Serialize for FieldMap<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let number = |value: f64| match value as i64 {
            whole if whole as f64 == value => Some(serde_json::Number::from(whole)),
            _ => serde_json::Number::from_f64(value),
        };
        serializer.collect_map(self.0.named(self.1).map(|(name, value)| (name, number(value))))
    }
}
