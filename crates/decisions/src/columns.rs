//! The log's columns: when and where a decision was recorded, who asked, and the fields of the answer.

use std::{
    io::Write,
    sync::{Arc, LazyLock},
};

use anyhow::{Context, Result};
use arrow_array::{
    Array, ArrayRef, BooleanArray, Float64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
    UInt64Array, cast::AsArray, new_null_array,
};
use arrow_schema::{ArrowError, DataType, Field, FieldRef, Schema, SchemaBuilder, SchemaRef, TimeUnit};
use arrow_select::filter::filter_record_batch;
use charter::{PRODUCT, Version};
use cluster::config::OPERATOR_TOKEN;
use parquet::{
    arrow::{ArrowWriter, arrow_writer::ArrowRowGroupWriterFactory},
    basic::{Compression, Encoding, ZstdLevel},
    file::{
        properties::{EnabledStatistics, WriterProperties},
        writer::SerializedFileWriter,
    },
    schema::types::ColumnPath,
};
use serde::{Deserialize, Serialize};

use crate::{DecisionId, opened::Opened};

pub const CUSTOMER_ID: &str = "customer_id";
pub const APPLICATION: &str = "application";
pub const APPLICATION_ID: &str = "application_id";
pub const IS_PRODUCTS_CUTOFF: &str = "is_products_cutoff";
const DECISION_ID: &str = "decision_id";
const CONTRIBUTIONS: &str = "contributions";
const POSITIONS_ARE_CURSORS: &str = "positions_are_cursors";

/// The columns of a file, which [`crate::table`] fills. Users read them, so a new one goes at the end.
pub fn schema() -> SchemaRef {
    use DataType::{Binary, Boolean, Float64, Struct, Timestamp, UInt8, UInt64, Utf8};
    static SCHEMA: LazyLock<SchemaRef> = LazyLock::new(|| {
        let required = |name, kind| Field::new(name, kind, false);
        let nullable = |name, kind| Field::new(name, kind, true);
        let list = |kind| DataType::new_list(kind, true);
        let (name, value) = (required("key", Utf8), nullable("value", Float64));
        Arc::new(Schema::new(vec![
            required("time", Timestamp(TimeUnit::Microsecond, Some("+00:00".into()))),
            required("gateway", Utf8),
            required("stream", Utf8),
            required("sequence", UInt64),
            required("token", Utf8),
            nullable(APPLICATION_ID, Utf8),
            required(CUSTOMER_ID, Utf8),
            Field::new_map(APPLICATION, "entries", name, value, false, true),
            required("version", UInt64),
            required("revision", UInt64),
            required("status", Utf8),
            nullable("prediction", Utf8),
            required("action", Utf8),
            nullable("risk", Float64),
            nullable("risk_bounds", list(Float64)),
            nullable("offer", Struct(vec![required("risk", Float64), required("limit", Float64)].into())),
            required("could_flip", list(Utf8)),
            required("missing", list(Utf8)),
            required("within_grace", Boolean),
            required("alerts", list(Struct(vec![nullable("member", Utf8), required("kind", Utf8)].into()))),
            nullable("reason", Utf8),
            required("positions", list(UInt64)),
            required(CONTRIBUTIONS, Binary),
            required(POSITIONS_ARE_CURSORS, Boolean),
            nullable("holds_against", UInt8),
            nullable("unknown_to", list(Utf8)),
            nullable("cutoff", Float64),
            nullable(PRODUCT, Utf8),
            nullable(IS_PRODUCTS_CUTOFF, Boolean),
        ]))
    });
    SCHEMA.clone()
}

/// What `tribunal decisions` gives: those, and `decision_id`, which the files have no need to store.
pub fn users_schema() -> SchemaRef {
    let mut schema = SchemaBuilder::from(schema().fields());
    schema.push(Field::new(DECISION_ID, DataType::Utf8, true));
    schema.finish().into()
}

pub fn writer<W: Write + Send>(
    out: W,
    schema: SchemaRef,
) -> Result<(SerializedFileWriter<W>, ArrowRowGroupWriterFactory)> {
    Ok(ArrowWriter::try_new(out, schema, Some(properties()))?.into_serialized_writer()?)
}

