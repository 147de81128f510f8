//! From records to a Parquet file, in one pass. [`columns::schema`] gives the columns their names and types.

use anyhow::{Context, Result};
use charter::{MemberId, MemberSet};
use model::{alerts::Alerts, offer::Action, verdict::Prediction};
use parquet::{
    data_type::Int64Type,
    file::{metadata::KeyValue, writer::SerializedRowGroupWriter},
    schema::types::SchemaDescriptor,
};

use crate::{
    Decision, Origin, Status, Stream, columns,
    pages::{self, Column, Compressor},
};

/// A page of every column stays in the processor's cache.
const PAGE_ROWS: usize = 4096;
const ALERT_KINDS: [&str; 4] = ["replay", "anomaly", "no_record", "incomplete"];
/// Parquet's columns, of which a map or a struct has several.
const LEAVES: usize = 32;

struct Table<'a>([Column<'a>; LEAVES]);

/// Each of `groups` is a time in microseconds, a number of records, and their bytes. `first` is the first sequence number.
pub fn write<'a>(
    (stream, origin): (&Stream, &Origin),
    first: u64,
    groups: impl Iterator<Item = (i64, u32, &'a [u8])>,
    metadata: KeyValue,
) -> Result<Vec<u8>> {
    let (mut writer, _) = columns::writer(Vec::new(), columns::schema())?;
    let (stream, mut zstd, mut times) = (stream.to_string(), Compressor::new()?, Vec::new());
    let mut table = Table::new(writer.schema_descr(), &stream, origin);
    let mut end_pages =
        |table: &mut Table, rows| table.0.iter_mut().try_for_each(|column| column.end_page(rows, &mut zstd));
    for (unix_us, rows, mut records) in groups {
        for _ in 0..rows {
            Decision::decode(&mut records, |decision| table.add(decision, &origin.members))?;
            times.push(unix_us);
            if times.len() % PAGE_ROWS == 0 {
                end_pages(&mut table, PAGE_ROWS)?;
            }
        }
    }
    if let rest @ 1.. = times.len() % PAGE_ROWS {
        end_pages(&mut table, rest)?;
    }

    let mut group = writer.next_row_group()?;
    for column in table.0 {
        match column.name() {
            "time" => append_rising(&mut group, &times)?,
            "sequence" => append_rising(&mut group, &Vec::from_iter((first as i64..).take(times.len())))?,
            _ => pages::append(&mut group, column.finish(&mut zstd)?, times.len() as u64)?,
        }
    }
    group.close()?;
    writer.append_key_value_metadata(metadata);
    Ok(writer.into_inner()?)
}

/// The library stores these as differences.
fn append_rising(group: &mut SerializedRowGroupWriter<Vec<u8>>, numbers: &[i64]) -> Result<()> {
    let mut column = group.next_column()?.context("the schema lacks a column")?;
    column.typed::<Int64Type>().write_batch(numbers, None, None)?;
    Ok(column.close()?)
}

impl<'a> Table<'a> {
    fn new(schema: &SchemaDescriptor, stream: &'a str, origin: &'a Origin) -> Self {
        Self(std::array::from_fn(|nth| {
            let column = Column::new(schema.column(nth));
            match (column.name(), schema.column(nth).name()) {
                ("gateway", _) => column.with_words([origin.gateway.as_str()]),
                ("stream", _) => column.with_words([stream]),
                ("status", _) => column.with_words(Status::ALL.map(Status::name)),
                ("prediction", _) => column.with_words(["approve", "decline"]),
                ("action", _) => column.with_words(Action::ALL.map(Action::name)),
                ("alerts", "kind") => column.with_words(ALERT_KINDS),
                _ => column,
            }
        }))
    }

