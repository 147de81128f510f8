//! The record of every request, for checkers.

use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use charter::CustomerId;
use client::{Answer, Application, Error, Exchange, Fields, Status};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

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
    /// The application fields that the request gave.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub application: Option<Fields>,
    /// The product that the request named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub product: Option<String>,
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

    pub fn append_to(&self, lines: &mut Vec<u8>) {
        serde_json::to_writer(&mut *lines, self).expect("a line can always be written to memory");
        lines.push(b'\n');
    }
}

/// What every request of a load asks for.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Loan {
    pub fields: Option<Fields>,
    pub product: Option<String>,
}

impl Loan {
    pub fn application(&self, customer: CustomerId, explain: bool) -> Application<'_> {
        let (application, product) = (self.fields.as_ref(), self.product.as_deref());
        Application { application, product, ..Application::new(customer, explain) }
    }
}

#[derive(Clone, Copy)]
pub struct Request {
    /// Its position in the schedule.
    pub number: usize,
    pub customer: CustomerId,
    pub due: Instant,
}

/// What became of one request.
pub struct Outcome {
    pub request: Request,
    pub loan: Option<Arc<Loan>>,
    pub explain: bool,
    pub sent: Instant,
    pub received: Instant,
    pub exchange: Exchange,
}

impl Outcome {
    /// The answer's status and its JSON, or why there is no answer.
    pub(crate) fn answer(&self) -> Result<(Status, &str), Error> {
        #[derive(Deserialize)]
        struct WithStatus {
            status: Status,
        }
        let reply = self.exchange.reply.as_ref().map_err(Error::clone)?;
        let read = |text| Some((serde_json::from_str::<WithStatus>(text).ok()?.status, text));
        str::from_utf8(&reply.1).ok().and_then(read).ok_or_else(|| Error::not_an_answer(reply))
    }

    /// `requests` is how many the whole load has.
    pub fn line(&self, requests: usize, clock: Clock) -> Line {
        self.line_with(&self.answer(), requests, clock)
    }

    /// For a caller that has already read the [`Self::answer`].
    pub(crate) fn line_with(
        &self,
        answer: &Result<(Status, &str), Error>,
        requests: usize,
        clock: Clock,
    ) -> Line {
        let Self { request, exchange, .. } = self;
        Line {
            request: request.number,
            requests,
            due: clock.seconds(request.due),
            sent: clock.seconds(self.sent),
            received: clock.seconds(self.received),
            started_unix: clock.started_unix,
            customer_id: request.customer.to_string(),
            application: self.loan.as_ref().and_then(|loan| loan.fields.clone()),
            product: self.loan.as_ref().and_then(|loan| loan.product.clone()),
            explain: self.explain,
            gateway: exchange.gateway,
            http_status: exchange.reply.as_ref().ok().map(|(status, _)| status.as_u16()),
            retries: exchange.retries,
            hedges: exchange.hedges,
            error: answer.as_ref().err().map(Error::to_string),
            // In JSON a line break can only be white space, and here it would split the line.
            answer: answer
                .as_ref()
                .ok()
                .and_then(|(_, text)| RawValue::from_string(text.replace('\n', " ")).ok()),
        }
    }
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

    pub(crate) fn seconds(self, at: Instant) -> f64 {
        at.duration_since(self.started).as_secs_f64()
    }
}

pub struct History {
    path: PathBuf,
    file: File,
}

impl History {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| cannot_write(path))?;
        Ok(Self { path: path.to_owned(), file })
    }

    pub fn write(&mut self, lines: &[u8]) -> Result<()> {
        self.file.write_all(lines).with_context(|| cannot_write(&self.path))
    }
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write the history {}", path.display())
}
