//! `tribunal repair clear-alerts`.

use anyhow::{bail, ensure};
use charter::CustomerId;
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
        let cleared = Some(Clearance { member, customers, withdrawals });
        let published = follow(&operator, Job::Refresh, Waivers { cleared, ..Waivers::default() }).await?;
        target.print(&published, summary(&published))
    }
}