    fn add(&mut self, decision: &Decision<'a>, usual_members: &'a [String]) {
        #[rustfmt::skip]
        let [
            _time, gateway, stream, _sequence, token, application_id, customer_id, field_names, field_values,
            version, revision, status, prediction, action, risk, risk_bounds, offer_risk, offer_limit,
            could_flip, missing, within_grace, alert_members, alert_kinds, reason, positions, contributions,
            positions_are_cursors, holds_against, unknown_to, cutoff, product, is_products_cutoff,
        ] = &mut self.0;
        let name = |member: MemberId| match decision.members.is_empty() {
            true => usual_members.get(member.index()).map(String::as_str),
            false => decision.members.get(member.index()).copied(),
        };
        let names = |members: MemberSet| members.iter().map(name);

        gateway.code(0);
        stream.code(0);
        token.word(decision.token);
        application_id.optional(decision.application_id, Column::bytes);
        customer_id.bytes(decision.customer_id);
        field_names.list(decision.application.iter().map(|&(name, _)| Some(name)), Column::word);
        field_values.list(decision.application.iter().map(|&(_, value)| Some(value)), Column::float);
        cutoff.optional(decision.cutoff, Column::float);
        product.optional(decision.product, Column::word);
        is_products_cutoff.optional(decision.product.map(|_| decision.is_products_cutoff), Column::flag);
        version.number(decision.version.0);
        revision.number(decision.revision.0);
        missing.list(names(decision.missing), Column::word);
        positions.list(decision.positions.iter().copied(), Column::number);
        positions_are_cursors.flag(decision.positions_are_cursors);
        contributions.bytes(decision.contributions);

        let outcome = decision.outcome.as_ref().ok();
        reason.optional(decision.outcome.err(), Column::word);
        status.code(outcome.map_or(Status::Refused, |it| it.status) as usize);
        prediction.optional(outcome.map(|it| (it.prediction == Prediction::Decline).into()), Column::code);
        action.code(outcome.map_or(Action::Refer, |it| it.advice.action) as usize);
        risk.optional(outcome.map(|it| it.risk), Column::float);
        risk_bounds
            .list(outcome.map_or(&[][..], |it| &it.risk_bounds).iter().copied().map(Some), Column::float);
        offer_risk.optional(outcome.map(|it| it.advice.offer.risk), Column::float);
        offer_limit.optional(outcome.map(|it| it.advice.offer.limit), Column::float);
        could_flip.list(names(outcome.map_or(MemberSet::EMPTY, |it| it.could_flip)), Column::word);
        within_grace.flag(outcome.is_some_and(|it| it.advice.within_grace));

        let holds = outcome.and_then(|it| it.holds_against);
        holds_against.optional(holds, Column::small);
        match holds.map(|_| decision.alerts.unknown_to) {
            Some(MemberSet::EMPTY) => unknown_to.empty_list(),
            members => unknown_to.list(names(members.unwrap_or(MemberSet::EMPTY)), Column::word),
        }
        let alerts = each_alert(decision.alerts);
        alert_members.list(alerts.iter().map(|&(_, member)| member.and_then(name)), Column::word);
        alert_kinds.list(alerts.iter().map(|&(kind, _)| Some(kind)), Column::word);
    }
}

/// The kind of each, and the member that it names, in the order of an answer's.
fn each_alert(alerts: Alerts) -> Vec<(&'static str, Option<MemberId>)> {
    if (Alerts { unknown_to: MemberSet::EMPTY, ..alerts }) == Alerts::default() {
        return Vec::new();
    }
    let [replay, anomaly, no_record, incomplete] = ALERT_KINDS;
    let named = [(replay, alerts.replay), (anomaly, alerts.anomaly), (no_record, alerts.withdrawn)];
    let named = named.into_iter().flat_map(|(kind, members)| members.iter().map(move |it| (kind, Some(it))));
    let nameless = [
        (no_record, alerts.no_record && alerts.withdrawn.is_empty()),
        (incomplete, alerts.incomplete),
        (anomaly, alerts.out_of_range),
    ];
    named
        .chain(nameless.into_iter().filter_map(|(kind, is_raised)| is_raised.then_some((kind, None))))
        .collect()
}
