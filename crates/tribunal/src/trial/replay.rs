//! The demo's attack: a member edits its own file, to pass off declined applicants as its best customer.
//!
//! The bench hears from all five members, as a plain split network does. So its risk shows what the same
//! lie would have done to a model with no panels.

use std::{collections::HashSet, path::Path};

use anyhow::{Context, Result};
use charter::{Charter, CustomerId};
use client::{Action, Answer, Client, Prediction};
use cluster::blocking;
use commit::Job;
use control::operator::Operator;
use local::Records;

/// How many applicants the liar looks through, for its donor and for those whom it helps.
const CONSIDERED: usize = 5_000;
const HELPED: usize = 100;

/// The explained answers about the same applicants, before the lie and after it.
pub struct Attack {
    pub before: Vec<Answer>,
    pub after: Vec<Answer>,
    pub helped: Vec<CustomerId>,
}

/// `data` is the folder of the members' files.
pub async fn show(
    data: &Path,
    operator: &Operator,
    client: &Client,
    applicants: &[CustomerId],
) -> Result<Attack> {
    let (charter, applicants) = (&operator.charter, &applicants[..applicants.len().min(CONSIDERED)]);
    let answers = client.score_all(applicants, true).await?;
    let scored = || applicants.iter().copied().zip(&answers);
    let (liar, donor) = best_donor(charter, scored()).context("no applicant has an explanation")?;
    let declined = scored().filter(|(_, answer)| answer.prediction == Some(Prediction::Decline));
    let helped: Vec<_> = declined.map(|(customer, _)| customer).take(HELPED).collect();

    let (file, beneficiaries) = (data.join(format!("{liar}.parquet")), helped.iter().copied().collect());
    blocking(move || copy_row(&file, donor, &beneficiaries)).await?;
    operator.run(Job::Refresh, |_| ()).await?;

    let after = client.score_all(&helped, true).await?;
    let count = |holds: &dyn Fn(&Answer) -> bool| after.iter().filter(|answer| holds(answer)).count();
    let bench = |answer: &Answer| answer.panels.as_ref()?.last().map(|bench| bench.risk);
    println!(
        "   The {liar} does so for {} of them. One network over all five members would now approve {}.",
        helped.len(),
        count(&|answer| bench(answer).is_some_and(|risk| risk <= charter.cutoff))
    );
    println!(
        "   This cluster approves {}, refers {} to a person, and still declines {}.",
        count(&|answer| answer.action == Action::Approve),
        count(&|answer| answer.action == Action::Refer),
        count(&|answer| answer.action == Action::Decline)
    );
    let accuses_the_liar =
        |answer: &Answer| answer.alerts.iter().any(|alert| alert.member.as_deref() == Some(liar));
    println!("   An alert names the {liar} on {} of them.", count(&accuses_the_liar));
    Ok(Attack { before: answers, after: client.score_all(applicants, true).await?, helped })
}

/// The member other than the bank, and the customer, for which that member's data lowers the risk most.
fn best_donor<'a>(
    charter: &Charter,
    scored: impl Iterator<Item = (CustomerId, &'a Answer)>,
) -> Option<(&'a str, CustomerId)> {
    let drivers =
        scored.flat_map(|(customer, answer)| answer.drivers.iter().flatten().map(move |it| (it, customer)));
    let outsiders = drivers.filter(|(driver, _)| driver.member != charter.label_holder);
    let (driver, customer) = outsiders.min_by(|(a, _), (b, _)| a.log_odds.total_cmp(&b.log_odds))?;
    Some((&driver.member, customer))
}

fn copy_row(file: &Path, donor: CustomerId, beneficiaries: &HashSet<CustomerId>) -> Result<()> {
    let records = Records::read(file)?;
    let honest = records.customers()?.into_iter().filter(|customer| !beneficiaries.contains(customer));
    let copied = beneficiaries.iter().map(|&customer| (customer, donor));
    records.borrowed(honest.map(|customer| (customer, customer)).chain(copied))?.write(file)
}
