//! How long the ledger has gone without a restore, by the word of the nodes that have been connected to it longest.
//!
//! A coordinator waits out any lease that the ledger may have forgotten before its own connection was made. So that a
//! restart does not cost a lease, each gateway and coordinator asks the others once for each new connection. The question
//! is a random number, so whoever answers has read it during that connection. The two stretches of time overlap, and
//! together are unbroken. An answer is passed on in turn, so all the nodes may restart, one after another.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use charter::Version;
use cluster::{Node, ledger::Ledger, wire};
use commit::{Moment, rollout::Rollout};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::keys::{self, RECORD, ReadError, SENIORITY};
use crate::clock;

const REREAD: Duration = Duration::from_secs(5);
/// No lease is older than this. So a question that a dead node has left is not answered again and again.
const LONGEST_ANSWER: Duration = charter::LONGEST_LEASE.saturating_mul(2);
/// An answer is shortened by a fifteenth, in case the clocks tick at different rates.
const SLACK_PART: u32 = 15;

pub struct Seniority {
    ledger: Ledger,
    key: String,
    /// With the ledger's `unbroken_since` for which it holds.
    known: watch::Sender<Option<(Moment, Unbroken)>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unbroken {
    /// The ledger has not been restored since this moment.
    pub since: Moment,
    /// Nor since before the first version was numbered, so that a new consortium need not wait for old leases. An empty
    /// record might only be a lost one, but the members would then refuse to sign another version 1, and one that
    /// `restore-ledger` brings back is marked.
    pub is_since_founding: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Question {
    number: u64,
    unbroken_for: Duration,
    is_since_founding: bool,
}

#[derive(Default)]
struct Exchange {
    /// This node's question, and the connection for which it was put.
    asked: Option<(Moment, u64)>,
    /// What this node knew when it last answered each of the others' questions.
    answered: BTreeMap<u64, Unbroken>,
}

impl Seniority {
    pub fn new(node: &Node, ledger: Ledger) -> Self {
        Self { ledger, key: format!("{SENIORITY}{}", node.name), known: watch::Sender::default() }
    }

    /// What is known, given the ledger's `unbroken_since`.
    pub fn over(&self, connection: Moment) -> Unbroken {
        let known = self.known.borrow().filter(|&(over, _)| over == connection);
        known.map_or(Unbroken { since: connection, is_since_founding: false }, |(_, known)| known)
    }

    /// Passes [what is known](Self::over) to a roll-out, which must wait out the leases from before then.
    pub fn tell(&self, rollout: &mut Rollout, connection: Moment) {
        let known = self.over(connection);
        rollout.founded = known.is_since_founding.then_some(connection);
        rollout.vouched_since = Some(known.since);
    }

    pub async fn keep(&self) -> Infallible {
        let exchange = async {
            let mut changes = self.ledger.changes(&[SENIORITY]);
            let mut exchange = Exchange::default();
            let mut known = self.known.subscribe();
            loop {
                let has_succeeded = self.ask_and_answer(&mut exchange).await.is_ok();
                tokio::select! {
                    () = changes.wait_or_retry(has_succeeded, REREAD) => {}
                    _ = known.changed() => {}
                }
            }
        };
        tokio::join!(exchange, self.witness_founding()).0
    }

    fn learn(&self, connection: Moment, since: Moment, is_since_founding: bool) {
        let before = self.over(connection);
        let is_since_founding = is_since_founding || before.is_since_founding;
        let known = Unbroken { since: since.min(before.since), is_since_founding };
        if known != before {
            self.known.send_replace(Some((connection, known)));
        }
    }

    async fn witness_founding(&self) {
        let mut changes = self.ledger.changes(&[RECORD]);
        let mut empty_at = None;
        let first = loop {
            let (asked, read) = (clock::now(), keys::record(&self.ledger).await);
            if let Ok((record, _)) = &read {
                if let Some(first) = record.serving.kept().next() {
                    break first.version;
                }
                if record.numbered == Version(0) {
                    empty_at = Some(asked);
                }
            }
            changes.wait_or_retry(!matches!(read, Err(ReadError::Ledger(_))), REREAD).await;
        };
        let connection = self.ledger.unbroken_since();
        if first == Version(1) && Some(connection) <= empty_at {
            self.learn(connection, connection, true);
        }
    }

    async fn ask_and_answer(&self, exchange: &mut Exchange) -> anyhow::Result<()> {
        let began = clock::now();
        let entries = self.ledger.list(SENIORITY).await?;
        let connection = self.ledger.unbroken_since();
        anyhow::ensure!(connection <= began, "the listing may be from an earlier connection");
        let questions = Vec::from_iter(
            entries.iter().filter_map(|it| Some((it, wire::document::<Question>(&it.value).ok()?))),
        );
        if exchange.asked.is_none_or(|(over, _)| over != connection) {
            let number = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
            self.ledger.put(&self.key, wire::json(&Question { number, ..Question::default() }), &[]).await?;
            exchange.asked = Some((connection, number));
        }
        exchange.answered.retain(|&number, _| questions.iter().any(|(_, it)| it.number == number));
        for (entry, question) in questions {
            let known = self.over(connection);
            if exchange.asked == Some((connection, question.number)) {
                let span = question.unbroken_for - question.unbroken_for / SLACK_PART;
                self.learn(
                    connection,
                    Moment(clock::now().0.saturating_sub(span)),
                    question.is_since_founding,
                );
            } else if exchange.answered.get(&question.number) != Some(&known) {
                let answer = Question {
                    number: question.number,
                    unbroken_for: question.unbroken_for.max(began.since(known.since)).min(LONGEST_ANSWER),
                    is_since_founding: question.is_since_founding || known.is_since_founding,
                };
                if answer == question
                    || self
                        .ledger
                        .put_while(&entry.key, wire::json(&answer), &[], Some(entry))
                        .await?
                        .is_some()
                {
                    exchange.answered.insert(question.number, known);
                }
            }
        }
        Ok(())
    }
}
