//! Drives the shipped log and rule through seeded schedules of submissions, crashes, late puts and restores.
//!
//! There are two parties, the bank and one member, and two customers. Each party has a pretend store and two embedders,
//! each of which is a real [`UpdateLog`](crate::UpdateLog). A small hub stands for the coordinator and the gateways. The
//! oracle knows real time and every batch that was ever stored, and the code under test never reads it.
//!
//! `SCHEDULES=200000 cargo test -p updates schedules` searches further. A failure prints its shortest story.

mod embedder;
mod exports;
mod faults;
mod flaws;
mod hub;
mod intake;
mod invariants;
mod oracle;
mod runs;
mod schedule;
mod world;

use std::ops::Range;

use rayon::prelude::*;

use self::{
    flaws::{FLAWS, Flaw},
    oracle::{Broken, Tally},
    schedule::Schedule,
    world::{Answer, BANK, MEMBER, World},
};

const SCHEDULES: u64 = 2000;

fn seeds() -> Range<u64> {
    // Making the rows needs the thread pool, which the schedules would fill while they waited for them.
    intake::row_of(0, &oracle::Sent::default());
    exports::bins();
    0..std::env::var("SCHEDULES").map_or(SCHEDULES, |it| it.parse().unwrap())
}

/// It is played twice. The first time, the log is such as 5.0.0 has left: see [`World::is_former`].
fn run(schedule: &Schedule, flaw: Option<Flaw>) -> Result<[Tally; 2], Broken> {
    let play = |is_former: bool| {
        let mut world = World::new(flaw, schedule.has_wrong_clocks());
        (world.is_former, world.oracle.claims_are_sound) = (is_former, !is_former);
        world.play(schedule)?;
        world.check_at_the_end()?;
        Ok(world.oracle.tally.take())
    };
    Ok([play(true)?, play(false)?])
}

/// The shortest story that the seed's failure comes down to.
fn explain(seed: u64, flaw: Option<Flaw>, broken: &Broken) -> String {
    let breaks = |it: &Schedule| run(it, flaw).is_err_and(|it| it.invariant == broken.invariant);
    let story = Schedule::of(seed).shrunk(breaks);
    format!("seed {seed}: \"{story}\" breaks {:?}", run(&story, flaw).unwrap_err())
}

#[test]
fn the_invariants_hold_in_every_schedule() {
    let outcomes: Vec<_> = seeds().into_par_iter().map(|seed| run(&Schedule::of(seed), None)).collect();
    let failures =
        Vec::from_iter(seeds().zip(&outcomes).filter_map(|(seed, it)| Some((seed, it.as_ref().err()?))));
    let stories: Vec<_> = failures.par_iter().take(30).map(|(seed, it)| explain(*seed, None, it)).collect();
    assert!(failures.is_empty(), "{} schedules fail:\n{}", failures.len(), stories.join("\n"));

    let totals = [0, 1].map(|play| {
        let mut total = Tally::new();
        for (&event, count) in outcomes.iter().flatten().flat_map(|tallies| &tallies[play]) {
            *total.entry(event).or_default() += count;
        }
        total
    });
    println!("{totals:?}");
    for (play, total) in totals.iter().enumerate() {
        assert_eq!(total.len(), oracle::EVENTS, "play {play} never reaches some events: {total:?}");
    }
}

#[test]
fn the_invariants_hold_over_many_nights() {
    hold_in_one_of(8, Schedule::of_nights, |it| run(it, None).map(drop));
}

#[test]
fn the_invariants_hold_if_some_rows_are_withdrawals() {
    hold_in_one_of(8, |seed| Schedule::of(seed).with_withdrawals(), |it| run(it, None).map(drop));
}

#[test]
fn the_invariants_hold_if_histories_are_shortened_between_tidyings() {
    hold_in_one_of(4, Schedule::of, |schedule| {
        let mut world = World { only_shortens: true, ..World::new(None, schedule.has_wrong_clocks()) };
        world.oracle.claims_are_sound = true;
        world.play(schedule).and_then(|()| world.check_at_the_end())
    });
}

#[test]
fn each_answer_is_the_latest_row_whatever_stale_or_unstated_tables_are_exported() {
    hold_in_one_of(20, Schedule::of_exports, |it| World::new(None, false).play(it));
}

fn hold_in_one_of(
    seeds_apart: usize,
    schedule: fn(u64) -> Schedule,
    run: fn(&Schedule) -> Result<(), Broken>,
) {
    let schedules = Vec::from_iter(seeds().step_by(seeds_apart)).into_par_iter().map(schedule);
    // Make this before the pool starts. A pool thread that did would take up another schedule meanwhile, and wait for
    // itself.
    runs::Version::first();
    // Reading a table needs the global pool, which the schedules would fill while they waited for it.
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let failures: Vec<_> = pool.install(|| schedules.filter(|it| run(it).is_err()).collect());
    if let Some(story) = failures.first() {
        let story = story.clone().shrunk(|it| run(it).is_err());
        panic!("{} schedules fail, and \"{story}\" breaks {:?}", failures.len(), run(&story).unwrap_err());
    }
}

