//! How far back a client can be sure that the ledger has forgotten nothing.
//!
//! A ledger that is restored from a backup may look just as it did, but for one write that this client
//! never saw. Nothing in its contents need give it away. What a restore cannot hide is that it replaces
//! the servers' processes, and so breaks every connection to them.

use commit::Moment;

/// A stretch of time throughout which some server that answered was connected to this client.
#[derive(Default)]
pub struct Continuity {
    pub since: Moment,
    until: Moment,
}

impl Continuity {
    /// Takes in an answer to a call made at `asked`, over a connection that was made at `connected`.
    pub fn extend(&mut self, connected: Moment, asked: Moment) {
        if connected > self.until {
            self.since = connected;
        }
        self.until = self.until.max(connected).max(asked);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_spare_server_carries_it_on_only_if_it_was_connected_before_the_last_answer() {
        let (mut continuity, at) = (Continuity::default(), |seconds| Moment(Duration::from_secs(seconds)));
        let since = [(2, 1), (2, 50), (40, 60), (70, 70), (70, 900)].map(|(connected, asked)| {
            continuity.extend(at(connected), at(asked));
            continuity.since
        });
        assert_eq!(since, [2, 2, 2, 70, 70].map(at));
    }
}
