//! How far back a client can be sure that the ledger has forgotten nothing.
//!
//! A ledger that is restored from a backup may look just as it did, but for one write that this client
//! never saw. Nothing in its contents need give it away. What a restore cannot hide is that it replaces
//! the servers' processes, and so breaks every connection to them. So does a restart, which is told apart only if the embedded
//! ledger says that it continues the very [`Life`] that this client knew.

use std::time::Duration;

use commit::Moment;

use super::life::Life;

/// After a longer silence, the ledger's whole machine may have run again, and then been put back to an image.
const LONGEST_RESTART: Duration = Duration::from_secs(30);

/// A stretch of time throughout which some server that answered was connected to this client.
#[derive(Default)]
pub struct Continuity {
    pub since: Moment,
    until: Moment,
    life: Option<u64>,
}

impl Continuity {
    pub fn has_begun(&self) -> bool {
        self.until != Moment::default()
    }

    /// Takes in an answer to a call made at `asked`, over a connection that was made at `connected`.
    pub fn extend(&mut self, connected: Moment, asked: Moment, life: Option<Life>) {
        let known = std::mem::replace(&mut self.life, life.map(|it| it.number));
        let is_restart = known.is_some()
            && known == life.and_then(|it| it.continues)
            && connected.since(self.until) < LONGEST_RESTART;
        if connected > self.until && !is_restart {
            self.since = connected;
        }
        self.until = self.until.max(connected).max(asked);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spare_server_carries_it_on_only_if_it_was_connected_before_the_last_answer() {
        let (mut continuity, at) = (Continuity::default(), |seconds| Moment(Duration::from_secs(seconds)));
        let since = [(2, 1), (2, 50), (40, 60), (70, 70), (70, 900)].map(|(connected, asked)| {
            continuity.extend(at(connected), at(asked), None);
            continuity.since
        });
        assert_eq!(since, [2, 2, 2, 70, 70].map(at));
    }

    #[test]
    fn a_restart_carries_it_on_only_if_it_is_prompt_and_continues_the_life_that_was_known() {
        let (mut continuity, at) = (Continuity::default(), |seconds| Moment(Duration::from_secs(seconds)));
        let lives = [
            (2, 1, Some(0)),
            (5, 2, Some(1)),
            (6, 2, Some(1)),
            (8, 4, Some(3)),
            (9, 5, None),
            (99, 6, Some(5)),
        ];
        let since = lives.map(|(connected, number, continues)| {
            continuity.extend(at(connected), at(connected), Some(Life { number, continues }));
            continuity.since
        });
        assert_eq!(since, [2, 2, 6, 8, 9, 99].map(at));
    }
}
