//! Why a call has no answer. A refusal is an answer, and so is not among these.

use std::{fmt::Display, time::Duration};

use bytes::Bytes;
use http::StatusCode;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The URLs, the token, the certificate authority or the options cannot be used.
    #[error("{0}")]
    Setup(String),
    /// The call was never sent, so no gateway has decided or logged it.
    #[error("shed: the gateways had no room for the request in time")]
    Shed,
    /// A gateway may still decide and log the application.
    #[error("no answer within {0:?}")]
    Deadline(Duration),
    #[error("gateway {url} did not answer within {waited:?}")]
    Silent { url: String, waited: Duration },
    #[error("gateway {url}: {cause}")]
    Connection { url: String, cause: String },
    /// For example, the token is wrong.
    #[error("the gateway sent HTTP {status} and no answer: {body}")]
    NotAnAnswer { status: StatusCode, body: String },
    #[error("{answered} answers came for {asked} customers")]
    WrongCount { asked: usize, answered: usize },
}

impl Error {
    pub(crate) fn setup(problem: impl Display) -> Self {
        Self::Setup(format!("{problem:#}"))
    }

    pub fn not_an_answer((status, body): &(StatusCode, Bytes)) -> Self {
        const QUOTED_BYTES: usize = 200;
        let body = String::from_utf8_lossy(&body[..body.len().min(QUOTED_BYTES)]).into();
        Self::NotAnAnswer { status: *status, body }
    }
}
