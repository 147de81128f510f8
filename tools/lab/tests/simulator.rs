//! The simulator's schedules, and the proof that its checks can fail.

use lab::simulator::{Broken, Failure, Flaw, Protocol, Simulation, Tally, run};

const SCHEDULES: u64 = 3_000;

fn simulation(protocol: Protocol, flaw: Option<Flaw>) -> Simulation {
    Simulation { protocol, flaw, trace: false }
}

fn assert_reached(tally: &Tally, situations: &[&str]) {
    for situation in situations {
        assert!(tally.0.contains_key(situation), "there were no {situation}:\n{tally}");
    }
}

#[test]
fn training_keeps_its_promises() -> Result<(), Failure> {
    let tally = run(simulation(Protocol::Training, None), 0..SCHEDULES)?;
    let situations = [
        "checkpoints collected",
        "runs that halted naming the liar alone",
        "terms that resumed below the committed step",
        "writes fenced off",
    ];
    assert_reached(&tally, &situations);
    Ok(())
}

#[test]
fn rollout_keeps_its_promises() -> Result<(), Failure> {
    let tally = run(simulation(Protocol::Rollout, None), 0..SCHEDULES)?;
    assert_reached(
        &tally,
        &["activations in a storm", "ambiguous writes", "presences expired", "switches postponed"],
    );
    Ok(())
}

#[test]
fn presence_keeps_its_promises() -> Result<(), Failure> {
    let tally = run(simulation(Protocol::Presence, None), 0..SCHEDULES)?;
    assert_reached(
        &tally,
        &["degraded answers", "pings lost", "refusals for too few members", "refusals in doubt"],
    );
    // This one once blamed a distant member for a queue that had formed within two pings.
    run(simulation(Protocol::Presence, None), 6_881..6_882).map(drop)
}

#[test]
fn rollout_keeps_its_promises_while_the_ledger_is_restored() -> Result<(), Failure> {
    let tally = run(simulation(Protocol::Restores, None), 0..SCHEDULES)?;
    assert_reached(&tally, &["activations in a storm", "restores"]);
    // This one once left the gateways refusing, when a second restore took back a repair that only they had seen.
    run(simulation(Protocol::Restores, None), 73_599..73_600)?;
    // In this one a repair brings back a run, and a later order must take its place.
    run(simulation(Protocol::Restores, None), 287_561..287_562)?;
    // In this one a write is on its way at a restore, and its fence matches a revision that is given out again.
    run(simulation(Protocol::Restores, None), 674_188..674_189).map(drop)
}

#[test]
fn updates_in_two_streams_keep_their_promises() -> Result<(), Failure> {
    let tally = run(simulation(Protocol::Streams, None), 0..SCHEDULES)?;
    assert_reached(&tally, &["overlays begun again", "switches without a member", "lies named"]);
    assert!(matches!(catch(Protocol::Streams, Flaw::IgnoredFloor), Broken::UpdateLost { .. }));
    Ok(())
}

#[test]
fn updates_keep_their_promises() -> Result<(), Failure> {
    let tally = run(simulation(Protocol::Updates, None), 0..SCHEDULES)?;
    // Each of these once lost an update, when the next version had run ahead of the active one.
    for seed in [60_815, 187_278] {
        run(simulation(Protocol::Updates, None), seed..seed + 1)?;
    }
    let situations = [
        "entries adopted",
        "entries overtaken",
        "lies named",
        "overlays begun again",
        "restores",
        "switches",
        "switches without a member",
    ];
    assert_reached(&tally, &situations);
    Ok(())
}

#[test]
fn a_seed_replays_exactly() {
    for protocol in [Protocol::Training, Protocol::Rollout, Protocol::Presence, Protocol::Updates] {
        let once = |seeds| run(simulation(protocol, None), seeds);
        assert_eq!(once(0..50), once(0..50));
        assert_ne!(once(0..50), once(50..100));
    }
}

/// The first promise that the flaw breaks, which its seed must break again alone.
fn catch(protocol: Protocol, flaw: Flaw) -> Broken {
    let flawed = simulation(protocol, Some(flaw));
    let failure = run(flawed, 0..SCHEDULES).expect_err("the flaw went unseen");
    assert_eq!(run(flawed, failure.seed..failure.seed + 1).as_ref(), Err(&failure));
    failure.broken
}

#[test]
fn each_flaw_in_training_is_caught() {
    let catch = |flaw| catch(Protocol::Training, flaw);
    assert!(matches!(catch(Flaw::EarlyAcknowledgement), Broken::NotDurable { .. }));
    assert!(matches!(catch(Flaw::NoLeaderFence), Broken::DeposedWrote));
    assert!(matches!(catch(Flaw::NoRevisionFence), Broken::StepFell { .. } | Broken::SharedTerm { .. }));
    assert!(matches!(catch(Flaw::MistakenWrite), Broken::SharedTerm { .. }));
    assert!(matches!(
        catch(Flaw::UncheckedCheckpoint),
        Broken::WrongBlame { .. } | Broken::WrongWeights { .. }
    ));
}

