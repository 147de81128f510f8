use data::DataError;
use tonic::{Code, Status};

use crate::{explain, ledger::LedgerError, store::StoreError};

/// gRPC carries an error in a header, and one that is too long breaks the call instead.
const MAX_QUOTED_CHARS: usize = 1000;

/// Why a term of a run ended early.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Setback {
    /// Another term may do better.
    #[error("{0}")]
    Passing(String),
    /// Trying again would change nothing, so the run halts.
    #[error("{0}")]
    Final(String),
}

impl Setback {
    /// For an object that this run cannot make again.
    pub fn irreplaceable(error: StoreError) -> Self {
        if error.is_lost() {
            Self::Final(format!("{error}; restore it, or train afresh"))
        } else {
            error.into()
        }
    }

    /// For data that is much worse than the served version's. The advice comes first, since the list of
    /// `changes` may be cut short.
    pub fn broken_data(member: &str, changes: &str) -> Self {
        Self::Final(format!(
            "its data looks broken beside the served version's. Mend the file or, if the change is meant, \
             run the command once with `--accept-data-change {member}`. What changed: {changes}"
        ))
    }

    #[must_use]
    pub fn blaming(self, member: &str) -> Self {
        match self {
            Self::Passing(text) => Self::Passing(format!("{member}: {}", quote(text))),
            Self::Final(text) => Self::Final(format!("{member}: {}", quote(text))),
        }
    }
}

impl From<StoreError> for Setback {
    fn from(error: StoreError) -> Self {
        Self::Passing(error.to_string())
    }
}

impl From<LedgerError> for Setback {
    fn from(error: LedgerError) -> Self {
        Self::Passing(error.to_string())
    }
}

impl From<DataError> for Setback {
    fn from(error: DataError) -> Self {
        if error.is_bad_input() { Self::Final(error.to_string()) } else { Self::Passing(error.to_string()) }
    }
}

impl From<model::WeightsError> for Setback {
    fn from(error: model::WeightsError) -> Self {
        Self::Final(error.to_string())
    }
}

impl From<Status> for Setback {
    fn from(status: Status) -> Self {
        match status.code() {
            Code::FailedPrecondition | Code::InvalidArgument | Code::OutOfRange => {
                Self::Final(explain(&status))
            }
            _ => Self::Passing(explain(&status)),
        }
    }
}

impl From<Setback> for Status {
    fn from(setback: Setback) -> Self {
        match setback {
            Setback::Passing(text) => Self::unavailable(quote(text)),
            Setback::Final(text) => Self::failed_precondition(quote(text)),
        }
    }
}

/// Words that pass between organisations, and are bound for the ledger and a terminal.
pub fn quote(text: String) -> String {
    text.chars().take(MAX_QUOTED_CHARS).map(|c| if c.is_control() { ' ' } else { c }).collect()
}
