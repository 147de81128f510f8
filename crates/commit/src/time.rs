use std::{ops::Add, time::Duration};

/// A reading of one node's monotonic clock. Readings from different nodes are never compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub Duration);

impl Moment {
    pub fn since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self(self.0 + later)
    }
}

/// How long a value has been seen not to change. This is how one node times another's silence
/// without trusting its clock.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct UnchangedTimer<T>(Option<(T, Moment)>);

impl<T> Default for UnchangedTimer<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: PartialEq> UnchangedTimer<T> {
    /// `now` must be read after `value` was, so that the result never overstates.
    pub fn observe(&mut self, value: T, now: Moment) -> Duration {
        match &self.0 {
            Some((seen, since)) if *seen == value => now.since(*since),
            _ => {
                self.0 = Some((value, now));
                Duration::ZERO
            }
        }
    }
}
