//! `tribunal monitor`: how the served versions have done with real applicants.

use std::{
    hash::{BuildHasher, RandomState},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{bail, ensure};
use clap::Args;
use control::{
    operator::{Choice, PastBook},
    reports::Which,
};
use decisions::{Challenger, Day, Logged, Search, recent::Application};
use report::{Challenges, Known, Made, Served, Tallies};

use super::outcomes::{self, Ageing, Outcomes};
use crate::{
    answers::decisions::{NO_APPLICATIONS, action_named, witnessed_up_to_now},
    common::{Reporting, keep_inputs},
    runs::progress::{spinner, spinning},
};

const USUAL_PAGE: &str = "monitor.html";

#[derive(Args)]
pub struct Monitor {
    #[command(flatten)]
    target: Reporting,
    /// A Parquet or CSV file with `application_id`, and `default` as 0 or 1, or null while the outcome is
    /// unknown. With a `default_date` too, the page shows vintages. Without the file, it has only actions and drift
    #[arg(long, value_name = "FILE")]
    outcomes: Option<PathBuf>,
    #[command(flatten)]
    ageing: Ageing,
    /// Leave out the decisions before this day, in UTC
    #[arg(long, value_name = "YYYY-MM-DD")]
    since: Option<Day>,
    /// Count only what the token of this name asked for
    #[arg(long, value_name = "NAME")]
    token: Option<String>,
    /// Count only the applications for this product
    #[arg(long, value_name = "NAME")]
    product: Option<String>,
    /// Also score the applications that came after this kept version, or `candidate`, was made, and compare the two
    #[arg(long, value_name = "VERSION")]
    challenger: Option<Choice>,
    /// Write the page to this HTML file [default: monitor.html, or none with --json]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Monitor {
    pub async fn run(self) -> anyhow::Result<()> {
        let page = self.out.as_deref().or((!self.target.json).then_some(USUAL_PAGE.as_ref()));
        page.map_or(Ok(()), |page| keep_inputs(page, &self.outcomes))?;
        let product = self.product.as_deref();
        let read = self.outcomes.as_deref().map(|file| outcomes::read(file, &self.ageing, product));
        let (applications, ids, known, of_other_products) = match read.transpose()? {
            Some(Outcomes { applications, ids, known, of_other_products }) => {
                (Some(applications), Some(ids), known, of_other_products)
            }
            None => (None, None, Known::Final(Vec::new()), Vec::new()),
        };
        let store = self.target.cluster.store()?;
        let operator = self.target.cluster.operator()?;
        let baselines = operator.reports().baselines(product).await?;
        let (mut book, mut challenges) = (None, None);
        if let Some(choice) = self.challenger {
            let loaded = spinning("loading the challenger", operator.past_book(choice)).await?;
            let run = loaded.book.snapshot.bundle.publication.manifest.contents.run;
            let made = Made {
                unix_ms: operator.reports().get(Which::Run(run)).await?.map(|it| it.assessed_unix_ms),
                version: if let Choice::Version(version) = choice { Some(version) } else { None },
            };
            (book, challenges) = (Some(loaded), Some(Challenges::new(made)));
        }
        let mut tallies = Tallies::new(baselines, known);
        of_other_products.into_iter().for_each(|at| tallies.leave_out(at));
        let hasher = RandomState::new();
        let witnessed = witnessed_up_to_now(&self.target.cluster).await;
        let reading = spinner("reading the log");
        let add = |logged: Logged<'_>| {
            reading.inc(1);
            let Logged { unix_us, version, action, risk, application_id, token, customer_id, .. } = logged;
            let row = || applications.as_ref()?.row(application_id?.parse().ok()?);
            if product.is_some() && logged.product != product {
                row().inspect(|row| tallies.leave_out(row.0 as usize));
                return Ok(());
            }
            let outcome = row().map(|row| (row.0 as usize, hasher.hash_one((token, customer_id))));
            let served = Served { unix_us, version, action: action_named(action)?, risk, outcome };
            tallies.add(served);
            if let Some(challenges) = &mut challenges {
                let other = logged.challenger.map(|(risk, action)| action_named(action).map(|it| (risk, it)));
                challenges.add(served, other.transpose()?);
            }
            Ok(())
        };
        let search = Search {
            since: self.since,
            token: self.token,
            witnessed,
            challenger: book.map(challenger),
            ..Search::default()
        };
        let coverage = search.for_each_application(&store, add).await?;
        drop(reading);
        if search.token.is_some() {
            tallies.leave_out_the_unanswered();
        }

        if let Some((ids, at)) = ids.zip(tallies.unclear_null()) {
            return Err(outcomes::unclear_null(&ids, at));
        }
        let gaps = coverage.gaps.iter().map(ToString::to_string).collect();
        let monitoring = tallies.finish(gaps, challenges.zip(self.challenger.map(|it| it.to_string())));
        let has_vintages = monitoring.vintages.as_ref().is_some_and(|it| !it.months.is_empty());
        if monitoring.months.is_empty() && !has_vintages {
            let Some(product) = product else { bail!(NO_APPLICATIONS) };
            let known = operator.charter.product_names();
            bail!(
                "the log has no application for the product `{product}`; the charter's products are {known:?}"
            );
        }
        if let Some(challenge) = &monitoring.challenge {
            ensure!(
                challenge.compared() > 0,
                "no application that {} can score came after its rows were read, and those rows may already show how \
                 earlier ones turned out; ask again once some have come, or see its `tribunal report`",
                challenge.challenger
            );
        }
        monitoring.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
        let answers: u64 = monitoring.months.values().map(|month| month.answers).sum();
        let outcomes = monitoring.outcomes.map_or(0, |outcomes| outcomes.applications);
        let title = format!("The page on {answers} answers and {outcomes} outcomes");
        self.target.print_with_page(&monitoring, (self.out, USUAL_PAGE), || monitoring.page(), &title)
    }
}

/// A request's own cut-off counts only if the challenger's charter would allow it.
fn challenger(past: PastBook) -> Challenger {
    Arc::new(move |application: Application, revision| {
        let charter = &past.book.snapshot.bundle.charter;
        let (terms, cutoff) = application.is_offered_by(charter).then(|| application.under(charter))?;
        let ruling = past.rule((application.customer, revision), &terms, cutoff)?;
        Some((ruling.verdict.risk, ruling.advice.action.name()))
    })
}
