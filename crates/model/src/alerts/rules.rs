//! Raising the alerts a shard at a time.
//!
//! The tests' thresholds cover all customers. So the shards are first surveyed, and the [`Rules`] are learned from the sum
//! of the surveys. Only then are each shard's alerts raised. A survey is made of counts and ranks, so the alerts are
//! the same however the roster is cut.

use std::collections::BTreeMap;

use charter::{MemberId, MemberSet, Row};
use serde::{Deserialize, Serialize};

use super::{
    Alerts, Counts, Examined, History, Raised, Records, Steps, Terms, Warning,
    favourites::{Disputes, Favourites, is_still_disputed},
    history::{MemberHistory, TROUGH_ROWS},
    leaps::{self, Crowds, Leaps, Limits, Rank, Rises},
    lifetime::Age,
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
    /// Over the first rows only.
    Rises,
    Crowds,
    /// Only if a member's new towers have moved its views both ways.
    Overhaul,
}

/// What one pass has seen, in one shard or in several. Each list is by member, and is empty in the other passes.
#[derive(Default, Serialize, Deserialize)]
pub struct Survey {
    rises: Vec<Rises>,
    /// By view, and then by peak.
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
    /// For a roster of so many rows.
    pub fn new(terms: Terms, rows: usize) -> Self {
        Self { terms, rows, next: Some(Pass::Rises), limits: Vec::new(), disputes: Vec::new() }
    }

    /// The next pass covers every shard that begins below this row. There is none once the rules are complete.
    pub fn rows_to_survey(&self) -> Option<usize> {
        self.next.map(|pass| if let Pass::Rises = pass { TROUGH_ROWS } else { usize::MAX })
    }

    /// One shard's part in the next pass, given each member's examination in order, and the served version's history.
    pub fn survey(&self, members: &[Examined], history: &History) -> Survey {
        let sealed = of_seals_alone(members, history);
        let (mut survey, shard) = (Survey::default(), (members, &sealed[..], history.first));
        for (at, (member, past)) in members.iter().zip(&sealed).enumerate() {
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

    /// One shard's alerts, by row. `history` comes in as that of the served version, and goes out as that of the new one.
    ///
    /// # Panics
    /// If there are rows left to survey.
    pub fn raise(&self, members: &[Examined], history: &mut History) -> (Vec<Alerts>, Tally) {
        assert!(self.next.is_none(), "the rules are incomplete");
        let (mut alerts, denials) = records::compare(members, history);
        let (terms, first) = (self.terms, history.first);
        let mut sealed = of_seals_alone(members, history);
        history.members.iter_mut().for_each(MemberHistory::note_the_left_out);
        members.iter().zip(&mut history.members).for_each(|(it, past)| leaps::remember(&it.views, past));
        let sealed_leaps = leaps::find(members, (&mut sealed, first), &self.limits, terms);
        let leaps = leaps::find(members, (&mut history.members, first), &self.limits, terms);
        for (index, (past, mut sealed)) in history.members.iter_mut().zip(sealed).enumerate() {
            let (member, Examined { views, outliers, .. }) = (MemberId(index as u8), &members[index]);
            let mut anomalies = [&self.disputes[index].among(members, index)[..], outliers].concat();
            count_version(&mut sealed, views, (&sealed_leaps[index], &anomalies), terms);
            past.disputed.retain(|row, view| {
                let at = row.0 as usize;
                is_still_disputed((views[at], others_view(members, index, at)), *view, leaps[index].threshold)
            });
            anomalies.extend(past.disputed.keys());
            let updated = std::mem::replace(&mut past.on_updates, Records::none(views.len()));
            for (row, Found { replay, anomaly }) in
                count_version(past, views, (&leaps[index], &anomalies), terms)
            {
                past.on_updates.set(row.0 as usize, replay && updated.holds(row.0 as usize));
                let alerts = &mut alerts[row.0 as usize];
                let add = |named: MemberSet, is_found| if is_found { named.with(member) } else { named };
                (alerts.replay, alerts.anomaly) = (add(alerts.replay, replay), add(alerts.anomaly, anomaly));
            }
            past.disputed.retain(|row, _| past.ages.get(row).is_some_and(|age| !age.has_ended()));
            past.updated.clear();
            past.keep_beside(sealed);
        }
        (alerts, Tally { denials, excused: leaps.iter().map(|it| it.excused).collect() })
    }

    /// What the bank's operator should know of a member, given the sum of all the shards' tallies.
    pub fn warnings(&self, tally: &Tally) -> Vec<(MemberId, Warning)> {
        let overhaul =
            |(limits, &excused): (&Limits, _)| limits.first_excused.map(|_| Warning::Overhaul { excused });
        let denials = (0..).map(MemberId).zip(tally.denials.iter().map(|it| it.warning(self.rows)));
        let overhauls = (0..).map(MemberId).zip(self.limits.iter().zip(&tally.excused).map(overhaul));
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

/// The history with these views in it, as if no member had ever sent an update. The rules are learned from that, or
/// updates for some customers would excuse others.
fn of_seals_alone(members: &[Examined], history: &History) -> Vec<MemberHistory> {
    let mut sealed = Vec::from_iter(history.members.iter().map(MemberHistory::of_seals_alone));
    members.iter().zip(&mut sealed).for_each(|(member, past)| leaps::remember(&member.views, past));
    sealed
}

/// Ages one member's alerts by a version, and returns those that are raised in it.
fn count_version(
    past: &mut MemberHistory,
    views: &[Steps],
    (leaps, anomalies): (&Leaps, &[Row]),
    terms: Terms,
) -> BTreeMap<Row, Found> {
    let mut found = BTreeMap::<Row, Found>::new();
    leaps.rows.iter().for_each(|&row| found.entry(Row(row as u32)).or_default().replay = true);
    anomalies.iter().for_each(|&row| found.entry(row).or_default().anomaly = true);
    let before = past.ages.clone();
    past.just_ended = std::mem::take(&mut past.cleared);
    let stays = |&(&row, age): &(&Row, &Age)| {
        let view = views[row.0 as usize];
        age.still_accepts(view, leaps.threshold) || past.accepted_update(row, view).is_some()
    };
    past.ages = before.iter().filter(stays).map(|(&row, &age)| (row, age)).collect();
    found.retain(|&row, found| {
        let at = row.0 as usize;
        let mut age = Age::next(before.get(&row).copied(), views[at], found.replay, leaps.threshold);
        let is_raised = !age.has_ended();
        if age.versions as u16 >= terms.lifetime {
            age.end(&mut past.peaks[at]);
            past.just_ended.insert(row);
        }
        past.ages.insert(row, age);
        is_raised
    });
    found
}

/// What the tests have found against one member for one customer.
#[derive(Default)]
struct Found {
    replay: bool,
    anomaly: bool,
}