/// Gives a table that an earlier release wrote the columns that have been added since.
pub fn brought_up_to_date(table: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch, ArrowError> {
    let column = |field: &FieldRef| match table.column_by_name(field.name()) {
        Some(column) => column.clone(),
        None if field.name() == POSITIONS_ARE_CURSORS => {
            Arc::new(BooleanArray::from(vec![true; table.num_rows()]))
        }
        None => new_null_array(field.data_type(), table.num_rows()),
    };
    RecordBatch::try_new(schema.clone(), schema.fields().iter().map(column).collect())
}

/// The wanted rows, with the columns of [`users_schema`].
pub fn for_users(file: &Opened) -> Result<Vec<RecordBatch>> {
    let with_ids = |table: &RecordBatch| {
        let ids = StringArray::from_iter(decision_ids(table)?.map(|id| id.map(|id| id.to_string())));
        let columns = table.columns().iter().cloned().chain([Arc::new(ids) as ArrayRef]);
        Ok(RecordBatch::try_new(users_schema(), columns.collect())?)
    };
    file.whole()?.iter().map(with_ids).collect()
}

/// The columns that [`decision_ids`] needs.
pub const IDENTIFYING: [&str; 3] = ["stream", "sequence", APPLICATION_ID];

/// As in an answer, one comes with each `application_id`.
pub fn decision_ids(table: &RecordBatch) -> Result<impl Iterator<Item = Option<DecisionId>>> {
    let [streams, sequences, applications] = IDENTIFYING.map(|name| table.column_by_name(name));
    let typed = || Some((streams?.as_string_opt::<i32>()?, sequences?.as_primitive_opt()?, applications?));
    let (streams, sequences, applications): (_, &UInt64Array, _) = typed().context("a column is absent")?;
    let (mut stream, mut first) = ("", None);
    Ok((0..table.num_rows()).map(move |row| {
        if streams.value(row) != stream {
            stream = streams.value(row);
            first = stream.parse().ok().map(|stream| DecisionId::new(&stream, 0));
        }
        first.filter(|_| applications.is_valid(row)).map(|first| first.after(sequences.value(row)))
    }))
}

/// The rows that are applications. An operator's look-ups and tests are in the log too, but count in no figures.
/// They have the columns of [`READ`], and these.
pub fn applications(file: &Opened, more: &[&str]) -> Result<Vec<RecordBatch>> {
    let keep = |table: &RecordBatch| {
        let counts = BooleanArray::from_unary(table["token"].as_string::<i32>(), |name| {
            !name.starts_with(OPERATOR_TOKEN)
        });
        Ok(filter_record_batch(table, &counts)?)
    };
    file.columns(&[&READ, more].concat())?.iter().map(keep).collect()
}

/// As much of a decision as reviews read back.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Logged<'a> {
    pub unix_us: i64,
    pub stream: &'a str,
    pub sequence: u64,
    pub token: &'a str,
    pub application_id: Option<&'a str>,
    pub customer_id: &'a str,
    pub product: Option<&'a str>,
    pub version: Version,
    pub action: &'a str,
    /// A refusal has none.
    pub risk: Option<f64>,
    /// The risk and the action that a search's challenger gives the same application.
    #[serde(borrow)]
    pub challenger: Option<(f64, &'a str)>,
    /// Its [`Marks`](crate::Marks) as JSON, if the search reads them.
    pub marks: &'a str,
}

/// The columns that [`read`] needs.
pub const READ: [&str; 9] =
    ["time", "stream", "sequence", "token", APPLICATION_ID, CUSTOMER_ID, "version", "action", "risk"];

/// `None` if a column is absent.
pub fn read(table: &RecordBatch) -> Option<impl Iterator<Item = Logged<'_>>> {
    let words = |name| table.column_by_name(name)?.as_string_opt::<i32>();
    let (applications, customers, actions) = (words(APPLICATION_ID)?, words(CUSTOMER_ID)?, words("action")?);
    let (tokens, streams) = (words("token")?, words("stream")?);
    let sequences: &UInt64Array = table.column_by_name("sequence")?.as_primitive_opt()?;
    let times: &TimestampMicrosecondArray = table.column_by_name("time")?.as_primitive_opt()?;
    let versions: &UInt64Array = table.column_by_name("version")?.as_primitive_opt()?;
    let risks: &Float64Array = table.column_by_name("risk")?.as_primitive_opt()?;
    // A file from before 7.0.0 has none.
    let products = words(PRODUCT);
    Some((0..table.num_rows()).map(move |row| Logged {
        unix_us: times.value(row),
        stream: streams.value(row),
        sequence: sequences.value(row),
        token: tokens.value(row),
        application_id: applications.is_valid(row).then(|| applications.value(row)),
        customer_id: customers.value(row),
        product: products.filter(|it| it.is_valid(row)).map(|it| it.value(row)),
        version: Version(versions.value(row)),
        action: actions.value(row),
        risk: risks.is_valid(row).then(|| risks.value(row)),
        challenger: None,
        marks: "",
    }))
}

/// Dictionaries and statistics take much of the time, so only the columns that gain by them have them.
fn properties() -> WriterProperties {
    let path = |name: &str| ColumnPath::new(name.split('.').map(String::from).collect());
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_statistics_enabled(path("time"), EnabledStatistics::Chunk)
        .set_column_encoding(path("time"), Encoding::DELTA_BINARY_PACKED)
        .set_column_encoding(path("sequence"), Encoding::DELTA_BINARY_PACKED);
    [
        "time",
        "sequence",
        APPLICATION_ID,
        CUSTOMER_ID,
        "risk",
        "risk_bounds.list.item",
        "offer.risk",
        CONTRIBUTIONS,
        DECISION_ID,
    ]
    .into_iter()
    .fold(properties, |properties, name| properties.set_column_dictionary_enabled(path(name), false))
    .build()
}
