//! Loading a version, and following its updates for as long as the ledger names it.

use std::{collections::BTreeMap, future::pending, sync::Arc};

use bundle::{
    Bundle, Overlay, Snapshot,
    entries::{ReadError, Shelf, bank_keys},
};
use charter::Publication;
use cluster::ledger::RETRY;
use commit::{
    Moment,
    overlay::{Head, Origin, Summary},
    view::LoadId,
};
use control::{clock, recent_entries::Fetcher};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::Views;
use crate::limits;

/// The tasks that load versions, and then follow their updates.
pub type Loads = BTreeMap<LoadId, AbortOnDropHandle<()>>;

impl Views {
    /// Starts the loads that the viewer wants, and drops the others.
    pub(super) fn start_loads(self: &Arc<Self>, loads: &mut Loads) {
        let viewer = self.viewer.lock();
        // A task ends only if it panics, and its version is then loaded anew.
        loads.retain(|_, task| !task.is_finished());
        if viewer.loads().count() == loads.len() && viewer.loads().all(|(id, _)| loads.contains_key(&id)) {
            return;
        }
        loads.retain(|&id, _| viewer.loads().any(|(wanted, _)| wanted == id));
        for (id, publication) in viewer.loads() {
            loads.entry(id).or_insert_with(|| {
                let span = tracing::info_span!("load", version = publication.version.0);
                AbortOnDropHandle::new(tokio::spawn(
                    self.clone().load(id, publication.clone()).instrument(span),
                ))
            });
        }
        self.tidy_copies(viewer.loads().map(|(_, it)| it.manifest.contents.run));
    }

    async fn load(self: Arc<Self>, id: LoadId, publication: Publication) {
        let bundle = loop {
            match Bundle::load(&self.bundles, &self.node.charter, publication.clone()).await {
                Ok(bundle) => break Arc::new(bundle),
                Err(error) => self.pause_after(id, error.into()).await,
            }
        };
        let mut overlay = Overlay::new(bundle.clone(), &self.store);
        let mut held_since = None;
        loop {
            let load = async {
                let head = self.first_head(&bundle, &mut held_since).await?;
                overlay.follow(&head).await?;
                self.read_head().await
            };
            match load.await {
                Ok(_) => break tracing::info!("loaded"),
                Err(error) => self.pause_after(id, error).await,
            }
        }
        let mut announced = self.announced.subscribe();
        let (mut reread, mut recent) = (None, Fetcher::new(self.node.clone()));
        loop {
            let (head, began) = (announced.borrow_and_update().clone(), clock::now());
            let mut followed = self.follow(&mut overlay, &head, &mut recent).await;
            // After a restore the entries may be sound, and only not follow on from those that this gateway has. Reading
            // them from the beginning forgets no erasure, since the floor still holds the cursors.
            if matches!(followed, Err(ReadError::Lost(_)))
                && reread.replace(head.revision) != Some(head.revision)
            {
                let mut afresh = Overlay::new(bundle.clone(), &self.store);
                if let Ok(snapshot) = afresh.follow(&head).await {
                    (overlay, followed) = (afresh, Ok(snapshot));
                }
            }
            match followed {
                Ok(snapshot) => {
                    let took = clock::now().since(began);
                    tracing::debug!(revision = head.revision.0, ?took, "applied");
                    self.tell(|viewer, now| {
                        viewer.on_applied(id, snapshot, &head, now);
                        self.show(viewer, now);
                    });
                    announced.changed().await.ok();
                }
                Err(error) => self.pause_after(id, error.into()).await,
            }
        }
    }

    /// Applies the entries up to this head, from the store or from the memory of the bank's embedders. A store that hangs
    /// just after an entry's put would otherwise stop every gateway, once that entry was overdue.
    async fn follow(
        &self,
        overlay: &mut Overlay,
        head: &Head,
        recent: &mut Fetcher,
    ) -> Result<Arc<Snapshot>, ReadError> {
        let lacking = overlay.reader().lacking(head);
        let mut copies = match lacking.clone().filter(|_| self.store.is_bucket()) {
            Some(revisions) => recent.fetch(&self.mirrors(), revisions).await,
            None => Vec::new(),
        };
        if copies.is_empty() {
            let fetch = async {
                let Some(revisions) = lacking.clone() else { return pending().await };
                loop {
                    sleep(limits::RECENT_ENTRIES_RETRY).await;
                    let copies = recent.fetch(&self.mirrors(), revisions.clone()).await;
                    if !copies.is_empty() {
                        return copies;
                    }
                }
            };
            copies = tokio::select! {
                followed = overlay.follow(head) => return followed,
                copies = fetch => copies,
            };
        }
        let taken = overlay.reader().hand_copies(head, copies).await;
        self.metrics.entries_from_memory.inc_by(taken as u64);
        overlay.follow(head).await
    }

    /// The head to load. It is the store's newest if that is later than the ledger's, since a restored ledger may have
    /// forgotten an erasure. But one that the leader holds back is passed over for a while. There may be no leader.
    async fn first_head(&self, bundle: &Bundle, held_since: &mut Option<Moment>) -> anyhow::Result<Head> {
        let origin = Origin::of(&bundle.publication, &bundle.charter.label_holder);
        let keys = bank_keys(&bundle.charter, &self.node.charter);
        loop {
            let announced = self.read_head().await?;
            let head = Shelf(self.store.clone()).settled(announced.clone(), &keys).await?;
            let now = clock::now();
            if !is_half_collected(&head.summary, &announced.summary, &origin)
                || now.since(*held_since.get_or_insert(now)) >= limits::COLLECTION_TIMEOUT
            {
                return Ok(head);
            }
            sleep(RETRY).await;
        }
    }

    async fn pause_after(&self, id: LoadId, error: anyhow::Error) {
        tracing::warn!("cannot load a version yet, or its latest updates: {error}");
        self.tell(|viewer, _| viewer.on_load_failed(id));
        if let Some(ReadError::Lost(_)) = error.downcast_ref() {
            self.report_lost_entries().await;
        }
        sleep(limits::LOAD_RETRY).await;
    }

    /// The newest entry in the store, if that is later than this head from a ledger that may have been restored.
    pub(super) async fn or_stored_head(&self, head: Head, loads: &mut Loads) -> anyhow::Result<Head> {
        let Some(bundle) = self.viewer.lock().snapshots().next().map(|it| it.bundle.clone()) else {
            // Every load begins by looking in the store, and knows which key the entries are under.
            loads.clear();
            return Ok(head);
        };
        let (began, keys) = (clock::now(), bank_keys(&bundle.charter, &self.node.charter));
        let found = Shelf(self.store.clone()).settled(head, &keys).await;
        if let Err(ReadError::Lost(_)) = found {
            self.report_lost_entries().await;
        }
        Ok(found.inspect(|head| self.tell(|viewer, now| viewer.on_head(head, began, now)))?)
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
    use charter::{Cursor, CursorSet, MemberId, Revision, Version};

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
