//! How long the active run's stage has taken. Each leader adds the time that it has watched pass, so the sum needs
//! no wall clock, and a member cannot set it back by having the coordinators take turns.

use std::{collections::BTreeMap, time::Duration};

use charter::{RunId, Step};
use serde::{Deserialize, Serialize};

use crate::{Record, Stage};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StageClock {
    run: RunId,
    stage: Stage,
    pub taken: Duration,
    /// The time spent waiting for each member. It goes by name, since an amendment may move the members' places.
    waited_for: BTreeMap<String, Duration>,
    /// The committed step when work was last lost, and the lowest step that training has gone back to from there.
    #[serde(default)]
    lost: Option<(Step, Step)>,
    /// The members that have ended a term in this stage, if it comes after training, and how long the first such term took.
    #[serde(default)]
    ended_by: BTreeMap<String, Duration>,
    /// The members that have lost steps. While one has thrown work away only once, the time that it took over from each.
    #[serde(default)]
    taken_over: BTreeMap<String, BTreeMap<String, Duration>>,
}

impl StageClock {
    /// The member that the stage has waited for longest. The last one awaited may just have been left no time.
    pub fn slowest(&self) -> Option<&str> {
        self.waited_for.iter().max_by_key(|&(_, waited)| waited).map(|(member, _)| member.as_str())
    }

    /// Another member that would be the slowest, if the first term that it ended were charged to it, or if the slowest had
    /// not taken over its time with a first loss of steps. The bank sees the same whether a member spoiled a slow one's
    /// honest work, or crashed while that one stalled.
    pub fn rival(&self) -> Option<&str> {
        let slowest = self.slowest()?;
        let waited = |member: &str| self.waited_for.get(member).copied().unwrap_or_default();
        let is_rival = |&(member, &lost): &(&String, &Duration)| {
            member != slowest && waited(member) + lost > waited(slowest).saturating_sub(lost)
        };
        let taken_over = self.taken_over.get(slowest).into_iter().flatten();
        self.ended_by.iter().chain(taken_over).find(is_rival).map(|(member, _)| member.as_str())
    }
}

impl Record {
    pub fn count_time(&mut self, run: RunId, stage: Stage, time: Duration, waiting_for: &[impl AsRef<str>]) {
        self.stage_clock.take_if(|clock| (clock.run, clock.stage) != (run, stage));
        let new = StageClock {
            run,
            stage,
            taken: Duration::ZERO,
            waited_for: BTreeMap::new(),
            lost: None,
            ended_by: BTreeMap::new(),
            taken_over: BTreeMap::new(),
        };
        let clock = self.stage_clock.get_or_insert(new);
        clock.taken += time;
        waiting_for
            .iter()
            .for_each(|member| *clock.waited_for.entry(member.as_ref().into()).or_default() += time);
    }

    /// Training goes back from the `committed` step to `resumed`, for want of these members' checkpoints. The time that
    /// those steps took is then theirs, whoever it was spent waiting for. Each loss counts once, however many terms
    /// begin with it, or a member could stall under the name of an honest one that had crashed.
    pub fn count_lost_steps(&mut self, run: RunId, committed: Step, resumed: Step, losers: &[String]) {
        let is_training = |clock: &&mut StageClock| (clock.run, clock.stage) == (run, Stage::Training);
        let Some(clock) = self.stage_clock.as_mut().filter(is_training) else { return };
        let kept = clock.lost.filter(|lost| lost.0 == committed).map_or(committed, |lost| lost.1);
        if resumed >= kept || losers.is_empty() {
            return;
        }
        clock.lost = Some((committed, resumed));
        let share = (kept.0 - resumed.0) as f64 / committed.0 as f64;
        let moved = BTreeMap::from_iter(
            clock.waited_for.iter().map(|(it, waited)| (it.clone(), waited.mul_f64(share))),
        );
        clock.waited_for.values_mut().for_each(|waited| *waited = waited.mul_f64(1.0 - share));
        for member in losers {
            clock
                .taken_over
                .entry(member.clone())
                .and_modify(BTreeMap::clear)
                .or_insert_with(|| moved.clone());
            *clock.waited_for.entry(member.clone()).or_default() += clock.taken.mul_f64(share);
        }
    }

    /// How long this stage has taken, if training has lost steps and has committed no new one since.
    pub fn taken_while_catching_up(&self) -> Option<Duration> {
        let (run, clock) = (self.active_run()?, self.stage_clock.as_ref()?);
        let is_behind =
            (clock.run, clock.stage) == (run.id, run.stage()) && clock.lost?.0 == run.committed_step();
        is_behind.then_some(clock.taken)
    }

    /// `member` has ended a term that began when the stage had taken `began`. If that term was catching up, its work is
    /// lost again, and its time counts against this member too. Those that it waited for keep theirs, since one of them
    /// may have been stalling.
    pub fn count_lost_term(&mut self, began: Duration, member: &str) {
        if let Some((taken, clock)) = self.taken_while_catching_up().zip(self.stage_clock.as_mut()) {
            *clock.waited_for.entry(member.into()).or_default() += taken.saturating_sub(began);
            clock.taken_over.entry(member.into()).and_modify(BTreeMap::clear);
        }
    }

    /// Whether the clock runs for a stage that has no checkpoints, so that each term does all of its work again.
    pub fn has_timed_a_later_stage(&self) -> bool {
        let timed = self.stage_clock.as_ref().map(|clock| (clock.run, clock.stage));
        self.active_run()
            .is_some_and(|run| run.stage() > Stage::Training && timed == Some((run.id, run.stage())))
    }

