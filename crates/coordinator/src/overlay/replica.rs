//! What a coordinator must know of the entries so far to write the next: a [`Track`] of each wanted version.

use std::{collections::BTreeMap, mem, sync::Arc};

use bundle::{
    changes::VerifiedChanges,
    entries::{ReadError, Reader, Stored},
};
use bytes::Bytes;
use charter::{Manifest, Publication, Revision, RunId, Secret, Version};
use cluster::{blocking, retry};
use commit::{
    Record,
    overlay::{Draft, Head},
};
use futures::{FutureExt, TryFutureExt};
use model::alerts::Batch;
use tokio_util::task::AbortOnDropHandle;

use super::track::{Reply, Track, Work};
use crate::{
    alerts::{self, Facts},
    timers,
};

pub struct Replica {
    facts: Arc<Facts>,
    loading: BTreeMap<Version, AbortOnDropHandle<Track>>,
    loaded: BTreeMap<Version, Following>,
    /// The manifest of each loaded or loading version. After a restore, the same number may mean another version.
    manifests: BTreeMap<Version, Manifest>,
    next: Option<Version>,
    /// The tracks that are no longer wanted, until nobody else holds them. Freeing one takes seconds at full size.
    retired: Vec<Arc<Track>>,
}

struct Following {
    track: Arc<Track>,
    reader: Reader,
    /// The track holds the changes up to this revision. A leader applies its own before they are stored.
    applied: Revision,
    /// Whether the track may hold changes that are half applied or in no entry. If so, it must be loaded again.
    in_doubt: bool,
    /// Whether the checkpoint's standing alerts have been copied to the journal. That is done once it is served.
    is_copied: bool,
}

impl Replica {
    pub fn new(facts: Arc<Facts>) -> Self {
        let (loading, loaded, manifests) = Default::default();
        Self { facts, loading, loaded, manifests, next: None, retired: Vec::new() }
    }

    /// The tracks that are loaded, the oldest version first.
    pub fn tracks(&self) -> Vec<Arc<Track>> {
        self.loaded.values().map(|following| following.track.clone()).collect()
    }

    pub fn clear(&mut self) {
        self.loaded.clear();
    }

    /// Brings the versions that are loaded up to the head, and loads the others in the background.
    pub async fn follow(&mut self, record: &Record, head: &Head) -> Result<(), ReadError> {
        let serving = &record.serving;
        self.next = serving.next.as_ref().map(|it| it.publication.version);
        self.manifests.retain(|&version, manifest| {
            serving.wanted().any(|it| it.version == version && it.manifest == *manifest)
        });
        let is_wanted = |version: &Version| self.manifests.contains_key(version);
        let unwanted = self.loaded.extract_if(.., |version, it| !is_wanted(version) || it.in_doubt);
        self.retired.extend(unwanted.map(|(_, following)| following.track));
        for track in self.retired.extract_if(.., |it| Arc::strong_count(it) == 1) {
            tokio::task::spawn_blocking(|| drop(track));
        }
        self.loading.retain(|version, _| is_wanted(version));
        for publication in serving.wanted() {
            self.load(publication, record, head);
        }
        for (&version, following) in &mut self.loaded {
            let track = following.track.clone();
            if head.revision > Revision(0) {
                self.facts.convert(&track.checkpoint, (serving, head)).await?;
            }
            self.facts
                .read((alerts::first_uncovered(&track.checkpoint), head), &track.base.bank_keys, |_| ())
                .await?;
            if !following.is_copied && Some(version) != self.next {
                let publication = serving.wanted().find(|it| it.version == version).cloned();
                let facts = self.facts.clone();
                let copy = blocking(move || {
                    // A rollback cannot read the latest run's seals, so it only adds its number to that run's own copy.
                    let own =
                        facts.journal().copy().filter(|it| it.copy_of == Some(track.latest_run)).cloned();
                    let new =
                        || track.has_the_latest.then(|| track.watch.lock().copy_of_checkpoint(publication));
                    own.or_else(new).map(|copy| alerts::encode(&Batch { version, ..copy }))
                })
                .await;
                self.facts.insert(Vec::from_iter(copy), false).await;
                following.is_copied = true;
            }
            let caught_up = following.catch_up(head).await;
            following.in_doubt |= matches!(caught_up, Err(ReadError::Restarted(_)));
            caught_up?;
        }
        let (tracks, facts, next) = (self.tracks(), self.facts.clone(), self.next);
        blocking(move || {
            for track in &tracks {
                let (journal, successor) =
                    (facts.journal(), next.filter(|&it| it != track.base.origin.version));
                let journal = &*journal;
                track.learn(|watch| watch.follow(journal, successor));
            }
        })
        .await;
        if self.loading.is_empty() {
            self.facts.forget_covered(&Vec::from_iter(self.loaded.values().map(|it| &it.track.checkpoint)));
        }
        let outdated = self.loaded.iter().find(|(_, following)| following.track.tally().lacks_positions);
        outdated.map_or(Ok(()), |(&version, _)| Err(ReadError::Outdated(version)))
    }

