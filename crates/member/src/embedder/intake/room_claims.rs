//! How the bank's embedders tell each other of the [room](super::headroom) that large submissions are about to take.
//!
//! Each puts a claim in the store, and then lists the others, so of any two at least one sees the other. A claim is the
//! empty object `VERSION-ROOM-ID-EMBEDDER-RANDOM`. It ends once its submission is in the log, or its embedder is no longer
//! at work on it. Only that embedder can tell the latter, since to another it may merely be paused.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use charter::{Digest, Version};
use cluster::{folders::CLAIMS, retry};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{embedder::Home, timers};

#[derive(Default)]
pub struct RoomClaims {
    /// The names of those that this process is at work on.
    live: Mutex<BTreeSet<String>>,
    one_has_ended: Notify,
}

/// Holds room until it is dropped.
pub struct RoomClaim {
    all: Arc<RoomClaims>,
    name: String,
}

/// What a claim's name says.
struct Claimed<'a> {
    version: Version,
    room: usize,
    id: Option<Digest>,
    embedder: Option<&'a str>,
}

impl RoomClaims {
    /// It also returns the room in the other claims, but for the submissions that the index has by then.
    pub async fn claim(
        self: Arc<Self>,
        home: &Home,
        version: Version,
        room: usize,
        id: Digest,
    ) -> Result<(RoomClaim, usize)> {
        let random = getrandom::u64().map_err(|error| anyhow!("cannot get random numbers: {error}"))?;
        let name = format!("{CLAIMS}/{version}-{room}-{id}-{}-{random:x}", tag_of(home));
        self.live.lock().insert(name.clone());
        let own = RoomClaim { all: self, name };
        home.store.put(&own.name, Bytes::new()).await?;
        let is_spent = |claim: &Claimed| {
            claim.version < version || claim.id.is_some_and(|id| home.log.index().submission(id).is_some())
        };
        let mut by_others = 0;
        for name in home.store.list(CLAIMS).await? {
            match Claimed::of(&name).filter(|it| !is_spent(it)) {
                // Of all the attempts under one ID, only one applies.
                Some(claim) if claim.id == Some(id) => {}
                Some(claim) => by_others += claim.room,
                None => home.store.delete(&name).await?,
            }
        }
        Ok((own, by_others))
    }

    /// Deletes this embedder's claims as they end, and first those that its earlier processes have left.
    pub async fn keep_tidy(self: Arc<Self>, home: Arc<Home>) {
        loop {
            retry::until_ok(timers::START_RETRY, || self.delete_ended(&home)).await;
            self.one_has_ended.notified().await;
        }
    }

    async fn delete_ended(&self, home: &Home) -> Result<()> {
        let tag = tag_of(home);
        for name in home.store.list(CLAIMS).await? {
            let is_own = Claimed::of(&name).is_some_and(|it| it.embedder == Some(&tag));
            if is_own && !self.live.lock().contains(&name) {
                home.store.delete_even_if_held(&name).await?;
            }
        }
        Ok(())
    }
}

impl Drop for RoomClaim {
    fn drop(&mut self) {
        self.all.live.lock().remove(&self.name);
        self.all.one_has_ended.notify_one();
    }
}

impl<'a> Claimed<'a> {
    fn of(name: &'a str) -> Option<Self> {
        let mut fields = name[CLAIMS.len() + 1..].split('-');
        let mut number = || fields.next()?.parse::<u32>().ok();
        let (version, room) = (Version(number()?.into()), number()? as usize);
        Some(Self {
            version,
            room,
            id: fields.next().and_then(|it| it.parse().ok()),
            embedder: fields.next(),
        })
    }
}

fn tag_of(home: &Home) -> String {
    format!("{:.16}", Digest::of(home.node.name.as_bytes()))
}
