use std::time::Duration;

pub const BEAT: Duration = Duration::from_millis(200);
