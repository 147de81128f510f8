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
    entries::{ReadError, Reader, Stored},
};
use charter::{Charter, CursorSet, MAX_MEMBERS, MemberId, MemberSet, Publication, Revision, Secret, Version};
use cluster::{blocking, cache::Cache, retry};
use commit::{
    Job, Record,
    overlay::{Draft, Head, Offer, Summary},
};
use futures::{FutureExt, TryFutureExt};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{
    erasures::Erasures,
    examined::{Doubts, ExaminedLogs},
    owed::{OnDisk, Owed},
    peaks::{self, PeakFile},
    replaced::{self, Replaced},
    track::{News, Track},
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
    /// The last version that has been passed its [late alerts](Self::pass_on_late_alerts), or is about to be.
    late_alerts_for: Option<Version>,
    late_reading: Option<(Instant, AbortOnDropHandle<()>)>,
    /// What each of those versions is. A restore may give its number to another.
    manifests: BTreeMap<Version, charter::Manifest>,
    /// Whether the version that is rolling out is a rollback.
    is_rollback: bool,
    /// See [`Self::trust_converted_logs`].
    trusted: ExaminedLogs,
    /// See [`Handover::files_taken`](super::handover::Handover::files_taken).
    files_taken: usize,
}

struct Following {
    track: Arc<Track>,
    reader: Reader,
    /// The track holds the changes up to this revision. A leader applies its own before it reads them back.
    applied: Revision,
    /// Whether the track may hold changes that are in no entry, or half applied. They cannot be taken out again.
    in_doubt: bool,
    /// The members whose rows have taken over all that the version is known to be owed.
    settled: MemberSet,
    doubts: Doubts,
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
            late_alerts_for: None,
            late_reading: None,
            manifests,
            is_rollback: false,
            trusted: ExaminedLogs::default(),
            files_taken: 0,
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
            || self
                .late_reading
                .as_ref()
                .is_some_and(|(since, _)| since.elapsed() < timers::REPLACED_PEAKS_AWAITED_FOR)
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
        let is_impaired = |active: &Publication| match self.loaded.get(&active.version) {
            Some(following) => !following.track.has_history,
            None => self.loading.get(&active.version).is_some_and(|(_, has_failed)| has_failed.load(Relaxed)),
        };
        let leaves_a_lost_version =
            self.is_rollback && record.serving.active.as_ref().is_some_and(is_impaired);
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
        let sources = (&self.cache, &self.charter, &*self.peak_folder);
        if self.replaced.follow(sources, (record, head), leaves_a_lost_version, take_track) {
            self.unsettle();
        }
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
        self.read_late_alerts(record, head).await;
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
        blocking(move || file.owe(heir.peaks_off_the_roster(&earlier.track), ExaminedLogs::default())).await;
        self.late_alerts_for = Some(active.version);
    }

    /// The same from the store, for a coordinator that did not live through the switch. Perhaps none did.
    async fn read_late_alerts(&mut self, record: &Record, head: &Head) {
        if self.late_reading.take_if(|(_, task)| task.is_finished()).is_some() {
            self.unsettle();
        }
        let Some((before, active)) = record.serving.past.last().zip(record.serving.active.as_ref()) else {
            return;
        };
        let heir = self.loaded.get(&active.version).filter(|_| self.late_alerts_for != Some(active.version));
        let Some(heir) = heir.map(|it| it.track.clone()) else { return };
        let may_have_some =
            head.summary.firsts.contains_key(&before.version) && replaced::by_rollbacks(record).is_empty();
        if may_have_some && peaks::lacks_owed(&self.peak_folder, active).await {
            let (cache, charter, file) =
                (self.cache.clone(), self.charter.clone(), self.peak_files[&active.version].clone());
            let (before, head) = (before.clone(), head.clone());
            let task = tokio::spawn(async move {
                let read = || Track::at(&cache, &charter, &before, (head.revision, &head));
                let earlier = retry::until_ok(timers::LOAD_RETRY, read).await;
                let late = move || earlier.map(|it| heir.peaks_off_the_roster(&it)).unwrap_or_default();
                file.owe(blocking(late).await, ExaminedLogs::default());
            });
            self.late_reading = Some((Instant::now(), AbortOnDropHandle::new(task)));
        }
        self.late_alerts_for = Some(active.version);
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
                    settled: MemberSet::EMPTY,
                    doubts: Doubts::default(),
                },
            );
        }
    }

    /// More peaks have turned up.
    fn unsettle(&mut self) {
        self.loaded.values_mut().for_each(|following| following.settled = MemberSet::EMPTY);
    }

    /// What each loaded version is owed, oldest first, and how far an active one that is not loaded had examined the logs.
    /// A version that has no entry in the `summary` would begin with the `next`.
    async fn owed(&self, summary: &Summary, next: Revision) -> (Vec<Owed>, ExaminedLogs) {
        // If the active version cannot be loaded, its file speaks for it. A run has taken those peaks in, and a rollback has not.
        let mut unloaded = None;
        if let Some((_, file)) =
            self.peak_files.first_key_value().filter(|it| !self.loaded.contains_key(it.0))
        {
            let file = file.clone();
            unloaded = Some(blocking(move || file.lost_before(Revision(u64::MAX), 0)).await);
        }
        let (mut all, mut outgoing) = (Vec::new(), None);
        for (version, following) in &self.loaded {
            let first = summary.firsts.get(version).copied().unwrap_or(next);
            let on_disk =
                OnDisk { file: self.peak_files[version].clone(), first, files_taken: self.files_taken };
            let (mut replaced, disputed) = self.replaced.owed_to(*version, self.is_rollback);
            let unloaded = unloaded.iter().filter(|_| self.is_rollback);
            replaced.extend(unloaded.map(|it| (it.peaks.clone(), MemberSet::all(MAX_MEMBERS))));
            let own = self.is_rollback.then(|| (following.track.clone(), on_disk.clone()));
            all.push(Owed { replaced, disputed, on_disk, outgoing: mem::replace(&mut outgoing, own) });
        }
        (all, unloaded.unwrap_or_default().examined)
    }

    /// Returns whether some rows are owed peaks, which calls for an entry even if no member has sent anything.
    pub async fn find_late_peaks(&mut self, head: &Head, files_taken: usize) -> bool {
        if mem::replace(&mut self.files_taken, files_taken) != files_taken {
            self.unsettle();
        }
        if self.loaded.values().all(|following| following.unsettled(&head.summary).is_empty()) {
            return false;
        }
        let (owed, _) = self.owed(&head.summary, head.revision.next()).await;
        for (following, owed) in self.loaded.values_mut().zip(owed) {
            let members = following.unsettled(&head.summary);
            let (track, doubts, erasures) =
                (following.track.clone(), following.doubts.clone(), self.erasures.clone());
            let is_owed_some = move || {
                let vouched = doubts.ended_by(&owed.on_disk.read().examined, &track.base.origin);
                !track.settlements((members, vouched), &owed.peaks(track.run), &erasures).is_empty()
            };
            if !members.is_empty() && blocking(is_owed_some).await {
                return true;
            }
            following.settle(&head.summary);
        }
        false
    }

    /// Puts the draft's changes through the alerts, and signs the entry. The replica is then of no more use,
    /// unless it is told that the entry was written.
    pub async fn examine(&mut self, draft: Draft<VerifiedChanges>, secret: Secret) -> Stored {
        let Draft { revision, previous, summary, offers } = draft;
        let (mut batches, mut earlier) = (Vec::new(), Vec::new());
        let (owed, mut examined) = self.owed(&summary, revision).await;
        examined.merge(&self.replaced.examined);
        examined.merge(&self.trusted);
        let mut files = Vec::new();
        let mut answered = Vec::new();
        for ((version, following), owed) in self.loaded.iter_mut().zip(owed) {
            let track = following.track.clone();
            let origin = &track.base.origin;
            files.push(owed.on_disk.clone());
            earlier.extend(self.lost.get(version).cloned());
            let offers = offers.iter().filter(|offer| offer.question.version == *version);
            earlier.iter().chain([&track]).for_each(|it| examined.merge(&it.tally().examined));
            if !following.unexamined_floors(offers.clone(), &examined).is_empty() {
                for on_disk in mem::take(&mut files) {
                    examined.merge(&blocking(move || on_disk.read()).await.examined);
                }
            }
            let unexamined_floors = following.unexamined_floors(offers.clone(), &examined);
            let doubted = following.doubt(&unexamined_floors, &summary);
            let mut changes: Vec<_> =
                offers.filter_map(|offer| Some((offer.question.member, offer.changes.clone()?))).collect();
            changes.sort_by_key(|&(member, _)| member != origin.bank);
            let answered = mem::replace(&mut answered, track.added_among(&changes));
            // A version that has no entry yet is still to be sent the bank's rows for those customers.
            let may_inherit = !answered.is_empty() && summary.firsts.contains_key(version);
            let settling = following.settle(&summary);
            if !changes.is_empty() || !settling.is_empty() || may_inherit {
                (following.applied, following.in_doubt) = (revision, true);
                let news = News { changes, answered, unexamined_floors, doubted, settling };
                let file = self.peak_files[version].clone();
                batches.push((track.clone(), news, earlier.clone(), file, (owed, following.doubts.clone())));
            }
            earlier.push(track);
        }
        let (is_rollback, erasures) = (self.is_rollback, self.erasures.clone());
        blocking(move || {
            let parts = batches.iter().flat_map(|(track, news, earlier, file, (owed, doubts))| {
                let vouched = doubts.ended_by(&owed.on_disk.read().examined, &track.base.origin);
                let past = (&earlier[..], owed, vouched, is_rollback);
                let (parts, rises) = track.examine(revision, news, past, &erasures, &secret);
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
    fn unexamined_floors<'a>(
        &self,
        offers: impl Iterator<Item = &'a Offer<VerifiedChanges>>,
        examined: &ExaminedLogs,
    ) -> Vec<(MemberId, CursorSet)> {
        let names = &self.track.base.origin.members;
        let questions = offers.map(|offer| &offer.question);
        questions
            .filter(|it| !examined.covers(&names[it.member.index()], &it.floor))
            .map(|it| (it.member, it.floor.clone()))
            .collect()
    }

    /// Who is doubted in the entry that has this `summary`.
    fn doubt(&mut self, unexamined: &[(MemberId, CursorSet)], summary: &Summary) -> MemberSet {
        let origin = &self.track.base.origin;
        for (member, _) in unexamined.iter().filter(|it| !self.doubts.sending.contains(it.0)) {
            let name = &origin.members[member.index()];
            tracing::error!(
                "the peaks of {name}'s updates are lost, so each that it sends again gets a `replay`"
            );
        }
        self.doubts.follow(unexamined, (summary.behind(origin), summary.cursors(origin)), origin.bank)
    }

    /// The members that have caught up, and are not yet `settled`. A version that has no entry can be given no peaks.
    fn unsettled(&self, summary: &Summary) -> MemberSet {
        let origin = &self.track.base.origin;
        if !summary.firsts.contains_key(&origin.version) || !summary.cursors.contains_key(&origin.version) {
            return MemberSet::EMPTY;
        }
        let (everyone, behind) = (MemberSet::all(origin.members.len()), summary.behind(origin));
        everyone.iter().filter(|&it| !behind.contains(it) && !self.settled.contains(it)).collect()
    }

    /// Returns the same, who now count as settled.
    fn settle(&mut self, summary: &Summary) -> MemberSet {
        let members = self.unsettled(summary);
        self.settled = self.settled.iter().chain(members.iter()).collect();
        members
    }

    async fn catch_up(&mut self, head: &Head, file: &Arc<PeakFile>) -> Result<(), ReadError> {
        while let Some(mut entries) = self.reader.next(head).await? {
            entries.retain(|entry| entry.revision > self.applied);
            let Some(last) = entries.last().map(|entry| entry.revision) else { continue };
            let (track, was_in_doubt) = (self.track.clone(), mem::replace(&mut self.in_doubt, true));
            for entry in &entries {
                self.doubts.follow(
                    &entry.unexamined_floors,
                    (entry.behind, &entry.cursors),
                    track.base.origin.bank,
                );
            }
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
