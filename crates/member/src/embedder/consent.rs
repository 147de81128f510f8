//! Heeding [a withdrawal of the consent](crate::consent_note), and sending what was withheld once it returns.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use charter::CustomerKey;
use cluster::{
    store::{StoreError, unless_lost},
    wire,
};
use futures::future::try_join_all;

use super::{Home, sealed::Sealed, upkeep::repeat};
use crate::{notes::unix_time, raw_columns::is_raw, timers};

/// A series of lists of customers. They are numbered by the time, so that deleting one never takes a later one with it.
const WITHHELD: &str = "consent/withheld";
const LISTS_AT_ONCE: usize = 16;

impl Home {
    /// A slow write to the log must not hold up the news of a withdrawal, so these are two loops.
    pub async fn follow_consent(self: Arc<Self>) {
        tokio::join!(
            repeat(timers::READ_CONSENT_EVERY, "read the trainers' consent", || self.level_consent()),
            repeat(timers::READ_CONSENT_EVERY, "send the rows that were withheld", || self.send_withheld()),
            self.consent.keep(),
        );
    }

    async fn level_consent(&self) -> Result<()> {
        let is_missing = !self.consent.read(&self.store).await? && self.consent.is_withdrawn();
        // A store that lacks the served version may be a folder whose mount has failed.
        if is_missing && self.served_version().is_some() && !self.store_lacks_version().await? {
            self.consent.put_back_a_withdrawal(&self.store).await?;
        }
        Ok(())
    }

    /// Whether the member still lets a value reach this version's towers.
    pub fn may_embed(&self, sealed: &Sealed) -> bool {
        !(self.consent.is_withdrawn() && is_raw(&sealed.binner.preprocessing))
    }

    /// The bank's cursor is about to pass these customers, and no later question would touch them.
    pub async fn note_withheld(&self, customers: Vec<CustomerKey>) -> Result<(), StoreError> {
        let number = unix_time().as_millis() as u64;
        self.store.series(WITHHELD).save(number, wire::json(&customers)).await.map(drop)
    }

    async fn send_withheld(&self) -> Result<()> {
        if !self.consent.has_returned() {
            return Ok(());
        }
        for names in self.store.list(WITHHELD).await?.chunks(LISTS_AT_ONCE) {
            let mut customers = BTreeSet::new();
            for name in names {
                let list = unless_lost(self.store.read_json::<Vec<CustomerKey>>(name).await)?;
                customers.extend(list.flatten().unwrap_or_default());
            }
            self.log.serve_afresh(customers).await?;
            try_join_all(names.iter().map(|name| self.store.delete_even_if_held(name))).await?;
        }
        Ok(())
    }
}
