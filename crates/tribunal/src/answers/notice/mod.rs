//! `tribunal notice`: each member releases its reason codes, and the bank ranks them in one list.

mod asking;
mod day;

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use charter::CustomerId;
use clap::{Args, Subcommand};
use client::{Action, Answer, Prediction};
use cluster::{config::RoleConfig, store::Store};
use member::reasons::{self, Code, Codebook, Release};
use serde::Serialize;

use super::{
    logged::{Decision, Logged},
    reasons::{Position, read_slopes},
};
use crate::{
    common::{Reporting, enter_node, read_input},
    grading::{open_like, read_grader},
    runs::progress::spinner,
};

/// A member's words go into a letter, and it may be hostile.
const MAX_WORDS_CHARS: usize = 200;
/// A member whose data tells nothing still moves a risk a little. So a reason must weigh this share of the strongest, though
/// never less or more than these log-odds. `journal/notices-with-a-reason.md` has the measurements.
const LEAST_SHARE: f64 = 1.0 / 3.0;
const LEAST_LOG_ODDS: [f64; 2] = [0.05, 0.15];

#[derive(Subcommand)]
pub enum Command {
    /// At a member: print its reason codes for some customers, with no values, to hand to the bank
    Release(Releasing),
    /// At the bank: rank the reasons for a logged decision, from the codes that members have released. With --day alone,
    /// do so for all of that day's adverse decisions, and ask the members that have consented for their codes
    Write(Box<Writing>),
}

#[derive(Args)]
pub struct Releasing {
    /// The configuration of one of this member's trainers
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// What the bank wrote with `tribunal export slopes`, for this member and the decision's version
    #[arg(long, value_name = "FILE")]
    slopes: PathBuf,
    /// A TOML file with a [[reason]] for each code, which has its `code`, `text` and `columns`
    #[arg(long, value_name = "FILE")]
    codes: PathBuf,
    /// For a member that grades: the grader that was in use
    #[arg(long, requires = "table")]
    grader: Option<PathBuf>,
    /// For a member that grades: the raw table that the version's grades were made from
    #[arg(long, value_name = "FILE", requires = "grader")]
    table: Option<PathBuf>,
    #[arg(required = true, value_name = "CUSTOMER", allow_negative_numbers = true)]
    customers: Vec<CustomerId>,
}

#[derive(Args)]
pub struct Writing {
    #[command(flatten)]
    target: Reporting,
    #[command(flatten)]
    logged: Logged,
    /// How many reasons to give at most
    #[arg(long, value_name = "N", default_value_t = 4)]
    most: usize,
    /// For a whole day: the actions that get a notice
    #[arg(long, value_delimiter = ',', default_value = "decline,approve_limited", value_parser = ["decline", "approve_limited", "refer"])]
    actions: Vec<String>,
    /// For a whole day: do not ask this member, even if it has consented, since asking tells it who was declined
    #[arg(long, value_name = "MEMBER", requires = "day", conflicts_with_all = ["decision", "application_id", "logged"])]
    withhold_from: Vec<String>,
    /// For a whole day: write the notices to this file, as one JSON object a line
    #[arg(long, value_name = "FILE", requires = "day", conflicts_with_all = ["decision", "application_id", "logged"])]
    out: Option<PathBuf>,
    /// What members printed with `tribunal notice release`. A file may cover many customers
    #[arg(value_name = "RELEASE")]
    releases: Vec<PathBuf>,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Release(releasing) => releasing.run().await,
            Self::Write(writing) => writing.run().await,
        }
    }
}

