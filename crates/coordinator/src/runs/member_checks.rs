//! What the bank can notice about a member's data from what it has received. The member cannot report
//! these things itself, because nothing that it says of its file may depend on the roster.

use std::collections::HashMap;

use charter::{MemberId, RunId};
use cluster::{folders, store::unless_lost, wire};
use data::{CustomerList, DataError, Fall};
use model::alerts::Records;

use super::attempt::Attempt;
use crate::error::RunError;

/// A roster's first rows are a fair sample of it.
const MAX_EXAMINED_ROWS: usize = 65_536;

/// If chance should have given a member this many customers of some kind, it never gives none.
const MIN_EXPECTED: usize = 20;

/// Which of a member's tables a count is of. Each has a roster of its own.
#[derive(Clone, Copy)]
pub enum Table {
    Current,
    History,
}

impl Table {
    /// Where the bank's store has how many of a run's rows a member had a record of, and how many there were.
    fn counts_of(self, run: RunId, member: &str) -> String {
        let kind = match self {
            Self::Current => "coverage",
            Self::History => "history-coverage",
        };
        format!("{}/{member}", folders::sealed(run, kind))
    }
}

fn share((part, whole): (u64, u64)) -> f64 {
    part.min(whole) as f64 / whole.max(1) as f64
}

/// Whether the share of the loans that `found` a row is under half of the member's share of `today`'s customers.
fn are_too_few(found: (u64, u64), today: (u64, u64)) -> bool {
    2.0 * share(found) < share(today)
}

impl Attempt<'_> {
    /// Files how many of the roster's customers a member has a record of, and compares that with the served
    /// version's. Returns any warning, or halts the run on a collapse that it does not accept. This finds IDs that no longer
    /// match. Lost rows are for the member to judge, so it only warns if the member says that its file `has_shrunk`.
    pub async fn check_coverage(
        &self,
        member: MemberId,
        table: Table,
        (records, roster): (u64, u64),
        has_shrunk: bool,
    ) -> Result<Option<String>, RunError> {
        let (hub, records) = (&self.leader.hub, records.min(roster));
        let (store, name) = (hub.store(), hub.charter().name(member));
        let subject = match table {
            Table::Current => "it",
            Table::History => "its history",
        };
        let file = |run| table.counts_of(run, name);
        let (own, served) = (file(self.run), self.served_run_of(member).map(file));
        // It retries by itself, so that the bank's own trouble is not put down to the member.
        let before = self.leader.with_store(|| async {
            store.put(&own, wire::json(&(records, roster))).await?;
            let Some(served) = &served else { return Ok(Ok(None)) };
            match store.read_json(served).await {
                Err(error) if !error.is_lost() => Err(error),
                read => Ok(read),
            }
        });
        let is_accepted = self.pinned(|run| run.accepted_changes.contains(member));
        let before: Option<(u64, u64)> = super::label_checks::baseline(before.await, name, is_accepted)?;
        if records == 0 && !is_accepted {
            return Err(RunError::NoRecords(subject));
        }
        // The served version may have had no history.
        if let (Table::Current, Some(_), None) = (table, &served, before) {
            return Ok(Some(
                "its share of the roster was not checked, as the bank's store has lost the last count".into(),
            ));
        }
        let Some((before, fall)) = before.and_then(|it| Some((it.0, Fall::of_part(it, (records, roster))?)))
        else {
            return Ok(None);
        };
        let changes =
            format!("{subject} has data on {records} of the roster's customers, down from {before}");
        if fall == Fall::Collapse && !is_accepted && !has_shrunk {
            let changes =
                format!("{changes} (if it writes its IDs otherwise now, give its table an `id_form`)");
            return Err(DataError::Collapsed { member: name.into(), changes }.into());
        }
        Ok(Some(changes))
    }

    /// Halts the run if far fewer loans have `found` a row in a member's dated history than customers have one `today`,
    /// unless that is accepted now, or was so in the served version. It then only warns. Each count comes with its whole.
    pub async fn check_loans_found(
        &self,
        member: MemberId,
        found: (u64, u64),
        today: (u64, u64),
    ) -> Result<Option<String>, RunError> {
        let (store, name) = (self.leader.hub.store(), self.charter().name(member));
        if !are_too_few(found, today) {
            return Ok(None);
        }
        let served = self.served_run_of(member);
        let counts = async |table: Table| {
            let Some(run) = served else { return Ok(None) };
            unless_lost(store.read_json::<(u64, u64)>(&table.counts_of(run, name)).await).map(Option::flatten)
        };
        let before = self
            .leader
            .with_store(|| async { Ok((counts(Table::History).await?, counts(Table::Current).await?)) });
        let was_accepted = matches!(before.await, (Some(found), Some(today)) if are_too_few(found, today));
        let [of_loans, of_customers] = [found, today].map(|it| 100.0 * share(it));
        let findings = format!(
            "only {of_loans:.1}% of the loans find a row in its history, although it has {of_customers:.1}% of today's \
             customers"
        );
        if was_accepted || self.pinned(|run| run.accepted_changes.contains(member)) {
            return Ok(Some(findings));
        }
        let findings = format!(
            "{findings} (export its rows from before the first loan on; if they are only changes, describe them with `valid`)"
        );
        Err(DataError::Suspect { member: name.into(), findings }.into())
    }
}

