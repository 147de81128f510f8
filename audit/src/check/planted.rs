//! A small record that keeps every promise, and for each promise a change to it that must be caught.

use serde_json::json;

use super::{Evidence, Fault, Promise, Promise::*, examine, log::decision};
use crate::answer::{
    ANCHORED, APPROVE, Answer, CERTIFIED, DECLINE, DEGRADED, FLAGGED, GARBLED, Offer, REFER, REFUSED, Written,
};
use crate::cast::{self, FIRST_NEWCOMER, LEAVERS, REGULARS, Rows};
use crate::decisions::{Gap, Log};
use crate::faults::{EXPULSION, FLOOD, LOST_SITE};
use crate::operator::{Breach, Order, Published, Status, Training};
use crate::record::{NOT_LOAD, Ordered, Poll, Record, Reply, SECOND_US, Update};
use crate::twin::{Known, Twin};
use crate::verdict::{Layer, Truth};
use crate::world::{BANK, BROKEN_NIGHT, LIAR, MEMBERS, customer_id};

const INSURER: u8 = 2;
/// Places among the replies.
const SAFE: usize = 0;
const DOUBTFUL: usize = 1;
const WITHOUT_INSURER: usize = 2;
const STRANGER: usize = 3;
const REFRESHED: usize = 4;
const ROLLED_BACK: usize = 5;
const AFTER_RETURN: usize = 6;
const WITHOUT_LEDGER: usize = 7;
const UPDATED: usize = 8;
const ADDED: usize = 9;
const ERASED: usize = 10;
const OVERDUE: usize = 11;
const EXPELLING: usize = 12;
const OF_FOUR: usize = 13;
const OWN_CUTOFF: usize = 15;
const APPLICANT: usize = 16;
/// A place among the faults.
const WIPE: usize = 1;
const CUSTOMERS: u32 = LEAVERS.end;
/// The files give this customer rows 1, 0, 0, 0 and 0.
const REGULAR: u32 = REGULARS.start;

/// All panels approve customer 0, and only some approve customer 1.
fn truth(night: u8, customer: u32) -> Truth {
    let step = if customer == 0 { 0.005 } else { 0.02 };
    // Exemplars that differ only in the liar's row differ only in its panels.
    let own = |panel| {
        1e-5 * (if Layer::Panels.panels(0)[panel] & LIAR == 0 { customer / 4 * 4 } else { customer }) as f64
    };
    let risks =
        std::array::from_fn(|panel| 0.01 + step * panel as f64 + own(panel) + 0.001 * f64::from(night));
    Truth { risks, expelled: if night == 4 { LIAR } else { 0 }, ..Truth::default() }
}

/// The first version's answer for a customer who has these rows, at the revision that has all the updates.
fn with_rows(rows: Rows) -> Answer {
    Answer { version: 1, revision: 7, ..truth(0, cast::exemplar(rows).unwrap()).full() }
}

fn update(member: usize, customer: u32, row: u8, sent_s: u64, served_s: u64) -> Update {
    let (sent_us, served_us) = (sent_s * SECOND_US, Some(served_s * SECOND_US));
    let rows = vec![(customer, row)];
    Update {
        member,
        rows,
        sent_us,
        durable_us: Some(sent_us + 1),
        served_us,
        revision: 7,
        ..Update::default()
    }
}

fn breach(member: Option<&str>, token: Option<&str>) -> Breach {
    Breach { member: member.map(Into::into), token: token.map(Into::into), resource: "connections".into() }
}

fn published(version: u64) -> Published {
    Published { version, steps: 100, model_digest: "weights".into() }
}

fn reply(at_s: u64, customer: u32, version: u64, answer: Answer) -> Reply {
    let (sent_us, answer) = (at_s * SECOND_US, Answer { version, revision: 7, ..answer });
    let times = Reply { due_us: sent_us, sent_us, received_us: sent_us + 1, ..Reply::default() };
    Reply { customer, http: 200, explained: 1, answer, ..times }
}

fn ordered(from_s: u64, to_s: u64, order: Order, version: u64) -> Ordered {
    Ordered {
        sent_us: from_s * SECOND_US,
        received_us: to_s * SECOND_US,
        order,
        outcome: Ok(published(version)),
    }
}

