//! Cells as Parquet keeps them: each value once, and for each row which of those it has, if any. Binning the values
//! first, and then looking up bytes, spares making a number or a string for every row.

use arrow_array::{Array, ArrayRef, UInt32Array, new_null_array};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use arrow_select::{concat::concat, take::take};

use super::Cells;
use crate::MISSING;

/// One column of a batch, as its reader gave it.
pub(crate) enum Stored<'a> {
    Cells(&'a Cells),
    /// There is at least one.
    Coded(&'a [Coded]),
}

/// Some rows of one page.
pub(crate) struct Coded {
    /// None of them is null. Rows of one dictionary share the very same array.
    pub values: ArrayRef,
    /// For each row that is not null, its place among the values. `None` if those rows have one each, in order.
    pub(super) indices: Option<Vec<u32>>,
    /// Which rows are not null.
    pub(super) valid: BooleanBuffer,
}

impl Stored<'_> {
    pub fn cells(&self) -> Cells {
        match self {
            Self::Cells(cells) => (*cells).clone(),
            Self::Coded(pieces) => Cells::Typed(joined(&Vec::from_iter(pieces.iter().map(Coded::decode)))),
        }
    }
}

pub(super) fn joined(pieces: &[ArrayRef]) -> ArrayRef {
    concat(&Vec::from_iter(pieces.iter().map(AsRef::as_ref))).expect("they are short, and of one type")
}

impl Coded {
    pub(super) fn decode(&self) -> ArrayRef {
        let nulls = Some(NullBuffer::new(self.valid.clone())).filter(|it| it.null_count() > 0);
        let places = match (&self.indices, &nulls) {
            _ if self.values.is_empty() => return new_null_array(self.values.data_type(), self.valid.len()),
            (None, None) => return self.values.clone(),
            (Some(indices), None) => indices.clone(),
            (indices, Some(_)) => {
                let mut places = vec![0; self.valid.len()];
                for (nth, row) in self.valid.set_indices().enumerate() {
                    places[row] = indices.as_ref().map_or(nth as u32, |indices| indices[nth]);
                }
                places
            }
        };
        take(&self.values, &UInt32Array::new(places.into(), nulls), None)
            .expect("the indices and the lengths were checked")
    }

    /// Appends a byte for each row, given one for each of the values.
    pub fn look_up(&self, bytes: &[u8], out: &mut Vec<u8>) {
        let looked_up =
            self.indices.as_ref().map(|all| Vec::from_iter(all.iter().map(|&at| bytes[at as usize])));
        let (present, start) = (looked_up.as_deref().unwrap_or(bytes), out.len());
        if present.len() == self.valid.len() {
            return out.extend(present);
        }
        out.resize(start + self.valid.len(), MISSING);
        let out = &mut out[start..];
        self.valid.set_indices().zip(present).for_each(|(row, &byte)| out[row] = byte);
    }
}
