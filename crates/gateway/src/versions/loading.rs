//! Loading a version, and following its updates for as long as the ledger names it.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bundle::{Bundle, Overlay, Snapshot, entries::ReadError};
use charter::{MemberSet, Publication, Version};
use commit::overlay::Head;
use control::{clock, ledger::keys};
use tokio::time::{sleep, timeout};

use super::{Served, Versions};
use crate::{limits, presence::Presence};

impl Versions {
    pub(super) async fn load(
        self: Arc<Self>,
        publication: Publication,
        presence: Arc<Presence>,
        is_rollback: bool,
    ) {
        let version = publication.version;
        self.known.send_modify(|known| _ = known.loading.insert(version));
        let bundle = loop {
            match Bundle::load(&self.cache, &self.node.charter, publication.clone()).await {
                Ok(bundle) => break Arc::new(bundle),
                Err(error) => self.pause_after(version, error.into()).await,
            }
        };
        let overlay = Overlay::new(bundle, self.cache.store());
        tokio::join!(
            self.follow_updates(version, overlay, &presence),
            self.offer(version, &presence, is_rollback)
        );
    }

    async fn follow_updates(&self, version: Version, mut overlay: Overlay, presence: &Presence) {
        let mut announced = self.announced.subscribe();
        loop {
            match async { anyhow::Ok(overlay.load(self.read_head().await?).await?) }.await {
                Ok(_) => break,
                Err(error) => self.pause_after(version, error).await,
            }
        }
        loop {
            let head = announced.borrow_and_update().clone();
            match overlay.follow(&head).await {
                Ok(snapshot) => {
                    self.publish(snapshot, presence);
                    announced.changed().await.ok();
                }
                Err(error) => self.pause_after(version, error.into()).await,
            }
        }
    }

    /// Requests get the snapshot before pings report it, since a member acknowledges an update on the pings' word.
    fn publish(&self, snapshot: Arc<Snapshot>, presence: &Presence) {
        self.known.send_modify(|known| {
            known.loading.remove(&snapshot.bundle.version());
            if let Some(served) = known.loaded.get_mut(&snapshot.bundle.version()) {
                served.snapshot = snapshot.clone();
            }
        });
        presence.applied.send_replace(Some(snapshot));
    }

    /// Lets requests have the version once it has caught up, and tells the ledger once the members stand by it.
    async fn offer(&self, version: Version, presence: &Arc<Presence>, is_rollback: bool) {
        let wait_until = async |is_enough: &(dyn Fn(MemberSet) -> bool + Sync)| {
            while !is_enough(presence.awaited(clock::now())) {
                sleep(limits::PRESENCE_POLL).await;
            }
        };
        let mut applied = presence.applied.subscribe();
        applied.wait_for(Option::is_some).await.ok();
        timeout(limits::FIRST_PING_TIMEOUT, wait_until(&|missing| missing.is_empty())).await.ok();
        // From those pings on, members wait for this gateway before they acknowledge an update. All that they
        // had acknowledged before is under the head that the ledger gives now.
        let head = loop {
            match self.read_head().await {
                Ok(head) => break head,
                Err(error) => self.pause_after(version, error).await,
            }
        };
        applied.wait_for(|it| it.as_ref().is_some_and(|it| it.revision >= head.revision)).await.ok();
        let served = applied.borrow().clone().map(|snapshot| Served { snapshot, presence: presence.clone() });
        self.known.send_modify(|known| known.loaded.extend(served.map(|served| (version, served))));

        // A rollback can do without one member, or one that poisoned the served version could block it by staying away.
        let bank = self.node.charter.bank();
        let spared = usize::from(is_rollback && presence.expelled().is_empty());
        wait_until(&|missing| missing.len() <= spared && !missing.contains(bank)).await;
        self.known.send_modify(|known| known.ready = known.ready.max(Some(version)));
        tracing::info!("ready");
    }

    async fn pause_after(&self, version: Version, error: anyhow::Error) {
        tracing::warn!("cannot load a version yet, or its latest updates: {error}");
        self.known.send_if_modified(|known| known.loading.remove(&version));
        if let Some(ReadError::Lost(_)) = error.downcast_ref() {
            keys::report_lost_entries(&self.ledger).await;
        }
        sleep(limits::LOAD_RETRY).await;
    }

    pub(super) async fn read_head(&self) -> anyhow::Result<Head> {
        let (head, _) = keys::overlay(&self.ledger).await?;
        // Reads overlap, so an older head may come second.
        if self.announced.borrow().revision < head.revision {
            self.members.floors.send_replace(head.summary.floors.clone());
            self.announced.send_replace(head.clone());
        }
        Ok(head)
    }

    /// Polls the head of updates, and notes which revision is overdue. The lease's reads report any failing ledger.
    pub(super) async fn keep_reading_heads(&self) -> Infallible {
        let (staleness, mut seen) = (self.node.charter.serving.staleness(), VecDeque::new());
        loop {
            let began = clock::now();
            if let Ok(head) = self.read_head().await {
                seen.push_back((began, head.revision));
            }
            let applied = self.known.borrow().active().and_then(|it| it.presence.applied.borrow().clone());
            if let Some(&(at, _)) = applied.and_then(|it| seen.iter().rfind(|(_, head)| *head <= it.revision))
            {
                self.members.note_current(at);
            }
            while let Some((_, revision)) = seen.pop_front_if(|(at, _)| clock::now().since(*at) >= staleness)
            {
                self.known
                    .send_if_modified(|known| std::mem::replace(&mut known.overdue, revision) != revision);
            }
            self.take_stock();
            sleep(limits::HEAD_POLL).await;
        }
    }

    /// Members do not wait for a gateway that is cut off, so it must have all that is announced before it answers again.
    fn take_stock(&self) {
        let announced = self.announced.borrow().revision;
        self.known.send_if_modified(|known| {
            let Some(Served { snapshot, .. }) = known.active() else { return false };
            self.metrics.note_freshness(snapshot, announced);
            let is_overdue = snapshot.revision < known.overdue;
            self.members.is_refusing.store(is_overdue || known.has_lapsed(clock::now()), Relaxed);
            if is_overdue {
                known.first_revision = known.first_revision.max(announced);
            }
            false
        });
    }
}