fn paused(at_s: u64) -> Poll {
    let (state, stage) = ("paused".into(), Some("training".into()));
    let (run, waiting_for) = (Some(2), vec!["insurer".into()]);
    let training = Training { run, state, stage, committed_step: 8, steps: 100, waiting_for, reason: None };
    let status = Status {
        version: Some(1),
        model_digest: Some("weights".into()),
        training,
        quota_breaches: Vec::new(),
    };
    Poll { sent_us: at_s * SECOND_US, received_us: at_s * SECOND_US + 1, status }
}

fn faithful() -> Evidence {
    let known = |(version, night)| {
        let known = Known {
            published: published(1),
            customers: (0..CUSTOMERS).map(|customer| truth(night, customer)).collect(),
        };
        (version, known)
    };
    let twin = Twin::from([(1, 0), (2, 1), (3, 0), (4, 0), (5, 4)].map(known));
    let unknown = Answer { action: REFER, ..Answer::bare(REFUSED) };
    let replies = vec![
        reply(10, 0, 1, truth(0, 0).full()),
        reply(11, 1, 1, truth(0, 1).full()),
        reply(22, 0, 1, truth(0, 0).full().without(INSURER)),
        Reply { http: 404, ..reply(35, CUSTOMERS, 1, unknown) },
        reply(45, 0, 2, truth(1, 0).full()),
        reply(180, 0, 3, truth(0, 0).full()),
        Reply { sent_us: 31_500_000, received_us: 31_500_001, ..reply(31, 1, 1, truth(0, 1).full()) },
        reply(144, 1, 3, truth(0, 1).full()),
        reply(16, REGULAR, 1, with_rows([1, 2, 0, 0, 3])),
        reply(16, FIRST_NEWCOMER, 1, with_rows([2, 0, 0, 0, 0])),
        Reply { http: 404, ..reply(90, FIRST_NEWCOMER, 3, unknown) },
        reply(
            90,
            REGULAR,
            3,
            Answer { status: DEGRADED, action: REFER, missing: INSURER, ..with_rows([1, 2, 0, 0, 3]) },
        ),
        reply(196, 0, 4, truth(0, 0).full().without(LIAR)),
        reply(240, 0, 5, truth(4, 0).full()),
        reply(17, REGULAR, 1, with_rows([1, 2, 0, 0, 3])),
        Reply { cutoff: 0.05, ..reply(11, 1, 1, truth(0, 1).at(0.05)) },
        reply(16, FIRST_NEWCOMER + 7, 1, with_rows([2, 0, 0, 1, 3])),
    ];
    let orders = vec![
        ordered(0, 9, Order::Train { night: 0, epochs: 1 }, 1),
        ordered(12, 50, Order::Refresh { night: 1 }, 2),
        ordered(55, 70, Order::Rollback { to: 1 }, 3),
        Ordered {
            outcome: Err("below min_auc".into()),
            ..ordered(71, 75, Order::Refresh { night: BROKEN_NIGHT }, 0)
        },
        ordered(185, 190, Order::Rollback { to: 3 }, 4),
        ordered(197, 230, Order::Train { night: 0, epochs: 1 }, 5),
    ];
    let updates = vec![
        update(1, REGULAR, 1, 10, 11),
        update(1, REGULAR, 2, 12, 13),
        update(4, REGULAR, 3, 13, 14),
        update(0, FIRST_NEWCOMER, 2, 14, 15),
        update(0, FIRST_NEWCOMER, 0, 18, 19),
        update(1, REGULAR, 3, 25, 95),
        update(0, FIRST_NEWCOMER + 7, 2, 14, 15),
    ];
    let fault = |from_s, to_s, silenced: &[&str]| Fault {
        from_us: from_s * SECOND_US,
        to_us: to_s * SECOND_US,
        silenced: silenced.iter().map(|role| role.to_string()).collect(),
        ..Fault::default()
    };
    let faults = vec![
        Fault { lifted_us: Some(30 * SECOND_US), ..fault(20, 30, &["insurer-embedder", "insurer-trainer"]) },
        Fault { gateways: vec![0], lost_disks: true, lost_mirrors: true, ..fault(47, 48, &[]) },
        fault(100, 146, &["bank-ledger"]),
        Fault { kind: FLOOD.into(), ..fault(3, 5, &[]) },
        Fault { kind: EXPULSION.into(), ..fault(192, 195, &[]) },
        Fault { kind: LOST_SITE.into(), gateways: vec![1], ..fault(179, 191, &[]) },
    ];
    // The log lacks what the gateway answered just before its disk and a mirror's were wiped, and says so.
    let decisions = replies.iter().filter(|reply| reply.answer.version != 2).map(decision).collect();
    let gaps = vec![Gap { stream: "bank-gateway-0/1".into(), loss: "unclosed".into() }];
    let log = Log { decisions, gaps, graded: (0..16).map(|values| [1, values]).collect() };
    let mut flooded = paused(4);
    flooded.status.quota_breaches.push(breach(None, Some("flood")));
    let record = Record { replies, orders, updates, polls: vec![paused(26), paused(28), flooded] };
    Evidence { record, honest_twin: twin.clone(), twin, log, faults }
}

