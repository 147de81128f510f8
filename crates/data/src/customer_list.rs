use std::{collections::HashSet, fmt, ops::Range, sync::Arc};

use arrow_array::{ArrayRef, Int8Array, RecordBatch, StringArray};
use bytes::Bytes;
use charter::{CustomerId, CustomerKey, Row};
use parquet::arrow::ArrowWriter;
use rayon::prelude::*;
use safetensors::Dtype;

use crate::{DataError, ID_COLUMN, LABEL_COLUMN, SHARD_ROWS, Tensor};

/// Where each ID ends in the text.
const ENDS: Tensor = Tensor { name: "customer list's ends", dtype: Dtype::U64 };
/// The IDs, with nothing between them.
const TEXT: Tensor = Tensor { name: "customer list", dtype: Dtype::U8 };

/// Many IDs, packed end to end. Each [`Roster`](crate::Roster) is made from such a list, which the bank
/// keeps for the commands that print IDs. Gateways and members have no use for it.
#[derive(Clone)]
pub struct CustomerList {
    file: Bytes,
    ends: Bytes,
    text: Bytes,
}

impl CustomerList {
    /// Puts a modest number of customers in a roster's order.
    pub fn sorted(customers: impl IntoIterator<Item = CustomerId>) -> Self {
        let mut customers = Vec::from_iter(customers);
        customers.sort_by_cached_key(CustomerId::key);
        customers.into_iter().collect()
    }

    /// Checks every ID, so that reading one cannot fail.
    pub fn from_bytes(file: Bytes) -> Result<Self, DataError> {
        let list = Self::unchecked(file)?;
        let ends = || list.ends.as_chunks().0.iter().map(|&end| u64::from_le_bytes(end) as usize);
        let text = str::from_utf8(&list.text).map_err(|_| TEXT.damaged("it is not text"))?;
        let is_id = |(start, end)| text.get(start..end).is_some_and(|id| CustomerId::check(id).is_ok());
        let sound = [0].into_iter().chain(ends()).zip(ends()).all(is_id);
        if sound { Ok(list) } else { Err(TEXT.damaged("it holds something that is not an ID")) }
    }

    fn unchecked(file: Bytes) -> Result<Self, DataError> {
        let (([_], ends), ([_], text)) = (ENDS.read(&file)?, TEXT.read(&file)?);
        Ok(Self { file, ends, text })
    }

    pub fn to_bytes(&self) -> Bytes {
        self.file.clone()
    }

    pub fn len(&self) -> usize {
        self.ends.len() / size_of::<u64>()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// # Panics
    /// If the list is not that long.
    pub fn customer(&self, row: Row) -> CustomerId {
        self.text(row).parse().expect("a list holds only IDs")
    }

    pub fn key(&self, row: Row) -> CustomerKey {
        CustomerKey::of(self.text(row))
    }

    fn text(&self, row: Row) -> &str {
        let place = place(self.ends.as_chunks().0, row.0 as usize);
        str::from_utf8(&self.text[place]).expect("a list holds only IDs")
    }

    /// Takes these customers off the list, and their entries out of `by_row`.
    #[must_use]
    pub fn without<T>(self, customers: &HashSet<CustomerKey>, by_row: &mut Vec<T>) -> Self {
        if customers.is_empty() {
            return self;
        }
        let rows = 0..self.len() as u32;
        let stays: Vec<_> =
            rows.clone().into_par_iter().map(|row| !customers.contains(&self.key(Row(row)))).collect();
        let (mut kept, mut entries) = (CustomerListBuilder::default(), stays.iter());
        rows.filter(|&row| stays[row as usize]).for_each(|row| kept.push_text(self.text(Row(row))));
        by_row.retain(|_| entries.next() == Some(&true));
        kept.finish()
    }

    /// A Parquet file with `customer_id` and `default`, for these rows.
    pub fn to_labels_file(&self, rows: &[Row], labels: &[bool]) -> Bytes {
        let batch = |rows: &[Row], labels: &[bool]| {
            let ids: ArrayRef =
                Arc::new(StringArray::from_iter_values(rows.iter().map(|&row| self.text(row))));
            let labels: ArrayRef = Arc::new(Int8Array::from_iter_values(labels.iter().map(|&it| it.into())));
            RecordBatch::try_from_iter([(ID_COLUMN, ids), (LABEL_COLUMN, labels)])
        };
        let write = || {
            let mut writer = ArrowWriter::try_new(Vec::new(), batch(&[], &[])?.schema(), None)?;
            for (rows, labels) in rows.chunks(SHARD_ROWS).zip(labels.chunks(SHARD_ROWS)) {
                writer.write(&batch(rows, labels)?)?;
            }
            writer.into_inner()
        };
        write().expect("there is a label for each row").into()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = CustomerId> {
        (0..self.len() as u32).map(|row| self.customer(Row(row)))
    }
}

impl FromIterator<CustomerId> for CustomerList {
    fn from_iter<I: IntoIterator<Item = CustomerId>>(customers: I) -> Self {
        let mut builder = CustomerListBuilder::default();
        customers.into_iter().for_each(|customer| builder.push(&customer));
        builder.finish()
    }
}

impl fmt::Debug for CustomerList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CustomerList({} customers)", self.len())
    }
}

/// A [`CustomerList`] that is still growing.
#[derive(Default)]
pub struct CustomerListBuilder {
    ends: Vec<[u8; 8]>,
    text: String,
}

impl CustomerListBuilder {
    pub fn push(&mut self, customer: &CustomerId) {
        self.push_text(customer.as_str());
    }

    /// The text must be an ID.
    pub(crate) fn push_text(&mut self, id: &str) {
        self.text.push_str(id);
        self.ends.push((self.text.len() as u64).to_le_bytes());
    }

    pub(crate) fn text(&self, position: usize) -> &str {
        &self.text[place(&self.ends, position)]
    }

    /// The IDs at these positions. Each is two cache misses away, so all threads share the fetching.
    pub(crate) fn into_reordered(self, positions: &[u32]) -> Self {
        let place = |&position: &u32| place(&self.ends, position as usize);
        let mut taken =
            Self { ends: Vec::with_capacity(positions.len()), text: String::with_capacity(self.text.len()) };
        for stretch in positions.chunks(1 << 20) {
            let places: Vec<_> = stretch.par_iter().map(place).collect();
            let mut end = taken.text.len();
            taken.ends.extend(places.iter().map(|place| {
                end += place.len();
                (end as u64).to_le_bytes()
            }));
            taken.text.par_extend(places.into_par_iter().map(|place| &self.text[place]));
        }
        taken
    }

    pub fn finish(self) -> CustomerList {
        let tensors = [
            (&ENDS, &[self.ends.len()][..], self.ends.as_flattened()),
            (&TEXT, &[self.text.len()], self.text.as_bytes()),
        ];
        Tensor::write_all(&tensors).and_then(CustomerList::unchecked).expect("each shape fits its elements")
    }
}

/// Where an ID lies in the text.
fn place(ends: &[[u8; 8]], position: usize) -> Range<usize> {
    let end = |position: usize| u64::from_le_bytes(ends[position]) as usize;
    position.checked_sub(1).map_or(0, end)..end(position)
}
