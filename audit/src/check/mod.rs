//! Holds a record to the promises. Each file checks a few, and `planted.rs` shows that every one can fail.

mod answers;
mod availability;
mod faults;
mod log;
#[cfg(test)]
mod planted;
mod rollbacks;
mod runs;
mod updates;
mod versions;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use anyhow::{Result, ensure};

use crate::decisions::Log;
use crate::faults::Fault;
use crate::history::History;
use crate::record::Record;
use crate::twin::{self, Twin};
use crate::world::Telecom;

const REPLIES_PER_THREAD: usize = 10_000_000;
/// Which violations of a promise are shown. They are spread out, since neighbours tend to share a cause.
const EXAMPLES: [u64; 7] = [1, 2, 5, 30, 300, 10_000, 300_000];

#[derive(Clone)]
struct Evidence {
    record: Record,
    twin: Twin,
    honest_twin: Twin,
    log: Log,
    faults: Vec<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Promise {
    RepliesFollowTheTable,
    OnlyStrangersAreUnknown,
    EveryVersionWasOrdered,
    FullAnswersAreTheTwins,
    DegradedAnswersAreTheTwins,
    RollbacksAreOldRisksWithStandingAlerts,
    CertifiedIsTheHonestPrediction,
    PredictionsHoldAgainstAsManyAsTheySay,
    OwnCutoffsDecide,
    HonestRiskIsWithinBounds,
    OffersAreWithinBounds,
    LiarTouchesNoOtherPanel,
    UpdatedAnswersAreTheTwins,
    ApplicantsHaveTheirFiledRows,
    RevisionsFixTheAnswer,
    UpdatesSucceed,
    AcknowledgedUpdatesAreServed,
    AcknowledgedRevisionsAreNamed,
    OverdueMembersAreMissing,
    ErasedCustomersStayErased,
    ExpelledMembersHaveNoSay,
    GradesAreAllThatLeaves,
    FloodsAreNamed,
    HonestMembersKeepTheirQuotas,
    VersionsNeverGoBack,
    OrdersSucceed,
    OrdersRaiseTheVersion,
    GatesRejectBrokenData,
    ModelsAreTheTwins,
    CommittedStepNeverFalls,
    RunsNeverHalt,
    SilentMembersAreMissing,
    SilentMembersDelayNobody,
    MembersReturnWithinASecond,
    ScoringOutlivesTheLedger,
    SilentMembersStopCommits,
    SilentMembersPauseTraining,
    EveryAnswerIsLogged,
    NothingElseIsLogged,
    GapsAreStatedTruly,
    AllRecovers,
    /// Only a bank on two sites can put this to the test.
    WorkOutlivesASite,
}

#[derive(Default)]
struct Tally {
    checked: u64,
    broken: u64,
    examples: Vec<String>,
}

#[derive(Default)]
struct Findings {
    promises: BTreeMap<Promise, Tally>,
    /// What is no violation, but shows how hard the promises were pressed.
    counts: BTreeMap<&'static str, u64>,
}

impl Findings {
    fn hold(&mut self, promise: Promise, kept: bool, witness: impl Debug) {
        let tally = self.promises.entry(promise).or_default();
        tally.checked += 1;
        tally.broken += u64::from(!kept);
        if !kept && EXAMPLES.contains(&tally.broken) {
            tally.examples.push(format!("{witness:?}"));
        }
    }

    fn absorb(&mut self, part: Self) {
        for (promise, more) in part.promises {
            let tally = self.promises.entry(promise).or_default();
            tally.checked += more.checked;
            tally.broken += more.broken;
            tally.examples.extend(more.examples);
        }
        part.counts.into_iter().for_each(|(what, more)| *self.counts.entry(what).or_default() += more);
    }

    fn tested_everything(&self) -> bool {
        self.promises.range(..=Promise::AllRecovers).count() > Promise::AllRecovers as usize
    }

    fn count(&mut self, what: &'static str, happened: bool) {
        if happened {
            *self.counts.entry(what).or_default() += 1;
        }
    }
}

fn examine(evidence: &Evidence) -> Findings {
    let mut findings = Findings::default();
    let history = History::of(&evidence.record.orders, &evidence.faults);
    runs::check(evidence, &history, &mut findings);
    answers::compare_twins(evidence, &history, &mut findings);
    rollbacks::check(evidence, &history, &mut findings);
    let findings = Mutex::new(findings);
    let gather = |check: &dyn Fn(&mut Findings)| {
        let mut part = Findings::default();
        check(&mut part);
        findings.lock().unwrap_or_else(PoisonError::into_inner).absorb(part);
    };
    std::thread::scope(|scope| {
        for replies in evidence.record.replies.chunks(REPLIES_PER_THREAD) {
            scope.spawn(|| gather(&|part| answers::check(evidence, replies, &history, part)));
        }
        scope.spawn(|| gather(&|part| updates::check(evidence, &history, part)));
        for check in [versions::check, faults::check, log::check] {
            scope.spawn(move || gather(&|part| check(evidence, part)));
        }
    });
    findings.into_inner().unwrap_or_else(PoisonError::into_inner)
}

pub fn run(record: &Path) -> Result<()> {
    let evidence = Evidence {
        record: Record::read(record)?,
        twin: twin::read(record, Telecom::Lies)?,
        honest_twin: twin::read(record, Telecom::IsHonest)?,
        log: Log::read(record)?,
        faults: crate::faults::read(record)?,
    };
    let findings = examine(&evidence);
    println!("{:>12} {:>10}  promise", "checked", "broken");
    for (promise, tally) in &findings.promises {
        println!("{:>12} {:>10}  {promise:?}", tally.checked, tally.broken);
        tally.examples.iter().for_each(|example| println!("    {example}"));
    }
    println!();
    findings.counts.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
    availability::print(&evidence);
    ensure!(findings.promises.values().all(|tally| tally.broken == 0), "promises were broken");
    ensure!(findings.tested_everything(), "some promises were never put to the test");
    Ok(())
}
