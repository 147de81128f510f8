//! Counts requests by the second in which they were due, so memory does not grow with the rate.

use anyhow::Result;
use client::{Error, Status};
use hdrhistogram::Histogram;

use crate::{ByStatus, Clock, DEADLINE, Outcome, PATIENCE, Report, Second};

const WINDOW_S: usize = 10;
const UNITS_PER_MS: f64 = 100.0;

/// All that the tally needs of one request. Times are seconds since the load started.
pub struct Sample {
    due: f64,
    sent: f64,
    received: f64,
    status: Result<Status, Error>,
    retries: u32,
    hedges: u32,
}

impl Sample {
    pub fn of(outcome: &Outcome, status: Result<Status, Error>, clock: Clock) -> Self {
        let [due, sent, received] =
            [outcome.request.due, outcome.sent, outcome.received].map(|at| clock.seconds(at));
        let (retries, hedges) = (outcome.exchange.retries, outcome.exchange.hedges);
        Self { due, sent, received, status, retries, hedges }
    }
}

pub struct Tally {
    seconds: f64,
    by_second: Vec<Span>,
    send_lags: Durations,
    shed: u64,
    retries: u64,
    hedges: u64,
    first_error: Option<String>,
}

impl Tally {
    pub fn new(seconds: f64) -> Result<Self> {
        Ok(Self {
            seconds,
            by_second: vec![Span::sum(&[])?; seconds.ceil() as usize],
            send_lags: Durations::new()?,
            shed: 0,
            retries: 0,
            hedges: 0,
            first_error: None,
        })
    }

    pub fn add(&mut self, sample: Sample) {
        let status = sample.status.as_ref().ok().copied();
        let taken_s = sample.received - sample.due;
        let is_full = status.is_some_and(Status::is_full);
        let second = (sample.due as usize).min(self.by_second.len() - 1);
        let span = &mut self.by_second[second];
        span.by_status.count(status);
        span.on_time += u64::from(is_full && taken_s <= DEADLINE.as_secs_f64());
        span.latencies.add(if status.is_some() { taken_s } else { taken_s.max(PATIENCE.as_secs_f64()) });

        self.send_lags.add(sample.sent - sample.due);
        self.shed += u64::from(matches!(sample.status, Err(Error::Shed)));
        self.retries += u64::from(sample.retries);
        self.hedges += u64::from(sample.hedges);
        if self.first_error.is_none() {
            self.first_error = sample.status.err().map(|error| error.to_string());
        }
    }

    pub fn report(self, started_unix: f64) -> Result<Report> {
        let whole = Span::sum(&self.by_second)?;
        let mut report = Report {
            sent: whole.by_status.total(),
            on_time: whole.on_time,
            by_status: whole.by_status,
            p50_ms: whole.latencies.quantile_ms(0.5),
            p99_ms: whole.latencies.quantile_ms(0.99),
            p999_ms: whole.latencies.quantile_ms(0.999),
            max_ms: whole.latencies.quantile_ms(1.0),
            worst_10s_p99_ms: 0.0,
            worst_10s_on_time_per_s: f64::INFINITY,
            worst_10s_degraded_share: 0.0,
            shed: self.shed,
            retries: self.retries,
            hedges: self.hedges,
            send_lag_p99_ms: self.send_lags.quantile_ms(0.99),
            send_lag_max_ms: self.send_lags.quantile_ms(1.0),
            first_error: self.first_error,
            seconds: self.seconds,
            started_unix,
            series: self.by_second.iter().enumerate().map(|(second, span)| span.as_second(second)).collect(),
        };
        for (start, spans) in self.by_second.windows(WINDOW_S.min(self.by_second.len())).enumerate() {
            let Span { by_status, on_time, latencies } = Span::sum(spans)?;
            // The load may end part of the way through its last second.
            let length_s = (self.seconds - start as f64).min(WINDOW_S as f64);
            let degraded_share = by_status.degraded as f64 / by_status.total().max(1) as f64;
            report.worst_10s_p99_ms = report.worst_10s_p99_ms.max(latencies.quantile_ms(0.99));
            report.worst_10s_on_time_per_s = report.worst_10s_on_time_per_s.min(on_time as f64 / length_s);
            report.worst_10s_degraded_share = report.worst_10s_degraded_share.max(degraded_share);
        }
        Ok(report)
    }
}