impl Releasing {
    async fn run(self) -> anyhow::Result<()> {
        let (codebook, slopes) =
            (cluster::config::read::<Codebook>(&self.codes)?, read_slopes(&self.slopes)?);
        let graded = match self.grader.as_ref().zip(self.table.as_ref()) {
            Some((grader, table)) => {
                let grader = read_grader(grader)?;
                Some(grader.notices(&open_like(grader.shape(), table)?, &self.customers)?)
            }
            None => None,
        };
        let (config, _spinner) = (enter_node(&self.config)?, spinner("weighing the member's columns"));
        let RoleConfig::Trainer(trainer) = &config.role else {
            bail!("{} is not a trainer; give the configuration of one", config.name)
        };
        let (store, data) = (Store::open(&trainer.store)?, trainer.data.clone());
        let effects: Vec<_> = if let Some(notices) = graded {
            let grades = self.customers.iter().copied().zip(notices.iter().map(|notice| notice.grade));
            let rows = reasons::confirm_grades(config, &slopes, grades.collect()).await?;
            notices.into_iter().map(|notice| notice.effects).zip(rows).collect()
        } else {
            let notices = reasons::notices(config, slopes.clone(), self.customers.clone()).await?;
            notices.into_iter().map(|notice| (notice.effects, notice.row)).collect()
        };
        if let Some((effects, _)) = effects.iter().find(|(effects, _)| !effects.is_empty()) {
            codebook.check((&store, &data), &slopes, &Vec::from_iter(effects.columns())).await?;
        }
        let release = |(customer, (effects, row))| codebook.release(&slopes, customer, row, &effects);
        let releases = self.customers.into_iter().zip(effects).map(release).collect::<Result<Vec<_>, _>>()?;
        reasons::note_by_hand(&store, &releases)
            .await
            .context("cannot keep the member's record of this release")?;
        for release in releases {
            writeln!(io::stdout(), "{}", serde_json::to_string(&release)?)?;
        }
        Ok(())
    }
}

#[derive(Serialize)]
struct Notice {
    customer_id: String,
    application_id: Option<String>,
    decision_id: Option<String>,
    /// When it was decided.
    time: String,
    version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    product: Option<String>,
    /// The request's own cut-off, or else its product's.
    #[serde(skip_serializing_if = "Option::is_none")]
    cutoff: Option<f64>,
    action: Action,
    reasons: Vec<Reason>,
    /// The members among the reasons that may have held a record, and have released nothing.
    lacks: Vec<String>,
}

impl Notice {
    fn of(decision: &Decision, releases: &[Release], most: usize) -> Self {
        let Decision { answer, application_id, time, holders, .. } = decision;
        let mut reasons = rank(answer, releases, holders);
        if reasons.is_empty() {
            reasons.extend(rule_behind(answer));
        }
        reasons.truncate(most);
        let lacks =
            reasons.iter().filter(|reason| !reason.no_record).filter_map(|reason| reason.member.clone());
        Self {
            customer_id: answer.customer_id.clone(),
            application_id: application_id.clone(),
            decision_id: answer.decision_id.clone(),
            time: time.clone(),
            version: answer.version,
            product: answer.product.clone(),
            cutoff: answer.cutoff,
            action: answer.action,
            lacks: lacks.filter(|member| releases.iter().all(|it| it.member != *member)).collect(),
            reasons,
        }
    }

    /// Whether it names a member without saying what about that member counted.
    fn is_vague(&self) -> bool {
        self.reasons.iter().any(|it| it.member.is_some() && it.code.is_none() && !it.no_record)
    }
}

#[derive(Serialize)]
struct Reason {
    /// None for a term of the loan, or a rule of the lender's.
    member: Option<String>,
    /// None unless the member released one.
    code: Option<String>,
    text: String,
    /// The member had no record, so there is no code to wait for.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    no_record: bool,
}

impl Writing {
    async fn run(self) -> anyhow::Result<()> {
        if let Some(day) = self.logged.whole_day() {
            return self.write_day(day).await;
        }
        let decision = self.logged.recompute(&self.target.cluster).await?;
        let Decision { answer, rows, .. } = &decision;
        let mut releases = Vec::<Release>::new();
        for file in &self.releases {
            let release = release_for(answer, file)?;
            let member = cluster::quote(release.member.clone());
            let scored = rows.get(&release.member);
            let scored =
                scored.with_context(|| format!("{} is from {member}, which is no member", file.display()))?;
            ensure!(
                release.row.fits(*scored),
                "the codes in {} are for another row than the one that was scored; ask {member} again, with slopes from \
                 `tribunal export slopes --position {} --revision {}`",
                file.display(),
                Position(scored.position),
                answer.revision.unwrap_or_default()
            );
            ensure!(
                releases.iter().all(|it| it.member != release.member),
                "two files say that they are from {member}"
            );
            releases.push(release);
        }
        let notice = Notice::of(&decision, &releases, self.most);
        self.target.print(&notice, &notice)
    }
}

fn read_releases(file: &Path) -> anyhow::Result<Vec<Release>> {
    let json = read_input(file)?;
    let releases: Result<Vec<Release>, _> = serde_json::Deserializer::from_slice(&json).into_iter().collect();
    releases.with_context(|| format!("{} is not what `tribunal notice release` prints", file.display()))
}

