//! `tribunal explain`.

use std::fmt;

use charter::CustomerId;
use clap::Args;
use client::{Answer, Application, Client};

use super::logged::Logged;
use crate::common::{LoanTerms, Reporting};

/// The characters in a bar, on each side of zero.
const BAR_WIDTH: usize = 12;

#[derive(Args)]
pub struct Explain {
    #[command(flatten)]
    target: Reporting,
    /// A customer to score now, such as one that `tribunal export customers` prints
    #[arg(allow_negative_numbers = true, conflicts_with = "Logged", required_unless_present = "Logged")]
    customer: Option<CustomerId>,
    #[command(flatten)]
    logged: Logged,
    #[command(flatten)]
    terms: LoanTerms,
    /// Decide at this cut-off, within the charter's `policy.cutoff_range`
    #[arg(long, value_name = "P", value_parser = crate::common::share, conflicts_with = "Logged")]
    cutoff: Option<f64>,
}

impl Explain {
    pub async fn run(self) -> anyhow::Result<()> {
        let loan = self.terms.loan();
        let Some(customer) = self.customer else {
            anyhow::ensure!(
                loan == load::Loan::default(),
                "a logged decision has its own terms; leave out --field and --product"
            );
            let answer = self.logged.recompute(&self.target.cluster).await?.answer;
            return self.target.print(&answer, InWords(&answer));
        };
        let application = Application { cutoff: self.cutoff, ..loan.application(customer, true) };
        let answer = Client::new(self.target.cluster.gateways()?)?.decide(&application).await?;
        if let Some(reason) = &answer.reason {
            anyhow::bail!("customer {customer} was refused: {reason}");
        }
        self.target.print(&answer, InWords(&answer))
    }
}

/// The members and the application fields together, with the one that adds the most risk first.
fn drivers(answer: &Answer) -> Vec<(String, f64)> {
    let members = answer.drivers.iter().flatten().map(|driver| (driver.member.clone(), driver.log_odds));
    let fields = answer.field_drivers.iter().flatten().map(|driver| {
        let value = answer.application.as_ref().and_then(|fields| fields.get(&driver.field));
        (format!("{} = {}", driver.field, value.map_or("?".into(), ToString::to_string)), driver.log_odds)
    });
    let mut drivers: Vec<_> = members.chain(fields).collect();
    drivers.sort_by(|a, b| b.1.total_cmp(&a.1));
    drivers
}

struct InWords<'a>(&'a Answer);

impl fmt::Display for InWords<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Answer { customer_id, status, action, could_flip, missing, alerts, .. } = self.0;
        let [risk, base] = [self.0.risk, self.0.base_risk].map(|risk| 100.0 * risk.unwrap_or_default());
        let [version, revision] = [self.0.version, self.0.revision].map(Option::unwrap_or_default);
        writeln!(f, "customer {customer_id}, version {version}, revision {revision}: {action} ({status})")?;
        writeln!(f, "risk {risk:.1}%, from a typical customer's {base:.1}%")?;
        match (&self.0.product, self.0.cutoff) {
            (Some(product), Some(cutoff)) => writeln!(f, "product {product}, at a cut-off of {cutoff}")?,
            (_, Some(cutoff)) => writeln!(f, "cut-off {cutoff}, which the request named")?,
            _ => {}
        }
        if let Some(offer) = self.0.offer {
            let [risk, limit] = [offer.risk, offer.limit].map(|share| 100.0 * share);
            writeln!(f, "offer: {limit:.0}% of the amount, at a cautious risk of {risk:.1}%")?;
        }
        writeln!(f)?;

        let drivers = drivers(self.0);
        let names = drivers.iter().map(|(name, _)| name.len()).fold("member".len(), usize::max);
        let longest = drivers.iter().map(|(_, log_odds)| log_odds.abs()).fold(1.0, f64::max);
        writeln!(f, "{:names$}  log-odds    odds  {:>BAR_WIDTH$}|against", "member", "for")?;
        for (name, log_odds) in drivers {
            let odds = format!("×{:.2}", log_odds.exp());
            let bar = |length: f64| "█".repeat((length / longest * BAR_WIDTH as f64).round() as usize);
            let (left, right) = (bar(-log_odds), bar(log_odds));
            writeln!(f, "{name:names$}  {log_odds:+8.2}  {odds:>6}  {left:>BAR_WIDTH$}|{right}")?;
        }
        writeln!(f)?;
        if let Some(members) = self.0.holds_against {
            writeln!(f, "holds against: {members} of the members other than the bank")?;
        }
        for (what, members) in [("could flip it", could_flip), ("missing", missing)] {
            if !members.is_empty() {
                writeln!(f, "{what}: {}", members.join(", "))?;
            }
        }
        if let Some((member, bench)) = self.0.discounted.as_ref().zip(self.0.panels.iter().flatten().last()) {
            let bench = 100.0 * bench.risk;
            writeln!(
                f,
                "discounted: bad news from {member} alone; taken at its word, the risk is {bench:.1}%"
            )?;
        }
        if self.0.within_grace {
            writeln!(f, "it left so recently that the action is the same as with it present")?;
        }
        alerts.iter().try_for_each(|alert| writeln!(f, "alert: {alert}"))
    }
}