fn answer(evidence: &mut Evidence, place: usize) -> &mut Answer {
    &mut evidence.record.replies[place].answer
}

fn last_poll(evidence: &mut Evidence) -> &mut Training {
    &mut evidence.record.polls[1].status.training
}

fn honest_risks(evidence: &mut Evidence, risks: [f64; 11]) {
    evidence.honest_twin.values_mut().for_each(|known| known.customers[0].risks = risks);
}

/// What the twin knows of customer 0.
fn twins(evidence: &mut Evidence, version: u64) -> &mut Truth {
    &mut evidence.twin.get_mut(&version).unwrap().customers[0]
}

type Plant = fn(&mut Evidence);

const PLANTS: &[(Promise, Plant)] = &[
    (RepliesFollowTheTable, |e| answer(e, SAFE).status = GARBLED),
    (RepliesFollowTheTable, |e| answer(e, STRANGER).action = APPROVE),
    (RepliesFollowTheTable, |e| answer(e, WITHOUT_INSURER).missing |= LIAR),
    (RepliesFollowTheTable, |e| e.record.replies[STRANGER].http = 500),
    (RepliesFollowTheTable, |e| e.record.replies[STRANGER].http = 503),
    (RepliesFollowTheTable, |e| {
        e.record.replies[STRANGER].http = 503;
        answer(e, STRANGER).missing = 1 << BANK;
    }),
    (OnlyStrangersAreUnknown, |e| e.record.replies[STRANGER].customer = 0),
    (OnlyStrangersAreUnknown, |e| e.record.replies[SAFE].customer = CUSTOMERS),
    (EveryVersionWasOrdered, |e| answer(e, ROLLED_BACK).version = 6),
    (FullAnswersAreTheTwins, |e| answer(e, SAFE).risk = answer(e, SAFE).risk.next_up()),
    (FullAnswersAreTheTwins, |e| e.twin.values_mut().for_each(|known| known.customers[0].no_record = 1)),
    (FullAnswersAreTheTwins, |e| answer(e, SAFE).panels ^= 1),
    (FullAnswersAreTheTwins, |e| answer(e, DOUBTFUL).status = CERTIFIED),
    (FullAnswersAreTheTwins, |e| answer(e, DOUBTFUL).could_flip = 0),
    (FullAnswersAreTheTwins, |e| e.record.replies[DOUBTFUL].customer = 0),
    (FullAnswersAreTheTwins, |e| answer(e, REFRESHED).version = 1),
    (FullAnswersAreTheTwins, |e| e.record.orders[2].order = Order::Rollback { to: 2 }),
    (FullAnswersAreTheTwins, |e| twins(e, 3).replay = LIAR),
    (FullAnswersAreTheTwins, |e| twins(e, 3).anomaly = LIAR),
    (FullAnswersAreTheTwins, |e| {
        // The latest run's alert does not excuse one that the twin's rollback lacks.
        twins(e, 2).replay = LIAR;
        *answer(e, ROLLED_BACK) = Answer { version: 3, ..Truth { replay: LIAR, ..truth(0, 0) }.full() };
    }),
    (RollbacksAreOldRisksWithStandingAlerts, |e| twins(e, 2).replay = LIAR),
    (RollbacksAreOldRisksWithStandingAlerts, |e| twins(e, 2).anomaly = LIAR),
    (RollbacksAreOldRisksWithStandingAlerts, |e| twins(e, 1).anomaly = LIAR),
    (RollbacksAreOldRisksWithStandingAlerts, |e| twins(e, 3).replay = LIAR),
    (RollbacksAreOldRisksWithStandingAlerts, |e| twins(e, 3).anomaly = LIAR),
    (RollbacksAreOldRisksWithStandingAlerts, |e| twins(e, 3).no_record = 1),
    (RollbacksAreOldRisksWithStandingAlerts, |e| twins(e, 3).risks[0] = twins(e, 3).risks[0].next_up()),
    (RollbacksAreOldRisksWithStandingAlerts, |e| {
        // A second rollback may not shed what the first kept.
        (twins(e, 2).replay, twins(e, 3).replay) = (LIAR, LIAR);
    }),
    (RollbacksAreOldRisksWithStandingAlerts, |e| drop(e.honest_twin.remove(&4))),
    (DegradedAnswersAreTheTwins, |e| answer(e, WITHOUT_INSURER).action = APPROVE),
    (SilentMembersAreMissing, |e| answer(e, WITHOUT_INSURER).missing = LIAR),
    (DegradedAnswersAreTheTwins, |e| answer(e, WITHOUT_INSURER).risk_bounds = [0.0; 2]),
    (CertifiedIsTheHonestPrediction, |e| answer(e, SAFE).prediction = DECLINE),
    (PredictionsHoldAgainstAsManyAsTheySay, |e| honest_risks(e, [0.9; 11])),
    (OwnCutoffsDecide, |e| *answer(e, OWN_CUTOFF) = Answer { cutoff: 0.05, ..*answer(e, DOUBTFUL) }),
    (FullAnswersAreTheTwins, |e| answer(e, OWN_CUTOFF).cutoff = 0.0),
    (ApplicantsHaveTheirFiledRows, |e| *answer(e, APPLICANT) = with_rows([2, 0, 0, 0, 3])),
    (EveryAnswerIsLogged, |e| e.record.replies[SAFE].decision_id += 1),
    (HonestRiskIsWithinBounds, |e| honest_risks(e, [0.11; 11])),
    (OffersAreWithinBounds, |e| answer(e, SAFE).offer.risk = 0.001),
    (OffersAreWithinBounds, |e| answer(e, SAFE).offer.risk = 0.5),
    (FullAnswersAreTheTwins, |e| answer(e, DOUBTFUL).offer.risk += 1e-9),
    (FullAnswersAreTheTwins, |e| answer(e, SAFE).offer.limit = 0.25),
    (RepliesFollowTheTable, |e| answer(e, STRANGER).offer.limit = 1.0),
    (LiarTouchesNoOtherPanel, |e| honest_risks(e, truth(1, 0).risks)),
    (VersionsNeverGoBack, |e| e.record.replies.push(reply(46, 0, 1, truth(0, 0).full()))),
    (VersionsNeverGoBack, |e| e.record.replies.push(reply(71, 0, 2, truth(1, 0).full()))),
    (UpdatedAnswersAreTheTwins, |e| answer(e, UPDATED).panels ^= 1),
    (UpdatedAnswersAreTheTwins, |e| *answer(e, UPDATED) = with_rows([1, 3, 0, 0, 3])),
    (UpdatedAnswersAreTheTwins, |e| *answer(e, ADDED) = with_rows([2, 1, 0, 0, 0])),
    (UpdatedAnswersAreTheTwins, |e| {
        // The alert does not excuse an answer that lacks a member and names nobody, however new the customer is.
        *answer(e, ADDED) = Answer { no_record: 1, action: REFER, ..with_rows([2, 1, 0, 0, 0]) };
    }),
    (UpdatedAnswersAreTheTwins, |e| {
        // A member has still not answered, 3 s after an addition that was itself held up for 73 s.
        e.record.updates.remove(4);
        e.record.updates[3].served_us = Some(87 * SECOND_US);
        *answer(e, ERASED) = Answer { version: 3, no_record: 1, action: REFER, ..with_rows([2, 1, 0, 0, 0]) };
        e.record.replies.remove(ADDED);
    }),
    (UpdatedAnswersAreTheTwins, |e| {
        // The bank was told only 1 s ago, but the customer has been scored for 74 s.
        e.record.updates.remove(4);
        e.record.updates[3].served_us = Some(89 * SECOND_US);
        *answer(e, ERASED) = Answer { version: 3, no_record: 1, action: REFER, ..with_rows([2, 1, 0, 0, 0]) };
    }),
    (UpdatedAnswersAreTheTwins, |e| answer(e, OVERDUE).action = APPROVE),
    (AcknowledgedUpdatesAreServed, |e| *answer(e, UPDATED) = with_rows([1, 1, 0, 0, 3])),
    (AcknowledgedUpdatesAreServed, |e| *answer(e, UPDATED) = with_rows([1, 2, 0, 0, 0])),
    (AcknowledgedUpdatesAreServed, |e| e.record.replies[ERASED].customer = REGULAR),
    (AcknowledgedUpdatesAreServed, |e| drop(e.record.updates.remove(4))),
    (AcknowledgedRevisionsAreNamed, |e| answer(e, ROLLED_BACK).revision = 6),
    (RevisionsFixTheAnswer, |e| answer(e, UPDATED).replay = LIAR),
    (UpdatesSucceed, |e| e.record.updates[0].served_us = None),
    (UpdatesSucceed, |e| e.record.updates[0].refusal = Some("a bad cell".into())),
    (OverdueMembersAreMissing, |e| *answer(e, OVERDUE) = Answer { version: 3, ..with_rows([1, 2, 0, 0, 3]) }),
    (OverdueMembersAreMissing, |e| {
        // A later row, which is not yet overdue, does not excuse the lack of an earlier one.
        e.record.updates.push(update(1, REGULAR, 1, 80, 95));
        *answer(e, OVERDUE) = Answer { version: 3, ..with_rows([1, 2, 0, 0, 3]) };
    }),
    (ErasedCustomersStayErased, |e| *answer(e, ERASED) = Answer { version: 3, ..with_rows([2, 0, 0, 0, 0]) }),
    (ErasedCustomersStayErased, |e| *answer(e, ERASED) = truth(0, 0).full().without(1)),
    (CertifiedIsTheHonestPrediction, |e| {
        // The twin lets the liar's update move every panel.
        let lie = cast::exemplar([1, 2, 0, 0, 3]).unwrap() as usize;
        e.twin.values_mut().for_each(|known| known.customers[lie].risks = [0.9; 11]);
        *answer(e, UPDATED) = Answer { version: 1, revision: 7, ..e.twin[&1].customers[lie].full() };
    }),
    (ExpelledMembersHaveNoSay, |e| *answer(e, EXPELLING) = Answer { version: 4, ..truth(0, 0).full() }),
    (ExpelledMembersHaveNoSay, |e| {
        *answer(e, OF_FOUR) = Answer { version: 5, ..truth(4, 0).full().without(LIAR) }
    }),
    (FullAnswersAreTheTwins, |e| *answer(e, OF_FOUR) = Answer { version: 5, ..truth(0, 0).full() }),
    (GradesAreAllThatLeaves, |e| e.log.graded.push([1, 16])),
    (FloodsAreNamed, |e| e.record.polls[2].status.quota_breaches = vec![breach(None, Some("trial"))]),
    (HonestMembersKeepTheirQuotas, |e| {
        e.record.polls[0].status.quota_breaches.push(breach(Some("payroll"), None))
    }),
    (VersionsNeverGoBack, |e| e.record.polls.push(paused(46))),
    (OrdersSucceed, |e| e.record.orders[2].outcome = Err("gave up".into())),
    (OrdersRaiseTheVersion, |e| e.record.orders[2].outcome = Ok(published(1))),
    (ModelsAreTheTwins, |e| e.record.orders[0].outcome = Ok(Published { steps: 101, ..published(1) })),
    (ModelsAreTheTwins, |e| e.twin.values_mut().for_each(|known| known.published.model_digest.clear())),
    (CommittedStepNeverFalls, |e| last_poll(e).committed_step = 0),
    (CommittedStepNeverFalls, |e| last_poll(e).run = Some(1)),
    (CommittedStepNeverFalls, |e| last_poll(e).committed_step = 101),
    (RunsNeverHalt, |e| last_poll(e).state = "halted".into()),
    (SilentMembersAreMissing, |e| e.record.replies.push(reply(23, 0, 1, truth(0, 0).full()))),
    (SilentMembersDelayNobody, |e| e.record.replies[WITHOUT_INSURER].received_us += SECOND_US),
    (SilentMembersDelayNobody, |e| *answer(e, WITHOUT_INSURER) = Answer::default()),
    (SilentMembersDelayNobody, |e| {
        e.faults[WIPE].silenced = vec!["insurer-embedder".into()];
        e.record.replies.push(Reply { gateway: 1, application: 9, ..reply(47, 0, 0, Answer::default()) });
    }),
    (SilentMembersDelayNobody, |e| {
        e.faults[0].silenced = vec!["bank-embedder".into()];
        let hung =
            Reply { application: 9, received_us: 23 * SECOND_US, ..reply(20, 0, 0, Answer::bare(REFUSED)) };
        e.record.replies.push(hung);
    }),
    (MembersReturnWithinASecond, |e| answer(e, AFTER_RETURN).missing = INSURER),
    (ScoringOutlivesTheLedger, |e| *answer(e, WITHOUT_LEDGER) = Answer::bare(REFUSED)),
    (SilentMembersPauseTraining, |e| last_poll(e).waiting_for = vec!["payroll".into()]),
    (SilentMembersStopCommits, |e| last_poll(e).committed_step = 16),
    (SilentMembersPauseTraining, |e| last_poll(e).state = "running".into()),
    (GatesRejectBrokenData, |e| e.record.orders[3].outcome = Ok(published(9))),
    (EveryAnswerIsLogged, |e| e.log.decisions[SAFE].answer ^= 1),
    (EveryAnswerIsLogged, |e| e.faults[WIPE].gateways = vec![1]),
    (EveryAnswerIsLogged, |e| e.faults[WIPE].lost_disks = false),
    (EveryAnswerIsLogged, |e| e.faults[WIPE].lost_mirrors = false),
    (GapsAreStatedTruly, |e| e.faults[WIPE].lost_mirrors = false),
    (EveryAnswerIsLogged, |e| {
        (e.faults[WIPE].from_us, e.faults[WIPE].to_us) = (51 * SECOND_US, 52 * SECOND_US)
    }),
    (EveryAnswerIsLogged, |e| e.record.replies[SAFE].application += 1),
    (GapsAreStatedTruly, |e| e.log.gaps.clear()),
    (GapsAreStatedTruly, |e| {
        e.log.gaps.push(Gap { stream: "bank-gateway-1/1".into(), loss: "missing".into() })
    }),
    (EveryAnswerIsLogged, |e| e.record.replies.push(e.record.replies[SAFE])),
    (NothingElseIsLogged, |e| e.log.decisions.push(e.log.decisions[DOUBTFUL])),
    (AllRecovers, |e| e.record.replies.push(reply(241, 0, 5, truth(4, 0).full().without(INSURER)))),
    (WorkOutlivesASite, |e| *answer(e, ROLLED_BACK) = Answer::bare(REFUSED)),
    (WorkOutlivesASite, |e| e.record.orders[4].received_us += 2 * SECOND_US),
    (AllRecovers, |e| drop(e.record.orders.pop())),
];

