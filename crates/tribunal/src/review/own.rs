//! `tribunal audit`, and `tribunal status` at a member. Neither needs anything of the bank's.

use std::{
    fmt::Write,
    fs,
    path::{Path, PathBuf, absolute},
};

use anyhow::{Context, Result, bail};
use charter::{CustomerId, Digest, Role};
use chrono::{DateTime, NaiveTime, Utc};
use clap::Args;
use cluster::{
    config::{self, Consent, Limit, NodeConfig, RoleConfig},
    net::metrics_page,
    store::Store,
};
use decisions::Day;
use member::audit::{Act, Additions, Audit, Given, Kind, List, NewIds, Run, Signed, Verdict, audit, is_near};
use serde::Serialize;
use serde_json::json;

use crate::{
    common::{enter_node, print},
    runs::progress::spinner,
};

#[derive(Args)]
pub struct Own {
    /// The configuration of one of the member's trainers, which need not be running
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// List runs and releases from this day on, in UTC [default: all]
    #[arg(long, value_name = "YYYY-MM-DD")]
    since: Option<Day>,
    /// Only say whether this customer was added or erased, and which codes were released
    #[arg(long, value_name = "CUSTOMER", allow_negative_numbers = true)]
    customer: Option<CustomerId>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Account {
    member: String,
    is_label_holder: bool,
    trainings_a_year: Limit,
    /// There is none unless the member has consented to release codes by itself.
    daily_limit: Option<usize>,
    #[serde(flatten)]
    audit: Audit,
}

fn midnight(day: Day) -> u64 {
    day.and_time(NaiveTime::MIN).and_utc().timestamp().max(0) as u64
}

fn time(unix_seconds: u64) -> String {
    DateTime::from_timestamp(unix_seconds as i64, 0)
        .unwrap_or_default()
        .format("%Y-%m-%d %H:%M UTC")
        .to_string()
}

impl Own {
    pub async fn run(self) -> Result<()> {
        let since = self.since.map_or(0, midnight);
        let mut account = Account::of(enter_node(&self.config)?, since).await?;
        let Audit { runs, new_ids, added, erased, releases, .. } = &mut account.audit;
        new_ids.lists.retain(|list| list.unix_seconds >= since);
        runs.retain(|run| run.unix_seconds.unwrap_or_default() >= since);
        let Some(customer) = self.customer else { return print(self.json, &account, account.in_full()?) };
        let hash = Digest(customer.key().0);
        let (added, erased) = (added.contains(&hash), erased.contains(&hash));
        releases.retain(|it| it.release.customer_id == customer);
        let [was_added, was_erased] = [added, erased].map(|it| if it { "yes" } else { "no" });
        let words = format!(
            "Customer {customer}. Added between versions: {was_added}. Ever erased: {was_erased}. Releases: {}.\n{}",
            releases.len(),
            String::from_iter(releases.iter().map(describe_release))
        );
        print(
            self.json,
            &json!({"customer_id": customer, "added": added, "erased": erased, "releases": releases}),
            words,
        )
    }
}

impl Account {
    async fn of(config: NodeConfig, releases_since: u64) -> Result<Self> {
        let RoleConfig::Trainer(trainer) = config.role else {
            bail!(
                "{} is not a trainer; give the configuration of one, which has the member's consent",
                config.name
            )
        };
        let (charter, identity) = config.identity.load()?;
        let (member, _spinner) = (identity.name(), spinner("reading the member's store"));
        let consent = Consent::in_force(trainer.consent, &charter, member);
        Ok(Self {
            audit: audit(&Store::open(&trainer.store)?, member, consent, releases_since).await?,
            trainings_a_year: consent.trainings_a_year,
            daily_limit: trainer.reason_codes.map(|it| it.daily_limit),
            is_label_holder: member == charter.label_holder,
            member: member.into(),
        })
    }

    fn trainings(&self) -> String {
        match self.trainings_a_year {
            Limit::AtMost(most) => {
                format!("Trainings on raw columns in the last 365 days: {} of {most}.", self.audit.trainings)
            }
            Limit::Unlimited => "Trainings of its towers have no limit.".into(),
        }
    }

