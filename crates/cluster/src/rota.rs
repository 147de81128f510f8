use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Interchangeable servers. Callers in the same lane use the same one until it fails, and then the next.
pub struct Rota<T> {
    servers: Vec<T>,
    /// The current server of each lane. There are as many lanes as servers, and each starts at its own.
    lanes: Vec<AtomicUsize>,
}

/// One server's turn to answer a call.
pub struct Turn<'a, T> {
    pub server: &'a T,
    lane: &'a AtomicUsize,
    /// Where the lane was when the call began.
    first: usize,
    index: usize,
    next: usize,
    answered: bool,
}

impl<T> Rota<T> {
    /// `None` if there are no servers.
    pub fn new(servers: Vec<T>) -> Option<Self> {
        let lanes = (0..servers.len()).map(AtomicUsize::new).collect();
        (!servers.is_empty()).then_some(Self { servers, lanes })
    }

    pub fn all(&self) -> &[T] {
        &self.servers
    }

    /// Each server once, beginning with the lane's current one. Any number names a lane.
    pub fn turns(&self, lane: usize) -> impl Iterator<Item = Turn<'_, T>> {
        let count = self.servers.len();
        let lane = &self.lanes[lane % count];
        let first = lane.load(Relaxed);
        (first..first + count).map(move |index| {
            let (index, next) = (index % count, (index + 1) % count);
            Turn { server: &self.servers[index], lane, first, index, next, answered: false }
        })
    }
}

impl<T> Turn<'_, T> {
    /// If this server outran earlier ones, the lane skips them all.
    pub fn answered(mut self) {
        let _ = self.lane.compare_exchange(self.first, self.index, Relaxed, Relaxed);
        self.answered = true;
    }
}

/// A turn that was abandoned counts as failed. Otherwise a caller with a shorter deadline than
/// ours would go back to a silent server for ever.
impl<T> Drop for Turn<'_, T> {
    fn drop(&mut self) {
        if !self.answered {
            // Of many calls that fail together, only the first moves the rota on.
            let _ = self.lane.compare_exchange(self.index, self.next, Relaxed, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_fail_together_move_on_by_one_server() {
        let rota = Rota::new(vec!['a', 'b', 'c']).unwrap();
        let turn = || rota.turns(0).next().unwrap();
        turn().answered();
        drop([turn(), turn(), turn()]);
        assert_eq!(rota.turns(0).map(|turn| *turn.server).collect::<String>(), "bca");
    }
}
