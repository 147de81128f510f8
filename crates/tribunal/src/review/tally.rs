//! `tribunal review tally`.

use std::{collections::BTreeMap, fmt};

use anyhow::ensure;
use charter::Role;
use cluster::net::metrics_page;
use gateway::Mark;
use serde::Serialize;

use crate::common::Reporting;

/// The gateways' counters, added up. Each counts from when it started.
#[derive(Default, Serialize)]
struct Tally {
    gateways: usize,
    unreachable: Vec<String>,
    answers: u64,
    /// For each member, the answers that gave it each mark.
    members: BTreeMap<String, BTreeMap<&'static str, u64>>,
}

pub async fn run(target: &Reporting) -> anyhow::Result<()> {
    let (config, charter) = (target.cluster.config()?, target.cluster.operator()?.charter);
    let mut tally = Tally::default();
    for gateway in config.nodes.iter().filter(|node| node.role == Role::Gateway) {
        let Ok(Some(metrics)) = metrics_page(&gateway.metrics, "/metrics").await else {
            tally.unreachable.push(gateway.name.clone());
            continue;
        };
        let sum = |start: String| -> u64 {
            let lines = metrics.lines().filter(|line| line.starts_with(&start));
            lines.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum()
        };
        tally.gateways += 1;
        tally.answers += sum("tribunal_answers_total".into());
        for member in charter.names(charter.everyone()) {
            let marks = tally.members.entry(member.clone()).or_default();
            for mark in Mark::ALL.map(Mark::name) {
                *marks.entry(mark).or_default() +=
                    sum(format!(r#"tribunal_tally_total{{member="{member}",mark="{mark}"}}"#));
            }
        }
    }
    ensure!(
        tally.gateways > 0,
        "no gateway among the `nodes` of operator.toml is up, and the tally lives in their memory"
    );
    target.print(&tally, &tally)
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Of {} answers since {} gateways started:\n", self.answers, self.gateways)?;
        let width = self.members.keys().map(String::len).max().unwrap_or_default();
        write!(f, "{:width$}", "")?;
        Mark::ALL.iter().try_for_each(|mark| write!(f, "{:>15}", mark.name()))?;
        for (member, marks) in &self.members {
            write!(f, "\n{member:width$}")?;
            for mark in Mark::ALL {
                write!(f, "{:>14.2}%", 100.0 * marks[mark.name()] as f64 / self.answers.max(1) as f64)?;
            }
        }
        writeln!(
            f,
            "\n\nA dissent is a referral that only this member explains: the panels without it agreed."
        )?;
        writeln!(
            f,
            "A member that forces referrals has many of them. So has one that knows more than the rest."
        )?;

        self.unreachable.iter().try_for_each(|name| writeln!(f, "{name} did not answer, and is left out."))
    }
}
