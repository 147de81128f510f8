//! Reading the member's files. That needs no roster, so it can begin while the bank is still making one.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use charter::{Charter, Digest, RunId};
use cluster::{blocking, folders, wire};
use data::{HISTORY, Preprocessing, SortedFile};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::Home;
use crate::error::TrainerError;

/// What a run wants read.
#[derive(Clone, Copy, PartialEq)]
pub struct Wanted {
    pub run: RunId,
    pub history: bool,
    /// An earlier version's preprocessing, to use instead of fitting anew.
    pub preprocessing: Option<(RunId, Digest)>,
}

pub struct Files {
    pub preprocessing: Preprocessing,
    pub current: SortedFile,
    pub history: Option<SortedFile>,
    /// The last position in the log of updates that `current` contains.
    pub position: u64,
}

#[derive(Default)]
pub struct Reader {
    ahead: Mutex<Option<Ahead>>,
    /// Held until a reading has really stopped, so that no number of calls can have two under way.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Reader {
    pub fn is_reading(&self) -> bool {
        self.turn.try_lock().is_err()
    }
}

type Ahead = (Wanted, AbortOnDropHandle<Result<Files, TrainerError>>);

/// Stops the reading of a file once nobody waits for it.
#[derive(Default)]
pub struct CancelOnDrop(pub Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Towers skip banned columns and the bank's application fields: those are a past loan's, and requests bring their own.
pub fn is_left_out(charter: &Charter, is_label_holder: bool, column: &str) -> bool {
    (is_label_holder && charter.application.iter().any(|field| field == column)) || charter.bans(column)
}

impl Home {
    /// Starts on the files in the background, in place of any others.
    pub fn read_ahead(self: &Arc<Self>, wanted: Wanted) {
        let mut ahead = self.reader.ahead.lock();
        if ahead.as_ref().is_none_or(|(begun, _)| *begun != wanted) {
            *ahead = Some((wanted, AbortOnDropHandle::new(tokio::spawn(self.clone().read_afresh(wanted)))));
        }
    }

    pub fn forget_files_of(&self, through: RunId) {
        self.reader.ahead.lock().take_if(|(wanted, _)| wanted.run <= through);
    }

    pub async fn read(self: &Arc<Self>, wanted: Wanted) -> Result<Files, TrainerError> {
        let ahead = self.reader.ahead.lock().take().filter(|(begun, _)| *begun == wanted);
        match ahead {
            Some((_, files)) => files.await?,
            None => self.clone().read_afresh(wanted).await,
        }
    }

    async fn read_afresh(self: Arc<Self>, wanted: Wanted) -> Result<Files, TrainerError> {
        let earlier: Option<Preprocessing> = match wanted.preprocessing {
            Some((run, digest)) => {
                let json = self.cache.store().load(&folders::sealed(run, "preprocessing"), digest).await;
                Some(wire::document(&json.map_err(TrainerError::irreplaceable)?)?)
            }
            None => None,
        };
        let (turn, cancel) = (self.reader.turn.clone().lock_owned().await, CancelOnDrop::default());
        let (cancelled, store) = (cancel.0.clone(), self.cache.store().clone());
        let read = move || {
            let (_turn, charter) = (turn, &self.node.charter);
            let name = self.node.identity.name();
            let is_label_holder = name == charter.label_holder;
            let is_left_out = |column: &str| is_left_out(charter, is_label_holder, column);
            let find =
                |folder: &Path| cluster::tables::find(folder, name).map(|source| source.without(is_left_out));
            let current = find(&self.data)?;
            let contains = current.contains_updates();
            let history = wanted.history.then(|| find(&self.data.join(HISTORY))).transpose()?;
            let preprocessing = match earlier {
                Some(earlier) => earlier,
                None => Preprocessing::fit(history.as_ref().unwrap_or(&current), is_label_holder)?
                    .salted(&self.secret),
            };
            let sort = |source| SortedFile::read(&source, &preprocessing, &self.node.data_dir, &cancelled);
            let (current, history) = (sort(current)?, history.map(sort).transpose()?);
            Ok::<_, TrainerError>((preprocessing, current, history, contains))
        };
        let (preprocessing, current, history, contains) = blocking(read).await?;
        let position = updates::position(&store, contains).await.map_err(TrainerError::Log)?;
        Ok(Files { preprocessing, current, history, position })
    }
}
