//! Reads a recorded trace of requests.

use std::{fs::File, path::Path};

use anyhow::{Context, Result, ensure};
use charter::{CustomerId, Row};
use data::{CustomerList, CustomerListBuilder};
use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::Field,
};

pub struct Trace {
    /// Each request's time in seconds, and where its customer is in the list.
    pub requests: Vec<(f64, Row)>,
    pub customers: CustomerList,
}

pub fn read(path: &Path) -> Result<Trace> {
    let reader = SerializedFileReader::new(File::open(path)?).context("this is not a Parquet file")?;
    let columns = reader.metadata().file_metadata().schema().get_fields();
    let position = |name| {
        let found = columns.iter().position(|column| column.name() == name);
        found.with_context(|| format!("there is no column `{name}`: a trace needs `time` and `customer_id`"))
    };
    let (time_at, customer_at) = (position("time")?, position("customer_id")?);

    let (mut requests, mut customers) = (Vec::new(), CustomerListBuilder::default());
    for (row, number) in reader.get_row_iter(None)?.zip(1u32..) {
        let fields = row?.into_columns();
        let (time, customer) = (&fields[time_at].1, &fields[customer_at].1);
        let time = seconds(time)
            .with_context(|| format!("row {number}: `time` is {time}, not a number of seconds"))?;
        requests.push((time, Row(number - 1)));
        customers.push(
            &customer_id(customer).with_context(|| format!("row {number}: `customer_id` is {customer}"))?,
        );
    }
    ensure!(!requests.is_empty(), "it has no rows");
    Ok(Trace { requests, customers: customers.finish() })
}

fn seconds(field: &Field) -> Option<f64> {
    let seconds = match *field {
        Field::Double(seconds) => seconds,
        Field::Float(seconds) => seconds.into(),
        _ => integer(field)? as f64,
    };
    seconds.is_finite().then_some(seconds)
}

fn customer_id(field: &Field) -> Result<CustomerId> {
    Ok(match field {
        Field::Str(text) => text.parse()?,
        Field::Bytes(text) => CustomerId::from_utf8(text.data())?,
        _ => CustomerId::from_integer(integer(field).context("an ID must be an integer or a string")?),
    })
}

fn integer(field: &Field) -> Option<i128> {
    match *field {
        Field::Byte(value) => Some(value.into()),
        Field::UByte(value) => Some(value.into()),
        Field::Short(value) => Some(value.into()),
        Field::UShort(value) => Some(value.into()),
        Field::Int(value) => Some(value.into()),
        Field::UInt(value) => Some(value.into()),
        Field::Long(value) => Some(value.into()),
        Field::ULong(value) => Some(value.into()),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow_array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, UInt64Array};
    use parquet::arrow::ArrowWriter;

    use crate::Traffic;

    fn replay(columns: Vec<(&str, ArrayRef)>) -> Result<Vec<(f64, String)>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let mut writer = ArrowWriter::try_new(file.as_file(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        writer.close().unwrap();
        let schedule = Traffic::Trace(file.path().into()).schedule().map_err(|error| format!("{error:#}"))?;
        Ok(schedule.arrivals.map(|arrival| (arrival.due_s, arrival.customer.to_string())).collect())
    }

    fn floats(values: &[f64]) -> ArrayRef {
        Arc::new(Float64Array::from(values.to_vec()))
    }

    fn integers(values: &[i64]) -> ArrayRef {
        Arc::new(Int64Array::from(values.to_vec()))
    }

    #[test]
    fn any_order_and_any_kind_of_number_is_read() {
        let unsigned: ArrayRef = Arc::new(UInt64Array::from(vec![u64::MAX, 7]));
        let text: ArrayRef = Arc::new(StringArray::from(vec!["18446744073709551615", "7"]));
        for ids in [unsigned, text] {
            let replayed = replay(vec![("customer_id", ids), ("time", floats(&[1.5, 0.25]))]);
            assert_eq!(replayed, Ok(vec![(0.25, "7".into()), (1.5, u64::MAX.to_string())]));
        }
        let unix_times = integers(&[1_700_000_002, 1_700_000_000]);
        let replayed = replay(vec![("time", unix_times), ("customer_id", integers(&[1, -2]))]);
        assert_eq!(replayed, Ok(vec![(0.0, "-2".into()), (2.0, "1".into())]));
    }

    #[test]
    fn errors_name_the_column_and_the_row() {
        let error = |name, times, ids| {
            replay(vec![(name, floats(times)), ("customer_id", integers(ids))]).unwrap_err()
        };
        assert!(error("when", &[0.0], &[1]).contains("no column `time`"));
        assert!(error("time", &[0.0, f64::NAN], &[1, 2]).contains("row 2: `time` is NaN"));
        let rounded = replay(vec![("time", floats(&[0.0])), ("customer_id", floats(&[1.5]))]);
        assert!(rounded.unwrap_err().contains("row 1: `customer_id` is 1.5"));
        assert!(error("time", &[], &[]).contains("no rows"));
        assert!(error("time", &[0.0, 1e9], &[1, 2]).contains("would last"));
    }
}
