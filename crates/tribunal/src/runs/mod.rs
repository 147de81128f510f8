//! The commands that order, follow and end runs.

pub mod progress;

use std::{convert::Infallible, path::PathBuf, time::Duration};

use anyhow::Context;
use charter::{Charter, MemberSet, RunId, Version};
use clap::{Args, Subcommand};
use commit::{Job, Outcome};
use control::operator::{Approver, Level, Operator, Scoring, Waivers, ledger_notice};
use tokio::time::sleep;

use self::progress::{Progress, describe, follow, summary};
use crate::{
    common::{Reporting, Target},
    review::own,
};

#[derive(Subcommand)]
pub enum Command {
    /// Train, seal and publish a version, or attach to the active run
    Train {
        #[command(flatten)]
        target: Reporting,
        /// Passes over the data [default: chosen from its size]
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000))]
        epochs: Option<u32>,
        #[command(flatten)]
        accepted: Accepted,
    },
    /// Publish the members' current data under the served weights
    Refresh {
        #[command(flatten)]
        target: Reporting,
        // The model then follows new labels, and changed at most 0.2% of actions where new towers changed 1.3% to
        // 6.5%. It is off by default, since a refresh is meant to change only the data. Turn it on when outcomes have
        // come in. See `journal/steady-nights.md`.
        /// Also fit the heads again, to the current labels. The members' towers stay as they are
        #[arg(long)]
        refit: bool,
        /// Go back to this version's weights. Those of the last twelve trainings are kept
        #[arg(long, value_name = "VERSION", conflicts_with = "refit")]
        weights_of: Option<Version>,
        #[command(flatten)]
        accepted: Accepted,
    },
    /// Publish an earlier version's contents under a new, higher number
    Rollback {
        #[command(flatten)]
        target: Reporting,
        /// The version to return to [default: the one before the served one, so a second rollback undoes the first]
        #[arg(long, value_name = "VERSION")]
        to: Option<Version>,
        /// Go on even if that version reads a column which the charter has since banned
        #[arg(long)]
        accept_banned_columns: bool,
    },
    /// Publish the candidate that the charter holds back for approval. `cancel` turns it down
    Approve {
        #[command(flatten)]
        target: Reporting,
        /// Only if it is this run's, whose report you have read
        #[arg(long, value_name = "N")]
        run: Option<RunId>,
        /// Who approves it, for the record [default: the name of this account]
        #[arg(long, value_name = "NAME")]
        by: Option<String>,
        #[command(flatten)]
        accepted: Accepted,
    },
    /// Turn down the candidate that waits for approval, or else end the active run. The served version stays served
    Cancel {
        #[command(flatten)]
        target: Target,
        /// Which of the two, if a night's run is active while a candidate waits
        #[arg(long, value_name = "N")]
        run: Option<RunId>,
    },
    /// Show the served version and what training is doing, or a member's own part
    Status {
        /// The folder that `up` made, or the one that holds the operator's operator.toml or a member's trainer.toml
        #[arg(long, required_unless_present = "config")]
        dir: Option<PathBuf>,
        /// At a member: the configuration of one of its trainers
        #[arg(long, value_name = "FILE", conflicts_with = "dir")]
        config: Option<PathBuf>,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args, Default)]
pub struct Accepted {
    // This lets an intended change through, which has no gain to measure. It is off by default, since a broken export
    // looks the same. Give it once the member has confirmed the change. See `journal/broken-data.md`.
    /// For this run alone, go on although MEMBER's data has lost customers, values or columns, or a
    /// column has changed its type. For the bank, it also waives a gate that cannot be measured, as
    /// with a first history. Repeat it for each member
    #[arg(long = "accept-data-change", value_name = "MEMBER")]
    members: Vec<String>,
}

impl Accepted {
    fn among(&self, charter: &Charter) -> anyhow::Result<MemberSet> {
        Ok(self.members.iter().map(|name| charter.member_named(name)).collect::<Result<_, _>>()?)
    }
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Train { target, epochs, accepted } => {
                publish(&target, Job::Train { epochs }, None, accepted).await
            }
            Self::Refresh { target, refit, weights_of, accepted } => {
                publish(&target, if refit { Job::Refit } else { Job::Refresh }, weights_of, accepted).await
            }
            Self::Rollback { target, to, accept_banned_columns } => {
                roll_back(&target, to, accept_banned_columns).await
            }
            Self::Approve { target, run, by, accepted } => approve(&target, run, by, accepted).await,
            Self::Cancel { target, run } => cancel(&target, run).await,
            Self::Status { dir, config, json } => match config.or_else(|| own::trainer_in(dir.as_ref()?)) {
                Some(trainer) => own::status(&trainer, json).await,
                None => status(&Reporting { cluster: Target { dir: dir.unwrap_or_default() }, json }).await,
            },
        }
    }
}

