//! How each member has behaved lately: the evidence for a decision to expel one.

use std::collections::BTreeMap;

use charter::{RunId, Version};
use chrono::{DateTime, NaiveDate};
use commit::Job;
use serde::{Deserialize, Serialize};

use crate::Report;

/// What some of the bank's nodes have seen in some time. Members go by name, which outlasts a charter.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sheet {
    /// One for each application. These and the marks come from the decision log.
    pub answers: u64,
    pub members: BTreeMap<String, Conduct>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conduct {
    /// The answers that gave it each of the gateways' marks, such as `silent` or `replay`.
    pub marks: BTreeMap<String, u64>,
    /// How long runs were paused for it.
    pub paused_seconds: f64,
    /// How long steps of training waited for it alone.
    pub waited_seconds: f64,
    /// How often it exceeded each quota.
    pub breaches: BTreeMap<String, u64>,
    pub vetoes: Vec<Veto>,
}

/// A run that one member stopped, or tried to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Veto {
    pub unix_ms: u64,
    pub run: RunId,
    pub kind: VetoKind,
    /// It may name the member's columns, so only the bank sees it.
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VetoKind {
    Halt,
    MissedDeadline,
    UnsignedRollback,
}

impl Sheet {
    pub fn of(&mut self, member: &str) -> &mut Conduct {
        self.members.entry(member.to_owned()).or_default()
    }

    pub fn add(&mut self, other: &Self) {
        self.answers += other.answers;
        for (member, other) in &other.members {
            let its = self.of(member);
            its.paused_seconds += other.paused_seconds;
            its.waited_seconds += other.waited_seconds;
            its.vetoes.extend_from_slice(&other.vetoes);
            for (counts, more) in [(&mut its.marks, &other.marks), (&mut its.breaches, &other.breaches)] {
                more.iter().for_each(|(name, count)| *counts.entry(name.clone()).or_default() += count);
            }
        }
    }

    /// What a node's counters have gained since `earlier`. Whatever has gained nothing is left out.
    pub fn since(&self, earlier: &Self) -> Self {
        let gains = |counts: &BTreeMap<String, u64>, before: &BTreeMap<String, u64>| {
            let gain =
                |(name, count): (&String, &u64)| (name.clone(), count - before.get(name).unwrap_or(&0));
            counts.iter().map(gain).filter(|&(_, gain)| gain > 0).collect()
        };
        let gain = |(member, its): (&String, &Conduct)| {
            let before = earlier.members.get(member).cloned().unwrap_or_default();
            let gain = Conduct {
                marks: gains(&its.marks, &before.marks),
                paused_seconds: its.paused_seconds - before.paused_seconds,
                waited_seconds: its.waited_seconds - before.waited_seconds,
                breaches: gains(&its.breaches, &before.breaches),
                vetoes: Vec::new(),
            };
            (gain != Conduct::default()).then(|| (member.clone(), gain))
        };
        Self {
            answers: self.answers - earlier.answers,
            members: self.members.iter().filter_map(gain).collect(),
        }
    }

    /// The share of answers that gave a member the commonest of these marks.
    pub(crate) fn share(&self, member: &str, marks: &[&str]) -> Option<f64> {
        let count = |mark: &&str| self.members.get(member)?.marks.get(*mark);
        (self.answers > 0)
            .then(|| marks.iter().filter_map(count).max().copied().unwrap_or(0) as f64 / self.answers as f64)
    }
}

/// All that the page on the members shows.
#[derive(Clone, Debug, Serialize)]
pub struct Dossier {
    #[serde(flatten)]
    pub total: Sheet,
    pub days: BTreeMap<NaiveDate, Sheet>,
    pub damaged_sheets: usize,
    /// What the store has lost, and so is not counted.
    pub gaps: Vec<String>,
    /// Oldest first. They come from true labels, so only the bank's own copy has them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub valuations: Option<Vec<Valuation>>,
}

/// What each member was worth to one candidate, as its report has it.
#[derive(Clone, Debug, Serialize)]
pub struct Valuation {
    pub day: NaiveDate,
    pub run: RunId,
    pub version: Option<Version>,
    pub rejection: Option<String>,
    pub values: BTreeMap<String, f64>,
}

impl Dossier {
    /// With no `reports`, it is the copy that the members may see. Former members appear if the sheets name them.
    pub fn new(
        members: &[String],
        (mut days, damaged_sheets): (BTreeMap<NaiveDate, Sheet>, usize),
        (logged, gaps): (BTreeMap<NaiveDate, Sheet>, Vec<String>),
        reports: Option<&[Report]>,
    ) -> Self {
        for (day, sheet) in &mut days {
            // Gateways used to count these, repeats and all.
            sheet.answers = 0;
            sheet.members.values_mut().for_each(|its| its.marks.clear());
            logged.get(day).inspect(|logged| sheet.add(logged));
        }
        if reports.is_none() {
            let conducts = days.values_mut().flat_map(|sheet| sheet.members.values_mut());
            conducts.flat_map(|its| &mut its.vetoes).for_each(|veto| veto.reason = None);
        }
        let mut total = Sheet::default();
        members.iter().for_each(|member| _ = total.of(member));
        days.values().for_each(|sheet| total.add(sheet));
        let valuations = reports.map(|reports| {
            let mut valuations: Vec<_> = reports.iter().filter_map(Valuation::of).collect();
            valuations.retain(|valuation| days.contains_key(&valuation.day));
            valuations.sort_by_key(|valuation| valuation.run);
            valuations
        });
        Self { total, days, damaged_sheets, gaps, valuations }
    }
}

impl Valuation {
    /// A rollback only repeats an earlier report.
    fn of(report: &Report) -> Option<Self> {
        let members =
            &report.figures.as_ref().filter(|_| !matches!(report.job, Job::Rollback { .. }))?.members;
        Some(Self {
            day: day_of(report.assessed_unix_ms),
            run: report.run,
            version: report.version,
            rejection: report.rejection(),
            values: members.iter().filter_map(|member| Some((member.name.clone(), member.value?))).collect(),
        })
    }

    /// The member whose value has fallen furthest since `earlier`, and by how much.
    pub(crate) fn largest_fall(&self, earlier: &Self) -> Option<(&str, f64)> {
        let falls = self
            .values
            .iter()
            .filter_map(|(member, now)| Some((&member[..], earlier.values.get(member)? - now)));
        falls.filter(|&(_, fall)| fall > 0.0).max_by(|a, b| a.1.total_cmp(&b.1))
    }
}

/// In UTC.
pub fn day_of(unix_ms: u64) -> NaiveDate {
    DateTime::from_timestamp_millis(unix_ms as i64).unwrap_or_default().date_naive()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nodes_days_add_up_to_its_totals() {
        let totals = |answers, silent, paused_seconds| {
            let conduct =
                Conduct { marks: [("silent".into(), silent)].into(), paused_seconds, ..Conduct::default() };
            Sheet { answers, members: [("telecom".into(), conduct)].into() }
        };
        let (midnight, noon) = (totals(10, 3, 1.0), totals(25, 3, 4.0));
        let mut sum = midnight.since(&Sheet::default());
        sum.add(&noon.since(&midnight));
        assert_eq!(sum, noon);
        assert_eq!(noon.since(&noon), Sheet::default());
    }
}
