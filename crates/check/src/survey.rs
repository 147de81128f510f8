//! The first reading of a history: all that no single line can tell.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

use anyhow::Result;
use charter::{Revision, Version};
use client::Status;
use serde::{Deserialize, de::IgnoredAny};

use crate::lines::fold_lines;

/// More than six hours at the most that a load can send.
const MAX_REQUESTS: usize = 1 << 34;

#[derive(Default)]
pub struct Survey {
    pub versions: BTreeSet<Version>,
    /// Those under which a refusal names just one member as missing.
    pub refused_for_one: BTreeSet<(Version, Revision)>,
    pub roll: Roll,
    started_unix: f64,
    /// When an answer from each version was first received.
    first_seen: BTreeMap<Version, f64>,
}

/// What is kept of one line, until it is merged.
#[derive(Deserialize)]
struct Sighting {
    request: usize,
    requests: usize,
    started_unix: f64,
    received: f64,
    answer: Option<Versioned>,
}

#[derive(Deserialize)]
struct Versioned {
    version: Option<Version>,
    revision: Option<Revision>,
    status: Option<Status>,
    #[serde(default)]
    missing: Vec<IgnoredAny>,
}

impl Survey {
    pub fn of(path: &Path) -> Result<Self> {
        let sight = |part: &mut Vec<Sighting>, _, text: &str| part.extend(serde_json::from_str(text));
        let mut survey = Self::default();
        fold_lines(path, sight, |part| part.into_iter().for_each(|sighting| survey.note(sighting)))?;
        Ok(survey)
    }

    fn note(&mut self, sighting: Sighting) {
        self.roll.call(sighting.request, sighting.requests);
        self.started_unix = sighting.started_unix;
        if let Some(Versioned { version: Some(version), revision, status, missing }) = sighting.answer {
            if status == Some(Status::Refused) && missing.len() == 1 {
                self.refused_for_one.extend(revision.map(|revision| (version, revision)));
            }
            self.versions.insert(version);
            let first = self.first_seen.entry(version).or_insert(f64::INFINITY);
            *first = first.min(sighting.received);
        }
    }

    /// Each version, with a time on this history's clock by which some client had surely seen it.
    pub fn horizon(&self, all: &[Self], clock_skew: Duration) -> Vec<(Version, f64)> {
        let mut horizon = Vec::new();
        for other in all {
            let doubt_s = if std::ptr::eq(self, other) { 0.0 } else { clock_skew.as_secs_f64() };
            let offset_s = other.started_unix - self.started_unix + doubt_s;
            horizon.extend(other.first_seen.iter().map(|(&version, seen)| (version, seen + offset_s)));
        }
        horizon
    }
}

/// Which of a load's requests have a line.
#[derive(Default)]
pub struct Roll {
    /// A bit for each request.
    present: Vec<u64>,
    requests: usize,
    strays: usize,
}

impl Roll {
    fn call(&mut self, request: usize, requests: usize) {
        if self.requests == 0 && requests <= MAX_REQUESTS {
            (self.requests, self.present) = (requests, vec![0; requests.div_ceil(64)]);
        }
        let (word, bit) = (request / 64, 1 << (request % 64));
        if requests == self.requests && request < requests && self.present[word] & bit == 0 {
            self.present[word] |= bit;
        } else {
            self.strays += 1;
        }
    }

    pub fn is_complete(&self) -> Result<(), String> {
        let present: usize = self.present.iter().map(|word| word.count_ones() as usize).sum();
        match (self.requests, self.requests - present, self.strays) {
            (0, _, 0) => Err("it is empty".into()),
            (_, 0, 0) => Ok(()),
            (requests, lacking, strays) => Err(format!(
                "{lacking} of {requests} requests have no line, and {strays} lines are repeats or from another load"
            )),
        }
    }
}
