use std::{collections::BTreeMap, fmt};

use charter::Version;
use load::ByStatus;
use serde::Serialize;

use crate::promises::Kept;

const EXAMPLES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Recomputed,
    Monotonic,
    Unanimous,
    SameCustomer,
    Accounted,
}

impl Promise {
    const ALL: [Self; 5] =
        [Self::Recomputed, Self::Monotonic, Self::Unanimous, Self::SameCustomer, Self::Accounted];

    fn wording(self) -> &'static str {
        match self {
            Self::Recomputed => "each answer equals its recomputation at its revision, bit for bit",
            Self::Monotonic => "no request gets a version below one already seen",
            Self::Unanimous => "certified means that all panels agree",
            Self::SameCustomer => "each answer is for the customer asked about",
            Self::Accounted => "every request has one answer or one error",
        }
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub by_status: ByStatus,
    pub by_version: BTreeMap<Version, u64>,
    /// Answers that could not be recomputed, because their version has been deleted.
    pub retired: BTreeMap<Version, u64>,
    /// Answers that could not be recomputed, because the bank's store has lost the updates of their revision.
    pub lost: BTreeMap<Version, u64>,
    /// How many requests put each promise to the test. A promise with none is not called kept.
    pub evidence: BTreeMap<Promise, u64>,
    pub violations: BTreeMap<Promise, Violations>,
}

#[derive(Debug, Default, Serialize)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Report {
    /// Whether there were predictions to check, all of them were checked, and no promise was broken.
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty() && self.is_whole() && self.has_predictions()
    }

    fn is_whole(&self) -> bool {
        self.retired.is_empty() && self.lost.is_empty()
    }

    pub fn has_predictions(&self) -> bool {
        self.evidence.contains_key(&Promise::Recomputed)
    }

    pub(crate) fn add_evidence(&mut self, promise: Promise, is_evidence: bool) {
        if is_evidence {
            *self.evidence.entry(promise).or_default() += 1;
        }
    }

    pub(crate) fn note(&mut self, promise: Promise, kept: Kept, place: impl Fn() -> String) {
        if let Err(how) = kept {
            self.add(promise, Violations { count: 1, examples: vec![format!("{}: {how}", place())] });
        }
    }

    pub(crate) fn absorb(&mut self, part: Self) {
        self.by_status += part.by_status;
        for (whole, part) in [
            (&mut self.by_version, part.by_version),
            (&mut self.retired, part.retired),
            (&mut self.lost, part.lost),
        ] {
            part.into_iter().for_each(|(version, count)| *whole.entry(version).or_default() += count);
        }
        for (promise, count) in part.evidence {
            *self.evidence.entry(promise).or_default() += count;
        }
        part.violations.into_iter().for_each(|(promise, more)| self.add(promise, more));
    }

    fn add(&mut self, promise: Promise, more: Violations) {
        let violations = self.violations.entry(promise).or_default();
        violations.count += more.count;
        violations.examples.extend(more.examples);
        violations.examples.truncate(EXAMPLES);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} requests, {} versions: {}",
            self.by_status.total(),
            self.by_version.len(),
            self.by_status
        )?;
        for promise in Promise::ALL {
            let wording = promise.wording();
            let needs_stores = matches!(promise, Promise::Recomputed | Promise::Unanimous);
            match (self.violations.get(&promise), self.evidence.get(&promise)) {
                (None, None) => writeln!(f, "untested  {wording}")?,
                (None, Some(count)) if needs_stores && !self.is_whole() => {
                    writeln!(f, "in part   {wording} ({count} checked)")?
                }
                (None, Some(count)) => writeln!(f, "kept      {wording} ({count} checked)")?,
                (Some(Violations { count, examples }), _) => {
                    writeln!(f, "BROKEN    {wording} ({count} times)")?;
                    examples.iter().try_for_each(|example| writeln!(f, "          {example}"))?;
                }
            }
        }
        for (version, count) in &self.lost {
            writeln!(
                f,
                "{count} answers were not recomputed, since the bank's store has lost updates to version {version}"
            )?;
        }
        self.retired.iter().try_for_each(|(version, count)| {
            writeln!(f, "{count} answers were not recomputed, since version {version} has been retired")
        })
    }
}
