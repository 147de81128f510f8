//! How coordinators and gateways show the console that they are alive, and what they have seen.
//! No promise rests on it.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use charter::Role;
use cluster::{
    Node,
    delays::{self, Delay},
    ledger::{Entry, Ledger, LedgerError},
    quota::Breach,
    wire,
    work::Headcount,
};
use serde::{Deserialize, Serialize};
use tokio::time::{MissedTickBehavior, interval};

use super::keys::{HEARTBEATS, SENIORITY};
use crate::{clock, traffic::Traffic};

const BEAT: Duration = Duration::from_secs(1);
/// A node that has been dead for this long is taken to have been replaced.
const REMEMBERED: Duration = Duration::from_hours(24);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub name: String,
    pub at_unix_ms: u64,
    pub news: News,
    /// The quotas that members have lately exceeded at this node.
    pub breaches: Vec<Breach>,
    #[serde(default)]
    pub slow: Vec<Delay>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum News {
    Coordinator(Attendance),
    Gateway {
        ready: bool,
        traffic: Traffic,
        /// Why it would refuse every application, if it would.
        refusal: Option<String>,
        /// Which copies its decision log is doing without.
        log_warning: Option<String>,
        /// How many entries in its file of tokens do not work. Only its own log says why, since that may quote a token.
        #[serde(default)]
        mistaken_tokens: usize,
        /// No member is missing from all of its answers.
        #[serde(default)]
        hears_everyone: bool,
        /// The members that all of its answers lack, by name.
        #[serde(default)]
        missing: Vec<String>,
    },
}

/// The trainers that one coordinator has heard from lately.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attendance {
    /// Each one's member and address.
    pub trainers: Vec<(String, String)>,
    /// It has listened for long enough to have heard every trainer that is alive.
    pub complete: bool,
    /// By member, if it has any, as its trainers say.
    #[serde(default)]
    pub workers: BTreeMap<String, Headcount>,
}

impl Heartbeat {
    pub fn of(entry: &Entry) -> Option<Self> {
        serde_json::from_slice(&entry.value).ok()
    }

    /// By two wall clocks, so only a hint.
    pub fn age(&self) -> Duration {
        Duration::from_millis(clock::unix_ms().abs_diff(self.at_unix_ms))
    }

    pub fn is_forgotten(&self) -> bool {
        self.age() > REMEMBERED
    }

    pub fn role(&self) -> Role {
        match self.news {
            News::Coordinator(_) => Role::Coordinator,
            News::Gateway { .. } => Role::Gateway,
        }
    }
}

/// The entry stays when the node stops, so that it shows as down until it is back or forgotten.
pub async fn keep<F: Future<Output = News>>(
    node: &Node,
    ledger: &Ledger,
    mut news: impl FnMut() -> F,
) -> Infallible {
    sweep(ledger).await.ok();
    let mut beats = interval(BEAT);
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        beats.tick().await;
        let news = news().await;
        let breaches = node.identity.accounts().breaches();
        let beat = Heartbeat {
            name: node.name.clone(),
            at_unix_ms: clock::unix_ms(),
            news,
            breaches,
            slow: delays::slow(),
        };
        let key = format!("{HEARTBEATS}{}/{}", beat.role(), beat.name);
        ledger.put(&key, wire::json(&beat), &[]).await.ok();
    }
}

/// Only a node that starts can add an entry, so sweeping then keeps their number bounded.
async fn sweep(ledger: &Ledger) -> Result<(), LedgerError> {
    for entry in ledger.list(HEARTBEATS).await? {
        if Heartbeat::of(&entry).is_none_or(|beat| beat.is_forgotten()) {
            ledger.delete(&entry.key, &[(&entry.key, entry.revision)]).await?;
            let name = entry.key.rsplit('/').next().unwrap_or_default();
            ledger.delete(&format!("{SENIORITY}{name}"), &[]).await?;
        }
    }
    Ok(())
}
