//! The terms on which gateways answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::error::{CharterError, require_within};

/// No charter grants a longer lease.
pub const LONGEST_LEASE: Duration = Duration::from_secs(600);
pub const LONGEST_PRESENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServingTerms {
    /// A member is present if it has answered a ping that was sent within this long. It must be well
    /// above the round trip from the bank's gateways to each member.
    pub presence_ms: u64,
    /// How long a gateway goes on scoring without the ledger. A roll-out waits this long for a gateway
    /// that has died.
    pub lease_seconds: u64,
}

impl Default for ServingTerms {
    fn default() -> Self {
        Self { presence_ms: 250, lease_seconds: 60 }
    }
}

impl ServingTerms {
    pub fn presence(&self) -> Duration {
        Duration::from_millis(self.presence_ms)
    }

    /// How long an update may wait for a gateway that goes on answering without it.
    pub fn staleness(&self) -> Duration {
        self.lease().min(Duration::from_secs(60))
    }

    pub fn lease(&self) -> Duration {
        Duration::from_secs(self.lease_seconds)
    }

    pub(crate) fn validate(&self) -> Result<(), CharterError> {
        require_within("serving.presence_ms", self.presence_ms, 200..=LONGEST_PRESENCE.as_millis() as u64)?;
        require_within("serving.lease_seconds", self.lease_seconds, 5..=LONGEST_LEASE.as_secs())
    }
}