    fn load(&mut self, publication: &Publication, record: &Record, head: &Head) {
        let (version, cache) = (publication.version, &self.facts.sources.cache);
        if self.loaded.contains_key(&version) {
            return;
        }
        self.manifests.entry(version).or_insert_with(|| publication.manifest.clone());
        let loading = self.loading.entry(version).or_insert_with(|| {
            let wanted = Vec::from_iter(record.serving.wanted().map(|it| it.manifest.contents.run));
            let (latest, cache) =
                (record.serving.runs(Some(publication))[0].manifest.contents.run, cache.clone());
            // After a restore, this disk may have the only seals of a run that is later than any in the record.
            let is_needed = move |run: RunId| run >= latest || wanted.contains(&run);
            let run_of = |folder: &str| folder.split('/').nth(1)?.parse().ok().map(RunId);
            tokio::spawn(async move { cache.retain(|folder| run_of(folder).is_some_and(&is_needed)).await });
            let (facts, publication, serving, head) =
                (self.facts.clone(), publication.clone(), record.serving.clone(), head.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                let load = || {
                    Track::load(&facts, &publication, (&serving, &head)).inspect_err(
                        |error| tracing::warn!(%error, %version, "cannot take updates to a version yet"),
                    )
                };
                retry::until_ok(timers::LOAD_RETRY, load).await
            }))
        });
        let Some(loaded) = loading.now_or_never() else { return };
        self.loading.remove(&version);
        if let Ok(track) = loaded {
            tracing::info!(version = version.0, "taking updates to a version");
            let (reader, track) = (Reader::new(cache.store(), track.base.clone()), track.into());
            self.loaded.insert(
                version,
                Following { track, reader, applied: Revision(0), in_doubt: false, is_copied: false },
            );
        }
    }

    /// Judges the rows that the entries have changed, as their writer has. A standby would otherwise have all the
    /// day's rows to judge before its first entry.
    pub async fn keep_up(&self) {
        let tracks = self.tracks();
        blocking(move || tracks.iter().for_each(|track| track.learn(|watch| _ = watch.has_work()))).await;
    }

    /// What each loaded version's alerts call for.
    pub async fn find_work(&self, head: &Head) -> BTreeMap<Version, Work> {
        let (tracks, summary) = (self.tracks(), head.summary.clone());
        let work = move |track: Arc<Track>| (track.base.origin.version, track.work(&summary));
        blocking(move || tracks.into_iter().map(work).collect()).await
    }

    /// Judges the draft's changes, and returns the signed entry and its encoded facts. The tracks then hold changes
    /// that are not stored, so they are loaded again unless [`Self::on_written`] follows.
    pub async fn examine(
        &mut self,
        draft: Draft<VerifiedChanges>,
        has_work: bool,
        secret: Secret,
    ) -> (Stored, Vec<Bytes>) {
        let Draft { revision, previous, summary, mut offers, deferred_share } = draft;
        let mut shares = Vec::new();
        // An empty entry that only claims the sequence skips the tracks, so that its failure forces no reload.
        for (version, following) in
            self.loaded.iter_mut().filter(|_| has_work || !offers.is_empty()).collect::<Vec<_>>()
        {
            let own = offers.extract_if(.., |offer| offer.question.version == *version);
            let mut replies: Vec<Reply> =
                own.filter_map(|it| Some((it.question.member, it.changes?, it.question.floor))).collect();
            replies.sort_by_key(|it| it.0 != following.track.base.origin.bank);
            // A version that has no entry yet takes these facts in once they are written.
            if summary.firsts.contains_key(version) {
                (following.applied, following.in_doubt) = (revision, true);
                shares.push((following.track.clone(), replies));
            }
        }
        blocking(move || {
            let (mut parts, mut batches, mut stored) = (Vec::new(), Vec::new(), Vec::new());
            for (track, replies) in shares {
                track.learn(|watch| batches.iter().for_each(|(id, batch)| watch.read(*id, batch)));
                if let Some(examined) = track.examine((revision, &summary), &replies, deferred_share, &secret)
                {
                    parts.extend(examined.parts);
                    batches.push(examined.batch);
                    stored.push(examined.stored_batch);
                }
            }
            (Stored::sign((revision, previous), summary, (parts, &stored), &secret), stored)
        })
        .await
    }

    pub async fn on_written(&mut self, entry: &Stored, facts: Vec<Bytes>) {
        self.facts.on_written(entry.head.revision, facts).await;
        for following in self.loaded.values_mut() {
            following.in_doubt = false;
            let Following { track, reader, applied, .. } = following;
            if *applied != entry.head.revision || !reader.pass(entry, &track.tally().added) {
                reader.hand(entry.clone());
            }
        }
    }
}

impl Following {
    async fn catch_up(&mut self, head: &Head) -> Result<(), ReadError> {
        while let Some(mut entries) = self.reader.next(head).await? {
            entries.retain(|entry| entry.revision > self.applied);
            let Some(last) = entries.last().map(|entry| entry.revision) else { continue };
            let (track, was_in_doubt) = (self.track.clone(), mem::replace(&mut self.in_doubt, true));
            blocking(move || entries.iter().for_each(|entry| track.follow(entry))).await;
            (self.applied, self.in_doubt) = (last, was_in_doubt);
        }
        Ok(())
    }
}
