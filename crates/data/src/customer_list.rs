use std::{collections::HashSet, fmt, io::Write, ops::Range, sync::Arc};

use arrow_array::{ArrayRef, Int8Array, RecordBatch, StringArray};
use bytes::Bytes;
use charter::{CustomerId, CustomerKey, Row, Sharding};
use parquet::arrow::ArrowWriter;
use rayon::prelude::*;
use safetensors::Dtype;

use crate::{DataError, ID_COLUMN, LABEL_COLUMN, Months, SHARD_ROWS, Tensor, source::ROWS_PER_TASK};

/// Each ID after a byte that gives its length.
const IDS: Tensor = Tensor { name: "customer list's IDs", dtype: Dtype::U8 };
/// Before 5.0.0: where each ID ends in the text, and the IDs with nothing between them.
const FORMER_ENDS: Tensor = Tensor { name: "customer list's ends", dtype: Dtype::U64 };
const FORMER_TEXT: Tensor = Tensor { name: "customer list", dtype: Dtype::U8 };
/// Finding an ID steps over fewer than this many others. It makes the marks cost a byte a customer.
const ROWS_PER_MARK: usize = 8;

/// Many IDs, packed end to end. Each [`Roster`](crate::Roster) is made from such a list, which the bank
/// keeps for the commands that print IDs. Gateways and members have no use for it.
#[derive(Clone)]
pub struct CustomerList {
    file: Bytes,
    ids: Bytes,
    /// Where every [`ROWS_PER_MARK`]th row begins.
    marks: Arc<Vec<usize>>,
    rows: usize,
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
        let Ok(([_], ids)) = IDS.read(&file) else { return Self::from_former(&file) };
        let (mut marks, mut rows, mut at, mut has_an_empty) = (Vec::new(), 0, 0, false);
        while let Some(&length) = ids.get(at) {
            if rows % ROWS_PER_MARK == 0 {
                marks.push(at);
            }
            (rows, at) = (rows + 1, at + 1 + usize::from(length));
            has_an_empty |= length == 0;
        }
        // If the lengths are ASCII too, none is too great.
        let is_plain = at == ids.len() && !has_an_empty && ids.par_chunks(1 << 20).all(<[u8]>::is_ascii);
        marks[..if is_plain { 0 } else { marks.len() }].par_iter().try_for_each(|&mark| {
            let mut rest = &ids[mark..];
            std::iter::from_fn(|| take(&mut rest)).take(ROWS_PER_MARK).try_for_each(|id| id.map(drop))
        })?;
        Ok(Self { file, ids, marks: marks.into(), rows })
    }

    /// The customers in some rows' [bytes](Self::bytes_of), such as a shard has.
    pub fn in_piece(mut ids: &[u8]) -> impl Iterator<Item = Result<CustomerId, DataError>> {
        std::iter::from_fn(move || take(&mut ids)).map(|id| Ok(id?.parse().expect("it was checked")))
    }

    fn from_former(file: &Bytes) -> Result<Self, DataError> {
        let (([_], ends), ([_], text)) = (FORMER_ENDS.read(file)?, FORMER_TEXT.read(file)?);
        let ends = ends.as_chunks().0;
        let id = |row| checked(text.get(place(ends, row)));
        (0..ends.len()).try_for_each(|row| id(row).map(drop))?;
        Ok(Self::of(ends.len(), |row| id(row).unwrap_or_default()))
    }

    /// Each text must be an ID.
    fn of<'a>(rows: usize, text: impl Fn(usize) -> &'a str + Sync) -> Self {
        let part = |start: usize| {
            let rows = start..rows.min(start + SHARD_ROWS);
            (rows.clone().map(|row| 1 + text(row).len()).sum(), rows)
        };
        let parts = (0..rows).into_par_iter().step_by(SHARD_ROWS).map(part).collect();
        let write = |rows: Range<usize>, mut place: &mut [u8]| {
            let write =
                |id: &str| place.write_all(&[id.len() as u8]).and_then(|()| place.write_all(id.as_bytes()));
            rows.map(&text).try_for_each(write)
        };
        Self::of_parts(parts, write).expect("each part's room was measured")
    }

    /// Has all threads `write` the parts, each into so many bytes, as IDs after their lengths. The first error stands.
    pub(crate) fn of_parts<P: Send, E: Send>(
        parts: Vec<(usize, P)>,
        write: impl Fn(P, &mut [u8]) -> Result<(), E> + Sync,
    ) -> Result<Self, E> {
        let (mut file, start) =
            IDS.zeros(&[parts.iter().map(|it| it.0).sum()]).expect("the shape is well formed");
        let mut rest = &mut file[start..];
        let parts = parts.into_iter().filter_map(|(bytes, part)| Some((part, rest.split_off_mut(..bytes)?)));
        let written: Vec<_> =
            Vec::from_iter(parts).into_par_iter().map(|(part, it)| write(part, it)).collect();
        written.into_iter().collect::<Result<(), E>>()?;
        Ok(Self::from_bytes(file.into()).expect("it holds only IDs"))
    }

    pub fn to_bytes(&self) -> Bytes {
        self.file.clone()
    }

    pub fn len(&self) -> usize {
        self.rows
    }

    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    /// # Panics
    /// If the list is not that long.
    pub fn customer(&self, row: Row) -> CustomerId {
        self.text(row).parse().expect("a list holds only IDs")
    }

    pub fn key(&self, row: Row) -> CustomerKey {
        CustomerKey::of_bytes(self.id(row))
    }

    /// Those of consecutive rows, which is quicker than asking for each.
    pub fn keys(&self, rows: Range<usize>) -> Vec<CustomerKey> {
        let mut rest = &self.ids[self.start(rows.start)..];
        CustomerKey::of_each(
            rows.map(|_| &rest.split_off(..=usize::from(rest[0])).expect("it was checked")[1..]),
        )
    }

    /// The keys of these rows, which is quicker than asking for each.
    pub fn keys_of(&self, rows: impl IntoIterator<Item = Row>) -> Vec<CustomerKey> {
        CustomerKey::of_each(rows.into_iter().map(|row| self.id(row)))
    }

    /// Every key, for all threads to work on: those of a few rows at a time, with the first of those rows.
    pub fn par_keys(&self) -> impl IndexedParallelIterator<Item = (Row, Vec<CustomerKey>)> {
        let keys = |first| (Row(first as u32), self.keys(first..self.rows.min(first + ROWS_PER_TASK)));
        (0..self.rows).into_par_iter().step_by(ROWS_PER_TASK).map(keys)
    }

    fn text(&self, row: Row) -> &str {
        str::from_utf8(self.id(row)).expect("a list holds only IDs")
    }

    fn id(&self, row: Row) -> &[u8] {
        let id = &self.ids[self.start(row.0 as usize)..];
        &id[1..=usize::from(id[0])]
    }

    fn start(&self, row: usize) -> usize {
        let Some(&mark) = self.marks.get(row / ROWS_PER_MARK) else { return self.ids.len() };
        (0..row % ROWS_PER_MARK).fold(mark, |at, _| at + 1 + usize::from(self.ids[at]))
    }

    /// How many bytes these rows take. The file ends with its rows.
    pub fn bytes_of(&self, rows: Range<usize>) -> usize {
        self.start(rows.end) - self.start(rows.start)
    }

    /// Each shard's rows, if the list is in a roster's order.
    pub fn shards(&self, sharding: Sharding) -> Vec<Range<usize>> {
        let start = |shard| self.rows_before(|key| sharding.shard_of(key.prefix()) < shard);
        (0..sharding.count()).map(|shard| start(shard)..start(shard + 1)).collect()
    }

    /// By bisection, so the list must be in a roster's order.
    fn rows_before(&self, is_before: impl Fn(CustomerKey) -> bool) -> usize {
        let mut rows = 0..self.rows;
        while !rows.is_empty() {
            let middle = rows.start.midpoint(rows.end);
            match is_before(self.key(Row(middle as u32))) {
                true => rows.start = middle + 1,
                false => rows.end = middle,
            }
        }
        rows.start
    }

    /// Takes these customers off a list that is in a roster's order, and their entries out of `by_row`.
    #[must_use]
    pub fn without<T>(self, customers: &HashSet<CustomerKey>, by_row: &mut Vec<T>) -> Self {
        if customers.is_empty() {
            return self;
        }
        let find = |&customer: &CustomerKey| {
            let row = self.rows_before(|key| key < customer);
            (row < self.rows && self.key(Row(row as u32)) == customer).then_some(row)
        };
        let mut gone: Vec<_> = customers.par_iter().filter_map(find).collect();
        gone.par_sort_unstable();
        if gone.is_empty() {
            return self;
        }
        let (mut rows, mut next) = (0.., gone.iter().copied().peekable());
        by_row.retain(|_| rows.next().is_some_and(|row| next.next_if_eq(&row).is_none()));
        self.amended(&gone, &[])
    }

    /// The list without some rows, which must rise, and with some more customers at its end.
    #[must_use]
    pub fn amended(&self, gone: &[usize], added: &[CustomerId]) -> Self {
        let added = Self::of(added.len(), |at| added[at].as_str());
        let firsts = [0].into_iter().chain(gone.iter().map(|row| row + 1));
        let kept = firsts.zip(gone.iter().chain([&self.rows]));
        let kept = kept.map(|(first, &end)| &self.ids[self.start(first)..self.start(end)]);
        let parts = kept.chain([&added.ids[..]]).flat_map(|ids| ids.chunks(1 << 20));
        let copy = |ids: &[u8], mut place: &mut [u8]| place.write_all(ids);
        Self::of_parts(parts.map(|ids| (ids.len(), ids)).collect(), copy)
            .expect("each part's room was measured")
    }

    /// Makes a Parquet file with `customer_id` and `default`, and hands it out piece by piece. For a list of loans it also
    /// has each one's `month`.
    pub fn write_labels(
        &self,
        months: Option<&Months>,
        batches: impl Iterator<Item = (Vec<Row>, Vec<bool>)>,
        mut emit: impl FnMut(&[u8]),
    ) {
        let batch = |rows: &[Row], labels: &[bool]| {
            let ids: ArrayRef =
                Arc::new(StringArray::from_iter_values(rows.iter().map(|&row| self.text(row))));
            let labels: ArrayRef = Arc::new(Int8Array::from_iter_values(labels.iter().map(|&it| it.into())));
            let months = months.map(|months| -> ArrayRef {
                Arc::new(StringArray::from_iter_values(rows.iter().map(|&row| months.of(row).to_string())))
            });
            let months = months.map(|months| ("month", months));
            RecordBatch::try_from_iter([(ID_COLUMN, ids), (LABEL_COLUMN, labels)].into_iter().chain(months))
        };
        let write = || {
            let mut writer = ArrowWriter::try_new(Vec::new(), batch(&[], &[])?.schema(), None)?;
            for (rows, labels) in batches {
                writer.write(&batch(&rows, &labels)?)?;
                emit(&std::mem::take(writer.inner_mut()));
            }
            writer.into_inner().map(|rest| emit(&rest))
        };
        write().expect("there is a label for each row");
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
        self.text.push_str(customer.as_str());
        self.ends.push((self.text.len() as u64).to_le_bytes());
    }

    pub fn finish(self) -> CustomerList {
        CustomerList::of(self.ends.len(), |row| &self.text[place(&self.ends, row)])
    }
}

/// Takes the first ID, if there is any.
fn take<'a>(ids: &mut &'a [u8]) -> Option<Result<&'a str, DataError>> {
    let length = usize::from(*ids.split_off_first()?);
    Some(checked(ids.split_off(..length)))
}

fn checked(id: Option<&[u8]>) -> Result<&str, DataError> {
    let id = id.and_then(|id| str::from_utf8(id).ok()).filter(|id| CustomerId::check(id).is_ok());
    id.ok_or_else(|| IDS.damaged("it holds something that is not an ID"))
}

/// Where an ID lies in the text.
fn place(ends: &[[u8; 8]], position: usize) -> Range<usize> {
    let end = |position: usize| u64::from_le_bytes(ends[position]) as usize;
    position.checked_sub(1).map_or(0, end)..end(position)
}
