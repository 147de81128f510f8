//! What a coordinator must know of the entries so far to write the next: a [`Track`] of each wanted version.

use std::{
    collections::BTreeMap,
    mem,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bundle::{
    changes::VerifiedChanges,
    entries::{Peak, ReadError, Reader, Stored},
};
use charter::{Charter, MAX_MEMBERS, MemberSet, Publication, Revision, Secret, Version};
use cluster::{blocking, cache::Cache, retry};
use commit::{
    Job, Record,
    overlay::{Draft, Head, Offer, Summary},
};
use futures::{FutureExt, TryFutureExt};
use tokio_util::task::AbortOnDropHandle;

use super::{
    erasures::Erasures,
    examined::ExaminedLogs,
    peaks::{self, PeakFile},
    replaced::{self, Replaced},
    track::Track,
};
use crate::timers;

pub struct Replica {
    cache: Cache,
    charter: Arc<Charter>,
    erasures: Arc<Erasures>,
    /// Each with whether an attempt has failed.
    loading: BTreeMap<Version, (AbortOnDropHandle<Track>, Arc<AtomicBool>)>,
    loaded: BTreeMap<Version, Following>,
    /// Their tracks from before a loss of entries. Members send only their latest rows again, and these know the peaks.
    lost: BTreeMap<Version, Arc<Track>>,
    /// They know the peaks too, and outlast a restart.
    peak_files: BTreeMap<Version, Arc<PeakFile>>,
    peak_folder: PathBuf,
    replaced: Replaced,
    /// What each of those versions is. A restore may give its number to another.
    manifests: BTreeMap<Version, charter::Manifest>,
    /// Whether the version that is rolling out is a rollback.
    is_rollback: bool,
    /// See [`Self::trust_converted_logs`].
    trusted: ExaminedLogs,
}

struct Following {
    track: Arc<Track>,
    reader: Reader,
    /// The track holds the changes up to this revision. A leader applies its own before it reads them back.
    applied: Revision,
    /// Whether the track may hold changes that are in no entry, or half applied. They cannot be taken out again.
    in_doubt: bool,
    /// [`Handover::files_taken`](super::handover::Handover::files_taken), when `late` was last sought.
    files_taken: usize,
    /// For the next entry: lost peaks that have turned up after their rows were sent again.
    late: Vec<Peak>,
    /// The members that are sending rows again whose peaks nobody has. See [`super::examined`].
    doubted: MemberSet,
}

impl Replica {
    pub fn new(cache: Cache, charter: Arc<Charter>, peak_folder: PathBuf, erasures: Arc<Erasures>) -> Self {
        let (loading, loaded, lost, peak_files, replaced, manifests) = Default::default();
        Self {
            cache,
            charter,
            erasures,
            loading,
            loaded,
            lost,
            peak_files,
            peak_folder,
            replaced,
            manifests,
            is_rollback: false,
            trusted: ExaminedLogs::default(),
        }
    }

    /// Oldest first. The next version takes alerts over from the active one, so it waits unless that cannot be loaded.
    pub fn tracks(&self) -> Vec<Arc<Track>> {
        let awaited = self.loading.iter().find(|(_, (_, has_failed))| !has_failed.load(Relaxed));
        let ready = self.loaded.iter().filter(|(version, _)| awaited.is_none_or(|(it, _)| *version < it));
        ready.map(|(_, following)| following.track.clone()).collect()
    }

    /// Whether no entry may be written yet. See [`Replaced::is_awaited`].
    pub fn awaits_peaks(&self) -> bool {
        self.replaced.is_awaited()
    }

    /// Release 1's updates are collected anew, although nothing was lost. That must not put them in doubt.
    pub fn trust_converted_logs(&mut self) {
        for member in &self.charter.members {
            self.trusted.advance(&member.name, &charter::LogCursor::converted(u64::MAX));
        }
    }

    pub fn clear(&mut self) {
        self.lost.extend(mem::take(&mut self.loaded).into_iter().map(|(version, it)| (version, it.track)));
    }

    /// Brings the versions that are loaded up to the head, and loads the others in the background.
    pub async fn follow(&mut self, record: &Record, head: &Head) -> Result<(), ReadError> {
        self.is_rollback = record.active_run().is_some_and(|run| matches!(run.job, Job::Rollback { .. }));
        let take_track = |version| {
            let following = self.loaded.remove(&version).filter(|it| !it.in_doubt);
            let (held, head) = (following.zip(self.peak_files.get(&version).cloned()), head.clone());
            let catch_up = async move {
                let (mut following, file) = held?;
                // If its entries are lost, it still knows more than the store.
                let has_failed = matches!(following.catch_up(&head, &file).await, Err(ReadError::Store(_)));
                (!has_failed).then_some(following.track)
            };
            catch_up.boxed()
        };
        self.replaced.follow((&self.cache, &self.charter, &self.peak_folder), (record, head), take_track);
        self.pass_on_late_alerts(record, head).await;
        self.manifests.retain(|&version, manifest| {
            record.serving.wanted().any(|it| it.version == version && it.manifest == *manifest)
        });
        let is_wanted = |version: &Version| self.manifests.contains_key(version);
        self.loaded.retain(|version, following| is_wanted(version) && !following.in_doubt);
        self.loading.retain(|version, _| is_wanted(version));
        self.lost.retain(|version, _| is_wanted(version));
        self.peak_files.retain(|version, _| is_wanted(version));
        for publication in record.serving.wanted() {
            self.load(publication, record);
        }
        self.replaced.keep_in(&self.peak_files);
        for (version, following) in &mut self.loaded {
            match following.catch_up(head, &self.peak_files[version]).await {
                Err(ReadError::Restarted(_)) => {
                    following.in_doubt = true;
                    self.lost.insert(*version, following.track.clone());
                    return Err(ReadError::Restarted(*version));
                }
                caught_up => caught_up?,
            }
        }
        let outdated = self.loaded.iter().find(|(_, following)| following.track.tally().lacks_positions);
        outdated.map_or(Ok(()), |(&version, _)| Err(ReadError::Outdated(version)))
    }

    /// A run lists the alerts of those whom its roster lacks, but more are raised until its version takes over. Those of
    /// customers who have no place in it by then would be forgotten with the track of the version before.
    async fn pass_on_late_alerts(&mut self, record: &Record, head: &Head) {
        let Some(active) = &record.serving.active else { return };
        // The record names no version before, if the charter keeps none.
        let followed = self.loaded.range(..active.version).next_back().map(|(&version, _)| version);
        let Some(before) = record.serving.past.last().map(|it| it.version).or(followed) else { return };
        let Some(mut earlier) = self.loaded.remove(&before) else { return };
        let Some(heir) = self.loaded.get(&active.version).map(|it| it.track.clone()) else { return };
        // If its last entries cannot be read, it still knows of the alerts before them.
        earlier.catch_up(head, &self.peak_files[&before]).await.ok();
        let file = self.peak_files[&active.version].clone();
        blocking(move || file.owe(heir.replays_off_the_roster(&earlier.track), ExaminedLogs::default()))
            .await;
    }

    fn load(&mut self, publication: &Publication, record: &Record) {
        let version = publication.version;
        if self.loaded.contains_key(&version) {
            return;
        }
        self.manifests.entry(version).or_insert_with(|| publication.manifest.clone());
        let needed = || record.serving.wanted().chain(replaced::by_rollbacks(record));
        self.peak_files.entry(version).or_insert_with(|| {
            let kept = || record.serving.kept().map(|it| it.version);
            let kept = kept().fold(version, Version::min)..=kept().fold(version, Version::max);
            let members = publication.manifest.contents.members.clone();
            PeakFile::open(&self.peak_folder, &peaks::name(publication), members, kept).into()
        });
        let (loading, _) = self.loading.entry(version).or_insert_with(|| {
            self.cache.keep_only(needed().map(|it| bundle::folder(it.manifest.contents.run)).collect());
            let (cache, charter, publication) =
                (self.cache.clone(), self.charter.clone(), publication.clone());
            let has_failed = Arc::new(AtomicBool::new(false));
            let failure = has_failed.clone();
            let loading = tokio::spawn(async move {
                let load = || {
                    Track::load(&cache, &charter, &publication).inspect_err(|error| {
                        tracing::warn!(%error, %version, "cannot take updates to a version yet");
                        failure.store(true, Relaxed);
                    })
                };
                retry::until_ok(timers::LOAD_RETRY, load).await
            });
            (AbortOnDropHandle::new(loading), has_failed)
        });
        let Some(loaded) = loading.now_or_never() else { return };
        self.loading.remove(&version);
        if let Ok(track) = loaded {
            let reader = Reader::new(self.cache.store(), track.base.clone());
            self.loaded.insert(
                version,
                Following {
                    track: track.into(),
                    reader,
                    applied: Revision(0),
                    in_doubt: false,
                    files_taken: 0,
                    late: Vec::new(),
                    doubted: MemberSet::EMPTY,
                },
            );
        }
    }

    /// Returns whether another coordinator has handed over peaks that call for an entry.
    pub async fn find_late_peaks(&mut self, head: &Head, files_taken: usize) -> bool {
        for (version, following) in self.loaded.iter_mut().filter(|(_, it)| it.files_taken != files_taken) {
            if let Some(&first) = head.summary.firsts.get(version) {
                let (track, file) = (following.track.clone(), self.peak_files[version].clone());
                let erasures = self.erasures.clone();
                following.late =
                    blocking(move || track.missed(&file.lost_before(first, files_taken).peaks, &erasures))
                        .await;
            }
            following.files_taken = files_taken;
        }
        self.loaded.values().any(|following| !following.late.is_empty())
    }

    /// Puts the draft's changes through the alerts, and signs the entry. The replica is then of no more use,
    /// unless it is told that the entry was written.
    pub async fn examine(&mut self, draft: Draft<VerifiedChanges>, secret: Secret) -> Stored {
        let Draft { revision, previous, summary, offers } = draft;
        let (mut batches, mut earlier) = (Vec::new(), Vec::new());
        // The active version, once the loop has come to a rollback that is rolling out.
        let mut outgoing = None;
        let mut examined = self.replaced.examined.clone();
        examined.merge(&self.trusted);
        let mut files = Vec::new();
        let mut answered = Vec::new();
        // If the active version cannot be loaded, its file speaks for it. A run has taken those peaks in, and a rollback has not.
        let mut unloaded = None;
        if let Some((_, file)) =
            self.peak_files.first_key_value().filter(|it| !self.loaded.contains_key(it.0))
        {
            let file = file.clone();
            let recalled = blocking(move || file.lost_before(Revision(u64::MAX), 0)).await;
            examined.merge(&recalled.examined);
            unloaded = self.is_rollback.then(|| (recalled.peaks, MemberSet::all(MAX_MEMBERS)));
        }
        for (version, following) in &mut self.loaded {
            let first = summary.firsts.get(version).copied().unwrap_or(revision);
            let (file, files_taken) = (self.peak_files[version].clone(), following.files_taken);
            let on_disk = move || file.lost_before(first, files_taken);
            files.push(on_disk.clone());
            earlier.extend(self.lost.get(version).cloned());
            let offers = offers.iter().filter(|offer| offer.question.version == *version);
            earlier.iter().chain([&following.track]).for_each(|it| examined.merge(&it.tally().examined));
            if !following.unaccounted(offers.clone(), &examined).is_empty() {
                for on_disk in mem::take(&mut files) {
                    examined.merge(&blocking(on_disk).await.examined);
                }
            }
            let doubted = following.doubt(following.unaccounted(offers.clone(), &examined), &summary);
            let mut changes: Vec<_> =
                offers.filter_map(|offer| Some((offer.question.member, offer.changes.clone()?))).collect();
            changes.sort_by_key(|&(member, _)| member != following.track.base.origin.bank);
            let answered = mem::replace(&mut answered, following.track.added_among(&changes));
            // A version that has no entry yet is still to be sent the bank's rows for those customers.
            let may_inherit = !answered.is_empty() && summary.firsts.contains_key(version);
            if !changes.is_empty() || !following.late.is_empty() || may_inherit {
                (following.applied, following.in_doubt) = (revision, true);
                let file = self.peak_files[version].clone();
                let mut owed = self.replaced.owed_to(*version, self.is_rollback);
                owed.extend(unloaded.clone());
                let owed = (owed, on_disk.clone(), outgoing.clone());
                let news = (changes, mem::take(&mut following.late), answered, doubted);
                batches.push((following.track.clone(), news, earlier.clone(), file, owed));
            }
            earlier.push(following.track.clone());
            outgoing = self.is_rollback.then(|| (following.track.clone(), on_disk));
        }
        let (is_rollback, erasures) = (self.is_rollback, self.erasures.clone());
        blocking(move || {
            let parts = batches.iter().flat_map(|(track, news, earlier, file, owed)| {
                let (changes, late, answered, doubted) = news;
                let ((owed, on_disk, outgoing), everyone) = (owed, MemberSet::all(track.signed.len()));
                let mut lost = owed.clone();
                lost.push((on_disk().peaks, everyone));
                if let Some((outgoing, on_disk)) = outgoing {
                    lost.push((outgoing.owed_to_a_rollback(track.run, &on_disk().peaks).into(), everyone));
                }
                let (parts, rises) = track.examine(
                    revision,
                    (changes, late, answered),
                    (earlier, &lost, *doubted, is_rollback),
                    &erasures,
                    &secret,
                );
                file.note(revision, rises, track.tally().examined.clone());
                parts
            });
            Stored::sign((revision, previous), summary, parts.collect(), &secret)
        })
        .await
    }

    pub fn on_written(&mut self, entry: &Stored) {
        for following in self.loaded.values_mut() {
            following.in_doubt = false;
            following.reader.hand(entry.clone());
        }
    }
}

impl Following {
    /// The members that were asked for updates which have been served, and which are not among the `examined`.
    fn unaccounted<'a>(
        &self,
        offers: impl Iterator<Item = &'a Offer<VerifiedChanges>>,
        examined: &ExaminedLogs,
    ) -> MemberSet {
        let names = &self.track.base.origin.members;
        let questions = offers.map(|offer| &offer.question);
        questions
            .filter(|it| !examined.covers(&names[it.member.index()], &it.floor))
            .map(|it| it.member)
            .collect()
    }

    /// Who is doubted in the entry that has this `summary`. A member that has reached its floor still is, until it has
    /// answered for all the customers whom the bank adds again.
    fn doubt(&mut self, unaccounted: MemberSet, summary: &Summary) -> MemberSet {
        let origin = &self.track.base.origin;
        for member in unaccounted.iter().filter(|&it| !self.doubted.contains(it)) {
            let name = &origin.members[member.index()];
            tracing::error!(
                "the peaks of {name}'s updates are lost, so each that it sends again gets a `replay`"
            );
        }
        let doubted: MemberSet = self.doubted.iter().chain(unaccounted.iter()).collect();
        let behind = summary.behind(origin);
        let unanswered = summary.unanswered(origin, summary.roster_changes(origin));
        let owes_rows =
            |&it: &_| behind.contains(it) || behind.contains(origin.bank) || unanswered.contains(it);
        self.doubted = doubted.iter().filter(owes_rows).collect();
        doubted
    }

    async fn catch_up(&mut self, head: &Head, file: &Arc<PeakFile>) -> Result<(), ReadError> {
        while let Some(mut entries) = self.reader.next(head).await? {
            entries.retain(|entry| entry.revision > self.applied);
            let Some(last) = entries.last().map(|entry| entry.revision) else { continue };
            let (track, was_in_doubt) = (self.track.clone(), mem::replace(&mut self.in_doubt, true));
            let file = file.clone();
            blocking(move || {
                let rises = entries.iter().flat_map(|it| track.apply(&it.changes, &it.peaks).1).collect();
                file.note(last, rises, track.tally().examined.clone());
            })
            .await;
            (self.applied, self.in_doubt) = (last, was_in_doubt);
        }
        Ok(())
    }
}
