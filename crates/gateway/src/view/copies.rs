//! The copies of versions on the gateway's disk: those that it has loaded, and a [`Spare`].

use std::{convert::Infallible, future::pending};

use bundle::Spare;
use charter::RunId;
use commit::Record;

use super::Views;

/// What the last record that the gateway believed says to keep.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Kept {
    /// A switch unloads this before the record makes it the spare.
    active: Option<RunId>,
    spare: Option<Spare>,
}

impl Views {
    pub(super) fn note_versions_to_keep(&self, record: &Record) {
        let active = record.serving.active.as_ref().map(|it| it.manifest.contents.run);
        let kept = Kept { active, spare: Spare::of(record) };
        self.kept.send_if_modified(|it| std::mem::replace(it, kept) != kept);
    }

    /// Deletes all copies but those to keep, and those of the runs whose versions are `loaded`.
    pub(super) fn tidy_copies(&self, loaded: impl Iterator<Item = RunId>) {
        let Kept { active, spare } = *self.kept.borrow();
        let wanted = loaded.chain(active).map(bundle::folder).collect();
        self.bundles.keep_only_and_spare(wanted, spare.map(|it| bundle::folder(it.run)));
    }

    /// Fetches the roster of a version that is being made. That is over half of a bundle, and is known minutes earlier.
    pub(super) async fn keep_a_spare(&self) -> Infallible {
        let mut changes = self.kept.subscribe();
        changes.wait_for(|it| *it != Kept::default()).await.ok();
        loop {
            let spare = changes.borrow_and_update().spare;
            self.tidy_copies(self.viewer.lock().loads().map(|(_, it)| it.manifest.contents.run));
            let fetch = async {
                if let Some(Spare { run, roster, is_roster_due: true }) = spare
                    && let Err(error) = self.bundles.copy_ahead(bundle::folder(run), roster).await
                {
                    tracing::info!(%error, "the next roster will be fetched with its version instead");
                }
                pending().await
            };
            tokio::select! {
                _ = changes.changed() => {}
                never = fetch => return never,
            }
        }
    }
}
