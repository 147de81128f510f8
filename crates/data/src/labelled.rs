use bytes::Bytes;
use charter::Row;
use safetensors::Dtype;

use crate::{DataError, Roster, Tensor};

const LABELLED: Tensor = Tensor { name: "labelled", dtype: Dtype::U32 };

/// The rows that training learns from. It says who has a label, and never what that is.
#[derive(Clone)]
pub struct Labelled {
    file: Bytes,
    rows: Bytes,
}

impl Labelled {
    pub fn new(rows: &[Row], roster: &Roster) -> Result<Self, DataError> {
        Self::from_bytes(Self::file_of(rows.len(), rows.iter().copied())?, roster)
    }

    /// The file for so many rows.
    pub fn file_of(count: usize, rows: impl Iterator<Item = Row>) -> Result<Bytes, DataError> {
        let (mut file, start) = LABELLED.zeros(&[count])?;
        file[start..]
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(rows)
            .for_each(|(place, row)| *place = row.0.to_le_bytes());
        Ok(file.into())
    }

    pub fn from_bytes(file: Bytes, roster: &Roster) -> Result<Self, DataError> {
        let ([_], rows) = LABELLED.read(&file)?;
        let mut is_listed = vec![false; roster.len()];
        for &row in rows.as_chunks().0 {
            match is_listed.get_mut(u32::from_le_bytes(row) as usize) {
                None => return Err(LABELLED.damaged("it names a row beyond the roster")),
                Some(true) => return Err(LABELLED.damaged("it names a row twice")),
                Some(is_listed) => *is_listed = true,
            }
        }
        Ok(Self { file, rows })
    }

    pub fn to_bytes(&self) -> Bytes {
        self.file.clone()
    }

    pub fn count(&self) -> usize {
        self.rows.len() / size_of::<Row>()
    }

    /// For each position in the list, the number that stands for its customer in every roster.
    pub fn stable_keys(&self, roster: &Roster) -> impl Iterator<Item = u64> {
        let rows = self.rows.as_chunks().0.iter();
        rows.map(|&row| roster.fingerprint(Row(u32::from_le_bytes(row))).stable())
    }

    /// The rows at these positions in the list.
    pub fn rows(&self, positions: &[u32]) -> Vec<Row> {
        let rows = self.rows.as_chunks().0;
        positions.iter().map(|&at| Row(u32::from_le_bytes(rows[at as usize]))).collect()
    }
}
