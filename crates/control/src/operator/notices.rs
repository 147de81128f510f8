//! What an operator should know now, in words. `tribunal status` and the console both show these, so they agree.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use cluster::{
    ledger::{EtcdStatus, Trouble},
    quota::Breach,
};
use commit::Stage;
use indicatif::HumanDuration;
use serde::Serialize;

use super::{QuotaBreach, State, Status};
use crate::ledger::heartbeat::News;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
    /// Work has stopped, or will.
    Failure,
    /// Applications are answered without a member.
    Degraded,
    Warning,
    /// Nothing is wrong, but there may be something to do.
    Waiting,
    Good,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Notice {
    pub level: Level,
    pub headline: String,
    /// The text that follows on from the headline. Commands stand between backticks.
    pub detail: String,
}

impl Notice {
    pub fn new(level: Level, headline: impl Into<String>, detail: impl Into<String>) -> Self {
        Self { level, headline: headline.into(), detail: detail.into() }
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(format!("{} {}", self.headline, self.detail).trim_end())
    }
}

/// What the running gateways would do with an application now. A version can be served while none would answer.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Scoring {
    /// Why every application is refused, if it is.
    pub refusing: Option<String>,
    /// While some gateway answers, the others, each with its reason.
    pub refusing_gateways: BTreeMap<String, String>,
    /// The members that some gateway answers without.
    pub missing: BTreeSet<String>,
    /// By gateway, which copies its decision log is doing without.
    pub log_warnings: BTreeMap<String, String>,
    /// By gateway, how many entries in its file of tokens do not work.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub mistaken_tokens: BTreeMap<String, usize>,
}

impl Scoring {
    /// Sums up the names and the news of the nodes that are known to be running.
    pub fn of<'a>(running: impl IntoIterator<Item = (&'a str, &'a News)>) -> Self {
        let (mut scoring, mut is_answering) = (Self::default(), false);
        for (name, news) in running {
            let News::Gateway { refusal, log_warning, missing, mistaken_tokens, .. } = news else { continue };
            scoring.mistaken_tokens.extend((*mistaken_tokens > 0).then(|| (name.into(), *mistaken_tokens)));
            if let Some(reason) = refusal {
                scoring.refusing_gateways.insert(name.into(), reason.clone());
                continue;
            }
            is_answering = true;
            scoring.missing.extend(missing.iter().cloned());
            scoring.log_warnings.extend(log_warning.clone().map(|lack| (name.into(), lack)));
        }
        if !is_answering {
            let reasons = BTreeSet::from_iter(std::mem::take(&mut scoring.refusing_gateways).into_values());
            let reasons = reasons.into_iter().reduce(|some, more| format!("{some}; {more}"));
            scoring.refusing = Some(reasons.unwrap_or("no gateway is reporting to the ledger".into()));
        }
        scoring
    }
}

impl Status {
    /// Whether applications are answered.
    pub fn verdict(&self, scoring: &Scoring) -> Notice {
        let Some(version) = self.version else {
            return if self.version_is_unconfirmed {
                let headline = "No gateway confirms which version is served.";
                Notice::new(
                    Level::Failure,
                    headline,
                    "Unless a slow switch is just ending, start one, or read its log.",
                )
            } else {
                Notice::new(Level::Waiting, "No version is served yet.", "")
            };
        };
        if let Some(reason) = &scoring.refusing {
            let headline = format!("Version {version} is published, but every application is refused:");
            return Notice::new(Level::Failure, headline, format!("{reason}. `tribunal doctor` says more."));
        }
        let headline = match self.revision.0 {
            0 => format!("Serving version {version}."),
            revision => format!("Serving version {version} at revision {revision}."),
        };
        if scoring.missing.is_empty() {
            return Notice::new(Level::Good, headline, "");
        }
        let missing = Vec::from_iter(scoring.missing.iter().map(String::as_str)).join(" or ");
        let detail = format!(
            "Answers are degraded: without {missing}, applications are referred, except during the charter's grace."
        );
        Notice::new(Level::Degraded, headline, detail)
    }

