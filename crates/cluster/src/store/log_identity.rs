//! Which log of updates a member's store holds.
//!
//! A member that is admitted on an empty store begins a new log, and its table then has all that any former log of its own
//! had. Such a log is known by the first version that can have used it, and a founder's by 0. The bank's record has that
//! number, and the member files it before it signs. So a store that has signed an earlier version holds a former log.

use charter::Version;

use super::{Store, StoreError};
use crate::folders::{LOG_IDENTITY, SIGNED};

/// What some of a store's names show of its log.
#[derive(Clone, Copy)]
pub struct LogIdentity {
    /// The number that has been filed.
    pub filed: Version,
    pub first_signed: Option<Version>,
}

impl LogIdentity {
    pub fn among<'a>(names: impl IntoIterator<Item = &'a String>) -> Self {
        let (mut filed, mut signed) = (Vec::new(), Vec::new());
        for (folder, leaf) in names.into_iter().filter_map(|name| name.split_once('/')) {
            let number = leaf.split('-').next().and_then(|it| it.parse().ok()).map(Version);
            match folder {
                LOG_IDENTITY => filed.extend(number),
                // The trainer's notes of its signatures show nothing, since its disk copies them into any new store.
                SIGNED => signed.extend(number),
                _ => {}
            }
        }
        Self { filed: filed.into_iter().max().unwrap_or_default(), first_signed: signed.into_iter().min() }
    }

    /// Whether the store holds a log that this one has replaced.
    pub fn is_before(self, log: Version) -> bool {
        self.first_signed.is_some_and(|first| first < log)
    }

    /// Whether the two have different logs. One that has signed nothing has none yet.
    pub fn differs_from(self, other: Self) -> bool {
        self.is_before(other.filed) || other.is_before(self.filed)
    }
}

impl Store {
    pub async fn log_identity(&self) -> Result<LogIdentity, StoreError> {
        let (filed, signed) = tokio::try_join!(self.list(LOG_IDENTITY), self.list(SIGNED))?;
        Ok(LogIdentity::among(filed.iter().chain(&signed)))
    }

    pub async fn file_log_identity(&self, log: Version) -> Result<(), StoreError> {
        match log {
            Version(0) => Ok(()),
            log => self.put(&format!("{LOG_IDENTITY}/{log}"), bytes::Bytes::new()).await,
        }
    }
}
