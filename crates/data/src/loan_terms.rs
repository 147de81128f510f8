//! What the bank's file records under the charter's application fields, and as each loan's product.

use bytes::Bytes;
use charter::{OTHER_PRODUCT, PRODUCT, Row};
use rayon::slice::ParallelSliceMut;
use safetensors::Dtype;
use serde::{Deserialize, Serialize};

use crate::{
    DataError, Fall, Problem, Roster, Source, Tensor,
    source::{Batch, Cells, Misfit, Notation, Points},
};

const LOAN_TERMS: Tensor = Tensor { name: "loan_terms", dtype: Dtype::F32 };
const QUANTILES: usize = 256;

/// A value of each field for each row of the roster, or NaN, and then any product's place. It has no wire encoding.
#[derive(Clone, Default)]
pub struct LoanTerms {
    fields: usize,
    file: Bytes,
    values: Bytes,
}

impl LoanTerms {
    /// Reads the loan terms of a roster's customers. With no fields and no products, the file is not read.
    pub fn read(
        source: &Source,
        fields: &[String],
        products: &[String],
        roster: &Roster,
    ) -> Result<Self, DataError> {
        Self::read_rows(source, (fields, products), roster.len(), |batch| batch.rows_in(roster))
    }

    /// `rows_of` says which of `count` rows each line of a batch is, if any.
    pub(crate) fn read_rows(
        source: &Source,
        (fields, products): (&[String], &[String]),
        count: usize,
        rows_of: impl Fn(&Batch) -> Vec<Option<Row>> + Sync,
    ) -> Result<Self, DataError> {
        if fields.is_empty() && products.is_empty() {
            return Ok(Self::default());
        }
        source.require_fields(fields)?;
        let mut names: Vec<_> = fields.iter().map(String::as_str).collect();
        if !products.is_empty() {
            Self::require_product(source)?;
            names.push(PRODUCT);
        }
        // The rows come in no order, and a file that is written at random keeps the disk busy.
        let (mut file, start) = LOAN_TERMS.zeros_in_memory(&[count, names.len()])?;
        let values = file[start..].as_chunks_mut().0;
        values.fill(f32::NAN.to_le_bytes());
        let mut notations = vec![Notation::default(); fields.len()];
        let mut points = vec![Points::default(); fields.len()];
        let ambiguous =
            |field: usize, row| source.error(Problem::Ambiguous { column: names[field].into(), row });
        source.scan(&names, |batch| {
            let rows = rows_of(&batch);
            if let Some(cells) = batch.columns.get(fields.len()) {
                for (row, place) in rows.iter().zip(places_among(products, cells)) {
                    row.inspect(|row| {
                        values[row.0 as usize * names.len() + fields.len()] = place.to_le_bytes()
                    });
                }
            }
            for (field, cells) in batch.columns.iter().enumerate().take(fields.len()) {
                let mut numbers = cells.parse(notations[field]);
                if numbers.as_ref().is_ok_and(|it| !it.ambiguous.is_empty()) {
                    let shown = source.look_ahead(names[field], cells, notations[field]);
                    numbers = cells.parse(shown.map_err(|problem| source.error(problem))?);
                }
                let numbers = numbers.map_err(|Misfit(at)| {
                    source.error(Problem::FieldNotNumber {
                        column: names[field].into(),
                        row: batch.row_number(at),
                    })
                })?;
                if let Some(&at) = numbers.ambiguous.first() {
                    return Err(ambiguous(field, batch.row_number(at)));
                }
                points[field].add((cells, &numbers), batch.row_number(0), |_, _| false);
                notations[field] = numbers.notation;
                for (row, number) in rows.iter().zip(numbers.values) {
                    if let Some(row) = row.filter(|_| (number as f32).is_finite()) {
                        values[row.0 as usize * names.len() + field] = (number as f32).to_le_bytes();
                    }
                }
            }
            Ok(())
        })?;
        for (field, points) in points.into_iter().enumerate() {
            points.ambiguous_row(|| true).map_or(Ok(()), |row| Err(ambiguous(field, row)))?;
        }
        Self::from_bytes(&file.into())
    }

