//! A trainer's copy of all that its member's audit lists, from which it fills a store that was restored, and of
//! the profile that the next table is checked against.

use std::convert::Infallible;

use anyhow::Result;
use cluster::{config::Trainings, folders::SIGNATURES};

use super::Home;
use crate::{audit::PARTS, notes::Notes, signed, strangers::given, timers};

impl Home {
    pub async fn keep_copying_notes(&self) -> Infallible {
        loop {
            let is_limited = matches!(self.consent.trainings_a_year, Trainings::AtMost(_));
            let trainings = async { if is_limited { Ok(self.trainings.level().await?) } else { Ok(()) } };
            if let Err(error) = tokio::try_join!(trainings, self.level_the_rest()) {
                tracing::debug!("cannot compare this disk's notes with the store's yet: {error:#}");
            }
            tokio::time::timeout(timers::LEVEL_NOTES_EVERY, self.has_signed.notified()).await.ok();
        }
    }

    async fn level_the_rest(&self) -> Result<()> {
        let store = self.cache.store();
        // A store that has signed nothing may be a bare mount point.
        if signed::highest(store).await?.0 == 0 {
            return Ok(());
        }
        if let Err(error) = self.copy_profile().await {
            tracing::debug!("cannot copy the newest profile to this disk yet: {error:#}");
        }
        self.releases.level().await?;
        signed::note_all(store, self.node.identity.name()).await?;
        for folder in [SIGNATURES, PARTS] {
            Notes::open(store, &self.disk, folder).level().await?;
        }
        Ok(given::level_additions(store, &self.disk).await?)
    }
}
