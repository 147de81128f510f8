//! Loading a version, and following its updates for as long as the ledger names it.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bundle::{
    Bundle, Overlay, Snapshot,
    entries::{ReadError, Shelf, bank_keys},
};
use charter::{MemberSet, Publication, Version};
use commit::{
    Moment,
    overlay::{Head, Origin, Summary},
};
use control::{clock, ledger::keys};
use tokio::time::{sleep, timeout};

use super::{Loading, Served, Versions};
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
        tokio::join!(self.follow_updates(bundle, &presence), self.offer(version, &presence, is_rollback));
    }

    async fn follow_updates(&self, bundle: Arc<Bundle>, presence: &Presence) {
        let (version, mut announced) = (bundle.version(), self.announced.subscribe());
        let (mut overlay, mut reread) = (Overlay::new(bundle.clone(), self.cache.store()), None);
        let mut held_since = None;
        loop {
            let load = async {
                let head = self.first_head(&bundle, &mut held_since).await?;
                anyhow::Ok(overlay.follow(&head).await?)
            };
            match load.await {
                Ok(_) => break,
                Err(error) => self.pause_after(version, error).await,
            }
        }
        loop {
            let head = announced.borrow_and_update().clone();
            let mut followed = overlay.follow(&head).await;
            // After a restore the entries may be sound, and only not follow on from those that this gateway has. Reading
            // them from the beginning forgets no erasure, since the floor still holds the cursors.
            if matches!(followed, Err(ReadError::Lost(_)))
                && reread.replace(head.revision) != Some(head.revision)
            {
                let mut afresh = Overlay::new(bundle.clone(), self.cache.store());
                if let Ok(snapshot) = afresh.follow(&head).await {
                    (overlay, followed) = (afresh, Ok(snapshot));
                }
            }
            match followed {
                Ok(snapshot) => {
                    self.publish(snapshot, &head, presence);
                    announced.changed().await.ok();
                }
                Err(error) => self.pause_after(version, error.into()).await,
            }
        }
    }

    /// The head to load. It is the store's newest if that is later than the ledger's, since a restored ledger may have
    /// forgotten an erasure. But one that the leader holds back is passed over for a while. There may be no leader.
    async fn first_head(&self, bundle: &Bundle, held_since: &mut Option<Moment>) -> anyhow::Result<Head> {
        let origin = Origin::of(&bundle.publication, &bundle.charter.label_holder);
        let keys = bank_keys(&bundle.charter, &self.node.charter);
        loop {
            let announced = self.read_head().await?;
            let head = Shelf(self.cache.store().clone()).later_than(announced.clone(), &keys).await?;
            let now = clock::now();
            if !is_half_collected(&head.summary, &announced.summary, &origin)
                || now.since(*held_since.get_or_insert(now)) >= limits::COLLECTION_TIMEOUT
            {
                return Ok(head);
            }
            sleep(limits::HEAD_POLL).await;
        }
    }

    /// Requests get the snapshot before pings report it, since a member stands by the version on the pings' word.
    fn publish(&self, snapshot: Arc<Snapshot>, head: &Head, presence: &Presence) {
        self.known.send_modify(|known| {
            known.loading.remove(&snapshot.bundle.version());
            if let Some(served) = known.loaded.get_mut(&snapshot.bundle.version()) {
                served.snapshot = snapshot.clone();
            }
            if known.lease.version() == Some(snapshot.bundle.version()) {
                self.members.raise_floors(|floors| floors.pledge(head));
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
        // Loading takes a while, and a gateway that was far behind would be no use to requests.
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

    /// Otherwise nobody might read the entry again, and the receipts that cite it would fail for the version's life.
    pub async fn report_lost_entries(&self) {
        keys::report_lost_entries(&self.ledger).await;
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
        self.note_head(&head);
        Ok(head)
    }

    /// The newest entry in the store, if that is later than this head from a ledger that may have been restored.
    pub(super) async fn or_stored_head(&self, head: Head, loading: &mut Loading) -> anyhow::Result<Head> {
        let applied = loading.values().find_map(|(presence, _)| presence.applied.borrow().clone());
        let Some(snapshot) = applied else {
            // Every load begins by looking in the store, and knows which key the entries are under.
            loading.clear();
            return Ok(head);
        };
        let keys = bank_keys(&snapshot.bundle.charter, &self.node.charter);
        let found = Shelf(self.cache.store().clone()).later_than(head, &keys).await;
        if let Err(ReadError::Lost(_)) = found {
            keys::report_lost_entries(&self.ledger).await;
        }
        Ok(found.inspect(|head| self.note_head(head))?)
    }

    /// Reads overlap, so an older head may come second.
    fn note_head(&self, head: &Head) {
        if self.announced.borrow().revision < head.revision {
            self.members.announced.send_replace(head.summary.floors.clone());
            self.announced.send_replace(head.clone());
        }
    }

    /// Polls the head of updates, and notes which revision is overdue. The lease's reads report any failing ledger.
    pub(super) async fn keep_reading_heads(&self) -> Infallible {
        let (staleness, mut seen) = (self.node.charter.serving.staleness(), VecDeque::new());
        loop {
            let began = clock::now();
            if let Ok(head) = self.read_head().await {
                seen.push_back((began, head.revision));
                if self.members.floors().borrow().awaits_a_declaration(&head)
                    && let Ok((keys::Served { head, declaration }, _)) = keys::served(&self.ledger).await
                {
                    let declaration = declaration.filter(|it| it.is_by_the_bank(&self.node.charter));
                    self.members.raise_floors(|floors| {
                        floors.on_served(&head);
                        declaration.into_iter().for_each(|it| floors.on_declared(it));
                    });
                }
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

    /// A gateway that is refusing anyway promises to wait for all that is announced, so that nobody need wait for it.
    fn take_stock(&self) {
        let announced = self.announced.borrow().clone();
        self.known.send_if_modified(|known| {
            self.members.has_lapsed.store(known.has_lapsed(clock::now()), Relaxed);
            known.has_heard = self.members.has_heard_since(known.returned);
            let snapshot = known.active().map(|served| &served.snapshot);
            snapshot.inspect(|snapshot| self.metrics.note_freshness(snapshot, announced.revision));
            // It may also have applied the head already, as part of a version that was not yet active.
            snapshot.is_none_or(|it| !(known.overdue..announced.revision).contains(&it.revision))
                && self.members.raise_floors(|floors| floors.pledge(&announced))
        });
    }
}

/// Whether the version's updates are being collected anew since the announced head, and some member has yet to catch
/// up, or to answer for an added customer.
fn is_half_collected(stored: &Summary, announced: &Summary, origin: &Origin) -> bool {
    let [before, after] = [announced, stored].map(|it| it.firsts.get(&origin.version));
    let lacking = [stored.behind(origin), stored.unanswered(origin, stored.roster_changes(origin))];
    before.is_some() && before != after && lacking.iter().any(|members| !members.is_empty())
}

#[cfg(test)]
mod tests {
    use charter::{Cursor, CursorSet, MemberId, Revision};

    use super::*;

    #[test]
    fn a_new_collection_is_waited_for_until_every_member_has_caught_up_and_answered() {
        let (version, members) = (Version(1), ["bank", "telecom"].map(String::from));
        let origin = Origin {
            version,
            members: members.to_vec(),
            bank: MemberId(0),
            cursors: vec![Cursor::default(); 2],
            follows_updates: false,
        };
        let summary = |first, cursors: [(u64, u64); 2]| {
            let cursors =
                cursors.map(|(position, roster_changes)| Cursor::converted(position, roster_changes));
            Summary {
                floors: members.clone().map(|member| (member, CursorSet::converted(3))).into(),
                firsts: [(version, Revision(first))].into(),
                cursors: [(version, cursors.into())].into(),
                ..Summary::default()
            }
        };
        let announced = summary(1, [(3, 1), (3, 1)]);
        let waits = |first, cursors| is_half_collected(&summary(first, cursors), &announced, &origin);
        assert!(waits(9, [(0, 0), (0, 0)]), "nobody has caught up");
        assert!(waits(9, [(3, 1), (2, 1)]), "telecom has not caught up");
        assert!(waits(9, [(3, 1), (3, 0)]), "telecom has not answered");
        assert!(!waits(9, [(3, 1), (3, 1)]));
        assert!(!waits(1, [(4, 2), (3, 1)]), "an ordinary addition takes nothing back");
    }
}
