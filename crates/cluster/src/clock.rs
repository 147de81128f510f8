use std::time::{Duration, SystemTime};

use commit::Moment;
use rustix::time::{ClockId, clock_gettime};

/// A lease must also run out while its machine is suspended, which `Instant` does not promise.
pub fn now() -> Moment {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    Moment(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// For people and for calendars. No promise rests on it.
pub fn unix_ms() -> u64 {
    unix_us() as u64 / 1000
}

pub fn unix_us() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
}
