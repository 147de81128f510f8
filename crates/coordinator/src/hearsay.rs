//! What the members' trainers say as they enlist: the last run that each has begun, and the time. A restore can take
//! the bank's runs back, and its clock can jump. Only the second highest of each is believed, so that one liar changes nothing.

use std::{collections::BTreeMap, time::Duration};

use charter::{MemberId, RunId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// Every trainer that is up enlists within this time.
const ROLL_CALL: Duration = Duration::from_millis(3500);
const POLL: Duration = Duration::from_millis(20);

pub struct Hearsay {
    members: usize,
    opened: Instant,
    said: Mutex<BTreeMap<MemberId, Said>>,
}

struct Said {
    last_run: RunId,
    unix_ms: u64,
    heard: Instant,
}

impl Hearsay {
    pub fn new(members: usize) -> Self {
        Self { members, opened: Instant::now(), said: Mutex::default() }
    }

    pub fn note(&self, member: MemberId, last_run: RunId, unix_ms: u64) {
        let mut said = self.said.lock();
        // A standby trainer may have begun no run.
        let last_run = said.get(&member).map_or(last_run, |earlier| earlier.last_run.max(last_run));
        said.insert(member, Said { last_run, unix_ms, heard: Instant::now() });
    }

    /// A coordinator that has just started first gives the trainers the time to be heard.
    pub async fn last_run(&self) -> RunId {
        while self.said.lock().len() < self.members && self.opened.elapsed() < ROLL_CALL {
            sleep(POLL).await;
        }
        self.second_highest(|said| said.last_run).unwrap_or_default()
    }

    /// There is none until two members have been heard.
    pub fn unix_ms(&self) -> Option<u64> {
        self.second_highest(|said| said.unix_ms.saturating_add(said.heard.elapsed().as_millis() as u64))
    }

    fn second_highest<T: Ord>(&self, of: impl Fn(&Said) -> T) -> Option<T> {
        let mut values = Vec::from_iter(self.said.lock().values().map(of));
        values.sort_unstable();
        values.into_iter().nth_back(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_liar_can_neither_raise_nor_lower_what_is_believed() {
        for lie in [0, u64::MAX] {
            let hearsay = Hearsay::new(3);
            hearsay.note(MemberId(0), RunId(lie), lie);
            assert_eq!(hearsay.unix_ms(), None);
            for (member, run) in [(1, 7), (2, 7), (2, 0)] {
                hearsay.note(MemberId(member), RunId(run), 1000);
            }
            assert_eq!((hearsay.last_run().await, hearsay.unix_ms()), (RunId(7), Some(1000)));
        }
    }
}