fn release_for(answer: &Answer, file: &Path) -> anyhow::Result<Release> {
    let releases = read_releases(file)?;
    let (customer, version) = (&answer.customer_id, answer.version.unwrap_or_default());
    let release =
        releases.into_iter().find(|it| it.customer_id.as_str() == customer && it.version.0 == version);
    release.with_context(|| {
        format!("{} has no codes for customer {customer} in version {version}", file.display())
    })
}

/// Members give an order and no sizes. So a member's nth code weighs an nth of that member's driver, as
/// in D'Hondt's method, and no member can promote its own codes by what it releases. `holders` says whether each
/// member held a record, where the bank knows.
fn rank(answer: &Answer, releases: &[Release], holders: &BTreeMap<String, bool>) -> Vec<Reason> {
    let mut weighed = Vec::new();
    for driver in answer.field_drivers.iter().flatten() {
        let text = format!("The {} that was asked for", driver.field);
        weighed.push((driver.log_odds, Reason { member: None, code: None, text, no_record: false }));
    }
    for driver in answer.drivers.iter().flatten() {
        let reason =
            |code, text| Reason { member: Some(driver.member.clone()), code, text, no_record: false };
        let release = releases.iter().find(|it| it.member == driver.member);
        let codes = release.map_or(&[][..], |it| &it.codes);
        if codes.is_empty() {
            let member = &driver.member;
            let reason = match holders.get(member).copied().or(release.and_then(|it| Some(!it.no_record?))) {
                Some(true) => reason(None, format!("Information from {member}")),
                Some(false) => Reason { no_record: true, ..reason(None, format!("No record at {member}")) },
                None => reason(None, format!("The record at {member}, or the lack of one")),
            };
            weighed.push((driver.log_odds, reason));
        }
        for (nth, Code { code, text }) in (1..).zip(codes) {
            weighed.push((driver.log_odds / f64::from(nth), reason(Some(words(code)), words(text))));
        }
    }
    // One bound holds for members, codes and fields alike, so nothing is named while something weightier is left out.
    let strongest = weighed.iter().map(|&(weight, _)| weight).fold(0.0, f64::max);
    let least = (LEAST_SHARE * strongest).clamp(LEAST_LOG_ODDS[0], LEAST_LOG_ODDS[1]);
    weighed.retain(|&(weight, _)| weight >= least);
    weighed.sort_by(|a, b| b.0.total_cmp(&a.0));
    weighed.into_iter().map(|(_, reason)| reason).collect()
}

/// Why a customer against whom nothing counts enough to matter was still not approved in full.
fn rule_behind(answer: &Answer) -> Option<Reason> {
    let text = match answer.action {
        Action::Approve => return None,
        Action::Refer if !answer.alerts.is_empty() => "Some information has to be checked",
        Action::Refer if !answer.missing.is_empty() && !answer.within_grace => {
            "Some information was not available"
        }
        Action::Decline | Action::ApproveLimited if answer.prediction == Some(Prediction::Decline) => {
            match answer.risk > answer.base_risk {
                true => {
                    "The estimated risk is above the lender's limit for this loan, though close to a typical customer's"
                }
                false => {
                    "The estimated risk is above the lender's limit for this loan, though not above a typical customer's"
                }
            }
        }
        _ => "The estimate of risk is not certain enough for the lender's policy",
    };
    Some(Reason { member: None, code: None, text: text.into(), no_record: false })
}

/// A member's words, which can neither break their line nor turn the name after them round.
fn words(text: &str) -> String {
    text.chars().filter(|&it| !cluster::is_control(it)).take(MAX_WORDS_CHARS).collect()
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (customer, version) = (words(&self.customer_id), self.version.unwrap_or_default());
        let application = self.application_id.as_ref().map(|id| format!(" (application {})", words(id)));
        writeln!(
            f,
            "customer {customer}, version {version}: {}{}",
            self.action,
            application.unwrap_or_default()
        )?;
        for (nth, reason) in (1..).zip(&self.reasons) {
            match (&reason.member, &reason.code) {
                (Some(member), Some(code)) => writeln!(f, "{nth}. {} ({member}, {code})", reason.text)?,
                (Some(_), None) if !reason.no_record => {
                    writeln!(f, "{nth}. {} (it has released no code)", reason.text)?
                }
                _ => writeln!(f, "{nth}. {}", reason.text)?,
            }
        }
        if self.reasons.is_empty() {
            writeln!(f, "No member's data, and no term of the loan, counted against this customer.")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_members_words_cannot_turn_a_notice_round() {
        assert_eq!(super::words("late\u{202e} bills\u{2028}\n"), "late bills");
    }
}
