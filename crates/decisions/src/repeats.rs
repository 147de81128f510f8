//! Counting each application once. Clients repeat one when a gateway is slow, and every answer is logged.
//!
//! Answers are to the same application if they share a token, an `application_id` and a customer. The one that counts
//! is the last prediction, or the last refusal if there was never a prediction.

use std::{
    collections::HashMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io::{BufWriter, Read, Seek},
};

use anyhow::{Context, Result};
use charter::Version;
use serde::Deserialize;
use tempfile::SpooledTempFile;

use crate::Logged;

/// Applications are dealt into so many parts, and only one part at a time need fit in memory.
const PARTS: usize = 128;
/// A larger part moves to a temporary file, which has no name.
const PART_BYTES_IN_MEMORY: usize = 1 << 20;

/// Where an answer stands among its repeats. `S` holds the name of its stream.
pub struct Place<S> {
    has_prediction: bool,
    stream: S,
    sequence: u64,
    version: Version,
    unix_us: i64,
}

impl<S> Place<S> {
    /// A stream's own numbers and the versions never go back, so a clock is asked last.
    fn rank(&self, is_same_stream: bool) -> (bool, Option<u64>, Version, i64) {
        (self.has_prediction, is_same_stream.then_some(self.sequence), self.version, self.unix_us)
    }
}

impl<'a> Logged<'a> {
    pub(crate) fn place<S: From<&'a str>>(&self) -> Place<S> {
        let Self { stream, sequence, version, unix_us, risk, .. } = *self;
        Place { has_prediction: risk.is_some(), stream: stream.into(), sequence, version, unix_us }
    }

    /// Whether this answer counts instead of the one at `other`.
    pub(crate) fn supersedes(&self, other: &Place<impl AsRef<str>>) -> bool {
        let is_same_stream = self.stream == other.stream.as_ref();
        self.place::<&str>().rank(is_same_stream) > other.rank(is_same_stream)
    }
}

/// Answers that have an `application_id`, of which some may be repeats.
pub struct Repeats(Vec<Part>);

struct Part {
    answers: usize,
    file: BufWriter<SpooledTempFile>,
}

fn application<'a>(answer: &Logged<'a>) -> (&'a str, Option<&'a str>, &'a str) {
    (answer.token, answer.application_id, answer.customer_id)
}

impl Repeats {
    pub fn new() -> Self {
        Self::with_room(PART_BYTES_IN_MEMORY)
    }

    fn with_room(part_bytes: usize) -> Self {
        let part = |_| Part { answers: 0, file: BufWriter::new(SpooledTempFile::new(part_bytes)) };
        Self((0..PARTS).map(part).collect())
    }

    pub fn add(&mut self, answer: &Logged) -> Result<()> {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(application(answer));
        let part = &mut self.0[hash as usize % PARTS];
        part.answers += 1;
        rmp_serde::encode::write(&mut part.file, answer)
            .context("cannot write a temporary file; set TMPDIR to a folder with room")
    }

    /// Gives `take` the answer that counts for each application.
    pub fn for_each_last(self, mut take: impl FnMut(Logged<'_>) -> Result<()>) -> Result<()> {
        for Part { answers, mut file } in self.0 {
            let mut bytes = Vec::new();
            file.rewind()?;
            file.get_mut().read_to_end(&mut bytes)?;
            last_of_each(&bytes, answers)?.into_iter().try_for_each(&mut take)?;
        }
        Ok(())
    }
}

fn last_of_each(part: &[u8], answers: usize) -> Result<Vec<Logged<'_>>> {
    let mut reader = rmp_serde::Deserializer::from_read_ref(part);
    let mut places = HashMap::with_capacity(answers);
    let mut last = Vec::<Logged>::with_capacity(answers);
    for _ in 0..answers {
        let answer = Logged::deserialize(&mut reader)?;
        let place = *places.entry(application(&answer)).or_insert(last.len());
        match last.get_mut(place) {
            None => last.push(answer),
            Some(earlier) if answer.supersedes(&earlier.place::<&str>()) => *earlier = answer,
            Some(_) => {}
        }
    }
    Ok(last)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Logged = Logged {
        product: None,
        unix_us: 50,
        stream: "a",
        sequence: 5,
        token: "branch",
        application_id: Some("A-1"),
        customer_id: "42",
        version: Version(1),
        action: "refer",
        risk: Some(0.1),
        challenger: None,
        marks: "",
    };
    const SECOND: Logged = Logged { action: "approve", ..FIRST };

    fn actions(answers: [Logged; 2], part_bytes: usize) -> Vec<String> {
        let (mut repeats, mut actions) = (Repeats::with_room(part_bytes), Vec::new());
        answers.iter().for_each(|answer| repeats.add(answer).unwrap());
        let take = |answer: Logged<'_>| {
            actions.push(answer.action.to_owned());
            Ok(())
        };
        repeats.for_each_last(take).unwrap();
        actions.sort();
        actions
    }

    #[test]
    fn an_application_counts_once_by_its_last_prediction_in_whatever_order_it_is_read() {
        for (second, counted) in [
            (Logged { sequence: 6, unix_us: 20, ..SECOND }, &["approve"][..]),
            (Logged { stream: "b", sequence: 0, version: Version(2), unix_us: 20, ..SECOND }, &["approve"]),
            (Logged { stream: "b", sequence: 0, unix_us: 55, ..SECOND }, &["approve"]),
            (Logged { stream: "b", sequence: 9, unix_us: 45, ..SECOND }, &["refer"]),
            (Logged { sequence: 6, unix_us: 55, risk: None, ..SECOND }, &["refer"]),
            (Logged { token: "broker", ..SECOND }, &["approve", "refer"]),
            (Logged { customer_id: "43", ..SECOND }, &["approve", "refer"]),
            (Logged { application_id: Some("A-2"), ..SECOND }, &["approve", "refer"]),
        ] {
            assert_eq!(actions([FIRST, second], PART_BYTES_IN_MEMORY), counted);
            assert_eq!(actions([second, FIRST], 0), counted);
        }
    }
}
