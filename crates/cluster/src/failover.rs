use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Interchangeable servers. Callers in the same lane use the same one until it fails, and then the next.
pub struct FailoverList<T> {
    servers: Vec<T>,
    /// The current server of each lane. There are as many lanes as servers, and each starts at its own.
    lanes: Vec<AtomicUsize>,
}

/// One attempt to have a call answered by one server.
pub struct Attempt<'a, T> {
    pub server: &'a T,
    lane: &'a AtomicUsize,
    /// Where the lane was when the call began.
    first: usize,
    index: usize,
    next: usize,
    answered: bool,
}

impl<T> FailoverList<T> {
    /// `None` if there are no servers.
    pub fn new(servers: Vec<T>) -> Option<Self> {
        let lanes = (0..servers.len()).map(AtomicUsize::new).collect();
        (!servers.is_empty()).then_some(Self { servers, lanes })
    }

    pub fn all(&self) -> &[T] {
        &self.servers
    }

    pub fn current(&self, lane: usize) -> &T {
        &self.servers[self.lanes[lane % self.lanes.len()].load(Relaxed)]
    }

    /// Each server once, beginning with the lane's current one. Any number names a lane.
    pub fn attempts(&self, lane: usize) -> impl Iterator<Item = Attempt<'_, T>> {
        let count = self.servers.len();
        let lane = &self.lanes[lane % count];
        let first = lane.load(Relaxed);
        (first..first + count).map(move |index| {
            let (index, next) = (index % count, (index + 1) % count);
            Attempt { server: &self.servers[index], lane, first, index, next, answered: false }
        })
    }
}

impl<T> Attempt<'_, T> {
    /// If this server outran earlier ones, the lane skips them all.
    pub fn answered(mut self) {
        let _ = self.lane.compare_exchange(self.first, self.index, Relaxed, Relaxed);
        self.answered = true;
    }
}

/// An attempt that was abandoned counts as failed. Otherwise a caller with a shorter deadline than
/// ours would go back to a silent server for ever.
impl<T> Drop for Attempt<'_, T> {
    fn drop(&mut self) {
        if !self.answered {
            // Of many calls that fail together, only the first moves the lane on.
            let _ = self.lane.compare_exchange(self.index, self.next, Relaxed, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_fail_together_move_on_by_one_server() {
        let list = FailoverList::new(vec!['a', 'b', 'c']).unwrap();
        let attempt = || list.attempts(0).next().unwrap();
        attempt().answered();
        drop([attempt(), attempt(), attempt()]);
        assert_eq!(list.attempts(0).map(|attempt| *attempt.server).collect::<String>(), "bca");
    }
}
