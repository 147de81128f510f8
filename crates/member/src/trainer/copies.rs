//! A trainer's copy of all that its member's audit lists, from which it fills a store that was restored, and of
//! the profile and the sightings that the next table is checked against.

use std::convert::Infallible;

use anyhow::Result;
use cluster::{config::Limit, folders::SIGNATURES};
use tokio::time::Instant;

use super::Home;
use crate::{
    audit::PARTS,
    notes::{LATEST, Notes},
    signed,
    strangers::given,
    timers,
};

impl Home {
    pub async fn keep_copying_notes(&self) -> Infallible {
        let mut levelled: Option<(_, Instant)> = None;
        loop {
            let level = async {
                let latest = self.cache.store().get(LATEST).await?;
                let is_level = |(seen, at): &(_, Instant)| {
                    *seen == latest && at.elapsed() < timers::LEVEL_IDLE_NOTES_EVERY
                };
                if latest.is_none() || !levelled.as_ref().is_some_and(is_level) {
                    let is_limited = matches!(self.consent.trainings_a_year, Limit::AtMost(_));
                    let trainings =
                        async { if is_limited { Ok(self.trainings.level().await?) } else { Ok(()) } };
                    tokio::try_join!(trainings, self.level_the_rest())?;
                    levelled = Some((latest, Instant::now()));
                }
                anyhow::Ok(())
            };
            if let Err(error) = level.await {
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
        self.level_sightings().await?;
        signed::note_all(store, self.node.identity.name()).await?;
        for folder in [SIGNATURES, PARTS] {
            Notes::open(store, &self.disk, folder).level().await?;
        }
        let levelled = given::level_additions(store, &self.disk).await;
        self.follow_new_ids().await?;
        Ok(levelled?)
    }
}