    /// `member` has ended a term in such a stage, which `began` with that clock. Once may be a crash while another member
    /// stalled. From the second time on, the whole term's time is this member's, whoever it was spent waiting for.
    pub fn count_ended_term(&mut self, began: Option<StageClock>, member: &str) {
        let Some(clock) = self.stage_clock.as_mut() else { return };
        let began = began.filter(|it| (it.run, it.stage) == (clock.run, clock.stage));
        let lost = clock.taken.saturating_sub(began.as_ref().map_or(Duration::ZERO, |it| it.taken));
        if !clock.ended_by.contains_key(member) {
            clock.ended_by.insert(member.into(), lost);
        } else if let Some(began) = began {
            clock.waited_for = began.waited_for;
            *clock.waited_for.entry(member.into()).or_default() += lost;
        }
    }
}

#[cfg(test)]
mod tests {
    use charter::Digest;

    use super::*;
    use crate::{Commit, Job, Order, Run};

    #[test]
    fn a_member_that_relents_at_the_last_moment_is_still_the_slowest() {
        let (mut record, hours) = (Record::default(), Duration::from_hours);
        let [staller, honest] = ["staller", "honest"];
        record.count_time(RunId(1), Stage::Ingest, hours(5), &[honest]);
        record.count_time(RunId(1), Stage::Sealing, hours(5), &[staller]);
        record.count_time(RunId(1), Stage::Sealing, hours(1), &[honest]);
        let clock = record.stage_clock.unwrap();
        assert_eq!((clock.taken, clock.slowest()), (hours(6), Some(staller)));
    }

    #[test]
    fn a_member_that_keeps_ending_terms_after_training_is_charged_for_the_work_that_is_done_again() {
        let (mut record, hours) = (Record::default(), Duration::from_hours);
        record.start(Run::new(&Order::new(RunId(1), Job::Refresh), Digest::default(), 0));
        record.run_mut().reach(Stage::Sealing, 0);
        let mut end_a_term = || {
            let began = record.stage_clock.clone();
            record.count_time(RunId(1), Stage::Sealing, hours(1), &["large"]);
            assert!(record.has_timed_a_later_stage());
            record.count_ended_term(began, "spoiler");
            record.stage_clock.as_ref().unwrap().slowest().unwrap().to_owned()
        };
        assert_eq!(end_a_term(), "large");
        end_a_term();
        assert_eq!(end_a_term(), "spoiler");
    }

    #[test]
    fn nobody_is_accused_if_it_matters_whose_fault_one_lost_term_was() {
        let rival_after = |lost, again| {
            let (mut record, hours) = (Record::default(), Duration::from_hours);
            record.count_time(RunId(1), Stage::Sealing, hours(lost), &["slow"]);
            record.count_ended_term(None, "ender");
            record.count_time(RunId(1), Stage::Sealing, hours(again), &["slow"]);
            record.stage_clock.unwrap().rival().map(str::to_owned)
        };
        assert_eq!(rival_after(4, 2).as_deref(), Some("ender"));
        assert_eq!(rival_after(1, 5), None);
    }

    /// K27.
    #[test]
    fn a_member_that_loses_its_checkpoints_once_is_not_accused_of_a_stallers_time() {
        let (mut record, hours) = (Record::default(), Duration::from_hours);
        let mut rival_after = |stalled, committed| {
            record.count_time(RunId(1), Stage::Training, hours(stalled), &["staller"]);
            record.count_time(RunId(1), Stage::Training, hours(1), &["third"]);
            record.count_lost_steps(RunId(1), Step(committed), Step(0), &["loser".into()]);
            record.stage_clock.as_ref().unwrap().rival().map(str::to_owned)
        };
        assert_eq!(rival_after(4, 90).as_deref(), Some("staller"));
        assert_eq!(rival_after(1, 91), None, "twice is its own fault");
    }

    #[test]
    fn the_time_of_lost_steps_goes_to_whoever_lost_them_and_only_once() {
        let (mut record, hours) = (Record::default(), Duration::from_hours);
        let slowest = |record: &Record| record.stage_clock.as_ref().unwrap().slowest().unwrap().to_owned();
        let lose =
            |record: &mut Record| record.count_lost_steps(RunId(1), Step(90), Step(0), &["loser".into()]);
        record.count_time(RunId(1), Stage::Training, hours(4), &["distant"]);
        lose(&mut record);
        record.count_time(RunId(1), Stage::Training, hours(2), &["distant"]);
        assert_eq!(slowest(&record), "loser");

        record.count_time(RunId(1), Stage::Training, hours(5), &["staller"]);
        lose(&mut record);
        assert_eq!(slowest(&record), "staller");
    }

    #[test]
    fn a_member_that_keeps_the_others_from_catching_up_is_charged_for_each_term_that_it_ends() {
        let (mut record, hours) = (Record::default(), Duration::from_hours);
        let slowest = |record: &Record| record.stage_clock.as_ref().unwrap().slowest().unwrap().to_owned();
        let commit =
            |step| Commit { step: Step(step), heads: Digest::default(), towers: vec![], sent: vec![] };
        record.start(Run::new(&Order::new(RunId(1), Job::Train { epochs: None }), Digest::default(), 0));
        record.run_mut().reach(Stage::Training, 0);
        record.commit(commit(90));
        record.count_time(RunId(1), Stage::Training, hours(4), &["distant"]);
        // Until steps are lost, a member that ends a term may only have crashed while another stalled.
        record.count_lost_term(hours(0), "restarted");
        assert_eq!(slowest(&record), "distant");

        for began in [4, 7, 10] {
            record.count_lost_steps(RunId(1), Step(90), Step(0), &["loser".into()]);
            record.count_time(RunId(1), Stage::Training, hours(3), &["distant"]);
            record.count_lost_term(hours(began), "loser");
        }
        assert_eq!(slowest(&record), "loser");
        record.commit(commit(91));
        assert_eq!(record.taken_while_catching_up(), None);
    }
}
