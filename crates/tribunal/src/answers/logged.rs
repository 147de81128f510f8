//! Finding one decision in the log, and working it out again from its record.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use charter::{Charter, CustomerId, CustomerKey, FormerPositions, MemberId, Version};
use clap::Args;
use client::Answer;
use cluster::store::Store;
use control::blanks::{Blanks, Lookalikes};
use decisions::{Coverage, Day, DecisionId, Gap, Loss, Search, Stream};
use gateway::auditor::Auditor;
use member::reasons::Cited;
use serde_json::{Deserializer, Map, Value};

use super::decisions::witnessed_up_to_now;
use crate::common::Target;

#[derive(Args)]
pub struct Logged {
    /// The logged decision whose answer had this `decision_id`
    #[arg(long, value_name = "DECISION_ID")]
    decision: Option<DecisionId>,
    /// The logged decision with this `application_id`. If the application was repeated, the latest is taken
    #[arg(long, value_name = "ID")]
    application_id: Option<String>,
    /// This customer's latest logged decision
    #[arg(long = "logged", value_name = "CUSTOMER", allow_negative_numbers = true)]
    logged: Option<CustomerId>,
    /// Only decisions that the token of this name asked for
    #[arg(long, value_name = "NAME")]
    token: Option<String>,
    /// Search only this day of the log, in UTC
    #[arg(long, value_name = "YYYY-MM-DD")]
    day: Option<Day>,
}

/// A logged decision that has been worked out again.
pub struct Decision {
    /// With its explanation.
    pub answer: Answer,
    pub customer: CustomerId,
    pub version: Version,
    pub application_id: Option<String>,
    pub time: String,
    /// The row that each member was scored on.
    pub rows: BTreeMap<String, Cited>,
    /// Whether each member held a record, where the bank can tell.
    pub holders: BTreeMap<String, bool>,
}

/// What it takes to work out one version's decisions.
pub struct Reviewer {
    charter: Charter,
    auditor: Auditor,
    blanks: Blanks,
    lookalikes: Vec<Option<Lookalikes>>,
}

impl Decision {
    pub fn without_panels(self) -> Self {
        Self { answer: Answer { panels: None, ..self.answer }, ..self }
    }
}

impl Reviewer {
    pub async fn of(store: &Store, version: Version) -> anyhow::Result<Self> {
        let (charter, heads) = control::models::load(store, version).await?;
        let blanks = Blanks::load(store, version).await?;
        let lookalikes = blanks.load_lookalikes(store).await?;
        Ok(Self { auditor: Auditor::new(charter.clone(), &heads)?, charter, blanks, lookalikes })
    }

    fn holders(&self, record: &Record, answer: &Answer) -> anyhow::Result<BTreeMap<String, bool>> {
        let positions: Vec<Option<u64>> = serde_json::from_value(record["positions"].clone())?;
        let are_rows = record.get("positions_are_cursors") != Some(&Value::Bool(true));
        let position = |member: MemberId| positions.get(member.index()).copied().filter(|_| are_rows);
        let blanks = self.blanks.among(&hex::decode(record["contributions"].as_str().unwrap_or_default())?);
        // Only the anchored layer logs this.
        let unknown_to = record.get("unknown_to").and_then(Value::as_array);
        let holds = |member: MemberId| {
            let name = self.charter.name(member);
            let lookalikes = self.lookalikes.get(member.index()).and_then(Option::as_ref);
            match (blanks.get(member.index()), position(member), unknown_to) {
                // Its values may be zeros, which stood in for a row that it had yet to send.
                (_, Some(None) | None, _) if answer.missing.iter().any(|it| it == name) => None,
                (Some(false), ..) => Some(true),
                (.., Some(unknown_to)) => Some(unknown_to.iter().all(|it| it != name)),
                (_, Some(None), _) => Some(false),
                (_, Some(Some(1..)), _) => Some(true),
                (_, Some(Some(0)), _) if lookalikes?.contains(CustomerKey::of(&answer.customer_id)) => {
                    Some(true)
                }
                // A customer whom the bank has added is on no list.
                (Some(true), Some(Some(0)), _) if position(self.charter.bank()) == Some(Some(0)) => {
                    Some(false)
                }
                _ => None,
            }
        };
        let known = |member| Some((self.charter.name(member).to_owned(), holds(member)?));
        Ok(self.charter.everyone().iter().filter_map(known).collect())
    }

