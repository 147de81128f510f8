//! What the bank's file records under the charter's application fields.

use bytes::Bytes;
use charter::Row;
use safetensors::Dtype;

use crate::{DataError, Problem, Roster, Source, Tensor, source::Misfit};

const LOAN_TERMS: Tensor = Tensor { name: "loan_terms", dtype: Dtype::F32 };

/// A value of each field for each row of the roster, or NaN. It has no wire encoding.
#[derive(Clone, Default)]
pub struct LoanTerms {
    fields: usize,
    values: Bytes,
}

impl LoanTerms {
    /// With no fields, the file is not read.
    pub fn read(source: &Source, fields: &[String], roster: &Roster) -> Result<Self, DataError> {
        if fields.is_empty() {
            return Ok(Self::default());
        }
        source.require_fields(fields)?;
        let names: Vec<_> = fields.iter().map(String::as_str).collect();
        let mut values = vec![f32::NAN.to_le_bytes(); roster.len() * fields.len()];
        source.scan(&names, |batch| {
            let rows = batch.rows_in(roster);
            for (field, cells) in batch.columns.iter().enumerate() {
                let numbers = cells.numbers().map_err(|Misfit(at)| {
                    source.error(Problem::FieldNotNumber {
                        column: names[field].into(),
                        row: batch.row_number(at),
                    })
                })?;
                for (row, number) in rows.iter().zip(numbers) {
                    if let Some(row) = row.filter(|_| (number as f32).is_finite()) {
                        values[row.0 as usize * fields.len() + field] = (number as f32).to_le_bytes();
                    }
                }
            }
            Ok(())
        })?;
        Ok(Self { fields: fields.len(), values: values.into_flattened().into() })
    }

    /// The values of these rows, row by row.
    pub fn pick(&self, rows: &[Row]) -> Vec<f64> {
        let values = self.values.as_chunks().0;
        let of_row = |row: &Row| &values[row.0 as usize * self.fields..][..self.fields];
        rows.iter().flat_map(of_row).map(|&value| f32::from_le_bytes(value).into()).collect()
    }

    /// The position of a field that none of these rows has a value for, if there is one.
    pub fn unrecorded(&self, rows: &[Row]) -> Option<usize> {
        (0..self.fields).find(|&field| rows.iter().all(|&row| self.pick(&[row])[field].is_nan()))
    }

    /// `None` if there are no fields.
    pub fn to_bytes(&self) -> Result<Option<Bytes>, DataError> {
        let rows = self.values.len().checked_div(self.fields * size_of::<f32>());
        rows.map(|rows| LOAN_TERMS.write(&[rows, self.fields], &self.values)).transpose()
    }

    pub fn from_bytes(file: &Bytes) -> Result<Self, DataError> {
        LOAN_TERMS.read(file).map(|([_, fields], values)| Self { fields, values })
    }
}
