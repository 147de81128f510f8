//! The log's columns. After `time` and `gateway`, they are the fields of an answer.

use arrow_array::{
    ArrayRef, RecordBatch,
    builder::{
        ArrayBuilder, Float64Builder, ListBuilder, StringBuilder, StructBuilder, TimestampMicrosecondBuilder,
        UInt64Builder,
    },
};
use arrow_schema::{ArrowError, DataType, Field};
use charter::{Charter, CustomerId, MemberSet, Version};
use parquet::{
    basic::{Compression, Encoding, ZstdLevel},
    file::properties::{EnabledStatistics, WriterProperties},
    schema::types::ColumnPath,
};

pub const CUSTOMER_ID: &str = "customer_id";

/// One answer, in the words that its client read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Decision {
    pub unix_us: i64,
    pub customer: CustomerId,
    pub version: Option<Version>,
    pub status: &'static str,
    pub prediction: Option<&'static str>,
    pub action: &'static str,
    pub risk: Option<f64>,
    pub risk_bounds: Option<[f64; 2]>,
    pub could_flip: MemberSet,
    pub missing: MemberSet,
    /// The members with an alert of each kind.
    pub seal_mismatch: MemberSet,
    pub replay: MemberSet,
    pub anomaly: MemberSet,
    /// Whether it has the alert `no_record`, which names no member.
    pub no_record: bool,
    pub reason: Option<&'static str>,
}

pub fn table(gateway: &str, charter: &Charter, decisions: &[Decision]) -> Result<RecordBatch, ArrowError> {
    let names = |members: MemberSet| members.iter().map(|member| Some(charter.name(member)));
    let words = |word: fn(&Decision) -> Option<&str>| {
        column(decisions, StringBuilder::new(), |words, decision| words.append_option(word(decision)))
    };
    let members = |set: fn(&Decision) -> MemberSet| {
        column(decisions, ListBuilder::new(StringBuilder::new()), |lists, decision| {
            lists.append_value(names(set(decision)))
        })
    };
    let numbers = |number: fn(&Decision) -> Option<u64>| {
        column(decisions, UInt64Builder::new(), |numbers, decision| numbers.append_option(number(decision)))
    };
    let times = TimestampMicrosecondBuilder::new().with_timezone("+00:00");
    let times = column(decisions, times, |times, decision| times.append_value(decision.unix_us));
    let gateways = column(decisions, StringBuilder::new(), |gateways, _| gateways.append_value(gateway));
    let risks =
        column(decisions, Float64Builder::new(), |risks, decision| risks.append_option(decision.risk));
    let bounds = column(decisions, ListBuilder::new(Float64Builder::new()), |bounds, decision| {
        bounds.append_option(decision.risk_bounds.map(|bounds| bounds.map(Some)))
    });
    let alert = [Field::new("member", DataType::Utf8, true), Field::new("kind", DataType::Utf8, false)];
    let alerts = ListBuilder::new(StructBuilder::from_fields(alert.to_vec(), 0));
    let alerts = column(decisions, alerts, |lists, decision| {
        let Decision { seal_mismatch, replay, anomaly, .. } = *decision;
        for (kind, members) in [("seal_mismatch", seal_mismatch), ("replay", replay), ("anomaly", anomaly)] {
            names(members).for_each(|member| append_words(lists.values(), [member, Some(kind)]));
        }
        if decision.no_record {
            append_words(lists.values(), [None, Some("no_record")]);
        }
        lists.append(true);
    });

    let (required, nullable) = (false, true);
    RecordBatch::try_from_iter_with_nullable([
        ("time", times, required),
        ("gateway", gateways, required),
        (CUSTOMER_ID, words(|decision| Some(decision.customer.as_str())), required),
        ("version", numbers(|decision| decision.version.map(|version| version.0)), nullable),
        ("status", words(|decision| Some(decision.status)), required),
        ("prediction", words(|decision| decision.prediction), nullable),
        ("action", words(|decision| Some(decision.action)), required),
        ("risk", risks, nullable),
        ("risk_bounds", bounds, nullable),
        ("could_flip", members(|decision| decision.could_flip), required),
        ("missing", members(|decision| decision.missing), required),
        ("alerts", alerts, required),
        ("reason", words(|decision| decision.reason), nullable),
    ])
}

fn column<B: ArrayBuilder>(
    decisions: &[Decision],
    mut builder: B,
    append: impl Fn(&mut B, &Decision),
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

/// Dictionaries and statistics take much of the time, so only the columns that gain by them have them.
pub fn properties() -> WriterProperties {
    let path = |name: &str| ColumnPath::new(name.split('.').map(String::from).collect());
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_statistics_enabled(path("time"), EnabledStatistics::Chunk)
        .set_column_encoding(path("time"), Encoding::DELTA_BINARY_PACKED);
    ["time", CUSTOMER_ID, "risk", "risk_bounds.list.item"]
        .into_iter()
        .fold(properties, |properties, name| properties.set_column_dictionary_enabled(path(name), false))
        .build()
}