#[test]
fn a_faithful_record_tests_and_keeps_every_promise() {
    let findings = examine(&faithful());
    for (promise, tally) in &findings.promises {
        assert_eq!(tally.broken, 0, "{promise:?}: {:?}", tally.examples);
        assert!(PLANTS.iter().any(|plant| plant.0 == *promise), "{promise:?} has no plant");
    }
    assert!(findings.tested_everything());
}

#[test]
fn every_plant_is_caught_by_its_own_check() {
    for (place, (promise, plant)) in PLANTS.iter().enumerate() {
        let mut evidence = faithful();
        plant(&mut evidence);
        assert!(examine(&evidence).promises[promise].broken > 0, "plant {place} of {promise:?} was missed");
    }
}

#[test]
fn a_rollback_keeps_the_latest_runs_replay_and_need_not_bring_back_an_ended_one() {
    let mut evidence = faithful();
    twins(&mut evidence, 1).replay = INSURER;
    (2..=4).for_each(|version| twins(&mut evidence, version).replay = LIAR);
    let alerted = Truth { replay: LIAR, ..truth(0, 0) };
    evidence.record.replies = vec![reply(180, 0, 3, alerted.full())];
    let findings = examine(&evidence);
    let promises = [FullAnswersAreTheTwins, RollbacksAreOldRisksWithStandingAlerts];
    assert_eq!(promises.map(|promise| findings.promises[&promise].broken), [0, 0]);
}

