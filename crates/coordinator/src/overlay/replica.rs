//! What a coordinator must know of the entries so far to write the next: the roster's changes, and the alerts' state.

use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bundle::{
    Bundle, BundleError,
    changes::VerifiedChanges,
    entries::{Base, Bases, ReadError, Reader, Stored},
};
use charter::{
    Charter, Fingerprint, MemberId, Publication, Revision, RosterChange, Row, Secret, SignedVersion, Version,
};
use cluster::{blocking, cache::Cache, wire};
use commit::{
    Record,
    overlay::{Draft, Head, Summary},
};
use futures::{FutureExt, TryFutureExt};
use model::alerts::Watch;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::{alert_history, attachments};

const LOAD_RETRY: Duration = Duration::from_secs(2);

/// The alerts' own threads. In the common pool, an update would wait behind whole stages of a run.
static EXAMINERS: LazyLock<ThreadPool> =
    LazyLock::new(|| ThreadPoolBuilder::new().num_threads(2).build().expect("two threads can be started"));

pub struct Replica {
    cache: Cache,
    charter: Arc<Charter>,
    loading: BTreeMap<Version, AbortOnDropHandle<Track>>,
    loaded: BTreeMap<Version, Following>,
    /// What each of those versions is. A restore may give its number to another.
    manifests: BTreeMap<Version, charter::Manifest>,
}

struct Following {
    track: Arc<Track>,
    reader: Reader,
    /// The track holds the changes up to this revision. A leader applies its own before it reads them back.
    applied: Revision,
    /// Whether the track may hold changes that are in no entry, or half applied. They cannot be taken out again.
    in_doubt: bool,
}

/// One version's overlay, without the embeddings.
pub struct Track {
    pub base: Arc<Base>,
    pub customers: u64,
    /// Each member's signature on the version. It is `None` if the charter has since replaced that member's key.
    pub signed: Vec<Option<SignedVersion>>,
    tally: RwLock<Tally>,
    watch: Mutex<Watch>,
}

#[derive(Default)]
pub struct Tally {
    pub roster_changes: Vec<RosterChange>,
    pub added: Vec<Fingerprint>,
    /// How many rows each member has sent.
    pub rows: BTreeMap<MemberId, u64>,
    bases: Bases,
    /// The members' floors at moments when no erasure from this index on had been acknowledged. Only a leader notes them.
    floors_before: BTreeMap<usize, BTreeMap<String, u64>>,
}

impl Tally {
    /// A position in the member's log that is known to have come before this roster change.
    pub fn position_before(&self, change: usize, member: &str) -> u64 {
        let floors = self.floors_before.range(..=change).next_back();
        floors.and_then(|(_, floors)| floors.get(member)).copied().unwrap_or(0)
    }
}

impl Replica {
    pub fn new(cache: Cache, charter: Arc<Charter>) -> Self {
        Self { cache, charter, loading: BTreeMap::new(), loaded: BTreeMap::new(), manifests: BTreeMap::new() }
    }

    /// Oldest first.
    pub fn tracks(&self) -> Vec<Arc<Track>> {
        self.loaded.values().map(|following| following.track.clone()).collect()
    }

    pub fn clear(&mut self) {
        self.loaded.clear();
    }

    /// Brings the versions that are loaded up to the head, and loads the others in the background.
    pub async fn follow(&mut self, record: &Record, head: &Head) -> Result<(), ReadError> {
        self.manifests.retain(|&version, manifest| {
            record.serving.wanted().any(|it| it.version == version && it.manifest == *manifest)
        });
        let is_wanted = |version: &Version| self.manifests.contains_key(version);
        self.loaded.retain(|version, following| is_wanted(version) && !following.in_doubt);
        self.loading.retain(|version, _| is_wanted(version));
        for publication in record.serving.wanted() {
            self.load(publication, record);
        }
        for (version, following) in &mut self.loaded {
            match following.catch_up(head).await {
                Err(ReadError::Restarted(_)) => {
                    following.in_doubt = true;
                    return Err(ReadError::Restarted(*version));
                }
                caught_up => caught_up?,
            }
        }
        Ok(())
    }

