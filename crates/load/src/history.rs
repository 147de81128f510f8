//! The record of every request, for checkers.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    time::{Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use client::{Answer, Status, not_an_answer};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::failover::Outcome;

/// One request. Times are seconds since the load started, on a monotonic clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Line {
    /// Counts from 0 to below `requests`, so that a lost line shows.
    pub request: usize,
    pub requests: usize,
    pub due: f64,
    /// No later than the first byte of the first attempt.
    pub sent: f64,
    /// No earlier than the last byte of the answer. Without one, when the request was given up.
    pub received: f64,
    /// When the load started. Add it to the times to merge histories from one machine.
    pub started_unix: f64,
    /// Who was asked about.
    pub customer_id: String,
    /// Whether the request asked for the panels and the drivers.
    pub explain: bool,
    /// Who answered or failed, as a position in the list of URLs. Null if all that were asked kept silent.
    pub gateway: Option<usize>,
    pub http_status: Option<u16>,
    pub retries: u32,
    pub hedges: u32,
    /// The gateway's JSON, verbatim.
    pub answer: Option<Box<RawValue>>,
    /// Why there is no answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

impl Line {
    pub fn parsed_answer(&self) -> serde_json::Result<Option<Answer>> {
        self.answer.as_ref().map(|answer| serde_json::from_str(answer.get())).transpose()
    }

    pub fn new(outcome: Outcome, requests: usize, clock: Clock) -> (Self, Option<Status>) {
        let http_status = outcome.reply.as_ref().ok().map(|(status, _)| status.as_u16());
        let read = outcome
            .reply
            .and_then(|(status, body)| read_answer(&body).ok_or_else(|| not_an_answer(status, &body)));
        let error = read.as_ref().err().cloned();
        let (answer, status) = read.ok().unzip();
        let line = Self {
            request: outcome.request.number,
            requests,
            due: clock.seconds(outcome.request.due),
            sent: clock.seconds(outcome.sent),
            received: clock.seconds(outcome.received),
            started_unix: clock.started_unix,
            customer_id: outcome.request.customer.to_string(),
            explain: outcome.explain,
            gateway: outcome.gateway,
            http_status,
            retries: outcome.retries,
            hedges: outcome.hedges,
            answer,
            error,
        };
        (line, status)
    }
}

fn read_answer(body: &[u8]) -> Option<(Box<RawValue>, Status)> {
    #[derive(Deserialize)]
    struct WithStatus {
        status: Status,
    }
    let text = str::from_utf8(body).ok()?;
    let WithStatus { status } = serde_json::from_str(text).ok()?;
    // In JSON a line break can only be white space, and here it would split the line.
    Some((RawValue::from_string(text.replace('\n', " ")).ok()?, status))
}

/// The moment the load started, on both clocks.
#[derive(Clone, Copy)]
pub struct Clock {
    pub started: Instant,
    pub started_unix: f64,
}

impl Clock {
    pub fn start() -> Self {
        let read = || {
            let started = Instant::now();
            let started_unix = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
            (started.elapsed(), Self { started, started_unix })
        };
        // A thread switch between the two clocks would shift this history against others.
        std::cmp::min_by_key(read(), read(), |(gap, _)| *gap).1
    }

    fn seconds(self, at: Instant) -> f64 {
        at.duration_since(self.started).as_secs_f64()
    }
}

pub struct History {
    path: PathBuf,
    file: BufWriter<File>,
}

impl History {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| cannot_write(path))?;
        Ok(Self { path: path.to_owned(), file: BufWriter::with_capacity(1 << 16, file) })
    }

    pub fn append(&mut self, line: &Line) -> Result<()> {
        let written = serde_json::to_writer(&mut self.file, line).map_err(Into::into);
        written.and_then(|()| self.file.write_all(b"\n")).with_context(|| cannot_write(&self.path))
    }

    pub fn finish(mut self) -> Result<()> {
        self.file.flush().with_context(|| cannot_write(&self.path))
    }
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write the history {}", path.display())
}
