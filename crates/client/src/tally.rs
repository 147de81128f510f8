//! What a reply says of its customers, as far as it takes to choose among replies and among gateways.

use http::StatusCode;
use serde::Deserialize;

use crate::{Batch, Reply, Status};

#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub full: usize,
    degraded: usize,
    /// These say nothing about the gateway, since even one that lacks a member can tell that.
    unknown: usize,
    /// For any other reason.
    pub refused: usize,
}

impl Tally {
    /// It is on every call's path, so the body is not parsed. No string in it can have these quotes unescaped.
    pub fn of_single((status, body): &Reply) -> Self {
        let is_degraded = || str::from_utf8(body).is_ok_and(|it| it.contains(r#""status":"degraded""#));
        let none = Self::default();
        match status.as_u16() {
            200 if is_degraded() => Self { degraded: 1, ..none },
            200 => Self { full: 1, ..none },
            404 => Self { unknown: 1, ..none },
            429 | 503 => Self { refused: 1, ..none },
            _ => none,
        }
    }

    /// A batch comes with HTTP 200 even from a gateway that cannot score, so its answers have to tell.
    pub fn of_batch(reply @ (status, body): &Reply) -> Self {
        #[derive(Deserialize)]
        struct Summary {
            status: Status,
            reason: Option<String>,
        }
        let mut tally = Self::default();
        let Ok(Batch::<Summary> { answers }) = serde_json::from_slice(body) else {
            let is_refused =
                matches!(*status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE);
            return if is_refused { Self::of_single(reply) } else { tally };
        };
        for Summary { status, reason } in answers {
            match status {
                Status::Refused if reason.as_deref() == Some("unknown customer") => tally.unknown += 1,
                Status::Refused => tally.refused += 1,
                Status::Degraded => tally.degraded += 1,
                Status::Certified | Status::Anchored | Status::Flagged => tally.full += 1,
            }
        }
        tally
    }

    /// How many customers have an answer to act on.
    pub fn settled(self) -> usize {
        self.full + self.degraded + self.unknown
    }

    /// Nobody has a full answer, and another gateway might give one.
    pub fn falls_short(self) -> bool {
        self.full == 0 && self.degraded + self.refused > 0
    }
}
