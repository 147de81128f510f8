//! A queue that keeps a submission only while its caller waits.
//!
//! It needs no bound of its own, since each waiting call holds some of [the room for bodies](super::body).

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::Notify;

pub struct Line<T> {
    /// How many have ever joined, and those that wait, by their numbers.
    waiting: Mutex<(u64, BTreeMap<u64, T>)>,
    joined: Notify,
}

/// An item's place in the queue. Dropping it drops the item, unless that has been taken.
#[must_use]
pub struct Place<'a, T>(&'a Line<T>, u64);

impl<T> Default for Line<T> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), joined: Notify::new() }
    }
}

impl<T> Line<T> {
    pub fn join(&self, item: T) -> Place<'_, T> {
        let (count, items) = &mut *self.waiting.lock();
        *count += 1;
        items.insert(*count, item);
        self.joined.notify_one();
        Place(self, *count)
    }

    /// Waits for an item, and takes up to `most` of them, the oldest first.
    pub async fn take(&self, most: usize) -> Vec<T> {
        loop {
            let taken = {
                let (_, items) = &mut *self.waiting.lock();
                Vec::from_iter(std::iter::from_fn(|| Some(items.pop_first()?.1)).take(most))
            };
            if !taken.is_empty() {
                return taken;
            }
            self.joined.notified().await;
        }
    }
}

impl<T> Drop for Place<'_, T> {
    fn drop(&mut self) {
        // The item is dropped only after the lock is released.
        let _item = self.0.waiting.lock().1.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn what_a_caller_has_given_up_is_freed_although_nothing_is_taken() {
        let (line, items) = (Line::default(), [1, 2, 3, 4].map(Arc::new));
        let [_first, second, _third, _fourth] = items.clone().map(|it| line.join(it));
        drop(second);
        assert_eq!(Arc::strong_count(&items[1]), 1);
        assert_eq!(line.take(2).await, [1, 3].map(Arc::new));
        assert_eq!(line.take(2).await, [Arc::new(4)]);
        assert_eq!(line.take(2).now_or_never(), None);
    }
}
