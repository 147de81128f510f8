//! Raising the alerts a shard at a time.
//!
//! The tests' thresholds cover all customers. So the shards are first surveyed, and the [`Rules`] are learned from the sum
//! of the surveys. Only then are each shard's alerts raised. A survey is made of counts and ranks, so the alerts are
//! the same however the roster is cut.

use std::collections::BTreeSet;

use charter::{MemberId, MemberSet, Row};
use serde::{Deserialize, Serialize};

use super::{
    Alerts, Counts, Examined, History, Raised, Records, Steps, Terms, Warning,
    crowds::{self, Crowds},
    facts::{Event, Kind, Memory, Seen, UNSEEN},
    favourites::{Disputes, Favourites},
    history::{MemberHistory, Memories, TROUGH_ROWS},
    judge::{Evidence, Thresholds, judge},
    leaps::{self, Leaps, Limits, Rank, Rises, Shard},
    others_view,
    records::{self, Denials},
};

/// What each shard's tests need to know of all the others.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rules {
    terms: Terms,
    rows: usize,
    next: Option<Pass>,
    limits: Vec<Limits>,
    disputes: Vec<Disputes>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Pass {
    /// Sets each member's threshold. It covers only the first [`TROUGH_ROWS`] rows.
    Rises,
    Crowds,
    /// Ranks the new leaps. It is made only if a member's new towers have moved its views both ways.
    Overhaul,
}

/// What one pass has seen, in one shard or in several. Each list is by member, and is empty in the other passes.
#[derive(Default, Serialize, Deserialize)]
pub struct Survey {
    rises: Vec<Rises>,
    /// How many leaps there are for each view and peak.
    leaps: Vec<Counts<(Steps, Steps)>>,
    favourites: Vec<Favourites>,
    new_leaps: Vec<Vec<Rank>>,
}

/// What the warnings need of the shards whose alerts have been raised. Each list is by member.
#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    denials: Vec<Denials>,
    excused: Vec<usize>,
}

impl Tally {
    pub fn add(&mut self, other: Self) {
        add_each(&mut self.denials, other.denials, Denials::add);
        add_each(&mut self.excused, other.excused, |sum, more| *sum += more);
    }
}

fn add_each<T>(sums: &mut Vec<T>, more: Vec<T>, add: impl Fn(&mut T, T)) {
    match sums.is_empty() {
        true => *sums = more,
        false => sums.iter_mut().zip(more).for_each(|(sum, more)| add(sum, more)),
    }
}

impl Rules {
    /// Rules that have yet to survey a roster of so many `rows`.
    pub fn new(terms: Terms, rows: usize) -> Self {
        Self { terms, rows, next: Some(Pass::Rises), limits: Vec::new(), disputes: Vec::new() }
    }

    /// The next pass covers every shard that begins below this row. There is none once the rules are complete.
    pub fn rows_to_survey(&self) -> Option<usize> {
        self.next.map(|pass| if let Pass::Rises = pass { TROUGH_ROWS } else { usize::MAX })
    }

    /// One shard's part in the next pass, given each member's examination in order, and the latest checkpoint.
    pub fn survey(&self, members: &[Examined], history: &History) -> Survey {
        let withdrawn = records::withdrawn(members, history);
        let sealed = history.members.iter().filter(|_| !matches!(self.next, Some(Pass::Rises)));
        let sealed =
            self.remembered((members, &withdrawn), history, sealed.map(|it| it.of_seals.clone()).collect());
        let approved = &Vec::from_iter(history.members.iter().map(|it| it.approved.clone()));
        let shard =
            Shard { members, memories: &sealed, withdrawn: &withdrawn, approved, first: history.first };
        let mut survey = Survey::default();
        for (at, (member, past)) in members.iter().zip(&history.members).enumerate() {
            match self.next {
                Some(Pass::Rises) => survey.rises.push(Rises::of(member, past)),
                Some(Pass::Crowds) => {
                    survey.leaps.push(self.limits[at].leaps_by_place(shard, at));
                    survey.favourites.push(Favourites::of(members, at));
                }
                Some(Pass::Overhaul) => {
                    survey.new_leaps.push(self.limits[at].new_leaps(shard, at, self.terms))
                }
                None => {}
            }
        }
        survey
    }

