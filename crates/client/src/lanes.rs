//! Which of a gateway's connections takes the next request.
//!
//! Over HTTP/2 a connection takes a *run* of requests, so that neighbours share its packets. The next run goes to the
//! connection with the fewest under way, and equals take turns. Each connection belongs to one of the gateway's
//! threads, so all of those get their part, and one that has lost its core is passed over until it has caught up.
//!
//! Over HTTP/1.1 the oldest idle connection is taken, which keeps requests on few after a burst has opened many.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

pub struct Lanes<L> {
    /// The connections that have an idle lane, by the order in which they were opened.
    connections: BTreeMap<u64, Connection<L>>,
    opened: u64,
    /// The connection that has the present run, and how many more requests that takes.
    run: (u64, usize),
}

struct Connection<L> {
    idle: Vec<L>,
    label: Arc<Label>,
}

/// Identifies a connection. Each lane that is taken holds a reference, so their count is the requests under way.
struct Label {
    number: u64,
    lanes: usize,
}

pub struct Taken<L> {
    pub lane: L,
    label: Arc<Label>,
}

impl<L> Lanes<L> {
    pub fn new() -> Self {
        Self { connections: BTreeMap::new(), opened: 0, run: (0, 0) }
    }

    /// Adds a new connection. Returns one of its lanes, and leaves any others idle.
    pub fn add_connection(&mut self, mut idle: Vec<L>) -> Taken<L> {
        self.opened += 1;
        let label = Arc::new(Label { number: self.opened, lanes: idle.len() });
        let taken = Taken { lane: idle.pop().expect("a connection has a lane"), label: label.clone() };
        if !idle.is_empty() {
            self.connections.insert(label.number, Connection { idle, label });
        }
        taken
    }

    pub fn take(&mut self) -> Option<Taken<L>> {
        if self.run.1 == 0 || !self.connections.contains_key(&self.run.0) {
            let Label { number, lanes } = *self.choose()?.label;
            self.run = (number, lanes);
        }
        self.run.1 -= 1;
        self.take_from(self.run.0)
    }

    pub fn give_back(&mut self, Taken { lane, label }: Taken<L>) {
        let connection = self.connections.entry(label.number);
        connection.or_insert_with(|| Connection { idle: Vec::new(), label }).idle.push(lane);
    }

    pub fn drop_newest(&mut self) {
        if let Some(&newest) = self.connections.keys().next_back() {
            self.take_from(newest);
        }
    }

    /// Drops the idle lanes that are not to be kept.
    pub fn retain(&mut self, mut keeps: impl FnMut(&mut L) -> bool) {
        self.connections.retain(|_, connection| {
            connection.idle.retain_mut(&mut keeps);
            !connection.idle.is_empty()
        });
    }

    fn choose(&self) -> Option<&Connection<L>> {
        let oldest = self.connections.values().next()?;
        if oldest.label.lanes == 1 {
            return Some(oldest);
        }
        let later = self.connections.range((Bound::Excluded(self.run.0), Bound::Unbounded));
        let in_turn = later.chain(self.connections.range(..=self.run.0)).map(|(_, connection)| connection);
        in_turn.min_by_key(|connection| Arc::strong_count(&connection.label))
    }

    fn take_from(&mut self, number: u64) -> Option<Taken<L>> {
        let connection = self.connections.get_mut(&number)?;
        let taken = Taken { lane: connection.idle.pop()?, label: connection.label.clone() };
        if connection.idle.is_empty() {
            self.connections.remove(&number);
        }
        Some(taken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each lane is its connection's letter.
    fn open(connections: &str, each: usize) -> Lanes<char> {
        let mut lanes = Lanes::new();
        for name in connections.chars() {
            let first = lanes.add_connection(vec![name; each]);
            lanes.give_back(first);
        }
        lanes
    }

    /// Sends so many requests, and returns where they went. Those to the `stalled` connection stay under way.
    fn send(
        lanes: &mut Lanes<char>,
        count: usize,
        stalled: char,
        under_way: &mut Vec<Taken<char>>,
    ) -> String {
        let send_one = |_| {
            let taken = lanes.take().unwrap();
            let name = taken.lane;
            if name == stalled {
                under_way.push(taken)
            } else {
                lanes.give_back(taken)
            }
            name
        };
        (0..count).map(send_one).collect()
    }

    #[test]
    fn connections_that_keep_up_take_runs_in_turn() {
        assert_eq!(send(&mut open("abc", 2), 8, '-', &mut Vec::new()), "aabbccaa");
    }

    #[test]
    fn a_connection_that_is_behind_is_passed_over_until_it_has_caught_up() {
        let (mut lanes, mut under_way) = (open("abc", 2), Vec::new());
        assert_eq!(send(&mut lanes, 4, 'b', &mut under_way), "aabb");
        lanes.give_back(under_way.remove(0));
        assert_eq!(send(&mut lanes, 8, 'b', &mut under_way), "ccaaccaa");
        lanes.give_back(under_way.remove(0));
        assert_eq!(send(&mut lanes, 2, '-', &mut under_way), "bb");
    }

    #[test]
    fn a_request_that_was_given_up_does_not_cost_its_connection_its_turn() {
        let mut lanes = open("ab", 2);
        drop(lanes.take());
        assert_eq!(send(&mut lanes, 5, '-', &mut Vec::new()), "abbaa");
    }

    #[test]
    fn every_idle_lane_can_be_taken() {
        let mut lanes = open("abc", 3);
        let taken = Vec::from_iter(std::iter::from_fn(|| lanes.take()));
        assert_eq!(taken.len(), 9);
    }

    #[test]
    fn requests_stay_on_the_oldest_connections_if_each_takes_only_one() {
        assert_eq!(send(&mut open("abc", 1), 4, 'a', &mut Vec::new()), "abbb");
    }
}