    /// Fails unless the table says which product each loan was.
    pub fn require_product(source: &Source) -> Result<(), DataError> {
        source.require_fields(&[PRODUCT.into()]).map_err(|_| source.error(Problem::NoProductColumn))
    }

    /// Warns of labelled loans of no listed product, and of products with no labelled loan. Either can be sound, as when a
    /// product is retired or launched. It fails if no loan has a listed one, since the table then has other names for them.
    pub fn check_products(
        &self,
        source: &Source,
        products: &[String],
        labels: &[Option<bool>],
    ) -> Result<Vec<String>, DataError> {
        if products.is_empty() || labels.iter().all(Option::is_none) {
            return Ok(Vec::new());
        }
        let (mut loans, mut others) = (vec![0_u64; products.len()], 0_u64);
        let places = self.values.as_chunks().0.iter().skip(self.fields - 1).step_by(self.fields);
        for (&place, _) in places.zip(labels).filter(|(_, label)| label.is_some()) {
            match f32::from_le_bytes(place) {
                place @ 0.0.. => loans[place as usize] += 1,
                _ => others += 1,
            }
        }
        if loans.iter().all(|&count| count == 0) {
            return Err(source.error(Problem::NoListedProduct(products.into())));
        }
        let unlearned = products.iter().zip(loans).filter(|&(_, count)| count == 0).map(|(name, _)| {
            format!(
                "no labelled loan has the product `{name}`, so its applications are referred until some do"
            )
        });
        let unlisted = format!(
            "{others} labelled loans have no `product` that the charter lists, and count as one other"
        );
        Ok(unlearned.chain((others > 0).then_some(unlisted)).collect())
    }

    /// The values of these rows, row by row.
    pub fn pick(&self, rows: &[Row]) -> Vec<f64> {
        let values = self.values.as_chunks().0;
        let of_row = |row: &Row| &values[row.0 as usize * self.fields..][..self.fields];
        rows.iter().flat_map(of_row).map(|&value| f32::from_le_bytes(value).into()).collect()
    }

    /// The position of a field that none of these rows has a value for, if there is one.
    pub fn unrecorded(&self, rows: impl Iterator<Item = Row> + Clone) -> Option<usize> {
        (0..self.fields).find(|&field| rows.clone().all(|row| self.pick(&[row])[field].is_nan()))
    }

    /// A profile of each field over the rows that have a label, since the heads are fitted to no others.
    pub fn profiles(&self, labels: &[Option<bool>]) -> Vec<FieldProfile> {
        let profile = |field: usize| {
            let column = self.values.as_chunks().0.iter().skip(field).step_by(self.fields);
            let mut values: Vec<_> = column
                .zip(labels)
                .filter_map(|(&value, label)| label.map(|_| f32::from_le_bytes(value)))
                .collect();
            let rows = values.len() as u64;
            values.retain(|value| !value.is_nan());
            values.par_sort_unstable_by(f32::total_cmp);
            let all = Quantiles::of(&values);
            values.retain(|&value| value != 0.0);
            FieldProfile { rows, all, not_zero: Quantiles::of(&values) }
        };
        (0..self.fields).map(profile).collect()
    }

    /// `None` if there are no fields.
    pub fn to_bytes(&self) -> Option<Bytes> {
        (self.fields > 0).then(|| self.file.clone())
    }

    /// Of one row. The file ends with its rows.
    pub fn row_bytes(&self) -> usize {
        self.fields * size_of::<f32>()
    }

    pub fn from_bytes(file: &Bytes) -> Result<Self, DataError> {
        LOAN_TERMS.read(file).map(|([_, fields], values)| Self { fields, file: file.clone(), values })
    }
}