    /// Adds one shard's survey to those of others.
    pub fn add(&self, sum: &mut Survey, shard: Survey) {
        add_each(&mut sum.rises, shard.rises, Rises::add);
        add_each(&mut sum.leaps, shard.leaps, Counts::add);
        add_each(&mut sum.favourites, shard.favourites, Favourites::add);
        add_each(&mut sum.new_leaps, shard.new_leaps, Vec::extend);
        sum.new_leaps.iter_mut().for_each(|ranks| leaps::keep_foremost(ranks, self.rows));
    }

    /// Ends a pass, given the sum of its surveys.
    pub fn learn(&mut self, survey: Survey) {
        self.next = match self.next {
            Some(Pass::Rises) => {
                self.limits = Limits::of_all(&survey.rises, self.terms);
                Some(Pass::Crowds)
            }
            Some(Pass::Crowds) => {
                for (limits, leaps) in self.limits.iter_mut().zip(&survey.leaps) {
                    limits.crowds = Crowds::among(leaps, self.rows);
                }
                let disputes = |it: &Favourites| it.disputes(self.rows, self.limits.len());
                self.disputes = survey.favourites.iter().map(disputes).collect();
                self.limits.iter().any(|it| it.may_be_overhauled).then_some(Pass::Overhaul)
            }
            Some(Pass::Overhaul) | None => {
                for (limits, ranks) in self.limits.iter_mut().zip(survey.new_leaps) {
                    limits.first_excused = leaps::first_excused(ranks, self.rows);
                }
                None
            }
        };
    }

    /// One shard's alerts, by row. `history` comes in as the latest checkpoint with the facts since, and goes out as the next.
    ///
    /// # Panics
    /// If there are rows left to survey.
    pub fn raise(&self, members: &[Examined], history: &mut History) -> (Vec<Alerts>, Tally) {
        assert!(self.next.is_none(), "the rules are incomplete");
        let withdrawn = records::withdrawn(members, history);
        let (mut alerts, denials) = records::compare(members, history);
        let take = |memories: &mut Memories| Memories {
            peaks: std::mem::take(&mut memories.peaks),
            notes: std::mem::take(&mut memories.notes),
        };
        let (sealed, all) =
            history.members.iter_mut().map(|it| (take(&mut it.of_seals), take(&mut it.all))).unzip();
        let [sealed, all] = [sealed, all].map(|it| self.remembered((members, &withdrawn), history, it));
        // Nothing tells whether a customer was approved under a peak that an update has set.
        let approved = [&sealed, &all].map(|memories| {
            let of_member = |(at, past): (usize, &MemberHistory)| {
                let is_sealed = |row: usize| memories[at].peaks[row] <= sealed[at].peaks[row];
                Records::from_fn(memories[at].peaks.len(), |row| past.approved.holds(row) && is_sealed(row))
            };
            Vec::from_iter(history.members.iter().enumerate().map(of_member))
        });
        let shards = [(&sealed, &approved[0]), (&all, &approved[1])].map(|(memories, approved)| Shard {
            members,
            memories,
            approved,
            withdrawn: &withdrawn,
            first: history.first,
        });
        let leaps = shards.map(|shard| leaps::find(shard, &self.limits, self.terms));
        let mut verdicts = Vec::new();
        for (at, member) in members.iter().enumerate() {
            let anomalies = BTreeSet::from_iter(
                self.disputes[at].among(members, at).into_iter().chain(member.outliers.clone()),
            );
            verdicts.push([0, 1].map(|it| self.judge_seals(shards[it], at, &leaps[it][at], &anomalies)));
        }
        for (at, (memories, [of_seals, of_all])) in sealed.into_iter().zip(all).zip(verdicts).enumerate() {
            let (member, past) = (MemberId(at as u8), &mut history.members[at]);
            (past.of_seals, past.all) = memories;
            of_seals.into_iter().for_each(|it| past.of_seals.put(it.row, it.recorded));
            for Verdict { row, recorded, sealed } in of_all {
                past.all.put(row, recorded);
                let alerts = &mut alerts[row.0 as usize];
                let add = |named: MemberSet, is_found| if is_found { named.with(member) } else { named };
                alerts.replay = add(alerts.replay, sealed.replay.is_some());
                alerts.anomaly = add(alerts.anomaly, sealed.anomaly.is_some());
            }
            self.limits[at].close(&members[at], past, [&leaps[0][at], &leaps[1][at]]);
        }
        crowds::note_approvals(members, history, self.terms.cutoff);
        (alerts, Tally { denials, excused: leaps[1].iter().map(|it| it.excused).collect() })
    }

