//! How application fields become inputs of the heads.
//!
//! A value is read as its rank among the loans that the heads were fitted to, from -1 to 1, so its unit
//! does not matter. The ranks come from the bank's file alone. Every head gets the same inputs, and no
//! member has a hand in them, so the panels still share nothing that a liar could move.

use charter::{MAX_FIELDS, MAX_PRODUCTS};

use crate::{
    alerts::Alerts,
    products::Products,
    tensors::{Reader, WeightsError, Writer},
};

/// The least value, the greatest, and those that cut the rest into equal parts.
const QUANTILES: usize = 33;

/// The terms of some loans, as the bank recorded them.
#[derive(Clone, Copy, Default)]
pub struct Applications<'a> {
    pub fields: &'a [String],
    /// Row by row, with NaN where nothing was recorded. If the layout has products, each row ends with the place of one.
    pub values: &'a [f64],
}

/// The application fields, and the product, which comes after them among a loan's terms.
#[derive(Clone, Default)]
pub(crate) struct Fields(Vec<Field>, Products);

#[derive(Clone)]
struct Field {
    name: String,
    quantiles: Vec<f32>,
}

/// One input for each field, one for each product, and zeros after them.
pub(crate) type FieldInputs = [f32; MAX_FIELDS + MAX_PRODUCTS];

impl Fields {
    pub fn fit(
        Applications { fields, values }: Applications,
        products: &[String],
        defaulted: &[bool],
    ) -> Self {
        let width = fields.len() + usize::from(!products.is_empty());
        let fit = |(at, name): (usize, &String)| {
            let recorded = values.iter().skip(at).step_by(width).map(|&value| value as f32);
            let mut recorded: Vec<_> = recorded.filter(|value| value.is_finite()).collect();
            recorded.sort_unstable_by(f32::total_cmp);
            let place = |part| part * recorded.len().saturating_sub(1) / (QUANTILES - 1);
            let quantiles = (0..QUANTILES).map(|part| recorded.get(place(part)).copied().unwrap_or(0.0));
            Field { name: name.clone(), quantiles: quantiles.collect() }
        };
        let places = values.iter().copied().skip(fields.len()).step_by(width.max(1));
        let products = Products::fit(products, places.zip(defaulted.iter().copied()));
        Self(fields.iter().enumerate().map(fit).collect(), products)
    }

    /// How many fields there are.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// How many values describe one loan.
    pub fn terms(&self) -> usize {
        self.len() + usize::from(self.1.len() > 0)
    }

    /// How many inputs each head has for them.
    pub fn input_count(&self) -> usize {
        self.len() + self.1.len()
    }

    pub fn products(&self) -> &Products {
        &self.1
    }

    /// The terms of the median loan of the same product.
    pub fn median_like(&self, values: &[f64]) -> Vec<f64> {
        let is_field = |at| at < self.len();
        values.iter().enumerate().map(|(at, &value)| if is_field(at) { f64::NAN } else { value }).collect()
    }

    /// A value that is NaN, or that `values` is too short to hold, is read as the median.
    pub fn inputs(&self, values: &[f64]) -> FieldInputs {
        let mut inputs = FieldInputs::default();
        for ((input, field), &value) in inputs.iter_mut().zip(&self.0).zip(values) {
            *input = if value.is_nan() { 0.0 } else { field.rank(value as f32) };
        }
        if let Some(&place) = values.get(self.len()) {
            self.1.write_inputs(place, &mut inputs[self.len()..]);
        }
        inputs
    }

    pub fn median(&self, name: &str) -> Option<f64> {
        Some(self.0.iter().find(|field| field.name == name)?.quantiles[QUANTILES / 2].into())
    }

    /// Adds the alerts that an application draws by itself. It has one value for each of a loan's terms.
    pub fn alert(&self, values: &[f64], mut alerts: Alerts) -> Alerts {
        for (Field { quantiles, .. }, &value) in self.0.iter().zip(values) {
            alerts.incomplete |= value.is_nan();
            alerts.out_of_range |= (value as f32) < quantiles[0] || (value as f32) > quantiles[QUANTILES - 1];
        }
        alerts.out_of_range |= values.get(self.len()).is_some_and(|&place| self.1.is_unlearned(place));
        alerts
    }

