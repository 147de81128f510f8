//! What a load measured.

use std::{fmt, ops::AddAssign};

use client::Status;
use serde::Serialize;

use crate::DEADLINE;

/// Latency runs from when a request was due. A request with no answer counts as taking at least 5 s,
/// however early it failed.
///
/// Windows are by due time, start at every whole second, and are the whole load if that is shorter.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub sent: u64,
    /// Certified, anchored and flagged answers that came within 150 ms of when they were due.
    pub on_time: u64,
    pub by_status: ByStatus,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub worst_10s_p99_ms: f64,
    pub worst_10s_on_time_per_s: f64,
    pub worst_10s_degraded_share: f64,
    /// Requests that never left, because the gateways or the generator had no room for them in time. They
    /// count as sent, and as unanswered.
    pub shed: u64,
    /// Further attempts after an error or a 5xx.
    pub retries: u64,
    /// Further attempts beside one whose gateway had gone silent.
    pub hedges: u64,
    /// How late the generator itself sent, for want of processor time. It is part of
    /// every latency above.
    pub send_lag_p99_ms: f64,
    pub send_lag_max_ms: f64,
    /// Why the first unanswered request had no answer.
    pub first_error: Option<String>,
    pub seconds: f64,
    pub started_unix: f64,
    pub series: Vec<Second>,
}

/// The requests that were due in one second.
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub second: usize,
    pub sent: u64,
    pub on_time: u64,
    pub by_status: ByStatus,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// Every request is in exactly one of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ByStatus {
    pub certified: u64,
    pub anchored: u64,
    pub flagged: u64,
    pub degraded: u64,
    pub refused: u64,
    pub unanswered: u64,
}

impl ByStatus {
    pub fn total(&self) -> u64 {
        self.certified + self.anchored + self.flagged + self.degraded + self.refused + self.unanswered
    }

    pub fn count(&mut self, status: Option<Status>) {
        *match status {
            Some(Status::Certified) => &mut self.certified,
            Some(Status::Anchored) => &mut self.anchored,
            Some(Status::Flagged) => &mut self.flagged,
            Some(Status::Degraded) => &mut self.degraded,
            Some(Status::Refused) => &mut self.refused,
            None => &mut self.unanswered,
        } += 1;
    }
}

impl fmt::Display for ByStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { certified, anchored, flagged, degraded, refused, unanswered } = self;
        match (certified, anchored) {
            (_, 0) => write!(f, "{certified} certified, ")?,
            (0, _) => write!(f, "{anchored} anchored, ")?,
            _ => write!(f, "{certified} certified, {anchored} anchored, ")?,
        }
        write!(f, "{flagged} flagged, {degraded} degraded, ")?;
        write!(f, "{refused} refused, {unanswered} unanswered")
    }
}

impl AddAssign for ByStatus {
    fn add_assign(&mut self, other: Self) {
        self.certified += other.certified;
        self.anchored += other.anchored;
        self.flagged += other.flagged;
        self.degraded += other.degraded;
        self.refused += other.refused;
        self.unanswered += other.unanswered;
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sent, on_time, seconds, shed, retries, hedges, p50_ms, p99_ms, p999_ms, max_ms, .. } =
            self;
        let on_time_percent = 100.0 * *on_time as f64 / *sent as f64;
        writeln!(
            f,
            "sent        {sent} in {seconds:.1} s, with {shed} shed, {retries} retries and {hedges} hedges"
        )?;
        writeln!(f, "on time     {on_time} ({on_time_percent:.2}%) answered in full within {DEADLINE:?}")?;
        writeln!(f, "answers     {}", self.by_status)?;
        write!(f, "latency     p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, ")?;
        writeln!(f, "p99.9 {p999_ms:.1} ms, max {max_ms:.1} ms")?;
        write!(f, "worst 10 s  {:.0} on time a second, ", self.worst_10s_on_time_per_s)?;
        writeln!(
            f,
            "p99 {:.1} ms, {:.2}% degraded",
            self.worst_10s_p99_ms,
            100.0 * self.worst_10s_degraded_share
        )?;
        write!(f, "send lag    p99 {:.1} ms, max {:.1} ms", self.send_lag_p99_ms, self.send_lag_max_ms)?;
        self.first_error.iter().try_for_each(|error| write!(f, "\nfirst error {error}"))
    }
}
