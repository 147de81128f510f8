//! The log's columns: when and where a decision was recorded, who asked, and the fields of the answer.

use std::{borrow::Cow, sync::Arc};

use anyhow::Context;
use arrow_array::{
    Array, ArrayRef, BooleanArray, Float64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
    UInt64Array,
    builder::{
        ArrayBuilder, BinaryBuilder, BooleanBuilder, Float64Builder, ListBuilder, MapBuilder, StringBuilder,
        StructBuilder, UInt8Builder, UInt64Builder,
    },
    cast::AsArray,
    new_null_array,
};
use arrow_schema::{ArrowError, DataType, Field, FieldRef, SchemaBuilder, SchemaRef};
use arrow_select::filter::filter_record_batch;
use charter::{MemberSet, Revision, Version};
use cluster::config::OPERATOR_TOKEN;
use parquet::{
    basic::{Compression, Encoding, ZstdLevel},
    file::properties::{EnabledStatistics, WriterProperties},
    schema::types::ColumnPath,
};
use serde::{Deserialize, Serialize};

use crate::{
    DecisionId,
    stream::{Origin, Stream},
};

pub const CUSTOMER_ID: &str = "customer_id";
pub const APPLICATION: &str = "application";
pub const APPLICATION_ID: &str = "application_id";
const DECISION_ID: &str = "decision_id";
const CONTRIBUTIONS: &str = "contributions";
const POSITIONS_ARE_CURSORS: &str = "positions_are_cursors";

/// One answer, in the words that its client read.
///
/// A segment holds this as a MessagePack array, and may be recovered by a later release. So a new
/// field goes at the end, with `#[serde(default)]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision<'a> {
    /// The name of the token that asked.
    pub token: &'a str,
    pub application_id: Option<&'a str>,
    pub customer_id: &'a str,
    pub version: Version,
    pub status: &'a str,
    pub prediction: Option<&'a str>,
    pub action: &'a str,
    pub risk: Option<f64>,
    pub risk_bounds: Option<[f64; 2]>,
    pub could_flip: MemberSet,
    pub missing: MemberSet,
    /// The members with an alert of each kind.
    pub replay: MemberSet,
    pub anomaly: MemberSet,
    /// Whether it has the alert `no_record`, which names the members in `withdrawn`.
    pub no_record: bool,
    pub reason: Option<&'a str>,
    /// The offer's risk and its limit.
    pub offer: Option<[f64; 2]>,
    /// Whether the charter's grace covered the missing member.
    pub within_grace: bool,
    /// The application fields that the request gave, by name.
    #[serde(borrow)]
    pub application: Vec<(&'a str, f64)>,
    /// Whether the application left a field out, and whether one was out of range. These alerts name no member.
    pub incomplete: bool,
    pub out_of_range: bool,
    pub withdrawn: MemberSet,
    /// The values that the answer was made from: each member's, in the charter's order. A refusal has none.
    #[serde(borrow, with = "serde_bytes")]
    pub contributions: &'a [u8],
    pub revision: Revision,
    /// The names of the version's members, if an amendment has made them differ from the stream's [`Origin`].
    #[serde(borrow)]
    pub members: Vec<&'a str>,
    /// For each member, the position of the update that was scored, or 0 for its table's row, or `None` for no row.
    pub positions: Cow<'a, [Option<u64>]>,
    /// Always set. Before release 5, `positions` said how far each member's log had been applied.
    #[serde(default)]
    pub positions_name_rows: bool,
    /// Only a prediction of the anchored layer has this, and the members that hold no record, which may limit it.
    #[serde(default)]
    pub holds_against: Option<u8>,
    #[serde(default)]
    pub unknown_to: MemberSet,
    /// The cut-off that the request named, if it did not take the charter's.
    #[serde(default)]
    pub cutoff: Option<f64>,
}

/// Consecutive decisions of one stream, with the time of each.
#[derive(Default)]
pub struct Rows<'a> {
    /// The sequence number of the first.
    pub first: u64,
    pub unix_us: Vec<i64>,
    pub decisions: Vec<Decision<'a>>,
}

