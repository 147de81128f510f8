//! Refusing a raw table, unless its member has consented and does not grade.
//!
//! It is the bank that says when a run is over, and which version's reason codes it wants. So a table that is stored
//! already is refused too, or the bank could train on the raw columns, and ask about them, for ever.

use std::path::PathBuf;

use cluster::{blocking, config::Consent};
use data::{GRADE_COLUMN, Preprocessing};
use tokio::time::timeout;

use crate::{error::TrainerError, timers};

pub fn is_raw(bins: &Preprocessing) -> bool {
    bins.columns().any(|column| column != GRADE_COLUMN)
}

#[derive(Clone)]
pub struct RawColumns {
    pub consent: Consent,
    /// The folder of the member's table.
    pub data: PathBuf,
    pub member: String,
}

impl RawColumns {
    /// Fails unless the table that these bins made may be put to use for the bank.
    pub async fn allow(&self, bins: &Preprocessing) -> Result<(), TrainerError> {
        if !self.consent.covers(bins.columns()) {
            return Err(TrainerError::NoConsent);
        }
        let is_graded =
            is_raw(bins) && timeout(timers::COLUMNS_TIMEOUT, self.file_is_graded()).await == Ok(true);
        if is_graded { Err(TrainerError::NowGraded) } else { Ok(()) }
    }

    /// It reads only the names of the columns.
    pub async fn file_is_graded(&self) -> bool {
        let Self { data, member, .. } = self.clone();
        let find = move || cluster::tables::find(&data, &member);
        blocking(move || find().is_ok_and(|file| file.features(false) == [GRADE_COLUMN])).await
    }
}