async fn publish(
    target: &Reporting,
    job: Job,
    weights_of: Option<Version>,
    accepted: Accepted,
) -> anyhow::Result<()> {
    let operator = target.cluster.operator()?;
    let waivers =
        Waivers { accepted_changes: accepted.among(&operator.charter)?, weights_of, ..Waivers::default() };
    let published = follow(&operator, job, waivers).await?;
    target.print(&published, summary(&published))
}

async fn roll_back(
    target: &Reporting,
    to: Option<Version>,
    accepts_banned_columns: bool,
) -> anyhow::Result<()> {
    let to = match to {
        Some(to) => to,
        None => {
            // Do not wait out an outage: "the previous version" might be another one by the time it ends.
            let status = target.cluster.operator()?.status().await;
            let mut status = status.context(
                "cannot tell which version came before; name it with --to, which waits for the ledger",
            )?;
            status.past_versions.pop().context("there is no earlier version to return to")?
        }
    };
    let waivers = Waivers { accepts_banned_columns, ..Waivers::default() };
    let published = follow(&target.cluster.operator()?, Job::Rollback { to }, waivers).await?;
    target.print(&published, summary(&published))
}

async fn approve(
    target: &Reporting,
    run: Option<RunId>,
    by: Option<String>,
    accepted: Accepted,
) -> anyhow::Result<()> {
    let (operator, progress) = (target.cluster.operator()?, Progress::new());
    let approver = Approver { by, accepted_changes: accepted.among(&operator.charter)? };
    let published = operator.approve(run, approver, move |training| progress.show(training)).await?;
    target.print(&published, summary(&published))
}

async fn cancel(target: &Target, run: Option<RunId>) -> anyhow::Result<()> {
    let operator = target.operator()?;
    let ended = tokio::select! {
        ended = operator.cancel(run) => ended?,
        never = explain_waiting(&operator) => match never {},
    };
    match ended {
        (run, Outcome::Served) => {
            anyhow::bail!("run {run} had already switched versions; use `tribunal rollback`")
        }
        (run, _) => println!("Run {run} has ended."),
    }
    Ok(())
}

async fn explain_waiting(operator: &Operator) -> Infallible {
    let mut said = String::new();
    loop {
        sleep(Duration::from_secs(1)).await;
        if let Ok(status) = operator.status().await
            && said != describe(&status.training)
        {
            said = describe(&status.training);
            eprintln!("waiting for the run to end: {said}");
        }
    }
}

async fn status(target: &Reporting) -> anyhow::Result<()> {
    let operator = target.cluster.operator()?;
    let status = operator.confirmed_status().await?;
    if operator.lacks_copy() {
        eprintln!(
            "warning: the bank's store did not answer, so nothing shows that the ledger is not an old backup"
        );
    }
    let scoring =
        async { if status.version.is_some() { operator.scoring().await } else { Ok(Scoring::default()) } };
    let (scoring, etcd) = tokio::join!(scoring, operator.etcd_statuses());
    let scoring = scoring?;
    let verdict = status.verdict(&scoring);
    let notices = Vec::from_iter(ledger_notice(&etcd).into_iter().chain(status.notices(&scoring)));
    let training = &status.training;
    let run = match training.run {
        Some(run) => format!("Run {run}: {}.", describe(training)),
        None if training.stage.is_some() => format!("The first run: {}.", describe(training)),
        None => String::new(),
    };
    let committed = match training.steps {
        0 => String::new(),
        steps => format!("Step {} of {steps} is committed.", training.committed_step),
    };
    let mut lines = vec![verdict.to_string(), format!("{run} {committed}")];
    lines.extend(notices.iter().map(|notice| match notice.level {
        Level::Waiting | Level::Good => notice.to_string(),
        _ => format!("warning: {notice}"),
    }));
    let warnings = training.warning.iter().flat_map(|warning| warning.lines());
    lines.extend(warnings.map(|line| format!("warning: {line}")));
    lines.extend(status.label_privacy.map(|privacy| format!("Label privacy: {privacy}")));
    lines.extend(Some(status.auc_verdicts).filter(|&count| count > 0).map(|count| {
        let candidates = if count == 1 { "candidate" } else { "candidates" };
        format!("Gates on the AUC have judged {count} {candidates}. Each verdict can show a held-out label by up to ε.")
    }));
    let workers = status.workers.iter().map(|(member, count)| match count.silent {
        0 => format!("{member} {}", count.up),
        silent => format!("{member} {} (and {silent} silent)", count.up),
    });
    lines.extend(
        (!status.workers.is_empty()).then(|| format!("Workers: {}.", Vec::from_iter(workers).join(", "))),
    );
    lines.extend(status.next_night.map(|night| format!("The next scheduled run is due at {night}.")));
    lines.retain(|line| !line.trim().is_empty());
    let mut json = serde_json::to_value(&status)?;
    json["refusing"] = scoring.refusing.into();
    json["log_warnings"] = serde_json::to_value(scoring.log_warnings)?;
    json["verdict"] = serde_json::to_value(verdict)?;
    json["notices"] = serde_json::to_value(notices)?;
    target.print(&json, lines.join("\n"))
}