pub fn table<'a>(stream: &Stream, origin: &Origin, rows: &Rows<'a>) -> Result<RecordBatch, ArrowError> {
    let decisions = &rows.decisions[..];
    let names = |decision: &Decision<'a>, members: MemberSet| {
        let own = decision.members.clone();
        members.iter().map(move |member| match own.is_empty() {
            true => origin.members.get(member.index()).map(String::as_str),
            false => own.get(member.index()).copied(),
        })
    };
    let words = |word: fn(&Decision<'a>) -> Option<&'a str>| {
        column(decisions, StringBuilder::new(), |words, decision| words.append_option(word(decision)))
    };
    let members = |set: fn(&Decision) -> MemberSet| {
        column(decisions, ListBuilder::new(StringBuilder::new()), |lists, decision| {
            lists.append_value(names(decision, set(decision)))
        })
    };
    let repeated = |text: &str| Arc::new(StringArray::new_repeated(text, decisions.len())) as ArrayRef;
    let times = TimestampMicrosecondArray::from(rows.unix_us.clone()).with_timezone("+00:00");
    let sequence = UInt64Array::from_iter_values(rows.first..rows.first + decisions.len() as u64);
    let versions = UInt64Array::from_iter_values(decisions.iter().map(|decision| decision.version.0));
    let revisions = UInt64Array::from_iter_values(decisions.iter().map(|decision| decision.revision.0));
    let risks =
        column(decisions, Float64Builder::new(), |risks, decision| risks.append_option(decision.risk));
    let bounds = column(decisions, ListBuilder::new(Float64Builder::new()), |bounds, decision| {
        bounds.append_option(decision.risk_bounds.map(|bounds| bounds.map(Some)))
    });
    let offer = ["risk", "limit"].map(|name| Field::new(name, DataType::Float64, false));
    let offers = column(decisions, StructBuilder::from_fields(offer.to_vec(), 0), |offers, decision| {
        append_numbers(offers, decision.offer)
    });
    let graces = column(decisions, BooleanBuilder::new(), |graces, decision| {
        graces.append_value(decision.within_grace)
    });
    let alert = [Field::new("member", DataType::Utf8, true), Field::new("kind", DataType::Utf8, false)];
    let alerts = ListBuilder::new(StructBuilder::from_fields(alert.to_vec(), 0));
    let alerts = column(decisions, alerts, |lists, decision| {
        let Decision { replay, anomaly, withdrawn, .. } = *decision;
        for (kind, members) in [("replay", replay), ("anomaly", anomaly), ("no_record", withdrawn)] {
            names(decision, members).for_each(|member| append_words(lists.values(), [member, Some(kind)]));
        }
        let nameless = [
            ("no_record", decision.no_record && withdrawn.is_empty()),
            ("incomplete", decision.incomplete),
            ("anomaly", decision.out_of_range),
        ];
        for (kind, _) in nameless.into_iter().filter(|&(_, is_raised)| is_raised) {
            append_words(lists.values(), [None, Some(kind)]);
        }
        lists.append(true);
    });
    let mut applications = MapBuilder::new(None, StringBuilder::new(), Float64Builder::new());
    for decision in decisions {
        for &(name, value) in &decision.application {
            applications.keys().append_value(name);
            applications.values().append_value(value);
        }
        applications.append(!decision.application.is_empty())?;
    }

    let contributions =
        column(decisions, BinaryBuilder::new(), |bytes, decision| bytes.append_value(decision.contributions));

    let positions = column(decisions, ListBuilder::new(UInt64Builder::new()), |lists, decision| {
        lists.append_value(decision.positions.iter().copied())
    });
    let are_cursors = column(decisions, BooleanBuilder::new(), |flags, decision| {
        flags.append_value(!decision.positions_name_rows)
    });

    let holds =
        column(decisions, UInt8Builder::new(), |holds, decision| holds.append_option(decision.holds_against));
    let unknown_to = column(decisions, ListBuilder::new(StringBuilder::new()), |lists, decision| {
        lists.append_option(decision.holds_against.map(|_| names(decision, decision.unknown_to)))
    });

    let (required, nullable) = (false, true);
    RecordBatch::try_from_iter_with_nullable([
        ("time", Arc::new(times) as ArrayRef, required),
        ("gateway", repeated(&origin.gateway), required),
        ("stream", repeated(&stream.to_string()), required),
        ("sequence", Arc::new(sequence), required),
        ("token", words(|decision| Some(decision.token)), required),
        (APPLICATION_ID, words(|decision| decision.application_id), nullable),
        (CUSTOMER_ID, words(|decision| Some(decision.customer_id)), required),
        (APPLICATION, Arc::new(applications.finish()), nullable),
        ("version", Arc::new(versions), required),
        ("revision", Arc::new(revisions), required),
        ("status", words(|decision| Some(decision.status)), required),
        ("prediction", words(|decision| decision.prediction), nullable),
        ("action", words(|decision| Some(decision.action)), required),
        ("risk", risks, nullable),
        ("risk_bounds", bounds, nullable),
        ("offer", offers, nullable),
        ("could_flip", members(|decision| decision.could_flip), required),
        ("missing", members(|decision| decision.missing), required),
        ("within_grace", graces, required),
        ("alerts", alerts, required),
        ("reason", words(|decision| decision.reason), nullable),
        ("positions", positions, required),
        (CONTRIBUTIONS, contributions, required),
        (POSITIONS_ARE_CURSORS, are_cursors, required),
        ("holds_against", holds, nullable),
        ("unknown_to", unknown_to, nullable),
        ("cutoff", Arc::new(Float64Array::from_iter(decisions.iter().map(|it| it.cutoff))), nullable),
    ])
}

