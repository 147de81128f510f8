//! Answers as tensors: one for each of an answer's fields, with a row for each customer.

use charter::{Charter, MemberSet};
use schemars::JsonSchema;
use serde::Serialize;

use super::Failure;
use crate::{
    answer::{Answer, Refusal},
    mark::Mark,
};

/// A tensor has no nulls or lists. Null is the empty string, NaN or 0, and a list is joined with commas.
pub const ALL: [Output; 16] = [
    Output::text("status", |answer| answer.status().name().into()),
    Output::text("prediction", |answer| answer.prediction().unwrap_or_default().into()),
    Output::text("action", |answer| answer.action().name().into()),
    Output { name: "risk", field: Field::Number(|answer| Some(answer.verdict.ok()?.risk)) },
    Output { name: "risk_bounds", field: Field::Pair(|answer| answer.verdict.ok()?.risk_bounds.into()) },
    Output { name: "offer_risk", field: Field::Number(|answer| Some(answer.offer()?.risk)) },
    Output { name: "offer_limit", field: Field::Number(|answer| Some(answer.offer()?.limit)) },
    Output::text("could_flip", |answer| names(answer, answer.marked(Mark::CouldFlip)).join(",")),
    Output::text("missing", |answer| names(answer, answer.missing).join(",")),
    Output::text("alerts", alerts),
    Output::text("reason", |answer| answer.verdict.err().map_or("", Refusal::reason).into()),
    Output::text("application_id", |answer| answer.application_id.clone().unwrap_or_default()),
    Output { name: "revision", field: Field::Count(|answer| Some(answer.terms()?.revision.0)) },
    Output { name: "holds_against", field: Field::Count(|answer| answer.holds_against().map(u64::from)) },
    Output::text("decision_id", |answer| answer.decision_id.map(|id| id.to_string()).unwrap_or_default()),
    Output { name: "cutoff", field: Field::Number(|answer| answer.cutoff) },
];

#[derive(Clone, Copy)]
pub struct Output {
    pub name: &'static str,
    field: Field,
}

#[derive(Clone, Copy)]
enum Field {
    Text(fn(&Answer) -> String),
    Number(fn(&Answer) -> Option<f64>),
    Count(fn(&Answer) -> Option<u64>),
    Pair(fn(&Answer) -> Option<[f64; 2]>),
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "TensorMetadata")]
pub struct Metadata {
    pub name: String,
    #[schemars(extend("enum" = ["BYTES", "FP64", "UINT64"]))]
    pub datatype: &'static str,
    /// In metadata, -1 stands for any number of rows.
    #[schemars(inner(range(min = -1)))]
    pub shape: Vec<i64>,
}

pub struct Tensor {
    pub metadata: Metadata,
    pub elements: Elements,
}

/// Row by row. JSON has no NaN, and gets null instead.
#[derive(Serialize, JsonSchema)]
#[serde(untagged)]
pub enum Elements {
    Texts(Vec<String>),
    Numbers(#[schemars(with = "Vec<Option<f64>>")] Vec<f64>),
    Counts(Vec<u64>),
}

/// The model's inputs and outputs, where -1 stands for any number of rows. The protocol cannot
/// mark an input as optional, so `application_id` is not listed.
pub fn signature(charter: &Charter) -> (Vec<Metadata>, Vec<Metadata>) {
    let input = |name: &str, datatype| Metadata { name: name.into(), datatype, shape: vec![-1] };
    let fields = charter.application.iter().map(|field| input(field, "FP64"));
    (
        [input(super::input::NAME, "BYTES")].into_iter().chain(fields).collect(),
        ALL.iter().map(|output| output.metadata(-1)).collect(),
    )
}

/// The outputs with these names. To name none is to ask for all.
pub fn requested<'a>(names: impl Iterator<Item = &'a str>) -> Result<Vec<Output>, Failure> {
    let mut outputs: Vec<Output> = Vec::new();
    for name in names {
        match ALL.into_iter().find(|output| output.name == name) {
            Some(output) if outputs.iter().all(|earlier| earlier.name != name) => outputs.push(output),
            _ => {
                let known = ALL.map(|output| output.name).join(", ");
                return Err(Failure::malformed(format!("ask only for these outputs, once each: {known}")));
            }
        }
    }
    Ok(if outputs.is_empty() { ALL.into() } else { outputs })
}

impl Output {
    const fn text(name: &'static str, text: fn(&Answer) -> String) -> Self {
        Self { name, field: Field::Text(text) }
    }

    fn metadata(self, rows: i64) -> Metadata {
        let (datatype, shape) = match self.field {
            Field::Text(_) => ("BYTES", vec![rows]),
            Field::Number(_) => ("FP64", vec![rows]),
            Field::Count(_) => ("UINT64", vec![rows]),
            Field::Pair(_) => ("FP64", vec![rows, 2]),
        };
        Metadata { name: self.name.into(), datatype, shape }
    }

    pub fn of(self, answers: &[Answer]) -> Tensor {
        let rows = answers.iter();
        let elements = match self.field {
            Field::Text(text) => Elements::Texts(rows.map(text).collect()),
            Field::Number(number) => {
                Elements::Numbers(rows.map(|answer| number(answer).unwrap_or(f64::NAN)).collect())
            }
            Field::Count(count) => Elements::Counts(rows.map(|it| count(it).unwrap_or_default()).collect()),
            Field::Pair(pair) => {
                Elements::Numbers(rows.flat_map(|answer| pair(answer).unwrap_or([f64::NAN; 2])).collect())
            }
        };
        Tensor { metadata: self.metadata(answers.len() as i64), elements }
    }
}

impl Elements {
    /// Laid out as [`Input::raw`](super::input::Input::raw) reads them.
    pub fn raw(&self) -> Vec<u8> {
        match self {
            Self::Numbers(numbers) => numbers.iter().flat_map(|number| number.to_le_bytes()).collect(),
            Self::Counts(counts) => counts.iter().flat_map(|count| count.to_le_bytes()).collect(),
            Self::Texts(texts) => texts
                .iter()
                .flat_map(|text| (text.len() as u32).to_le_bytes().into_iter().chain(text.bytes()))
                .collect(),
        }
    }
}

fn names(answer: &Answer, members: MemberSet) -> Vec<String> {
    answer.charter().map(|charter| charter.names(members)).unwrap_or_default()
}

fn alerts(answer: &Answer) -> String {
    let spell = |(kind, member): (&str, _)| match answer.terms().zip(member) {
        Some((terms, member)) => format!("{}:{kind}", terms.charter.name(member)),
        None => kind.to_owned(),
    };
    answer.each_alert().map(spell).collect::<Vec<_>>().join(",")
}
