use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Interchangeable servers. Callers use the same one until it fails, and then the one that has failed least since its
/// last answer. So a server that is gone is not tried again each time that another is slow.
pub struct FailoverList<T> {
    servers: Vec<T>,
    current: AtomicUsize,
    /// For each server, how many attempts have failed in a row.
    failures: Vec<AtomicUsize>,
}

/// One attempt to have a call answered by one server.
pub struct Attempt<'a, T> {
    pub server: &'a T,
    list: &'a FailoverList<T>,
    /// The current server when the call began.
    first: usize,
    index: usize,
    answered: bool,
}

impl<T> FailoverList<T> {
    /// `None` if there are no servers.
    pub fn new(servers: Vec<T>) -> Option<Self> {
        let failures = servers.iter().map(|_| AtomicUsize::new(0)).collect();
        (!servers.is_empty()).then_some(Self { servers, current: AtomicUsize::new(0), failures })
    }

    pub fn all(&self) -> &[T] {
        &self.servers
    }

    pub fn current(&self) -> &T {
        &self.servers[self.current.load(Relaxed)]
    }

    /// Each server once, beginning with the current one.
    pub fn attempts(&self) -> impl Iterator<Item = Attempt<'_, T>> {
        let first = self.current.load(Relaxed);
        let attempt =
            move |index| Attempt { server: &self.servers[index], list: self, first, index, answered: false };
        [first].into_iter().chain(self.others(first)).map(attempt)
    }

    /// The most hopeful first, and equals in their order from `index` on.
    fn others(&self, index: usize) -> Vec<usize> {
        let count = self.servers.len();
        let mut others = Vec::from_iter((1..count).map(|step| (index + step) % count));
        others.sort_by_cached_key(|&other| self.failures[other].load(Relaxed));
        others
    }
}

impl<T> Attempt<'_, T> {
    /// If this server outran earlier ones, later calls skip them all.
    pub fn answered(mut self) {
        let _ = self.list.current.compare_exchange(self.first, self.index, Relaxed, Relaxed);
        self.list.failures[self.index].store(0, Relaxed);
        self.answered = true;
    }
}

/// An attempt that was abandoned counts as failed. Otherwise a caller with a shorter deadline than
/// ours would go back to a silent server for ever.
impl<T> Drop for Attempt<'_, T> {
    fn drop(&mut self) {
        if !self.answered {
            self.list.failures[self.index].fetch_add(1, Relaxed);
            let next = self.list.others(self.index).first().copied().unwrap_or(self.index);
            // Of many calls that fail together, only the first moves on.
            let _ = self.list.current.compare_exchange(self.index, next, Relaxed, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_fail_together_move_on_by_one_server() {
        let list = FailoverList::new(vec!['a', 'b', 'c']).unwrap();
        let attempt = || list.attempts().next().unwrap();
        attempt().answered();
        drop([attempt(), attempt(), attempt()]);
        assert_eq!(list.attempts().map(|attempt| *attempt.server).collect::<String>(), "bca");
    }

    #[test]
    fn servers_that_are_slow_now_and_then_send_nobody_back_to_one_that_is_gone() {
        let list = FailoverList::new(vec!['a', 'b', 'c']).unwrap();
        let (attempt, mut asked) = (|| list.attempts().next().unwrap(), String::new());
        drop([attempt(), attempt()]);
        for _ in 0..4 {
            attempt().answered();
            asked.push(*attempt().server);
        }
        assert_eq!(asked, "bcbc");
    }
}