pub fn schema() -> anyhow::Result<SchemaRef> {
    Ok(table(&Stream::new("", <_>::default())?.0, &Origin::default(), &Rows::default())?.schema())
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

/// Adds the column `decision_id`, which the files have no need to store. As in an answer, it comes with an `application_id`.
pub fn with_decision_ids(table: &RecordBatch) -> anyhow::Result<RecordBatch> {
    let (mut ids, mut stream) = (StringBuilder::new(), ("", None));
    for decision in read(table).context("a file of the log lacks a column")? {
        if decision.stream != stream.0 {
            stream = (decision.stream, decision.stream.parse().ok().map(|it| DecisionId::new(&it, 0)));
        }
        let id = decision.application_id.and(stream.1).map(|first| first.after(decision.sequence).text());
        ids.append_option(id.as_ref().map(|id| str::from_utf8(id)).transpose()?);
    }
    let mut schema = SchemaBuilder::from(table.schema().fields());
    schema.push(Field::new(DECISION_ID, DataType::Utf8, true));
    let columns = table.columns().iter().cloned().chain([Arc::new(ids.finish()) as ArrayRef]);
    Ok(RecordBatch::try_new(schema.finish().into(), columns.collect())?)
}

/// The rows that are applications. An operator's look-ups and tests are in the log too, but count in no figures.
pub fn applications(table: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let tokens = table.column_by_name("token").and_then(|tokens| tokens.as_string_opt::<i32>());
    let tokens = tokens.ok_or_else(|| ArrowError::SchemaError("the column `token` is absent".into()))?;
    filter_record_batch(table, &BooleanArray::from_unary(tokens, |name| !name.starts_with(OPERATOR_TOKEN)))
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
    pub version: Version,
    pub action: &'a str,
    /// A refusal has none.
    pub risk: Option<f64>,
    /// The risk and the action that a search's challenger gives the same application.
    #[serde(borrow)]
    pub challenger: Option<(f64, &'a str)>,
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
    Some((0..table.num_rows()).map(move |row| Logged {
        unix_us: times.value(row),
        stream: streams.value(row),
        sequence: sequences.value(row),
        token: tokens.value(row),
        application_id: applications.is_valid(row).then(|| applications.value(row)),
        customer_id: customers.value(row),
        version: Version(versions.value(row)),
        action: actions.value(row),
        risk: risks.is_valid(row).then(|| risks.value(row)),
        challenger: None,
    }))
}

fn column<'a, B: ArrayBuilder>(
    decisions: &[Decision<'a>],
    mut builder: B,
    append: impl Fn(&mut B, &Decision<'a>),
) -> ArrayRef {
    decisions.iter().for_each(|decision| append(&mut builder, decision));
    builder.finish()
}

fn append_words(structs: &mut StructBuilder, words: [Option<&str>; 2]) {
    for (field, word) in words.into_iter().enumerate() {
        structs.field_builder::<StringBuilder>(field).into_iter().for_each(|words| words.append_option(word));
    }
    structs.append(true);
}

fn append_numbers(structs: &mut StructBuilder, numbers: Option<[f64; 2]>) {
    for (field, number) in numbers.unwrap_or_default().into_iter().enumerate() {
        structs
            .field_builder::<Float64Builder>(field)
            .into_iter()
            .for_each(|values| values.append_value(number));
    }
    structs.append(numbers.is_some());
}

/// Dictionaries and statistics take much of the time, so only the columns that gain by them have them.
pub fn properties() -> WriterProperties {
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
