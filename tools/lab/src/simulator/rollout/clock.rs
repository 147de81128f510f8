use std::time::Duration;

use commit::Moment;

/// A node's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Clock {
    pub offset: Duration,
    pub drift_ppm: i32,
}

impl Clock {
    pub fn read(&self, now: Duration) -> Moment {
        let nanos = now.as_micros() as i64 * (1_000_000 + i64::from(self.drift_ppm)) / 1_000;
        Moment(self.offset + Duration::from_nanos(nanos as u64))
    }
}