#[test]
fn each_flaw_in_rollout_is_caught() {
    for flaw in [
        Flaw::LeaseFromReply,
        Flaw::LeaseWithoutRegistration,
        Flaw::UnconditionalExpiry,
        Flaw::StaleListing,
        Flaw::StaleYield,
    ] {
        assert!(matches!(catch(Protocol::Rollout, flaw), Broken::WentBackwards { .. }), "{flaw:?}");
    }
}

#[test]
fn backlogs_keep_their_promises_and_each_flaw_in_them_is_caught() -> Result<(), Failure> {
    assert_reached(&run(simulation(Protocol::Backlogs, None), 0..SCHEDULES)?, &["answers beside a backlog"]);
    for flaw in [Flaw::IgnoredBacklog, Flaw::RetiredHasNoSay, Flaw::WaitFromSighting] {
        assert!(matches!(catch(Protocol::Backlogs, flaw), Broken::UpdateLost { .. }), "{flaw:?}");
    }
    assert!(matches!(catch(Protocol::Backlogs, Flaw::OverdueDisownsAll), Broken::WronglyMissing { .. }));
    Ok(())
}

#[test]
fn each_flaw_in_presence_is_caught() {
    let catch = |flaw| catch(Protocol::Presence, flaw);
    assert!(matches!(
        catch(Flaw::PresenceFromReply),
        Broken::WronglyPresent { .. } | Broken::GraceRenewed { .. }
    ));
    assert!(matches!(catch(Flaw::LateReplyRenewsGrace), Broken::GraceRenewed { .. }));
    assert!(matches!(catch(Flaw::NoSelfDoubt), Broken::WronglyMissing { .. }));
    assert!(matches!(catch(Flaw::DoubtEndsWithTheQueue), Broken::WronglyMissing { .. }));
    assert!(matches!(catch(Flaw::DoubtForgives), Broken::WronglyPresent { .. }));
    assert_eq!(catch(Flaw::DoubtOnOneAbsence), Broken::NeedlessDoubt);
    assert_eq!(catch(Flaw::SilenceIsCongestion), Broken::NeedlessDoubt);
}

#[test]
fn each_flaw_in_surviving_a_restore_is_caught() {
    for flaw in [Flaw::ForgottenLease, Flaw::ForgottenSwitch, Flaw::UncopiedDecision] {
        assert!(matches!(catch(Protocol::Restores, flaw), Broken::WentBackwards { .. }), "{flaw:?}");
    }
}

#[test]
fn each_flaw_in_updates_is_caught() {
    let catch = |flaw| catch(Protocol::Updates, flaw);
    for flaw in [Flaw::OverwrittenEntry, Flaw::UnmarkedDeletion] {
        assert!(matches!(catch(flaw), Broken::TwoMeanings { .. }), "{flaw:?}");
    }
    for flaw in [Flaw::HeadFromLedgerAlone, Flaw::IgnoredFloor, Flaw::UnwrittenFloors] {
        assert!(matches!(catch(flaw), Broken::UpdateLost { .. }), "{flaw:?}");
    }
    for flaw in [Flaw::SwitchBeforeCatchUp, Flaw::NoLockstep] {
        assert_eq!(catch(flaw), Broken::BankBehind, "{flaw:?}");
    }
    assert_eq!(catch(Flaw::NoAdoption), Broken::Stuck);
    assert!(matches!(catch(Flaw::UncheckedCursor), Broken::OutOfOrder { .. }));
    assert_eq!(catch(Flaw::SilenceVets), Broken::ErasureUndone);
}

#[test]
fn served_is_true_when_it_is_said_and_each_flaw_in_that_is_caught() -> Result<(), Failure> {
    let tally = run(simulation(Protocol::Served, None), 0..SCHEDULES)?;
    let reached =
        ["requests while an acknowledged update was lacking", "expired leases", "restores of the ledger"];
    assert_reached(&tally, &reached);
    for flaw in [
        Flaw::OnlyHeardGateways,
        Flaw::ListingBeforeHead,
        Flaw::NoHeadAfterLapse,
        Flaw::UnkeptFloor,
        Flaw::ForgottenLease,
        Flaw::HeadFromLedgerAlone,
    ] {
        assert!(matches!(catch(Protocol::Served, flaw), Broken::UpdateLost { .. }), "{flaw:?}");
    }
    Ok(())
}
