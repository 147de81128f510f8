//! The store's own note of where its decision log lies, by which a command can tell that it has been set up otherwise.

use anyhow::{Result, ensure};

use super::{Store, StoreError, bucket::Haste};

/// Holds `decision_log_url`, once anything has been put there.
pub(super) const LOG_POINTER: &str = "decision-log-url";

impl Store {
    /// Writes the pointer unless it is right already, so that a full store does not hold up a log that has room.
    pub(super) async fn point_to_log(&self, url: &str) -> Result<(), StoreError> {
        if self.get(LOG_POINTER).await?.is_some_and(|it| it == url) {
            return Ok(());
        }
        let put = self.place.put(LOG_POINTER, url.to_owned().into(), Haste::Patient).await;
        put.map_err(|failure| self.unwritten(LOG_POINTER, &failure))
    }

    /// Puts the pointer back in a store that has lost it, or been put back, since this process first wrote to the log.
    pub async fn keep_log_pointer(&self) -> Result<(), StoreError> {
        match self.log_pointer.as_deref() {
            Some((url, pointed)) if pointed.initialized() => self.point_to_log(url).await,
            _ => Ok(()),
        }
    }

    /// Writes the pointer for a restored store, whose log may have survived apart from it and needed no put.
    pub(super) async fn restore_log_pointer<'a>(
        &self,
        mut names: impl Iterator<Item = &'a String>,
    ) -> Result<(), StoreError> {
        match self.log_pointer.as_deref() {
            Some((url, _)) if names.any(|name| super::is_of_the_decision_log(name)) => {
                self.point_to_log(url).await
            }
            _ => Ok(()),
        }
    }

    /// Fails if the store's nodes keep the decision log elsewhere than this process would look for it.
    pub async fn require_its_log(&self) -> Result<()> {
        let Some(pointer) = self.get(LOG_POINTER).await? else { return Ok(()) };
        let (theirs, ours) = (String::from_utf8_lossy(&pointer), self.log_pointer.as_deref());
        ensure!(
            ours.is_some_and(|(url, _)| url.trim_end_matches('/') == theirs.trim_end_matches('/')),
            "the store {} keeps its decision log at {theirs}. Set `decision_log_url` as its nodes do. If you have \
             moved the log, delete `{LOG_POINTER}` from the store",
            self.url
        );
        Ok(())
    }

    /// Also fails if the place that the pointer names is empty, as a bare mount point is.
    pub(super) async fn require_its_log_mounted(&self) -> Result<()> {
        self.require_its_log().await?;
        if let Some((place, pointer)) = self.decision_log.as_ref().zip(self.get(LOG_POINTER).await?) {
            let mut is_used = false;
            // The shortest listings come first.
            for folder in super::place::DECISION_LOG.iter().rev() {
                let list = async || {
                    place.list(folder, None).await.map_err(|it| self.unreachable("list", folder, &it))
                };
                is_used = is_used || !list().await?.is_empty();
            }
            ensure!(
                is_used,
                "the decision log at {} is empty; is it mounted? If it is lost, restore it first",
                String::from_utf8_lossy(&pointer)
            );
        }
        Ok(())
    }
}
