//! `tribunal repair clear-alerts` and `void-run`.

use anyhow::{bail, ensure};
use charter::{CustomerId, RunId};
use clap::Args;
use commit::{Clearance, Job};
use control::operator::Waivers;

use crate::{
    common::Reporting,
    runs::progress::{follow, summary},
};

/// It accepts what the served version holds. If the member has moved a customer further since, that draws a new alert.
#[derive(Args)]
pub struct ClearAlerts {
    #[command(flatten)]
    target: Reporting,
    /// The member that the alerts name
    #[arg(long)]
    member: String,
    /// The customers whose alerts end
    #[arg(value_name = "CUSTOMER", allow_negative_numbers = true, required_unless_present = "all")]
    customers: Vec<CustomerId>,
    /// End the member's alerts for every customer
    #[arg(long, conflicts_with = "customers")]
    all: bool,
    /// Accept the records that the member has withdrawn, in place of its replays and anomalies. `no_record`
    /// then stays, but no longer names the member
    #[arg(long)]
    withdrawals: bool,
}

impl ClearAlerts {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { target, member, customers, withdrawals, .. } = self;
        let (operator, most) = (target.cluster.operator()?, Clearance::MAX_CUSTOMERS);
        let member = operator.charter.member_named(&member)?;
        ensure!(customers.len() <= most, "name at most {most} customers at a time, or give --all");
        let record = operator.record().await?;
        if let Some(run) = record.active_run() {
            bail!(
                "run {} is active, and may raise alerts that you have not seen; wait for it to end",
                run.id
            );
        }
        let (runs, revision) =
            (record.serving.runs(record.serving.active.as_ref()), operator.head().await?.revision);
        let as_of = runs.first().map(|it| (it.manifest.contents.run, revision));
        if !customers.is_empty() {
            let roster = operator.roster().await?;
            let mut unknown = Vec::from_iter(customers.iter().filter(|&&it| roster.row(it).is_none()));
            if !unknown.is_empty() {
                operator
                    .show_customers(usize::MAX, |known| {
                        unknown.retain(|&&it| it != known);
                        Ok(())
                    })
                    .await?;
            }
            if let Some(customer) = unknown.first() {
                bail!("the served version has no customer {customer}, so nothing was cleared; check the ID");
            }
        }
        let cleared = Some(Clearance { member, customers, withdrawals, voided_run: None, as_of });
        let published = follow(&operator, Job::Refresh, Waivers { cleared, ..Waivers::default() }).await?;
        target.print(&published, summary(&published))
    }
}

/// It forgets only the peaks that the table set, so a leap from any other is still a `replay`.
#[derive(Args)]
pub struct VoidRun {
    #[command(flatten)]
    target: Reporting,
    /// The member whose table was broken
    #[arg(long)]
    member: String,
    /// The run that sealed it, as `tribunal rollback` names it
    #[arg(long)]
    run: u64,
}

impl VoidRun {
    pub async fn run(self) -> anyhow::Result<()> {
        let (operator, run) = (self.target.cluster.operator()?, RunId(self.run));
        let (member, record) = (operator.charter.member_named(&self.member)?, operator.record().await?);
        if let Some(active) = record.active_run() {
            bail!("run {} is active; wait for it to end", active.id);
        }
        let runs = record.serving.runs(record.serving.active.as_ref());
        let runs = Vec::from_iter(runs.iter().map(|it| it.manifest.contents.run));
        let voidable = &runs[..runs.len().saturating_sub(1)];
        ensure!(
            voidable.contains(&run),
            "run {run} cannot be voided, since that takes its version and an earlier run's, and both must still be kept \
             (runs that can: {}); end its alerts with `tribunal repair clear-alerts`",
            if voidable.is_empty() {
                "none".into()
            } else {
                Vec::from_iter(voidable.iter().map(RunId::to_string)).join(", ")
            }
        );
        let cleared = Some(Clearance {
            member,
            customers: Vec::new(),
            withdrawals: false,
            voided_run: Some(run),
            as_of: None,
        });
        let published = follow(&operator, Job::Refresh, Waivers { cleared, ..Waivers::default() }).await?;
        self.target.print(&published, summary(&published))
    }
}

/// Tells the operator of the runs that a rollback has passed over, whose tables the alerts still remember.
pub fn advise_on_voiding(serving: &commit::Serving) {
    let Some(served) = &serving.active else { return };
    let runs = serving.runs(Some(served)).into_iter().map(|it| it.manifest.contents.run);
    for run in runs.take_while(|&it| it > served.manifest.contents.run) {
        eprintln!(
            "The alerts still remember the tables of run {run}. If a member's was broken, mend it and then run \
             `tribunal repair void-run --member MEMBER --run {run}`. Otherwise the mended rows may get a `replay` in \
             the next run or update, even if they have none now."
        );
    }
}
