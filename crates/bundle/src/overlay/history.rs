//! One version at each of its revisions, as far as the bank's store still has their entries.
//!
//! It keeps every value that a row has ever had. Each write then takes longer than the last, and a member chooses how
//! many there are, so no node may use this.

use std::sync::Arc;

use charter::{CustomerId, Revision};
use cluster::{blocking, store::Store};
use commit::overlay::Head;
use futures::TryStreamExt;
use parking_lot::Mutex;

use super::snapshot::{Inputs, Snapshot, Writer};
use crate::{
    Bundle, NoReceipt, Receipt,
    entries::{Base, ReadError, Reader, Shelf, Stretches},
};

pub struct History {
    store: Store,
    base: Arc<Base>,
    /// It is behind a lock because it moves to another thread while entries are applied.
    replay: Arc<Mutex<(Stretches, Writer)>>,
    timeline: Timeline,
}

/// A look-up at any revision costs the same.
#[derive(Clone)]
pub struct Timeline {
    /// Oldest first, from the version as it was sealed. They skip the revisions before its first change, and lost ones.
    snapshots: Vec<Arc<Snapshot>>,
    /// The revisions below this one are known to have changed nothing.
    unchanged_below: Revision,
    newest: Revision,
}

impl Timeline {
    /// The last snapshot up to this revision, unless the revision has yet to come. See also [`Self::has_lost`].
    pub fn at(&self, revision: Revision) -> Option<&Arc<Snapshot>> {
        let reached = self.snapshots.partition_point(|it| it.revision <= revision);
        self.snapshots[..reached].last().filter(|_| revision <= self.newest)
    }

    /// Whether the version may have had changes by this revision which the store can no longer show.
    pub fn has_lost(&self, revision: Revision) -> bool {
        revision >= self.unchanged_below && self.at(revision).is_some_and(|it| it.revision != revision)
    }
}

impl History {
    pub fn new(bundle: Arc<Bundle>, store: &Store) -> Self {
        let (base, writer) = (Arc::new(Base::of(&bundle)), Writer::new(bundle));
        let snapshots = vec![writer.newest.clone()];
        let timeline = Timeline { snapshots, unchanged_below: Revision(0), newest: Revision(0) };
        let replay = Mutex::new((Stretches::new(base.clone()), writer)).into();
        Self { store: store.clone(), base, replay, timeline }
    }

    pub fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    /// Goes on as far as [`super::Overlay::load`] does. What it has read stays, whatever the store loses afterwards.
    pub async fn load(&mut self, announced: Head) -> Result<(), ReadError> {
        let (shelf, version) = (Shelf(self.store.clone()), self.base.origin.version);
        let head = shelf.later_than(announced, &self.base.bank_keys).await?;
        let newest = head.revision;
        match head.summary.earliest(version) {
            Some(earliest) => {
                let from = earliest.max(self.replay.lock().0.revision().next());
                let mut batches = shelf.surviving(from.0..=newest.0).await?;
                while let Some(mut stored) = batches.try_next().await? {
                    stored.retain(|entry| (from..=newest).contains(&entry.head.revision));
                    let replay = self.replay.clone();
                    let apply = move || {
                        let ((stretches, writer), mut made) = (&mut *replay.lock(), Vec::new());
                        for run in stretches.take(stored) {
                            if run.begins_a_stretch {
                                *writer = Writer::new(writer.newest.bundle.clone());
                            }
                            for entry in run.entries {
                                writer.apply(entry);
                                made.push(writer.newest.clone());
                            }
                        }
                        made
                    };
                    self.add(blocking(apply).await);
                }
            }
            None => {
                let mut writer = Writer::new(self.timeline.snapshots[0].bundle.clone());
                let entries = Reader::new(&self.store, self.base.clone()).next(&head).await?;
                entries.into_iter().flatten().for_each(|entry| writer.apply(entry));
                self.add(vec![writer.newest]);
            }
        }
        self.timeline.newest = self.timeline.newest.max(newest);
        // The ledger may have been lost with the entries, and with it the knowledge of when the changes began.
        self.timeline.unchanged_below = match head.summary.restarted.contains_key(&version) {
            true => Revision(0),
            false => head.summary.earliest(version).unwrap_or(newest),
        };
        Ok(())
    }

    fn add(&mut self, made: Vec<Arc<Snapshot>>) {
        let last = self.timeline.snapshots.last().map(|it| it.revision);
        self.timeline.snapshots.extend(made.into_iter().filter(|it| Some(it.revision) > last));
    }

    /// What a gateway held of a customer at a revision, and its receipt. At one that is lost, it gives the sealed values,
    /// which are right only for a customer who had had no change.
    pub async fn receipt_at(
        &self,
        revision: Revision,
        customer: CustomerId,
    ) -> Result<Option<(Inputs, Receipt)>, NoReceipt> {
        let snapshots = &self.timeline.snapshots;
        let Some(next) = snapshots.iter().find(|it| it.revision >= revision) else { return Ok(None) };
        let snapshot = if next.revision == revision { next } else { &snapshots[0] };
        let Some(row) = snapshot.row(customer) else { return Ok(None) };
        let mut receipt = snapshot.receipt(row, &self.store).await?;
        if next.revision > revision {
            receipt.backdate(next.signed_head(&self.store).await?, revision);
        }
        Ok(Some((snapshot.inputs(row), receipt)))
    }
}