    fn load(&mut self, publication: &Publication, record: &Record) {
        let version = publication.version;
        if self.loaded.contains_key(&version) {
            return;
        }
        self.manifests.entry(version).or_insert_with(|| publication.manifest.clone());
        let loading = self.loading.entry(version).or_insert_with(|| {
            self.cache.keep_only(
                record.serving.wanted().map(|it| bundle::folder(it.manifest.contents.run)).collect(),
            );
            let (cache, charter, publication) =
                (self.cache.clone(), self.charter.clone(), publication.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                loop {
                    match Track::load(&cache, &charter, &publication).await {
                        Ok(track) => return track,
                        Err(error) => {
                            tracing::warn!(%error, %version, "cannot take updates to a version yet")
                        }
                    }
                    sleep(LOAD_RETRY).await;
                }
            }))
        });
        let Some(loaded) = loading.now_or_never() else { return };
        self.loading.remove(&version);
        if let Ok(track) = loaded {
            let reader = Reader::new(self.cache.store(), track.base.clone());
            self.loaded.insert(
                version,
                Following { track: track.into(), reader, applied: Revision(0), in_doubt: false },
            );
        }
    }

    /// Puts the draft's changes through the alerts, and signs the entry. The replica is then of no more use,
    /// unless it is told that the entry was written. `before` is the summary of the entry before.
    pub async fn examine(
        &mut self,
        draft: Draft<VerifiedChanges>,
        before: &Summary,
        secret: Secret,
    ) -> Stored {
        let Draft { revision, previous, summary, offers } = draft;
        let mut batches = Vec::new();
        for (version, following) in &mut self.loaded {
            let offers = offers.iter().filter(|offer| offer.question.version == *version);
            let mut changes: Vec<_> =
                offers.filter_map(|offer| Some((offer.question.member, offer.changes.clone()?))).collect();
            let Track { base, tally, .. } = &*following.track;
            changes.sort_by_key(|&(member, _)| member != base.origin.bank);
            // While the bank is behind, a version replays old erasures, which members' rows may have followed.
            let mut roster_changes = changes.iter().flat_map(|(_, changes)| &changes.roster_changes);
            if !before.behind(&base.origin).contains(base.origin.bank)
                && roster_changes.any(|change| matches!(change, RosterChange::Erased(_)))
            {
                let tally = &mut *tally.write();
                tally.floors_before.insert(tally.roster_changes.len(), summary.floors.clone());
            }
            if !changes.is_empty() {
                (following.applied, following.in_doubt) = (revision, true);
                batches.push((following.track.clone(), changes));
            }
        }
        blocking(move || {
            let parts = batches.iter().flat_map(|(track, changes)| track.examine(revision, changes, &secret));
            Stored::sign((revision, previous), summary, parts.collect(), &secret)
        })
        .await
    }

    pub fn on_written(&mut self) {
        self.loaded.values_mut().for_each(|following| following.in_doubt = false);
    }
}

impl Following {
    async fn catch_up(&mut self, head: &Head) -> Result<(), ReadError> {
        while let Some(mut entries) = self.reader.next(head).await? {
            entries.retain(|entry| entry.revision > self.applied);
            let Some(last) = entries.last().map(|entry| entry.revision) else { continue };
            let (track, was_in_doubt) = (self.track.clone(), mem::replace(&mut self.in_doubt, true));
            blocking(move || entries.iter().for_each(|entry| drop(track.apply(&entry.changes)))).await;
            (self.applied, self.in_doubt) = (last, was_in_doubt);
        }
        Ok(())
    }
}

impl Track {
    async fn load(cache: &Cache, charter: &Charter, publication: &Publication) -> Result<Self, BundleError> {
        let (bundle, history) = tokio::try_join!(
            Bundle::load(cache, charter, publication.clone()),
            attachments::load(cache.store(), alert_history::KIND, &publication.manifest).err_into(),
        )?;
        let signed = publication.places_in(charter).into_iter().zip(publication.signed_versions());
        Ok(Self {
            base: Base::of(&bundle).into(),
            customers: publication.manifest.customers.into(),
            signed: signed.map(|(place, signed)| place.map(|_| signed)).collect(),
            tally: RwLock::default(),
            watch: blocking(move || bundle.watch(history.as_deref())).await.into(),
        })
    }

    pub fn tally(&self) -> RwLockReadGuard<'_, Tally> {
        self.tally.read()
    }

    /// Takes in one entry's changes, the bank's first. Returns the rows that they add or change.
    fn apply(&self, changes: &[(MemberId, VerifiedChanges)]) -> Vec<Row> {
        let (mut watch, mut touched) = (self.watch.lock(), Vec::new());
        for (member, changes) in changes {
            let added: Vec<_> = self.base.additions(&changes.roster_changes).collect();
            for _ in &added {
                touched.push(Row(watch.rows() as u32));
                watch.add_row();
            }
            if !changes.rows.is_empty() {
                let (watch, has_record) = (&mut *watch, |at: usize| changes.records[at]);
                EXAMINERS.install(|| watch.update(*member, &changes.rows, &changes.embeddings, has_record));
            }
            touched.extend(&changes.rows);

            let mut tally = self.tally.write();
            tally.roster_changes.extend(&changes.roster_changes);
            tally.added.extend(added);
            tally.bases.note(*member, changes);
            *tally.rows.entry(*member).or_default() += changes.rows.len() as u64;
        }
        touched
    }

    /// This version's parts of a new entry.
    fn examine(
        &self,
        revision: Revision,
        changes: &[(MemberId, VerifiedChanges)],
        secret: &Secret,
    ) -> Vec<wire::EntryPart> {
        let mut touched = self.apply(changes);
        touched.sort_unstable();
        touched.dedup();
        let (watch, tally) = (self.watch.lock(), self.tally());
        let alerts: Vec<_> =
            touched.into_iter().map(|row| (row, watch.alerts(row), tally.bases.of(row))).collect();
        let alerts =
            self.base.sign_alerts(revision, &alerts, self.base.customers([&tally.added, &[]]), secret);
        let part = |(member, changes): &(MemberId, VerifiedChanges)| wire::EntryPart {
            member: Some(member.0.into()),
            changes: Some(changes.signed().into()),
        };
        changes.iter().map(part).chain(alerts.expect("only verified rows are touched")).collect()
    }
}