    /// All else that needs attention in scoring, updates and versions, the gravest first.
    pub fn notices(&self, scoring: &Scoring) -> Vec<Notice> {
        let mut notices = Vec::new();
        let mut say =
            |level, headline: String, detail: String| notices.push(Notice { level, headline, detail });
        for (gateway, reason) in scoring.refusing_gateways.iter().filter(|_| self.version.is_some()) {
            say(Level::Failure, format!("{gateway} refuses every application:"), format!("{reason}."));
        }
        for (gateway, lack) in &scoring.log_warnings {
            say(Level::Warning, format!("{gateway} answers,"), format!("but {lack}."));
        }
        for (gateway, count) in &scoring.mistaken_tokens {
            let detail = "for a mistake that its log names, as does `tribunal doctor --config`.";
            say(Level::Warning, format!("{gateway} skips {count} of its tokens,"), detail.into());
        }
        for name in &self.expelled {
            let detail = "so answers are degraded until the next `tribunal train`.";
            say(Level::Degraded, format!("{name} has been expelled,"), detail.into());
        }
        if let Some(age) = self.version_age_seconds.filter(|_| self.version_is_old) {
            let detail = format!(
                "the version is old: nothing has been published for {}. \
                 `tribunal review members` shows who has held up or halted runs.",
                HumanDuration(Duration::from_secs(age))
            );
            say(Level::Warning, "A night has been missed, so".into(), detail);
        }
        for (member, reason) in &self.lagging {
            say(Level::Warning, format!("{member}'s updates lag:"), format!("it {reason}."));
        }
        for (member, count) in &self.lost_erasures {
            let detail = format!("that {member} has under its former key; see docs/recovery.md.");
            say(Level::Failure, format!("The bank has lost {count} of the erasures"), detail);
        }
        for slow in &self.slow {
            say(Level::Warning, format!("{} is slow:", slow.node), format!("{}.", slow.detail));
        }
        if let Some(rejected) = &self.rejected {
            let headline = format!("The candidate of run {} was rejected:", rejected.run);
            say(Level::Warning, headline, format!("{}.", rejected.reason));
        }
        if let Some(run) = self.candidate {
            let detail =
                format!("read `tribunal report --run {run}`, then `tribunal approve` or `tribunal cancel`.");
            say(Level::Waiting, format!("The candidate of run {run} waits for approval;"), detail);
        }
        for QuotaBreach { node, breach: Breach { spender, resource, count, seconds_ago } } in
            &self.quota_breaches
        {
            let detail = format!("of {resource} at {node}: {count} times, last {seconds_ago} s ago.");
            say(Level::Warning, format!("{spender} has exceeded its quota"), detail);
        }
        notices.sort_by_key(|notice| notice.level);
        notices
    }

    /// Says that the run is stuck, if it is. One that only waits for approval is not.
    pub fn run_notice(&self) -> Option<Notice> {
        let training = &self.training;
        match training.state {
            State::Halted => {
                Some(Notice::new(Level::Failure, "Training has halted:", training.reason.clone()?))
            }
            State::Paused if !self.only_awaits_approval() => {
                let detail = format!("It waits for {}.", training.waiting_for.join(" and "));
                Some(Notice::new(Level::Warning, "Training is paused.", detail))
            }
            _ => None,
        }
    }

    /// The run is held for a person's decision, and by no fault.
    pub fn only_awaits_approval(&self) -> bool {
        self.training.stage == Some(Stage::Approval)
            && self.training.reason.as_deref().is_some_and(|reason| reason.contains(super::AWAITS_APPROVAL))
    }
}

/// Says when etcd is filling or has raised an alarm, either of which ends in no more writes, and so no leases.
pub fn ledger_notice(servers: &[EtcdStatus]) -> Option<Notice> {
    // Every server reports every alarm, and they all fill alike.
    let trouble = servers.iter().flat_map(EtcdStatus::troubles).min_by_key(|trouble| !trouble.is_grave);
    trouble.map(|Trouble { is_grave, problem, fix }| {
        let level = if is_grave { Level::Failure } else { Level::Warning };
        Notice::new(level, "The ledger's etcd needs attention:", format!("{problem}. To mend it, {fix}."))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic::Traffic;

    fn gateway(refusal: Option<&str>, missing: &[&str]) -> News {
        News::Gateway {
            ready: refusal.is_none(),
            traffic: Traffic::default(),
            refusal: refusal.map(Into::into),
            log_warning: None,
            mistaken_tokens: 0,
            hears_everyone: missing.is_empty(),
            missing: missing.iter().map(|&name| name.into()).collect(),
        }
    }

    #[test]
    fn scoring_is_refused_only_when_no_running_gateway_would_answer() {
        let (degraded, refusing) = (gateway(None, &["telecom"]), gateway(Some("no log"), &["bank"]));
        let some = Scoring::of([("a", &degraded), ("b", &refusing)]);
        assert_eq!((some.refusing, Vec::from_iter(some.missing)), (None, vec!["telecom".into()]));
        assert_eq!(some.refusing_gateways, [("b".into(), "no log".into())].into());

        let all = Scoring::of([("a", &refusing), ("b", &refusing)]);
        assert_eq!(all.refusing.as_deref(), Some("no log"));
        assert!(all.missing.is_empty() && all.refusing_gateways.is_empty());
        assert_eq!(Scoring::of([]).refusing.unwrap(), "no gateway is reporting to the ledger");
    }
}