#[test]
fn a_record_without_faults_is_judged_from_its_first_version_and_does_not_test_everything() {
    let with_refusal_at = |at_s| {
        let mut evidence = faithful();
        evidence.faults.clear();
        evidence.record.replies =
            vec![reply(at_s, 0, 0, Answer::bare(REFUSED)), reply(180, 0, 3, truth(0, 0).full())];
        evidence.record.orders[0].received_us = 40 * SECOND_US;
        examine(&evidence)
    };
    let (before, after) = (with_refusal_at(39), with_refusal_at(41));
    assert_eq!([&before, &after].map(|findings| findings.promises[&AllRecovers].broken), [0, 1]);
    assert!(!before.promises.contains_key(&SilentMembersDelayNobody) && !before.tested_everything());
}

#[test]
fn the_bank_alone_causes_a_refusal_only_for_an_erasure_that_waits_behind_an_overdue_update() {
    let is_broken = |erasure: Update, other_sent_s| {
        let mut evidence = faithful();
        evidence.record.updates = vec![update(BANK, REGULAR, 2, other_sent_s, 95), erasure];
        let refused = Answer { action: REFER, missing: 1 << BANK, ..Answer::bare(REFUSED) };
        evidence.record.replies = vec![Reply { http: 503, ..reply(90, FIRST_NEWCOMER, 3, refused) }];
        examine(&evidence).promises[&RepliesFollowTheTable].broken > 0
    };
    assert!(!is_broken(update(BANK, FIRST_NEWCOMER, 0, 80, 95), 30));
    assert!(is_broken(update(BANK, FIRST_NEWCOMER, 0, 80, 95), 31));
    assert!(is_broken(update(BANK, FIRST_NEWCOMER, 0, 80, 85), 30));
    assert!(is_broken(update(BANK, FIRST_NEWCOMER, 0, 91, 95), 30));
    assert!(is_broken(update(BANK, FIRST_NEWCOMER, 1, 80, 95), 30));
    assert!(is_broken(update(BANK, FIRST_NEWCOMER + 1, 0, 80, 95), 30));
}