    fn new_ids(&self) -> String {
        match self.audit.new_ids {
            NewIds { this_month, limit: Some(limit), .. } => {
                format!("IDs that were new to it this month: {this_month} of {limit}.")
            }
            _ => "IDs that are new to it have no limit, and are not counted.".into(),
        }
    }

    fn released_today(&self) -> usize {
        let today = midnight(Utc::now().date_naive());
        self.audit.releases.iter().filter(|it| !it.by_hand && it.unix_seconds >= today).count()
    }

    fn consent(&self) -> String {
        match self.daily_limit {
            Some(limit) => {
                format!("Its trainers have released codes {} times today, of {limit}.", self.released_today())
            }
            None => "It releases reason codes only by hand.".into(),
        }
    }

    fn warnings(&self) -> String {
        let Audit { lost_updates, damaged_notes, new_ids, .. } = &self.audit;
        let lost = lost_updates.iter().map(|it| format!("warning: its store has lost updates ({it}).\n"));
        let damaged =
            (*damaged_notes > 0).then(|| format!("warning: {damaged_notes} damaged notes are left out.\n"));
        let near = new_ids.limit.filter(|&limit| is_near(new_ids.this_month, limit)).map(|_| {
            "warning: at `consent.new_ids_a_month` runs halt, and it is missing for added customers; `tribunal audit` \
             shows what has used it.\n"
                .into()
        });
        lost.chain(damaged).chain(near).collect()
    }