/// Each cell's place among the products, whatever its capitals and padding.
fn places_among(products: &[String], cells: &Cells) -> Vec<f32> {
    let place = |name: &[u8]| {
        let place = products.iter().position(|it| it.as_bytes().eq_ignore_ascii_case(name.trim_ascii()));
        place.map_or(OTHER_PRODUCT as f32, |place| place as f32)
    };
    match cells.text() {
        Some(names) => names.iter().map(|name| place(name.unwrap_or_default())).collect(),
        None => (0..cells.len()).map(|at| place(cells.value(at).as_bytes())).collect(),
    }
}

/// How one field's values are spread. Requests keep their unit whatever the heads are refitted to, so a file
/// in another unit would make every loan look larger or smaller than it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FieldProfile {
    rows: u64,
    all: Quantiles,
    /// A change of unit leaves zeros alone, and they may be most of the values.
    not_zero: Quantiles,
}

impl FieldProfile {
    /// The worst change, if there is one, and words for it that give no value.
    pub fn change_since(&self, earlier: &Self, name: &str) -> Option<(Fall, String)> {
        let lost = Fall::of_part((earlier.all.count, earlier.rows), (self.all.count, self.rows))
            .map(|fall| (fall, format!("the application field `{name}` has lost {fall} of its values")));
        let moved = [self.all.shift_since(&earlier.all), self.not_zero.shift_since(&earlier.not_zero)];
        let moved = moved.into_iter().flatten().map(|fall| {
            (fall, format!("{fall} of the values in the application field `{name}` have moved together, as when a unit changes"))
        });
        moved.chain(lost).max_by_key(|&(fall, _)| fall == Fall::Collapse)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Quantiles {
    count: u64,
    values: Vec<f32>,
}

impl Quantiles {
    fn of(sorted: &[f32]) -> Self {
        let middle_of = |part| sorted.get((2 * part + 1) * sorted.len() / (2 * QUANTILES)).copied();
        Self { count: sorted.len() as u64, values: (0..QUANTILES).filter_map(middle_of).collect() }
    }

    /// The measure is the largest share that must have crossed any one value: Kolmogorov's distance.
    fn shift_since(&self, earlier: &Self) -> Option<Fall> {
        let up_to = |quantiles: &Self, value: f32| quantiles.values.partition_point(|&it| it <= value);
        let gaps =
            self.values.iter().chain(&earlier.values).map(|&it| up_to(self, it).abs_diff(up_to(earlier, it)));
        let count = self.count.min(earlier.count);
        Fall::of(count, count - count * gaps.max()? as u64 / QUANTILES as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn profile(rows: std::ops::Range<u32>, value: impl Fn(u32) -> f32) -> FieldProfile {
        let labels = vec![Some(false); rows.len()];
        let values = rows.flat_map(|row| value(row).to_le_bytes()).collect();
        LoanTerms { fields: 1, values, ..<_>::default() }.profiles(&labels).remove(0)
    }

    #[test]
    fn a_field_may_turn_over_but_not_change_its_unit_or_lose_its_values() {
        let amount = |row: u32| (1000 + row * 7919 % 30_000) as f32;
        let term = |row: u32| [12.0, 24.0, 36.0, 36.0, 60.0][row as usize % 5];
        let deposit = |row: u32| if row.is_multiple_of(7) { amount(row) } else { 0.0 };
        for field in [&amount as &dyn Fn(u32) -> f32, &term, &deposit] {
            let change = |now: FieldProfile| now.change_since(&profile(0..5000, field), "it").map(|it| it.0);
            for rows in [0..5000, 4000..20_000, 9000..9040] {
                assert_eq!(change(profile(rows, field)), None);
            }
            for unit in [10.0, 1.0 / 12.0, -1.0] {
                assert_eq!(change(profile(0..5000, |row| unit * field(row))), Some(Fall::Collapse));
            }
            let emptied = |every: u32| {
                profile(0..5000, |row| if row / 35 % every == 0 { f32::NAN } else { field(row) })
            };
            assert_eq!(
                [1, 2, 5].map(|every| change(emptied(every))),
                [Fall::Collapse, Fall::Collapse, Fall::Notable].map(Some)
            );
        }
    }
}
