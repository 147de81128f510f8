//! Moves some nodes' date by whole days, so that a test need not wait for midnight.

use std::fs;

use crate::support::{Consortium, text};

/// The date is ahead by as many days as the link that `DAYS` names says.
const MOVABLE_CLOCK: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    char days[16] = {0};
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME && readlink(getenv("DAYS"), days, 15) > 0) now->tv_sec += atol(days) * 86400;
    return failed;
}
"#;

impl Consortium {
    /// Restarts the nodes that have `part` in their names.
    pub async fn restart_with_a_movable_clock(&mut self, part: &str) {
        let preload = self.preload("clock", MOVABLE_CLOCK);
        let days = format!("DAYS={}", text(&self.cluster.dir.join("days")));
        self.kill(part).await;
        self.run_under(part, &["env", &preload, &days]);
        self.start(part);
    }

    pub fn go_to_day(&self, day: i64) {
        let [next, days] = ["next", "days"].map(|name| self.cluster.dir.join(name));
        std::os::unix::fs::symlink(day.to_string(), &next).unwrap();
        fs::rename(next, days).unwrap();
    }
}