    /// Applies [`Limits::remember`] to each member's `memories`, which are from this `history`.
    fn remembered(
        &self,
        (members, withdrawn): (&[Examined], &[Records]),
        history: &History,
        mut memories: Vec<Memories>,
    ) -> Vec<Memories> {
        for (at, memories) in memories.iter_mut().enumerate() {
            self.limits[at].remember(
                (&members[at], &withdrawn[at]),
                memories,
                &history.members[at],
                self.terms,
            );
        }
        memories
    }

    /// Judges each of one member's rows that a test has found, or of which more is remembered than a peak.
    fn judge_seals(
        &self,
        shard @ Shard { members, memories: history, withdrawn, .. }: Shard,
        at: usize,
        leaps: &Leaps,
        anomalies: &BTreeSet<Row>,
    ) -> Vec<Verdict> {
        let (member, threshold) = (&members[at], self.limits[at].threshold);
        let found = leaps.rows.iter().map(|&row| Row(row as u32)).chain(anomalies.iter().copied());
        let verdict = |row: Row| {
            let index = row.0 as usize;
            let memory = Memory { has_held: withdrawn[at].holds(index), ..history[at].get(row) };
            let (view, has_record) = (member.views[index], member.records.holds(index));
            let evidence = Evidence {
                seen: Seen { view, has_record, is_latest: true, ..Seen::default() },
                is_new: true,
                has_news: true,
                borne_out: leaps::borne_out(shard, (at, index), Steps::min),
                others: others_view(members, at, index),
                is_excused: leaps.rows.binary_search(&index).is_err(),
                // A table that leaves out an updated customer says nothing of them.
                anomaly: (anomalies.contains(&row) && (has_record || !memory.is_updated))
                    .then_some(Kind::Ranked),
                is_ranked: true,
                passes: memory.anomaly.is_some_and(
                    |it| matches!(it.kind, Kind::Outlying(number) if member.passes(row, number)),
                ),
            };
            let (mut recorded, mut sealed) = (memory, memory);
            // The others' updates may bear out a leap that their tables do not. Only the watch can tell which are served.
            let at_best = leaps::borne_out(shard, (at, index), Steps::max);
            let is_a_leap = leaps::is_leap(memory.peak.saturating_sub(view), at_best, threshold);
            if !(memory.is_updated || memory.replay.is_some() || evidence.is_excused || is_a_leap) {
                recorded.apply(Event::Seen(evidence.seen));
                recorded.is_updated = true;
            }
            for event in judge(memory, &evidence, Thresholds { sealed: threshold, lifted: threshold }) {
                sealed.apply(event);
                // If an update may be served in place of this row, record only what ranking finds. Should none be
                // served, the version's watch judges the row again by the other tests.
                if !recorded.is_updated
                    || matches!(
                        event,
                        Event::Raised { kind: Kind::Ranked, .. } | Event::Ended { kind: Kind::Ranked, .. }
                    )
                {
                    recorded.apply(event);
                }
            }
            if !recorded.accepts(recorded.view, threshold) && !recorded.accepts(view, threshold) {
                recorded.accepted = UNSEEN;
            }
            Verdict { row, recorded, sealed }
        };
        BTreeSet::from_iter(found.chain(history[at].notes.keys().copied())).into_iter().map(verdict).collect()
    }

    /// What the bank's operator should know of a member, given the sum of all the shards' tallies.
    pub fn warnings(&self, tally: &Tally) -> Vec<(MemberId, Warning)> {
        let overhaul = |&excused: &usize| (excused > 0).then_some(Warning::Overhaul { excused });
        let denials = (0..).map(MemberId).zip(tally.denials.iter().map(|it| it.warning(self.rows)));
        let overhauls = (0..).map(MemberId).zip(tally.excused.iter().map(overhaul));
        denials.chain(overhauls).filter_map(|(member, warning)| Some((member, warning?))).collect()
    }
}

/// Raises the alerts of a whole roster, as one shard.
pub fn raise(members: &[Examined], terms: Terms, history: &mut History) -> Raised {
    let mut rules = Rules::new(terms, members[0].views.len());
    while rules.rows_to_survey().is_some() {
        rules.learn(rules.survey(members, history));
    }
    let (alerts, tally) = rules.raise(members, history);
    Raised { alerts, warnings: rules.warnings(&tally) }
}

struct Verdict {
    row: Row,
    /// What the checkpoint keeps.
    recorded: Memory,
    /// What holds if the sealed row is served.
    sealed: Memory,
}
