//! Holding a run to what its member allows of its [raw columns](crate::raw_columns).

use std::{convert::Infallible, sync::Arc};

use charter::Manifest;
use cluster::blocking;
use data::Preprocessing;
use tokio::time::{sleep, timeout};

use super::{Home, session::Session};
use crate::{
    consent_note::ConsentNote,
    error::TrainerError,
    raw_columns::{RawColumns, is_raw},
    signed, timers,
};

impl Session {
    /// Call this before the table that these bins made is put to any use.
    pub async fn refuse_if_graded(&self, bins: &Preprocessing) -> Result<(), TrainerError> {
        self.home.raw_columns().allow(bins).await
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
            while !session.home.raw_columns().file_is_graded().await {
                sleep(timers::READ_COLUMNS_EVERY).await;
            }
            session.ended.cancel();
        };
        tokio::spawn(self.ended.clone().run_until_cancelled_owned(watch));
    }
}

impl Home {
    /// For the member's embedders.
    pub async fn keep_stating_consent(
        &self,
        note: &ConsentNote,
        address: &str,
        is_configured: bool,
    ) -> Infallible {
        let store = self.cache.store();
        let state = async || {
            if note.is_stated(store, address, self.consent.raw_columns).await? {
                return Ok(());
            }
            let highest = signed::highest(store).await?;
            // A store that has signed nothing may be a bare mount point, and has no tower to keep a row from.
            if highest.0 == 0 {
                return Ok(());
            }
            // Runs before 5.0.0 asked for no consent, so a member that has yet to state one has withdrawn none.
            let is_from_before = |it: &Manifest| it.contents.lives.is_none();
            if !is_configured && signed::manifests(store).await?.iter().all(is_from_before) {
                return Ok(());
            }
            anyhow::Ok(note.state(store, address, self.consent.raw_columns).await?)
        };
        let keep_stating = async {
            loop {
                if let Err(error) = state().await {
                    tracing::debug!("cannot state this trainer's consent in the store yet: {error}");
                }
                sleep(timers::LEVEL_NOTES_EVERY).await;
            }
        };
        tokio::select! {
            never = keep_stating => never,
            never = note.keep() => never,
        }
    }

    pub(super) fn raw_columns(&self) -> RawColumns {
        RawColumns {
            consent: self.consent,
            data: self.data.clone(),
            member: self.node.identity.name().into(),
        }
    }
}
