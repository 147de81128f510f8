//! `tribunal review fairness`: how often each group of customers got each action, by the decision log.

use std::{
    collections::{BTreeMap, HashMap},
    fmt,
    path::PathBuf,
};

use anyhow::ensure;
use charter::CustomerKey;
use clap::Args;
use data::ByCategory;
use decisions::{Day, Logged, Search};
use model::offer::Action;
use serde::Serialize;

use crate::{
    answers::decisions::{NO_APPLICATIONS, action_named, witnessed_up_to_now},
    common::Reporting,
};

const MAX_GROUPS: usize = 100;
/// The rates of a smaller group are mostly chance, so no other group is compared with it.
const FEW_APPLICATIONS: u64 = 30;
/// Stands for a null.
const UNSTATED: &str = "(unstated)";

/// Applications, in the order of [`Action::ALL`].
type Counts = [u64; Action::ALL.len()];

#[derive(Args)]
pub struct Fairness {
    #[command(flatten)]
    target: Reporting,
    /// A Parquet or CSV file with `customer_id`, and a column of groups for each attribute, such as an age band.
    /// It is read here, and sent nowhere
    #[arg(long, value_name = "FILE")]
    groups: PathBuf,
    /// Only this day's decisions, in UTC
    #[arg(long, value_name = "YYYY-MM-DD")]
    day: Option<Day>,
    /// Count only what the token of this name asked for
    #[arg(long, value_name = "NAME")]
    token: Option<String>,
}

#[derive(Serialize)]
struct Findings {
    /// All that got a prediction.
    applications: u64,
    /// Those of them whose customer is not in the file.
    unmatched: u64,
    attributes: BTreeMap<String, Attribute>,
}

#[derive(Debug, Serialize)]
struct Attribute {
    /// The group that was approved most often, of those that are stated and have enough applications.
    reference: Option<String>,
    groups: BTreeMap<String, Group>,
}

#[derive(Debug, Serialize)]
struct Group {
    applications: u64,
    /// By action.
    rates: BTreeMap<&'static str, f64>,
    /// Each rate over the reference group's. There is none where that is zero.
    ratios: BTreeMap<&'static str, Option<f64>>,
}

impl Fairness {
    pub async fn run(self) -> anyhow::Result<()> {
        let source = cluster::tables::at(&self.groups)?;
        let attributes = source.features(false);
        ensure!(
            !attributes.is_empty(),
            "{} needs a column of groups beside `customer_id`",
            self.groups.display()
        );
        let mut by_customer = self.logged_actions().await?;
        let applications = by_customer.values().flatten().sum();
        ensure!(applications > 0, NO_APPLICATIONS);

        let mut counts = vec![ByCategory::<Counts>::default(); attributes.len()];
        source.for_each_row(&attributes, |customer, cell| {
            let Some(actions) = by_customer.remove(&customer) else { return };
            for (column, groups) in
                counts.iter_mut().enumerate().filter(|(_, groups)| groups.count() <= MAX_GROUPS)
            {
                add(groups.entry(cell(column)), actions);
            }
        })?;
        for (name, groups) in attributes.iter().zip(&counts) {
            ensure!(
                groups.count() <= MAX_GROUPS,
                "the column {name:?} has over {MAX_GROUPS} values; put them in bands, or leave it out"
            );
        }
        let unmatched = by_customer.values().flatten().sum();
        ensure!(unmatched < applications, "no customer in {} is in the decision log", self.groups.display());
        let attribute = |groups: ByCategory<Counts>| {
            let mut by_name = BTreeMap::new();
            for (name, counts) in groups.named() {
                add(by_name.entry(name.unwrap_or(UNSTATED.into())).or_default(), counts);
            }
            Attribute::of(&by_name)
        };
        let attributes =
            attributes.into_iter().map(String::from).zip(counts.into_iter().map(attribute)).collect();
        let findings = Findings { applications, unmatched, attributes };
        self.target.print(&findings, &findings)
    }