/// The figures are worked by hand: `b` is −2.9, and the terms are 0.08, 0.4 for 0.8, −0.3 for −0.8, and 0.
#[test]
fn anchored_answers_are_held_to_the_documented_rule() {
    let risk = |log_odds: f64| 1.0 / (1.0 + (-log_odds).exp());
    let mut risks = [0.0; 11];
    risks[..5].copy_from_slice(&[-2.9, -2.8, -1.9, -3.9, -2.9].map(risk));
    let truth = Truth { risks, is_anchored: 1, ..Truth::default() };
    let anchored = Answer {
        risk: risk(-2.72),
        risk_bounds: [risk(-3.42), risk(-2.02)],
        offer: Offer { risk: risk(-2.32), limit: 1.0 },
        holds_against: 1,
        status: ANCHORED,
        prediction: APPROVE,
        action: APPROVE,
        ..Answer::default()
    };
    let broken = |cutoff: f64, answer: Answer| {
        let mut evidence = faithful();
        let twins = evidence.twin.values_mut().chain(evidence.honest_twin.values_mut());
        twins.for_each(|known| known.customers.fill(truth));
        evidence.record.replies =
            vec![Reply { cutoff, explained: 0, ..reply(10, 0, 1, Answer { cutoff, ..answer }) }];
        let findings = examine(&evidence);
        let promises = [RepliesFollowTheTable, FullAnswersAreTheTwins, DegradedAnswersAreTheTwins];
        promises.iter().filter_map(|it| findings.promises.get(it)).any(|tally| tally.broken > 0)
    };
    let flagged = Answer { status: FLAGGED, action: REFER, could_flip: 8, holds_against: 0, ..anchored };
    assert!(!broken(0.0, anchored) && !broken(0.11, flagged));
    assert!(!broken(0.2, Answer { holds_against: 2, ..anchored }));
    assert!(!broken(0.0, anchored.without(INSURER | LIAR)));
    assert!(broken(0.0, anchored.without(INSURER | 1 << BANK)));
    assert!(broken(0.0, Answer { holds_against: 2, ..anchored }) && broken(0.11, anchored));
    assert!(broken(0.0, Answer { status: CERTIFIED, ..anchored }));
    assert!(broken(0.0, Answer { risk: anchored.risk + 1e-8, ..anchored }));
}

