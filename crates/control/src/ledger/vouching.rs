//! Whether the version in the ledger is the newest.
//!
//! The ledger and the bank's store may both be old backups, and nothing that is in them says so. Only a node that is
//! running can: a gateway, once the members have told it what they remember, or a leader that has had such word and has
//! been connected to the ledger ever since. So a reader watches until it sees one of those write.

use charter::Version;
use cluster::ledger::{Entry, Ledger, LedgerError};
use commit::Moment;

use super::keys::{GATEWAYS, PULSE, Pulse, gateway_status};
use crate::clock;

pub struct Watch {
    ledger: Ledger,
    /// What the last look found, and the ledger's `unbroken_since` by then.
    seen: Option<(Moment, Vec<Entry>)>,
    /// The ledger's `unbroken_since` when a node last vouched for it.
    vouched_over: Option<Moment>,
}

impl Watch {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, seen: None, vouched_over: None }
    }

    /// Returns the highest version that the gateways or the leader remember to have been served.
    pub async fn look(&mut self) -> Result<Version, LedgerError> {
        let began = clock::now();
        let (mut entries, pulse) = tokio::try_join!(self.ledger.list(GATEWAYS), self.ledger.get(PULSE))?;
        entries.extend(pulse);
        let (connection, highest) = (self.ledger.unbroken_since(), entries.iter().map(|it| word(it).0).max());
        // Another connection may lead to a restored ledger, whose entries are new only to us.
        if let Some((_, before)) = self.seen.take().filter(|(earlier, _)| *earlier == connection)
            && entries.iter().any(|entry| !before.contains(entry) && word(entry).1)
        {
            self.vouched_over = Some(connection);
        }
        self.seen = (connection <= began).then_some((connection, entries));
        Ok(highest.unwrap_or_default())
    }

    /// Whether the ledger, as far as it has been read, names the newest version, or says that it has forgotten it.
    pub fn is_vouched_for(&self) -> bool {
        self.vouched_over == Some(self.ledger.unbroken_since())
    }
}

/// The version that the writer of this entry remembers, and whether it would know of a later one.
fn word(entry: &Entry) -> (Version, bool) {
    if entry.key == PULSE {
        let pulse: Pulse = serde_json::from_slice(&entry.value).unwrap_or_default();
        return (pulse.remembered, pulse.vouches);
    }
    let gateway = gateway_status(entry);
    (gateway.floor.version, gateway.has_heard)
}
