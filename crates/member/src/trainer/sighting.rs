//! Keeping the [sightings](updates::tables::SIGHTINGS) of the member's table through a run that halts, a night with no run, and a restore.

use std::{convert::Infallible, sync::Arc};

use cluster::{blocking, store::StoreError};
use tokio::time::sleep;
use updates::tables::{SIGHTINGS, sight_files};

use super::{Home, table};
use crate::{error::TrainerError, notes::Notes, signed, timers};

impl Home {
    /// Sights the table for a run that has ended without reading it. That goes on if the caller hangs up. Only one is
    /// under way at a time, and no run judges its table meanwhile.
    pub async fn sight_table(self: &Arc<Self>) -> Result<(), TrainerError> {
        let Ok(turn) = self.sighting.clone().try_lock_owned() else { return Ok(()) };
        let home = self.clone();
        let sight = async move {
            let (_turn, opener) = (turn, home.clone());
            let table = blocking(move || table::open(&opener.node, &opener.data, false)).await?;
            // The log comes second, since a table that has only just been put in place may have its latest updates.
            let log = home.read_log().await?;
            let table = blocking(move || table.digest().map(|_| table)).await?;
            log.sight(&table).await?;
            Ok(home.level_sightings().await?)
        };
        tokio::spawn(sight).await?
    }

    /// Sights the table's files once two looks have found the same, so that an export which is under way is left alone.
    pub async fn keep_sighting_files(self: &Arc<Self>) -> Infallible {
        let (mut last, mut sighted) = (None, None);
        loop {
            sleep(timers::LOOK_AT_TABLE_EVERY).await;
            let (home, store) = (self.clone(), self.cache.store());
            let Ok(table) = blocking(move || table::open(&home.node, &home.data, false)).await else {
                continue;
            };
            let stamp = Some((table.stamp(), table.stated_position().ok()));
            if std::mem::replace(&mut last, stamp) != stamp || sighted == stamp {
                continue;
            }
            // A store that has signed nothing may be a bare mount point, whose log is empty.
            if signed::highest(store).await.is_ok_and(|it| it.0 > 0)
                && sight_files(store, &table).await.is_ok()
            {
                sighted = stamp;
            }
        }
    }

    /// Gives the store and this disk each other's sightings.
    pub async fn level_sightings(&self) -> Result<(), StoreError> {
        Notes::open(self.cache.store(), &self.disk, SIGHTINGS).level().await
    }
}