#[test]
fn an_answer_about_another_customer_or_product_is_garbled() {
    let text = format!(
        r#"{{"customer_id": "{}", "version": 3, "revision": 0, "status": "flagged", "prediction": "approve", "action": "refer",
        "risk": 0.081, "risk_bounds": [0.052, 0.139], "could_flip": ["telecom"], "missing": [], "alerts": [],
        "product": "card", "cutoff": 0.12}}"#,
        customer_id(42)
    );
    let written: Written = serde_json::from_str(&text).unwrap();
    assert_eq!((written.about(42, NOT_LOAD).status, written.about(43, NOT_LOAD).status), (FLAGGED, GARBLED));
    assert_eq!(written.about(42, 7).status, GARBLED);
    for other in [text.replace("card", "auto"), text.replace(r#", "cutoff": 0.12"#, "")] {
        assert_eq!(serde_json::from_str::<Written>(&other).unwrap().about(42, NOT_LOAD).status, GARBLED);
    }
}

#[test]
fn drivers_that_do_not_add_up_are_garbled() {
    let status_with = |last_driver: f64| {
        let drivers = [1.0, 0.5, 0.0, -0.5, last_driver].map(|log_odds| json!({"log_odds": log_odds}));
        let text = json!({
            "customer_id": "0", "version": 3, "revision": 0, "status": "flagged", "prediction": "decline", "action": "refer",
            "risk": 0.2, "could_flip": ["bank"], "missing": [], "alerts": [],
            "panels": [{"members": MEMBERS, "risk": 0.2}], "base_risk": 0.2, "drivers": drivers,
            "product": "card", "cutoff": 0.12,
        });
        serde_json::from_str::<Written>(&text.to_string()).unwrap().about(0, NOT_LOAD).status
    };
    assert_eq!((status_with(-1.0), status_with(-0.999)), (FLAGGED, GARBLED));
}

#[test]
fn a_run_that_outlives_an_old_ledger_is_held_to_its_order() {
    let broken = |fault: &str, version: u64, night: u8| {
        let mut evidence = faithful();
        evidence.record.orders.truncate(4);
        evidence.record.replies.truncate(EXPELLING);
        let order = Order::Rollback { to: 2 };
        let failed = Ordered { outcome: Err("the ledger is behind".into()), ..ordered(90, 91, order, 0) };
        evidence.record.orders.extend([failed, ordered(95, 99, order, 6)]);
        evidence.record.replies.push(reply(94, 0, version, truth(night, 0).full()));
        let (from_us, to_us) = (90 * SECOND_US, 93 * SECOND_US);
        evidence.faults.push(Fault { kind: fault.into(), from_us, to_us, ..Fault::default() });
        let findings = examine(&evidence);
        [EveryVersionWasOrdered, FullAnswersAreTheTwins].map(|promise| findings.promises[&promise].broken)
    };
    assert_eq!(broken("old ledger", 4, 1), [0, 0]);
    assert_eq!(broken("old ledger", 4, 0), [0, 1]);
    assert_eq!(broken("old ledger", 5, 1), [1, 0]);
    assert_eq!(broken("pause", 4, 1), [1, 0]);
}