    /// Fails unless the outcome is as logged.
    pub fn review(&self, record: &Record) -> anyhow::Result<Decision> {
        let (version, text) = (version_of(record), |field: &str| record.get(field).and_then(Value::as_str));
        let answer = self.auditor.recompute_logged(version, record);
        let answer: Answer =
            serde_json::from_value(answer.context("the record is not what its version gives")?)?;
        Ok(Decision {
            customer: answer.customer_id.parse()?,
            holders: self.holders(record, &answer)?,
            answer,
            version,
            application_id: text("application_id").map(String::from),
            time: text("time").unwrap_or_default().into(),
            rows: scored_rows(record, &self.charter)?,
        })
    }
}

pub fn version_of(record: &Record) -> Version {
    Version(record["version"].as_u64().unwrap_or_default())
}

impl Logged {
    fn names_a_decision(&self) -> bool {
        self.decision.is_some() || self.application_id.is_some() || self.logged.is_some()
    }

    /// The day, if no one decision in it is named.
    pub fn whole_day(&self) -> Option<Day> {
        self.day.filter(|_| !self.names_a_decision())
    }

    /// It first waits for what the gateways have answered.
    pub async fn search(&self, cluster: &Target) -> Search {
        Search {
            day: self.day,
            decision: self.decision,
            customer: self.logged,
            application_id: self.application_id.clone(),
            token: self.token.clone(),
            witnessed: witnessed_up_to_now(cluster).await,
            ..Search::default()
        }
    }

    /// It needs only the bank's store, and warns of each gap that could hide a later decision.
    pub async fn recompute(&self, cluster: &Target) -> anyhow::Result<Decision> {
        anyhow::ensure!(
            self.names_a_decision(),
            "name a decision, with --decision, --application-id or --logged"
        );
        let search = self.search(cluster).await;
        let store = cluster.store()?;
        let (records, coverage) = find(&search, &store).await?;
        let (records, refusals): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|it| it["risk"].is_number());
        // Clients choose their IDs, so the latest record under one may be a stranger's.
        let asker = |record: &Map<String, Value>| {
            format!("customer {} by token {}", record["customer_id"], record["token"])
        };
        let askers: BTreeSet<_> = records.iter().map(asker).collect();
        anyhow::ensure!(
            askers.len() <= 1,
            "that fits {} different applications, such as for {}; choose one with --logged and --token",
            askers.len(),
            Vec::from_iter(askers.into_iter().take(2)).join(", and for ")
        );
        let (record, is_in_doubt) = latest(&records);
        // Earlier days may have been deleted on purpose, and could not hold a later decision. A record can be dated ahead.
        let today = report::day_of(control::clock::unix_ms());
        let stream = record.and_then(|record| record["stream"].as_str()?.parse::<Stream>().ok());
        let is_recent = |gap: &Gap| stream.as_ref().is_none_or(|it| gap.stream.day >= it.day.min(today));
        // A forged file's rows may name any stream, so the record itself may be from one of any day.
        for gap in coverage
            .gaps
            .iter()
            .filter(|gap| matches!(gap.loss, Loss::Unchained | Loss::Unvouched) || is_recent(gap))
        {
            eprintln!("warning: the latest decision may be in a {gap}");
        }
        let record = record.context(
            "the log has no such decision, other than refusals. One takes a few seconds to arrive, and \
             `tribunal decisions --check` shows any gaps",
        )?;
        if let Some(stream) = &stream {
            warn_unless_vouched(&search, &store, stream).await?;
        }
        if is_in_doubt {
            eprintln!(
                "warning: another gateway or stream has a different decision, and only their clocks say that this \
                 one is later; `tribunal decisions` lists them all"
            );
        }
        if refusals.iter().any(|refusal| asker(refusal) == asker(record) && follows(refusal, record)) {
            eprintln!("warning: this is the latest decision, but a later request was refused");
        }