    /// A refusal is left out, since it says nothing of how the model treats a customer.
    async fn logged_actions(&self) -> anyhow::Result<HashMap<CustomerKey, Counts>> {
        let store = self.target.cluster.store()?;
        let witnessed = witnessed_up_to_now(&self.target.cluster).await;
        let search = Search { day: self.day, token: self.token.clone(), witnessed, ..Search::default() };
        let mut by_customer = HashMap::<_, Counts>::new();
        let count = |Logged { customer_id, action, risk, .. }: Logged<'_>| {
            if risk.is_some() {
                by_customer.entry(CustomerKey::of(customer_id)).or_default()
                    [action_named(action)? as usize] += 1;
            }
            Ok(())
        };
        let coverage = search.for_each_application(&store, count).await?;
        coverage.gaps.iter().for_each(|gap| eprintln!("warning: {gap}"));
        Ok(by_customer)
    }
}

fn add(sums: &mut Counts, more: Counts) {
    sums.iter_mut().zip(more).for_each(|(sum, count)| *sum += count);
}

impl Attribute {
    fn of(counts: &BTreeMap<String, Counts>) -> Self {
        let total = |counts: &Counts| counts.iter().sum::<u64>();
        let rate = |counts: &Counts, action: Action| counts[action as usize] as f64 / total(counts) as f64;
        let large =
            counts.iter().filter(|(name, counts)| *name != UNSTATED && total(counts) >= FEW_APPLICATIONS);
        let reference =
            large.max_by(|a, b| rate(a.1, Action::Approve).total_cmp(&rate(b.1, Action::Approve)));
        let group = |counts: &Counts| {
            let ratio = |action| {
                let base = reference.map(|(_, base)| rate(base, action)).filter(|&base| base > 0.0);
                base.map(|base| rate(counts, action) / base)
            };
            Group {
                applications: total(counts),
                rates: Action::ALL.map(|action| (action.name(), rate(counts, action))).into(),
                ratios: Action::ALL.map(|action| (action.name(), ratio(action))).into(),
            }
        };
        Self {
            reference: reference.map(|(name, _)| name.clone()),
            groups: counts.iter().map(|(name, counts)| (name.clone(), group(counts))).collect(),
        }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "Of {} applications, {} are from customers who are not in the file.",
            self.applications, self.unmatched
        )?;
        for (attribute, Attribute { reference, groups }) in &self.attributes {
            let width =
                groups.keys().chain([attribute]).map(|name| name.chars().count()).max().unwrap_or_default();
            write!(f, "\n{attribute:width$}  applications")?;
            Action::ALL.iter().try_for_each(|action| write!(f, "{:>17}", action.name()))?;
            for (name, group) in groups {
                write!(f, "\n{name:width$}  {:>12}", group.applications)?;
                for action in Action::ALL.map(Action::name) {
                    let ratio = group.ratios[action].map_or(String::new(), |ratio| format!("({ratio:.2})"));
                    write!(f, "{:>9.1}% {ratio:>6}", 100.0 * group.rates[action])?;
                }
                if reference.as_ref() == Some(name) {
                    write!(f, "  the reference")?;
                } else if group.applications < FEW_APPLICATIONS {
                    write!(f, "  too few to judge")?;
                }
            }
            writeln!(f)?;
        }
        write!(
            f,
            "\nIn brackets is each rate's ratio to that of the reference group, which was approved most often of the stated groups."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_are_compared_with_the_large_stated_one_that_is_approved_most() {
        let counts = [
            ("young", [25, 0, 25, 50]),
            ("old", [100, 0, 50, 50]),
            ("rare", [5, 0, 0, 0]),
            (UNSTATED, [90, 0, 5, 5]),
        ];
        let attribute = Attribute::of(&counts.map(|(name, counts)| (name.to_owned(), counts)).into());
        assert_eq!(attribute.reference.as_deref(), Some("old"));
        let young = &attribute.groups["young"];
        assert_eq!((young.applications, young.rates["refer"]), (100, 0.5));
        assert_eq!(
            Action::ALL.map(|action| young.ratios[action.name()]),
            [Some(0.5), None, Some(1.0), Some(2.0)]
        );
    }
}
