//! How the rows of an update are to be read: by the table's TOML file, if it has one.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use charter::{Digest, SignedVersion};
use cluster::{
    blocking,
    delays::{Cause, Timer},
};
use data::Description;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    Intake,
    request::{Refusal, unavailable},
};
use crate::{
    embedder::{Home, shared_reading::SharedReading},
    timers,
};

pub struct Describer {
    home: Arc<Home>,
    file: PathBuf,
    file_read: SharedReading<Result<Option<Description>, Refusal>>,
    approved: SharedReading<Result<Description, Refusal>>,
    approval: Mutex<Option<Approval>>,
}

/// The store's word that a TOML file, or the lack of one, is not out of date.
///
/// Submissions to a bucket rely on a recent approval, and so save a call. That is safe, since one that had come a
/// moment earlier would have been read in the same way. An approval ends once another version is served.
struct Approval {
    of: (Option<Digest>, Option<SignedVersion>),
    asked_at: Instant,
    has_other_customer_id: bool,
}

impl Intake {
    /// How to read an update's rows. An embedder's machine need not have the table, only its TOML file if it has one.
    pub async fn description(&self) -> Result<Description, Refusal> {
        self.describer.description().await
    }
}

impl Describer {
    pub fn new(home: Arc<Home>, folder: &Path) -> Arc<Self> {
        let file = folder.join(format!("{}.toml", home.node.identity.name()));
        Arc::new(Self {
            home,
            file,
            file_read: <_>::default(),
            approved: <_>::default(),
            approval: <_>::default(),
        })
    }

    async fn description(self: &Arc<Self>) -> Result<Description, Refusal> {
        let found = self.read_file().await?;
        let wanted = (found.as_ref().map(Description::shape), self.home.served_version());
        let stands = |it: &&Approval| it.of == wanted && it.asked_at.elapsed() < timers::APPROVAL_STANDS_FOR;
        let known = self.approval.lock().as_ref().filter(stands).map(|it| it.has_other_customer_id);
        match known {
            Some(has_other_customer_id) => Ok(completed(found, has_other_customer_id)),
            None => self.approved.next(self.clone().seek_approval()).await,
        }
    }

    /// Renews the [`Approval`] while submissions keep coming, so that none of them need ask the store. At other times it
    /// only reads the file, so that a folder which hangs is reported.
    pub async fn keep_approved(self: Arc<Self>) {
        loop {
            sleep(timers::RENEW_APPROVAL_EVERY).await;
            if self.home.store.is_bucket()
                && self.home.log.since_own_submission() < timers::APPROVAL_RENEWED_FOR
            {
                self.approved.next(self.clone().seek_approval()).await.ok();
            } else {
                self.read_file().await.ok();
            }
        }
    }

    async fn read_file(&self) -> Result<Option<Description>, Refusal> {
        let file = self.file.clone();
        let read = blocking(move || {
            let _timer = Timer::start(Cause::Intake);
            let found = file.exists().then(|| Description::at(&file));
            found.transpose().map_err(|error| unavailable(error.to_string()))
        });
        self.file_read.next(read).await
    }

    /// Reads the file, and asks the store for an [`Approval`] of it.
    async fn seek_approval(self: Arc<Self>) -> Result<Description, Refusal> {
        let found = self.read_file().await?;
        let (of, asked_at) =
            ((found.as_ref().map(Description::shape), self.home.served_version()), Instant::now());
        let verdict = self.ask_the_store_about(found.as_ref()).await;
        let approval = |has_other_customer_id| Approval { of, asked_at, has_other_customer_id };
        *self.approval.lock() = verdict.clone().ok().filter(|_| self.home.store.is_bucket()).map(approval);
        Ok(completed(found, verdict?))
    }

    /// Returns whether the table has had a `customer_id` beside its column of IDs.
    async fn ask_the_store_about(&self, found: Option<&Description>) -> Result<bool, Refusal> {
        match found {
            Some(found) if self.is_out_of_date(found).await? => Err(unavailable(
                "a run has since read the table in another way than the TOML file in this embedder's `intake.data` says; \
                 copy the table's file there, or delete this one if the table has none. If this one is right, run `tribunal refresh`",
            )),
            Some(found) => self.has_other_customer_id(found).await,
            None if self.needs_description().await? => Err(unavailable(
                "the table was last read by a TOML file, and this embedder's `intake.data` has none; mount that folder, \
                     or copy the file there. If the table has none any more, run `tribunal refresh`",
            )),
            None => Ok(false),
        }
    }

    async fn is_out_of_date(&self, description: &Description) -> Result<bool, Refusal> {
        let is_replaced =
            |served| crate::described::is_replaced(&self.home.store, description.shape(), served);
        match (is_replaced(None).await.map_err(unavailable)?, self.home.served_version()) {
            (true, Some(served)) => {
                let run = self.home.versions.get(&served).await.map_err(unavailable)?.contents.run;
                is_replaced(Some((served.version, run))).await.map_err(unavailable)
            }
            (is_replaced, _) => Ok(is_replaced),
        }
    }

    async fn has_other_customer_id(&self, description: &Description) -> Result<bool, Refusal> {
        Ok(description.names_other_id()
            && crate::described::has_other_customer_id(&self.home.store).await.map_err(unavailable)?)
    }

    async fn needs_description(&self) -> Result<bool, Refusal> {
        let marked = crate::described::last_run(&self.home.store).await.map_err(unavailable)?;
        let (Some(marked), Some(served)) = (marked, self.home.served_version()) else {
            return Ok(marked.is_some());
        };
        Ok(self.home.versions.get(&served).await.map_err(unavailable)?.contents.run <= marked)
    }
}

fn completed(found: Option<Description>, has_other_customer_id: bool) -> Description {
    let found = found.unwrap_or_default();
    if has_other_customer_id { found.beside_other_customer_id() } else { found }
}