    pub fn write(&self, writer: &mut Writer) {
        for (at, Field { name, quantiles }) in self.0.iter().enumerate() {
            writer.vector(&tensor_name(at, name), quantiles);
        }
        self.1.write(writer);
    }

    /// Fails unless the heads were fitted to just these fields, in this order.
    pub fn read(names: &[String], products: &[String], reader: &Reader) -> Result<Self, WeightsError> {
        if reader.count_under(PREFIX) != names.len() {
            return Err(WeightsError::OtherFields);
        }
        let read = |(at, name): (usize, &String)| {
            let quantiles = reader.vector(&tensor_name(at, name), QUANTILES);
            Ok(Field { name: name.clone(), quantiles: quantiles.map_err(|_| WeightsError::OtherFields)? })
        };
        let fields = names.iter().enumerate().map(read).collect::<Result<_, WeightsError>>()?;
        Ok(Self(fields, Products::read(products, reader)?))
    }
}

const PREFIX: &str = "application.";

fn tensor_name(at: usize, name: &str) -> String {
    format!("{PREFIX}{at}.{name}.quantiles")
}

impl Field {
    /// It never falls as the value rises. A value that many loans share gets the middle of their ranks.
    fn rank(&self, value: f32) -> f32 {
        let quantiles = &self.quantiles;
        let value = value.max(quantiles[0]).min(quantiles[QUANTILES - 1]);
        let below = quantiles.partition_point(|&quantile| quantile < value);
        let place = match quantiles[below..].partition_point(|&quantile| quantile == value) {
            0 => {
                let [low, high] = [quantiles[below - 1], quantiles[below]].map(f64::from);
                (below - 1) as f32 + ((f64::from(value) - low) / (high - low)) as f32
            }
            ties => below as f32 + (ties - 1) as f32 / 2.0,
        };
        place / (QUANTILES / 2) as f32 - 1.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fitted() -> (Vec<String>, Fields) {
        let names = vec!["amount".to_owned(), "term".to_owned()];
        let loan =
            |n: i32| [f64::from(n * n), if n % 7 == 0 { f64::NAN } else { f64::from(36 + n % 2 * 24) }];
        let values: Vec<_> = (1..=1001).flat_map(loan).collect();
        let fields = Fields::fit(Applications { fields: &names, values: &values }, &[], &[]);
        (names, fields)
    }

    #[test]
    fn ranks_rise_from_minus_one_to_one_and_a_missing_value_is_the_median() {
        let (_, fields) = fitted();
        let amounts = [-1e300, 1.0, 2.0, 251_001.0, 251_002.0, 1_002_001.0, 1e300];
        let ranks = amounts.map(|amount| fields.inputs(&[amount])[0]);
        assert!(ranks.is_sorted() && ranks[2] > -1.0);
        assert_eq!([ranks[0], ranks[1], ranks[3], ranks[6]], [-1.0, -1.0, 0.0, 1.0]);
        let [short, between, long] = [36.0, 48.0, 60.0].map(|term| fields.inputs(&[f64::NAN, term]));
        assert!(short[0] == 0.0 && short[1] < between[1] && between[1] < long[1]);
    }

    #[test]
    fn a_field_that_is_left_out_or_unlike_any_loan_draws_an_alert() {
        let (_, fields) = fitted();
        let alerts = |values: [f64; 2]| fields.alert(&values, Alerts::default());
        assert!(alerts([1.0, 60.0]).is_empty() && alerts([1_002_001.0, 48.0]).is_empty());
        assert_eq!(alerts([5.0, f64::NAN]), Alerts { incomplete: true, ..Alerts::default() });
        for values in [[0.0, 36.0], [1e300, 36.0], [5.0, 61.0]] {
            assert_eq!(alerts(values), Alerts { out_of_range: true, ..Alerts::default() });
        }
    }

    #[test]
    fn heads_cannot_be_read_under_a_charter_with_other_fields() {
        let ((names, fields), mut writer) = (fitted(), Writer::default());
        fields.write(&mut writer);
        let bytes = writer.finish();
        let read = |names: &[String]| Fields::read(names, &[], &Reader::new(&bytes).unwrap());
        assert_eq!(read(&names).unwrap().inputs(&[77.0, 36.0]), fields.inputs(&[77.0, 36.0]));
        for other in [&names[..1], &[names[1].clone(), names[0].clone()], &[]] {
            assert!(matches!(read(other), Err(WeightsError::OtherFields)));
        }
    }
}
