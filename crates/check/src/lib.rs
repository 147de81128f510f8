//! Holds histories of load to the system's promises.
//!
//! The histories are read twice and never kept. The first reading notes which versions answered,
//! and when each was first seen. The [`Archive`] then loads those versions from the bank's store, with all
//! their updates, and the second reading holds each line to the [`promises`].

mod archive;
mod erasures;
mod layers;
mod lines;
mod promises;
mod report;
mod survey;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
pub use archive::Archive;
use archive::Reference;
use bundle::Timeline;
use charter::{Revision, Version};
use client::Status;
use cluster::blocking;
use erasures::WaitingErasures;
use lines::{Entry, fold_lines};
pub use report::{Promise, Report, Violations};
use survey::Survey;

/// Times in different histories are compared by wall clocks, which may differ by up to `clock_skew`.
pub async fn check(archive: &Archive, histories: &[PathBuf], clock_skew: Duration) -> Result<Report> {
    let paths = histories.to_vec();
    let surveys = blocking(move || paths.iter().map(|path| Survey::of(path)).collect::<Result<Vec<_>>>());
    let surveys = surveys.await?;

    let mut timelines = BTreeMap::new();
    for &version in surveys.iter().flat_map(|survey| &survey.versions).collect::<BTreeSet<_>>() {
        timelines.extend(archive.timeline(version).await?.map(|found| (version, found)));
    }
    let (mut erasures, refused) =
        (BTreeMap::new(), BTreeSet::from_iter(surveys.iter().flat_map(|survey| &survey.refused_for_one)));
    if !refused.is_empty() {
        let log = archive.banks_log().await?;
        for &(version, revision) in refused {
            let snapshot = timelines.get(&version).and_then(|timeline| timeline.at(revision));
            erasures.extend(snapshot.map(|it| ((version, revision), WaitingErasures::of(it, &log))));
        }
    }
    let newest = archive.newest().await?;
    let checker = Checker { surveys, timelines, erasures, newest, bank: archive.bank().into(), clock_skew };
    let paths = histories.to_vec();
    blocking(move || checker.run(&paths)).await
}

struct Checker {
    /// By history.
    surveys: Vec<Survey>,
    /// Lacks the versions that have been retired, or were never published.
    timelines: BTreeMap<Version, Timeline>,
    /// Only where a refusal may need one.
    erasures: BTreeMap<(Version, Revision), WaitingErasures>,
    newest: Option<Version>,
    /// The name of the label holder.
    bank: String,
    clock_skew: Duration,
}

impl Checker {
    fn run(&self, histories: &[PathBuf]) -> Result<Report> {
        let mut whole = Report::default();
        for (path, survey) in histories.iter().zip(&self.surveys) {
            let horizon = survey.horizon(&self.surveys, self.clock_skew);
            let judge = |report: &mut Report, number: usize, text: &str| {
                let place = || format!("{}:{number}", path.display());
                match Entry::parse(text) {
                    Ok(entry) => self.judge(&entry, &horizon, report, place),
                    Err(error) => report.note(Promise::Accounted, Err(error), place),
                }
            };
            fold_lines(path, judge, |part| whole.absorb(part))?;
            whole.note(Promise::Accounted, survey.roll.is_complete(), || path.display().to_string());
        }
        Ok(whole)
    }

    fn judge(
        &self,
        entry: &Entry,
        horizon: &[(Version, f64)],
        report: &mut Report,
        place: impl Fn() -> String,
    ) {
        let Entry { line, answer, customer } = entry;
        report.by_status.count(answer.as_ref().map(|answer| answer.status));
        report.note(Promise::Accounted, promises::has_one_outcome(line), &place);
        report.add_evidence(Promise::Accounted, true);
        let Some(answer) = answer else { return };
        report.note(Promise::SameCustomer, promises::same_customer(line, answer), &place);
        report.add_evidence(Promise::SameCustomer, true);
        let Some(version) = answer.version.map(Version) else {
            return report.note(
                Promise::Recomputed,
                promises::fair_refusal(line, answer, *customer, None, &self.bank),
                &place,
            );
        };
        *report.by_version.entry(version).or_default() += 1;
        report.note(Promise::Monotonic, promises::monotonic(line, version, horizon), &place);
        report.add_evidence(Promise::Monotonic, promises::could_go_backwards(line, horizon));
        let at_its_revision = |timeline| {
            let revision = Revision(answer.revision?);
            Some((Reference::at(timeline, revision)?, timeline.has_lost(revision)))
        };
        match &self.timelines.get(&version).map(at_its_revision) {
            Some(None) => {
                let error = format!("version {version} has had no revision {:?}", answer.revision);
                report.note(Promise::Recomputed, Err(error), &place)
            }
            Some(Some((reference, is_lost))) => {
                let waiting = answer.revision.and_then(|it| self.erasures.get(&(version, Revision(it))));
                let received = line.started_unix + line.received + self.clock_skew.as_secs_f64();
                let awaits_erasure = waiting.is_some_and(|it| it.has(*customer, received));
                let [recomputed, unanimous] =
                    promises::recomputed_and_unanimous(line, answer, *customer, reference, awaits_erasure);
                // It was held to the last values that survive, and a lost update may explain the difference.
                if *is_lost && recomputed.is_err() {
                    return *report.lost.entry(version).or_default() += 1;
                }
                report.note(Promise::Recomputed, recomputed, &place);
                report.note(Promise::Unanimous, unanimous, &place);
                report.add_evidence(Promise::Recomputed, answer.prediction.is_some());
                report.add_evidence(Promise::Unanimous, answer.status == Status::Certified);
            }
            None if Some(version) < self.newest => *report.retired.entry(version).or_default() += 1,
            None => {
                report.note(Promise::Recomputed, Err(format!("version {version} was never served")), &place)
            }
        }
    }
}