/// Says so if a member has sealed one set of values for all but 1% of the customers that it has a record of.
pub fn sameness(embeddings: &[u8], width: usize, records: &Records) -> Option<&'static str> {
    let held = embeddings.chunks_exact(width).enumerate().filter(|&(row, _)| records.holds(row));
    let mut counts = HashMap::<_, usize>::new();
    held.take(MAX_EXAMINED_ROWS).for_each(|(_, values)| *counts.entry(values).or_default() += 1);
    (100 * counts.values().max()? >= 99 * counts.values().sum::<usize>()).then_some(
        "it sends the same values for everyone, or nearly, so the model learns nothing from it. \
         Its data may be constant or unrelated to default, or the labels may be too few or too noisy",
    )
}

/// Says so if a member holds nobody whose ID is of some kind, as when its export has dropped leading zeros. Its share
/// of the roster alone would look like that of a member with fewer customers.
pub fn unmatched_kind(customers: &CustomerList, records: &Records) -> Option<String> {
    let examined = Vec::from_iter(customers.iter().take(MAX_EXAMINED_ROWS));
    let longest = examined.iter().map(|id| id.as_str().len()).max()?;
    type Test<'a> = &'a dyn Fn(&str) -> bool;
    let kinds: [(_, Test); 5] = [
        ("begins with a zero", &|id| id.starts_with('0')),
        ("has a capital letter", &|id| id.contains(char::is_uppercase)),
        ("has a small letter", &|id| id.contains(char::is_lowercase)),
        ("has a space or punctuation", &|id| !id.chars().all(char::is_alphanumeric)),
        ("is shorter than the longest", &|id| id.len() < longest),
    ];
    kinds.into_iter().find_map(|(kind, is_of_kind)| {
        let mut counts = [[0; 2]; 2];
        for (row, id) in examined.iter().enumerate() {
            counts[usize::from(is_of_kind(id.as_str()))][usize::from(records.holds(row))] += 1;
        }
        let [[others_lacking, others_held], [lacking, held]] = counts;
        let expected = lacking * others_held / usize::max(others_lacking + others_held, 1);
        (held == 0 && expected >= MIN_EXPECTED).then(|| {
            format!(
                "it has no record of anyone whose ID {kind}, who are {:.1}% of the roster. If it writes those IDs \
                 otherwise, give its table an `id_form`",
                100.0 * lacking as f64 / examined.len() as f64
            )
        })
    })
}