    fn in_full(&self) -> Result<String> {
        let Audit { runs, new_ids, versions, added, erased, releases, .. } = &self.audit;
        let mut words = format!(
            "What {} has given, by its own store.\n{}\nRuns: {}.\n",
            self.member,
            self.warnings(),
            runs.len()
        );
        runs.iter().try_for_each(|run| writeln!(words, "  {}", describe_run(run)))?;
        let trained = runs.iter().filter(|run| run.acts.contains(&Act::Trained)).count();
        writeln!(words, "\nIts towers were trained in {trained} of those. {}", self.trainings())?;
        writeln!(words, "\n{}", self.new_ids())?;
        words.extend(new_ids.lists.iter().map(describe_list));
        for (month, Additions { new_ids, matches }) in &new_ids.additions {
            writeln!(words, "  additions in {month}: {new_ids} new, of which it holds {matches}")?;
        }
        if new_ids.refused_additions > 0 {
            writeln!(words, "  additions that were refused: {}", new_ids.refused_additions)?;
        }
        writeln!(words, "\nVersions that it has signed: {}.", versions.len())?;
        for Signed { version, run, customers, towers, .. } in versions {
            let towers = towers.unwrap_or_default();
            writeln!(
                words,
                "  version {version}: {customers} customers, sealed in run {run} by towers {towers:.12}"
            )?;
        }
        match self.is_label_holder {
            true => writeln!(
                words,
                "\nCustomers erased: {}. Only the other members note whom the bank adds.",
                erased.len()
            )?,
            false => writeln!(
                words,
                "\nCustomers added between versions: {}. Erased: {}.",
                added.len(),
                erased.len()
            )?,
        }
        writeln!(
            words,
            "The store has only hashes of their IDs, which --json lists. --customer looks one up."
        )?;
        writeln!(words, "\nReleases of reason codes: {}. {}", releases.len(), self.consent())?;
        words.extend(releases.iter().map(describe_release));
        Ok(words)
    }
}

fn describe_run(Run { run, unix_seconds, acts, .. }: &Run) -> String {
    let act = |act: &Act| match act {
        Act::Read => "read its table".into(),
        Act::Joined(rows) => format!("joined {rows} dated rows to loans"),
        Act::Matched(rows) => format!("matched {rows} rows of its history"),
        Act::Trained => "trained".into(),
        Act::Sealed => "sealed".into(),
        Act::Signed(version) => format!("signed version {version}"),
    };
    let when = unix_seconds.map(|it| format!(", {}", time(it))).unwrap_or_default();
    format!("run {run}{when}: {}", Vec::from_iter(acts.iter().map(act)).join(", "))
}

fn describe_list(List { run, unix_seconds, kind, ids, new_ids, verdict, matches }: &List) -> String {
    let kind = match kind {
        Kind::Roster => "a roster",
        Kind::History => "a history",
        Kind::Additions => "additions",
    };
    let outcome = match (verdict, matches) {
        (Verdict::Free, _) => "free".into(),
        (Verdict::Refused | Verdict::Claimed, _) => format!("{new_ids} new, refused"),
        (Verdict::Counted, Some(matches)) => format!("{new_ids} new, of which it holds {matches}"),
        (Verdict::Counted, None) => format!("{new_ids} new"),
    };
    format!("  run {run}, {}: {kind} of {ids} IDs, {outcome}\n", time(*unix_seconds))
}

fn describe_release(Given { unix_seconds, by_hand, release }: &Given) -> String {
    let codes = Vec::from_iter(release.codes.iter().map(|it| it.code.as_str())).join(", ");
    format!(
        "  {}: customer {}, version {}: {}{}\n",
        time(*unix_seconds),
        cluster::quote(release.customer_id.to_string()),
        release.version,
        if codes.is_empty() { "no code" } else { &codes },
        if *by_hand { " (by hand)" } else { "" }
    )
}

/// The configurations of the trainers and embedders in a folder.
fn nodes_in(dir: &Path) -> Vec<(PathBuf, NodeConfig)> {
    let files = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let files = files.filter(|file| file.extension().is_some_and(|it| it == "toml"));
    let mut nodes = Vec::from_iter(
        files.filter_map(|file| Some((file.clone(), config::read::<NodeConfig>(&file).ok()?))),
    );
    nodes.retain(|(_, node)| node.role.enlist().is_some());
    nodes.sort_by(|a, b| a.0.cmp(&b.0));
    nodes
}

/// A trainer's configuration, if this folder is a member's and not an operator's.
pub fn trainer_in(dir: &Path) -> Option<PathBuf> {
    let nodes = if dir.join("operator.toml").exists() { Vec::new() } else { nodes_in(dir) };
    nodes.into_iter().find(|(_, node)| node.role.role() == Role::Trainer).map(|(file, _)| file)
}

/// It also shows the member's other nodes whose configurations lie beside this one.
pub async fn status(trainer: &Path, json: bool) -> Result<()> {
    let trainer = absolute(trainer)?;
    let account = Account::of(enter_node(&trainer)?, midnight(Utc::now().date_naive())).await?;
    let (member, Audit { runs, versions, position, lost_updates, trainings, new_ids, .. }) =
        (&account.member, &account.audit);
    let signed = versions.last().map(|it| it.version);
    let mut words = match signed {
        Some(version) => {
            format!("{member} last signed version {version}. Only the bank's `status` says what is served.\n")
        }
        None => format!("{member} has signed no version yet.\n"),
    };
    runs.last().into_iter().try_for_each(|run| writeln!(words, "Its latest is {}.", describe_run(run)))?;
    writeln!(
        words,
        "Its log of updates is at position {position}.\n{}\n{}\n{}",
        account.trainings(),
        account.new_ids(),
        account.consent()
    )?;
    let mut nodes = Vec::new();
    for (_, node) in nodes_in(trainer.parent().context("it is in no folder")?) {
        if node.identity.load().is_ok_and(|(_, identity)| identity.name() == member) {
            let state = match metrics_page(&format!("http://{}/metrics", node.metrics), "/readyz").await {
                Ok(Some(_)) => "ready",
                Ok(None) => "running, but not ready",
                Err(_) => "not answering",
            };
            writeln!(words, "{} is {state}.", node.name)?;
            nodes.push(json!({"name": node.name, "role": node.role.role(), "state": state}));
        }
    }
    let status = json!({
        "member": member, "signed_version": signed, "run": runs.last(), "position": position, "lost_updates": lost_updates,
        "trainings": trainings, "trainings_a_year": account.trainings_a_year,
        "new_ids": new_ids.this_month, "new_ids_a_month": new_ids.limit,
        "released_today": account.released_today(), "daily_limit": account.daily_limit, "nodes": nodes,
    });
    print(json, &status, words + &account.warnings())
}
