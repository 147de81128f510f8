use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Interchangeable servers. Every caller uses the same one until it fails, and then the next.
pub struct Rota<T> {
    servers: Vec<T>,
    current: AtomicUsize,
}

/// One server's turn to answer a call.
pub struct Turn<'a, T> {
    pub server: &'a T,
    rota: &'a Rota<T>,
    index: usize,
    answered: bool,
}

impl<T> Rota<T> {
    /// `None` if there are no servers.
    pub fn new(servers: Vec<T>) -> Option<Self> {
        (!servers.is_empty()).then_some(Self { servers, current: AtomicUsize::new(0) })
    }

    /// Each server once, beginning with the current one.
    pub fn turns(&self) -> impl Iterator<Item = Turn<'_, T>> {
        let first = self.current.load(Relaxed);
        (first..first + self.servers.len()).map(|index| {
            let index = index % self.servers.len();
            Turn { server: &self.servers[index], rota: self, index, answered: false }
        })
    }
}

impl<T> Turn<'_, T> {
    pub fn answered(mut self) {
        self.answered = true;
    }
}

/// A turn that was abandoned counts as failed. Otherwise a caller with a shorter deadline than
/// ours would go back to a silent server for ever.
impl<T> Drop for Turn<'_, T> {
    fn drop(&mut self) {
        if !self.answered {
            // Of many calls that fail together, only the first moves the rota on.
            let next = (self.index + 1) % self.rota.servers.len();
            let _ = self.rota.current.compare_exchange(self.index, next, Relaxed, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_fail_together_move_on_by_one_server() {
        let rota = Rota::new(vec!['a', 'b', 'c']).unwrap();
        let turn = || rota.turns().next().unwrap();
        turn().answered();
        drop([turn(), turn(), turn()]);
        assert_eq!(rota.turns().map(|turn| *turn.server).collect::<String>(), "bca");
    }
}
