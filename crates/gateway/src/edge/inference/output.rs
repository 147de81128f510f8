//! Answers as tensors: one for each of an answer's fields, with a row for each customer.

use std::fmt::Write;

use charter::{Charter, MemberSet, PRODUCT};
use schemars::JsonSchema;
use serde::Serialize;

use super::Failure;
use crate::{
    answer::{Answer, Refusal, json::Json},
    edge::rounds::Answers,
};

/// A tensor has no nulls or lists. Null is the empty string, NaN or 0, and a list is joined with commas.
pub const ALL: [Output; 17] = [
    Output::word("status", |answer| answer.status().name()),
    Output::word("prediction", |answer| answer.prediction().unwrap_or_default()),
    Output::word("action", |answer| answer.action().name()),
    Output { name: "risk", field: Field::Number(|answer| Some(answer.verdict()?.risk)) },
    Output { name: "risk_bounds", field: Field::Pair(|answer| Some(answer.verdict()?.risk_bounds)) },
    Output { name: "offer_risk", field: Field::Number(|answer| Some(answer.offer()?.risk)) },
    Output { name: "offer_limit", field: Field::Number(|answer| Some(answer.offer()?.limit)) },
    Output::text("could_flip", |answer, out| names(answer, answer.could_flip(), out)),
    Output::text("missing", |answer, out| names(answer, answer.outcome.missing, out)),
    Output::text("alerts", alerts),
    Output::word("reason", |answer| answer.refusal().map_or("", Refusal::reason)),
    Output::text("application_id", |answer, out| out.extend(answer.asked.id.as_deref())),
    Output { name: "revision", field: Field::Count(|answer| Some(answer.terms()?.revision.0)) },
    Output { name: "holds_against", field: Field::Count(|answer| answer.holds_against().map(u64::from)) },
    Output::text("decision_id", |answer, out| _ = answer.decision_id().map(|id| write!(out, "{id}"))),
    Output { name: "cutoff", field: Field::Number(|answer| answer.cutoff()) },
    Output::text(PRODUCT, |answer, out| out.extend(answer.product())),
];

#[derive(Clone, Copy)]
pub struct Output {
    pub name: &'static str,
    field: Field,
}

#[derive(Clone, Copy)]
enum Field {
    /// Text of our own, which needs no escapes.
    Word(fn(&Answer) -> &'static str),
    Text(fn(&Answer, &mut String)),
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

/// Row by row. JSON has no NaN, and gets null instead.
#[derive(Serialize, JsonSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "only its schema is used")]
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
    let product = (!charter.products.is_empty()).then(|| input(PRODUCT, "BYTES"));
    (
        [input(super::input::NAME, "BYTES")].into_iter().chain(product).chain(fields).collect(),
        usual(charter).iter().map(|output| output.metadata(-1)).collect(),
    )
}

/// What a call gets if it names no outputs.
pub fn usual(charter: &Charter) -> Vec<Output> {
    ALL.into_iter().filter(|output| output.name != PRODUCT || !charter.products.is_empty()).collect()
}

/// The outputs with these names.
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
    Ok(outputs)
}

impl Output {
    const fn word(name: &'static str, word: fn(&Answer) -> &'static str) -> Self {
        Self { name, field: Field::Word(word) }
    }

    const fn text(name: &'static str, text: fn(&Answer, &mut String)) -> Self {
        Self { name, field: Field::Text(text) }
    }

    pub fn metadata(self, rows: i64) -> Metadata {
        let (datatype, shape) = match self.field {
            Field::Word(_) | Field::Text(_) => ("BYTES", vec![rows]),
            Field::Number(_) => ("FP64", vec![rows]),
            Field::Count(_) => ("UINT64", vec![rows]),
            Field::Pair(_) => ("FP64", vec![rows, 2]),
        };
        Metadata { name: self.name.into(), datatype, shape }
    }

    /// Writes the tensor's [`Elements`].
    pub fn write_json(self, answers: &Answers, out: &mut Json) {
        let mut text = String::new();
        out.raw("[");
        for answer in answers.iter() {
            match self.field {
                Field::Word(word) => out.raw("\"").raw(word(&answer)).raw("\","),
                Field::Text(write) => {
                    text.clear();
                    write(&answer, &mut text);
                    if text.is_empty() { out.raw(r#""","#) } else { out.text(&text).raw(",") }
                }
                Field::Number(number) => out.number(number(&answer).unwrap_or(f64::NAN)).raw(","),
                Field::Count(count) => out.count(count(&answer).unwrap_or_default()).raw(","),
                Field::Pair(pair) => {
                    let [first, second] = pair(&answer).unwrap_or([f64::NAN; 2]);
                    out.number(first).raw(",").number(second).raw(",")
                }
            };
        }
        out.end_list();
    }

    /// The tensor, laid out as [`Input::raw`](super::input::Input::raw) reads one.
    pub fn raw(self, answers: &Answers) -> Vec<u8> {
        let (mut out, mut text) = (Vec::with_capacity(16 * answers.iter().len()), String::new());
        let write_text = |out: &mut Vec<u8>, text: &str| {
            out.extend((text.len() as u32).to_le_bytes());
            out.extend(text.as_bytes());
        };
        for answer in answers.iter() {
            match self.field {
                Field::Word(word) => write_text(&mut out, word(&answer)),
                Field::Text(write) => {
                    text.clear();
                    write(&answer, &mut text);
                    write_text(&mut out, &text);
                }
                Field::Number(number) => out.extend(number(&answer).unwrap_or(f64::NAN).to_le_bytes()),
                Field::Count(count) => out.extend(count(&answer).unwrap_or_default().to_le_bytes()),
                Field::Pair(pair) => {
                    out.extend(pair(&answer).unwrap_or([f64::NAN; 2]).map(f64::to_le_bytes).as_flattened())
                }
            }
        }
        out
    }
}

fn names(answer: &Answer, members: MemberSet, out: &mut String) {
    members.iter().for_each(|member| out.extend([answer.name(member), ","]));
    out.pop();
}

fn alerts(answer: &Answer, out: &mut String) {
    answer.each_alert(|kind, member| {
        out.extend(member.into_iter().flat_map(|name| [name, ":"]).chain([kind, ","]))
    });
    out.pop();
}
