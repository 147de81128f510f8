//! `tribunal review members`: the evidence for a decision to expel one.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use clap::Args;
use cluster::store::Store;
use decisions::{Day, Marked, Search};
use model::verdict::dissenter;
use report::{Dossier, Sheet};

use crate::{answers::decisions::witnessed_up_to_now, common::Reporting, runs::progress::spinner};

#[derive(Args)]
pub struct Members {
    #[command(flatten)]
    target: Reporting,
    /// How many days to cover, up to today
    #[arg(long, default_value_t = 28, value_parser = clap::value_parser!(u16).range(1..=3660))]
    days: u16,
    // This makes a page that every member may see, which has no gain to measure. It is off by default, since the bank
    // needs the whole. Turn it on before you pass the page on. See `journal/stalling.md`.
    /// Leave out what only the bank may see: the members' values, and the reasons for their vetoes
    #[arg(long)]
    shareable: bool,
    /// Write the page to this HTML file [default: members.html, or none with --json]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Members {
    pub async fn run(self) -> anyhow::Result<()> {
        let (operator, store) = (self.target.cluster.operator()?, self.target.cluster.store()?);
        let sheets = control::conduct::read(&store, self.days.into()).await?;
        let witnessed = witnessed_up_to_now(&self.target.cluster).await;
        let search = Search { since: sheets.0.keys().next().copied(), witnessed, ..Search::default() };
        let logged = count_applications(search, &store).await?;
        let reports = if self.shareable { None } else { Some(operator.reports().all().await?) };
        let dossier = Dossier::new(
            &operator.charter.names(operator.charter.everyone()),
            sheets,
            logged,
            reports.as_deref(),
        );
        dossier.gaps.iter().for_each(|gap| eprintln!("warning: the figures may be too low: {gap}"));
        let title = if self.shareable { "The page for the members" } else { "The page for the bank alone" };
        self.target.print_with_page(&dossier, (self.out, "members.html"), || dossier.page(), title)
    }
}

/// Each day's applications, and the marks that they gave, under the names that the gateways' metrics use. Also returns
/// what could not be counted.
async fn count_applications(
    search: Search,
    store: &Store,
) -> anyhow::Result<(BTreeMap<Day, Sheet>, Vec<String>)> {
    let _reading = spinner("reading the log");
    let (counted, coverage) = search.count_marks(store).await?;
    let mut gaps = Vec::from_iter(coverage.gaps.iter().map(ToString::to_string));
    let mut charters = BTreeMap::new();
    for version in BTreeSet::from_iter(counted.iter().map(|it| it.version)) {
        match control::models::load(store, version).await {
            Ok((charter, _)) => _ = charters.insert(version, charter),
            Err(_) => gaps.push(format!(
                "the charter of version {version} cannot be read, so its dissents are unknown"
            )),
        }
    }
    let mut days = BTreeMap::<_, Sheet>::new();
    for Marked { day, version, marks, applications } in counted {
        let dissenters = charters.get(&version).map(|charter| {
            let could_flip = marks.could_flip.iter().filter_map(|name| charter.member(name)).collect();
            charter.names(dissenter(charter, could_flip))
        });
        let sheet = days.entry(day).or_default();
        sheet.answers += applications;
        let mut mark = |member: &str, mark: &str| {
            *sheet.of(member).marks.entry(mark.into()).or_default() += applications
        };
        marks.missing.iter().for_each(|member| mark(member, "silent"));
        marks.could_flip.iter().for_each(|member| mark(member, "could_flip"));
        dissenters.iter().flatten().for_each(|member| mark(member, "dissent"));
        marks.alerts.iter().for_each(|(member, kind)| mark(member, kind));
        let alerted = BTreeSet::from_iter(marks.alerts.iter().map(|(member, _)| member));
        alerted.into_iter().for_each(|member| mark(member, "alerted"));
    }
    Ok((days, gaps))
}
