//! Refusing a raw table, unless its member has consented and does not grade.
//!
//! A run goes on with the table that it has pinned, and it is the bank that says when a run is over. So a table that is
//! stored already is refused too, or the bank could train on the raw columns for ever.

use std::sync::Arc;

use cluster::blocking;
use data::{GRADE_COLUMN, Preprocessing};
use tokio::time::{sleep, timeout};

use super::session::Session;
use crate::{error::TrainerError, timers};

pub fn is_raw(bins: &Preprocessing) -> bool {
    bins.columns().any(|column| column != GRADE_COLUMN)
}

impl Session {
    /// Call this before the table that these bins made is put to any use.
    pub async fn refuse_if_graded(&self, bins: &Preprocessing) -> Result<(), TrainerError> {
        if !self.home.consent.covers(bins.columns()) {
            return Err(TrainerError::NoConsent);
        }
        let is_graded =
            is_raw(bins) && timeout(timers::COLUMNS_TIMEOUT, self.file_is_graded()).await == Ok(true);
        if is_graded { Err(TrainerError::NowGraded) } else { Ok(()) }
    }

    /// Spares the member a reading of its whole table, if the names of its columns show that it would be refused.
    pub async fn refuse_file_without_consent(&self) -> Result<(), TrainerError> {
        let home = self.home.clone();
        let is_refused = move || {
            let Ok(file) = cluster::tables::find(&home.data, home.node.identity.name()) else { return false };
            !home.consent.covers(file.features(false).into_iter().filter(|it| !home.node.charter.bans(it)))
        };
        if !self.home.consent.raw_columns
            && timeout(timers::COLUMNS_TIMEOUT, blocking(is_refused)).await == Ok(true)
        {
            return Err(TrainerError::NoConsent);
        }
        Ok(())
    }

    /// Ends the term if the member begins to grade during it. The next term is then refused.
    pub fn end_if_graded(self: &Arc<Self>, bins: &Preprocessing) {
        if !is_raw(bins) {
            return;
        }
        let session = self.clone();
        let watch = async move {
            sleep(timers::READ_COLUMNS_EVERY).await;
            while !session.file_is_graded().await {
                sleep(timers::READ_COLUMNS_EVERY).await;
            }
            session.ended.cancel();
        };
        tokio::spawn(self.ended.clone().run_until_cancelled_owned(watch));
    }

    /// It reads only the names of the columns.
    async fn file_is_graded(&self) -> bool {
        let home = self.home.clone();
        let find = move || cluster::tables::find(&home.data, home.node.identity.name());
        blocking(move || find().is_ok_and(|file| file.features(false) == [GRADE_COLUMN])).await
    }
}