/// The requests that were due in one or more seconds.
#[derive(Clone)]
struct Span {
    by_status: ByStatus,
    on_time: u64,
    latencies: Durations,
}

impl Span {
    fn sum(spans: &[Self]) -> Result<Self> {
        let mut sum = Self { by_status: ByStatus::default(), on_time: 0, latencies: Durations::new()? };
        for span in spans {
            sum.by_status += span.by_status;
            sum.on_time += span.on_time;
            sum.latencies.0.add(&span.latencies.0)?;
        }
        Ok(sum)
    }

    fn as_second(&self, second: usize) -> Second {
        Second {
            second,
            sent: self.by_status.total(),
            on_time: self.on_time,
            by_status: self.by_status,
            p50_ms: self.latencies.quantile_ms(0.5),
            p99_ms: self.latencies.quantile_ms(0.99),
            max_ms: self.latencies.quantile_ms(1.0),
        }
    }
}

/// Kept to three digits, and always rounded up.
#[derive(Clone)]
struct Durations(Histogram<u32>);

impl Durations {
    fn new() -> Result<Self> {
        Ok(Self(Histogram::new(3)?))
    }

    fn add(&mut self, seconds: f64) {
        self.0 += (seconds * 1e3 * UNITS_PER_MS).ceil() as u64;
    }

    fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / UNITS_PER_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten requests a second, each with the latency and status that `fate` gives its due time.
    fn report(seconds: f64, fate: impl Fn(f64) -> (f64, Option<Status>)) -> Report {
        let mut tally = Tally::new(seconds).unwrap();
        for due in (0..(seconds * 10.0) as u32).map(|tenth| f64::from(tenth) / 10.0) {
            let (taken_s, status) = fate(due);
            let status = status.ok_or(Error::Shed);
            tally.add(Sample { due, sent: due, received: due + taken_s, status, retries: 0, hedges: 0 });
        }
        tally.report(0.0).unwrap()
    }

    #[test]
    fn the_worst_window_slides_over_a_fault_that_fixed_windows_would_split() {
        let report = report(30.0, |due| match due {
            8.0..10.0 => (0.1, Some(Status::Degraded)),
            10.0..12.0 => (0.2, Some(Status::Certified)),
            _ => (0.149, Some(Status::Flagged)),
        });
        assert_eq!((report.sent, report.on_time, report.series.len()), (300, 260, 30));
        assert_eq!((report.worst_10s_on_time_per_s, report.worst_10s_degraded_share), (6.0, 0.2));
        assert!((200.0..200.3).contains(&report.worst_10s_p99_ms));
    }

    #[test]
    fn a_part_of_a_second_is_neither_dropped_nor_taken_for_a_whole_one() {
        for seconds in [0.5, 2.5, 12.5] {
            assert_eq!(report(seconds, |_| (0.01, Some(Status::Certified))).worst_10s_on_time_per_s, 10.0);
        }
        let bad_end = report(12.5, |due| (0.01, (due < 12.0).then_some(Status::Certified)));
        assert_eq!(bad_end.worst_10s_on_time_per_s, 90.0 / 9.5);
    }

    #[test]
    fn a_quick_failure_does_not_improve_the_percentiles() {
        let report = report(10.0, |due| (0.001, (due < 9.5).then_some(Status::Certified)));
        assert_eq!(report.by_status.unanswered, 5);
        assert!(report.p50_ms < 2.0 && report.p99_ms >= 5_000.0);
    }
}