/// Each flaw comes with the story that the search found for it. If that no longer shows it, the search runs again.
#[test]
fn every_planted_flaw_is_caught() {
    let mut stale = Vec::new();
    for &(flaw, story) in FLAWS {
        let story = Schedule::parse(story);
        if run(&story, Some(flaw)).is_ok() || run(&story, None).is_err() {
            let found =
                Vec::from_iter(seeds()).into_par_iter().by_uniform_blocks(256).find_map_first(|seed| {
                    let schedule = Schedule::of(seed);
                    let broken = run(&schedule, Some(flaw)).err().filter(|_| run(&schedule, None).is_ok())?;
                    Some((seed, broken))
                });
            let found = found.map(|(seed, broken)| explain(seed, Some(flaw), &broken));
            stale.push(format!("{flaw:?}: {}", found.as_deref().unwrap_or("not caught")));
        }
    }
    assert!(stale.is_empty(), "these flaws need new stories:\n{}", stale.join("\n"));
}

/// The bank's and the member's answers for the first customer, and whether the bank reports a loss.
fn tell(story: &str) -> (Option<Answer>, Option<Answer>, bool) {
    let mut world = World::new(None, false);
    world.play(&Schedule::parse(story)).and_then(|()| world.heal()).unwrap();
    let has_gap = world.embedders[0].log().index().gap().is_some();
    (world.hub.answer(BANK, 0), world.hub.answer(MEMBER, 0), has_gap)
}

#[test]
fn no_later_write_hides_a_lost_erasure_and_no_repair_undoes_it() {
    let loss = "erase B0 0; finish B0 1; collect B0 0; old_disk B0 0; old_store B0 0";
    for story in
        [format!("ping B1 0; {loss}; send B1 1; finish B1 1"), format!("send B1 1; step B1 1; {loss}")]
    {
        assert!(tell(&story).2, "{story}");
        let repaired = tell(&format!("{story}; finish B1 1; ping B1 0; repair B1 0"));
        assert_eq!(repaired, (Some(Answer::NoRecord), Some(Answer::NoRecord), false), "{story}");
    }
}

#[test]
fn an_erased_row_stays_out_once_the_banks_table_contains_the_return() {
    let old_row = "send M0 0; finish M0 1; collect M0 0; back_up M0 0";
    let comeback = "erase B0 0; finish B0 1; send B0 0; finish B0 1; collect B0 0; publish B0 1";
    let restored = format!("{old_row}; ping B0 0; {comeback}; collect M0 0; old_disk M0 1; old_store M0 9");
    assert_eq!(tell(&restored), (Some(Answer::Table), Some(Answer::NoRecord), false));
    let exported = restored.replace("publish B0 1", "publish B0 4");
    assert_eq!(tell(&exported), (Some(Answer::Table), Some(Answer::Table), false));
    let unheard = format!("{old_row}; cut B0 1; {comeback}; cut B0 5; publish B0 1");
    assert_eq!(tell(&unheard), (Some(Answer::Table), Some(Answer::Withheld), false));
}

#[test]
fn a_member_catches_up_after_losing_more_streams_than_its_floor_lists() {
    let story =
        "churn M0 0; churn M1 0; churn M0 0; collect M0 0; old_store M0 0; old_disk M1 0; old_disk M0 0";
    run(&Schedule::parse(story), None).unwrap();
}

#[test]
fn a_row_that_follows_a_return_counts_only_once_its_member_has_heard_of_the_erasure() {
    let comeback = "erase B0 0; finish B0 1; collect B0 0; send B0 0; finish B0 1; collect B0 0";
    let told = tell(&format!("{comeback}; send M0 0; finish M0 1"));
    assert!(matches!(told, (Some(Answer::Row(_)), Some(Answer::Withheld), false)), "{told:?}");
    let told = tell(&format!("{comeback}; collect M0 0; send M0 0; finish M0 1"));
    assert!(matches!(told, (Some(Answer::Row(_)), Some(Answer::Row(_)), false)), "{told:?}");
}

#[test]
fn a_pack_that_a_peer_puts_back_under_an_old_summary_is_no_loss() {
    let story = "send M1 885; finish M1 372; send M0 578; finish M0 358; join M0 678; back_up M1 854; \
                 old_disk M0 935; old_disk M1 810; thin M1 778; hide M1 115";
    for schedule in [Schedule::parse(story), Schedule::of(11308)] {
        run(&schedule, None).unwrap();
    }
}
