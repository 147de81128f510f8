//! A decision's ID is its place in the log, so it names one record, and needs no index.

use std::{fmt, str::FromStr};

use chrono::{Datelike, NaiveDate};
use serde::{Serialize, Serializer};

use crate::stream::Stream;

/// Written as `20270104-5f0c12349a1e4b77-000000000499`: the stream's day, the end of its name, and the sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DecisionId {
    pub day: NaiveDate,
    stream: u64,
    pub sequence: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("that is not a `decision_id`, which looks like 20270104-5f0c12349a1e4b77-000000000499")]
pub struct NotADecisionId;

impl DecisionId {
    /// Every ID has this length, so an answer can be written before its place in the log is known.
    pub const BYTES: usize = 38;

    pub fn new(stream: &Stream, sequence: u64) -> Self {
        Self { day: stream.day, stream: stream.last_digits(), sequence }
    }

    /// The decision that is so many places later in the same stream.
    #[must_use]
    pub fn after(self, places: u64) -> Self {
        Self { sequence: self.sequence + places, ..self }
    }

    pub fn is_in(self, stream: &Stream) -> bool {
        self == Self::new(stream, self.sequence)
    }

    /// In ASCII. A stream lasts a day at most, so twelve digits allow for ten million decisions a second.
    pub fn text(self) -> [u8; Self::BYTES] {
        let day = self.day.year_ce().1 * 10_000 + self.day.month() * 100 + self.day.day();
        let mut text = [b'-'; _];
        write_digits::<10>(&mut text[..8], day.into());
        write_digits::<16>(&mut text[9..25], self.stream);
        write_digits::<10>(&mut text[26..], self.sequence);
        text
    }
}

fn write_digits<const BASE: u64>(digits: &mut [u8], mut number: u64) {
    for digit in digits.iter_mut().rev() {
        *digit = b"0123456789abcdef"[(number % BASE) as usize];
        number /= BASE;
    }
}

impl fmt::Display for DecisionId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(str::from_utf8(&self.text()).map_err(|_| fmt::Error)?)
    }
}

impl Serialize for DecisionId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl FromStr for DecisionId {
    type Err = NotADecisionId;

    fn from_str(text: &str) -> Result<Self, NotADecisionId> {
        let read = || {
            Some(Self {
                day: NaiveDate::parse_from_str(text.get(..8)?, "%Y%m%d").ok()?,
                stream: u64::from_str_radix(text.get(9..25)?, 16).ok()?,
                sequence: text.get(26..)?.parse().ok()?,
            })
        };
        read().filter(|id| id.text() == text.as_bytes()).ok_or(NotADecisionId)
    }
}

#[test]
fn an_id_is_read_only_as_it_was_written() {
    let stream = "2027-01-04-221500123-bank-gateway-0-79e3fae8eeda63c90f0c12349a1e4b77".parse().unwrap();
    let (id, text) = (DecisionId::new(&stream, 490).after(9), "20270104-0f0c12349a1e4b77-000000000499");
    assert_eq!((id.to_string(), text.parse().ok()), (text.to_owned(), Some(id)));
    for wrong in
        ["", &text[..37], &format!("{text}0"), &text.replace('-', "é"), &text.replace("0104", "1304")]
    {
        assert!(wrong.parse::<DecisionId>().is_err(), "{wrong}");
    }
}