        Reviewer::of(&store, version_of(record)).await?.review(record)
    }
}

pub async fn warn_unless_vouched(search: &Search, store: &Store, stream: &Stream) -> anyhow::Result<()> {
    if !search.vouches_for(store, stream).await? {
        eprintln!(
            "warning: nothing outside the bank's store vouches for this decision, since its stream, {stream}, is \
             unsigned or unknown to the ledger; unless release 1.0 wrote it, or the ledger has been restored or is \
             away, it may be forged"
        );
    }
    Ok(())
}

pub type Record = Map<String, Value>;

/// Each as `tribunal decisions` prints it.
pub async fn find(search: &Search, store: &Store) -> anyhow::Result<(Vec<Record>, Coverage)> {
    let mut lines = Vec::new();
    let coverage = search.print(store, &mut lines).await?;
    Ok((Deserializer::from_slice(&lines).into_iter().collect::<Result<_, _>>()?, coverage))
}

/// By member.
pub fn scored_rows(record: &Record, charter: &Charter) -> anyhow::Result<BTreeMap<String, Cited>> {
    let positions: Vec<Option<u64>> = serde_json::from_value(record["positions"].clone())?;
    let banks = positions.get(charter.bank().index()).copied().flatten();
    let is_former = record.get("positions_are_cursors") == Some(&Value::Bool(true));
    let row = |position: Option<u64>| Cited {
        position,
        as_of: position.filter(|_| is_former).map(|members| FormerPositions { members, banks }),
    };
    Ok(charter.member_names().into_iter().zip(positions.into_iter().map(row)).collect())
}

/// The latest record, and whether only the gateways' clocks say that it follows one with another outcome.
fn latest(records: &[Record]) -> (Option<&Record>, bool) {
    let mut last_of_streams = BTreeMap::new();
    for record in records {
        let last = last_of_streams.entry(record["stream"].as_str()).or_insert(record);
        *last = if follows(record, last) { record } else { last };
    }
    let latest = last_of_streams.values().copied().reduce(|a, b| if follows(b, a) { b } else { a });
    let rivals = |other: &&Record| {
        let differs = |field: &str| latest.is_some_and(|latest| latest.get(field) != other.get(field));
        !differs("version") && ["action", "risk", "application", "product"].into_iter().any(differs)
    };
    (latest, last_of_streams.values().any(rivals))
}

/// A stream's own numbers and the versions never go back, so a clock is asked last.
fn follows(record: &Record, other: &Record) -> bool {
    let place = |it: &Record| {
        let sequence = it["sequence"].as_u64().filter(|_| record["stream"] == other["stream"]);
        (
            sequence,
            it["version"].as_u64(),
            it["time"].as_str().map(|time| time.trim_end_matches('Z').to_owned()),
        )
    };
    place(record) > place(other)
}

#[test]
fn a_clock_says_which_decision_is_the_latest_only_if_nothing_else_can_and_is_then_doubted() {
    let record = |stream: &str, sequence: u64, version: u64, second: u64, action: &str| -> Record {
        let time = format!("2027-01-02T00:00:{second}Z");
        let json = serde_json::json!({"stream": stream, "sequence": sequence, "version": version, "time": time, "action": action});
        serde_json::from_value(json).unwrap()
    };
    let first = record("a", 5, 1, 50, "approve");
    for (second, is_in_doubt) in [
        (record("a", 6, 1, 20, "refer"), false),
        (record("b", 0, 2, 20, "refer"), false),
        (record("b", 0, 1, 55, "approve"), false),
        (record("b", 0, 1, 55, "refer"), true),
    ] {
        assert_eq!(latest(&[first.clone(), second.clone()]), (Some(&second), is_in_doubt));
    }
}
