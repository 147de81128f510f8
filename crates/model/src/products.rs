//! How a loan's product becomes inputs of the heads.
//!
//! Each product that the heads were fitted to has an input: 1 for a loan of that product and 0 for any other, less the
//! product's share of all loans. So zeros stand for the book's mix, as they do for a field's median. No member has a
//! hand in any of it.
//!
//! The heads know products by name, so they outlast an amendment that adds or retires one. An application for a product
//! that they have not learned is scored as the mix, and draws an alert, as a field that is out of range does.

use crate::{
    privacy::base_log_odds,
    tensors::{Reader, WeightsError, Writer},
};

const PREFIX: &str = "product.";

#[derive(Clone, Default)]
pub(crate) struct Products {
    /// The products that the heads were fitted to, in the order of their names.
    learned: Vec<Learned>,
    /// For each of the charter's products, its place in `learned`, if any.
    places: Vec<Option<usize>>,
}

#[derive(Clone)]
struct Learned {
    name: String,
    share: f32,
    base_log_odds: f32,
}

impl Products {
    /// Learns the `listed` products. `loans` has each loan's place among those, and whether it defaulted.
    pub fn fit(listed: &[String], loans: impl ExactSizeIterator<Item = (f64, bool)> + Clone) -> Self {
        let learn = |(place, name): (usize, &String)| {
            let own = Vec::from_iter(loans.clone().filter(|loan| loan.0 == place as f64).map(|loan| loan.1));
            let share = own.len() as f32 / loans.len() as f32;
            Learned { name: name.clone(), share, base_log_odds: base_log_odds(&own) }
        };
        Self::new(listed, listed.iter().enumerate().map(learn).collect())
    }

    fn new(listed: &[String], learned: Vec<Learned>) -> Self {
        let place = |name: &String| learned.iter().position(|it| it.name == *name && it.share > 0.0);
        Self { places: listed.iter().map(place).collect(), learned }
    }

    /// How many inputs they make.
    pub fn len(&self) -> usize {
        self.learned.len()
    }

    /// Whether this place among a loan's terms is of a listed product that no loan in the refit had.
    pub fn is_unlearned(&self, place: f64) -> bool {
        place >= 0.0 && self.learned_at(place).is_none()
    }

    fn learned_at(&self, place: f64) -> Option<usize> {
        *self.places.get(place as usize).filter(|_| place >= 0.0)?
    }

    /// Writes the inputs for the product at this `place`. They must be zeros, and stay so if it is NaN or was not
    /// learned.
    pub fn write_inputs(&self, place: f64, inputs: &mut [f32]) {
        if !place.is_nan() && !self.is_unlearned(place) {
            let own = self.learned_at(place);
            for (at, (input, product)) in inputs.iter_mut().zip(&self.learned).enumerate() {
                *input = f32::from(own == Some(at)) - product.share;
            }
        }
    }

    /// The log-odds of default among the refit's loans of each listed product that it had any of.
    pub fn base_log_odds(&self) -> impl Iterator<Item = (&str, f32)> {
        self.places
            .iter()
            .flatten()
            .map(|&at| (self.learned[at].name.as_str(), self.learned[at].base_log_odds))
    }

    pub fn write(&self, writer: &mut Writer) {
        for Learned { name, share, base_log_odds } in &self.learned {
            writer.vector(&format!("{PREFIX}{name}"), &[*share, *base_log_odds]);
        }
    }

    /// Reads the products. Fails if only one of the heads and the charter has any, as the bank's towers then read other
    /// columns.
    pub fn read(listed: &[String], reader: &Reader) -> Result<Self, WeightsError> {
        let read = |name: &str| {
            let numbers = reader.vector(&format!("{PREFIX}{name}"), 2)?;
            Ok(Learned { name: name.into(), share: numbers[0], base_log_odds: numbers[1] })
        };
        let names = reader.names_under(PREFIX);
        if names.is_empty() != listed.is_empty() || names.len() > charter::MAX_PRODUCTS {
            return Err(WeightsError::OtherProducts);
        }
        Ok(Self::new(listed, names.into_iter().map(read).collect::<Result<_, WeightsError>>()?))
    }
}
