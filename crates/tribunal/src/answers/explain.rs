//! `tribunal explain`.

use std::fmt;

use charter::CustomerId;
use clap::Args;
use client::{Answer, Client};

use crate::common::Reporting;

/// The characters in a bar, on each side of zero.
const BAR_WIDTH: usize = 12;

#[derive(Args)]
pub struct Explain {
    #[command(flatten)]
    target: Reporting,
    /// An ID, such as one that `tribunal customers` prints
    #[arg(allow_negative_numbers = true)]
    customer: CustomerId,
}

impl Explain {
    pub async fn run(self) -> anyhow::Result<()> {
        let answer = Client::new(self.target.cluster.gateways()?)?.score(self.customer, true).await?;
        if let Some(reason) = &answer.reason {
            anyhow::bail!("customer {} was refused: {reason}", self.customer);
        }
        self.target.print(&answer, InWords(&answer))
    }
}

struct InWords<'a>(&'a Answer);

impl fmt::Display for InWords<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Answer { customer_id, status, action, could_flip, missing, alerts, .. } = self.0;
        let [risk, base] = [self.0.risk, self.0.base_risk].map(|risk| 100.0 * risk.unwrap_or_default());
        writeln!(f, "customer {customer_id}, version {}: {action} ({status})", self.0.version.unwrap_or(0))?;
        writeln!(f, "risk {risk:.1}%, from a base rate of {base:.1}%")?;
        if let Some(offer) = self.0.offer {
            let [risk, limit] = [offer.risk, offer.limit].map(|share| 100.0 * share);
            writeln!(f, "offer: {limit:.0}% of the amount, at a cautious risk of {risk:.1}%")?;
        }
        writeln!(f)?;

        let drivers = self.0.drivers.as_deref().unwrap_or_default();
        let names = drivers.iter().map(|driver| driver.member.len()).fold("member".len(), usize::max);
        let longest = drivers.iter().map(|driver| driver.log_odds.abs()).fold(1.0, f64::max);
        writeln!(f, "{:names$}  log-odds    odds  {:>BAR_WIDTH$}|against", "member", "for")?;
        for driver in drivers {
            let (log_odds, odds) = (driver.log_odds, format!("×{:.2}", driver.log_odds.exp()));
            let bar = |length: f64| "█".repeat((length / longest * BAR_WIDTH as f64).round() as usize);
            let (left, right) = (bar(-log_odds), bar(log_odds));
            writeln!(f, "{:names$}  {log_odds:+8.2}  {odds:>6}  {left:>BAR_WIDTH$}|{right}", driver.member)?;
        }
        writeln!(f)?;
        for (what, members) in [("could flip it", could_flip), ("missing", missing)] {
            if !members.is_empty() {
                writeln!(f, "{what}: {}", members.join(", "))?;
            }
        }
        if self.0.within_grace {
            writeln!(f, "it left so recently that the action is the same as with it present")?;
        }
        alerts.iter().try_for_each(|alert| writeln!(f, "alert: {alert}"))
    }
}
