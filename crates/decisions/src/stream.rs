//! A stream is an unbroken run of decisions from one gateway process, numbered from 0.
//!
//! A process begins a new stream when it starts, when its own disk or a mirror comes or goes, and at
//! midnight UTC. So a day's folder in the store can be checked, exported or deleted without reference to any other.

use std::{fmt, io, str::FromStr};

use charter::{PublicKey, Secret};
use chrono::{DateTime, NaiveDate, Utc};
use serde::{Deserialize, Serialize};

const MAX_GATEWAY_CHARACTERS: usize = 64;
/// So many hexadecimal digits of its key's digest end a stream's name.
const KEY_DIGITS: usize = 32;

/// Written as `2027-01-04-221500123-bank-gateway-0-5f0c…9a1e`: the day, the time, the gateway, and the digest of the
/// key that signs its files. That key is random, which keeps two streams apart whatever becomes of clocks and disks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Stream {
    pub day: NaiveDate,
    rest: String,
}

/// Where a stream was written. Each segment repeats it, so that it can be read under any later charter.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Origin {
    pub gateway: String,
    /// The members' names, in the charter's order.
    pub members: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("that is not the name of a stream of decisions")]
pub struct NotAStream;

impl Stream {
    /// Also returns the secret that signs its files.
    pub(crate) fn new(gateway: &str, now: DateTime<Utc>) -> io::Result<(Self, Secret)> {
        let plain = |character: char| if character.is_ascii_alphanumeric() { character } else { '-' };
        let gateway: String = gateway.chars().take(MAX_GATEWAY_CHARACTERS).map(plain).collect();
        let mut random = [0; _];
        getrandom::fill(&mut random).map_err(|error| io::Error::other(error.to_string()))?;
        let secret = Secret::new(random);
        let key = PublicKey::of(&secret).digest();
        let rest = format!("{}-{gateway}-{key:.KEY_DIGITS$}", now.format("%H%M%S%3f"));
        Ok((Self { day: now.date_naive(), rest }, secret))
    }

    /// What stands for all of a day's streams in a gap. It sorts before them.
    pub(crate) fn whole_day(day: NaiveDate) -> Self {
        Self { day, rest: String::new() }
    }

    /// As the name spells it, between the time and the key.
    pub(crate) fn gateway(&self) -> &str {
        let gateway = || Some(self.rest.split_once('-')?.1.rsplit_once('-')?.0);
        gateway().unwrap_or_default()
    }

    /// The streams of release 1.0 end in a shorter number, and have only their chain of digests.
    pub(crate) fn is_signed(&self) -> bool {
        self.rest.rsplit('-').next().is_some_and(|end| end.len() == KEY_DIGITS)
    }

    /// The number that the last 16 hexadecimal digits of its name spell, or the 8 of release 1.0.
    pub(crate) fn last_digits(&self) -> u64 {
        let end = self.rest.rsplit('-').next().unwrap_or_default();
        u128::from_str_radix(end, 16).unwrap_or_default() as u64
    }

    pub(crate) fn names(&self, key: &PublicKey) -> bool {
        self.rest.ends_with(&format!("{:.KEY_DIGITS$}", key.digest()))
    }
}

impl fmt::Display for Stream {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}", self.day, self.rest)
    }
}

impl FromStr for Stream {
    type Err = NotAStream;

    fn from_str(name: &str) -> Result<Self, NotAStream> {
        let (day, rest) = NaiveDate::parse_and_remainder(name, "%Y-%m-%d-").map_err(|_| NotAStream)?;
        // A mirror makes files under the name that it is given.
        let is_plain = rest.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        is_plain.then(|| Self { day, rest: rest.into() }).ok_or(NotAStream)
    }
}

impl From<Stream> for String {
    fn from(stream: Stream) -> Self {
        stream.to_string()
    }
}

impl TryFrom<String> for Stream {
    type Error = NotAStream;

    fn try_from(name: String) -> Result<Self, NotAStream> {
        name.parse()
    }
}
