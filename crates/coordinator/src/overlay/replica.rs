//! What a coordinator must know of the entries so far to write the next: the roster's changes, and the alerts' state.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    mem,
    path::PathBuf,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bundle::{
    Bundle, BundleError,
    changes::{PositionsBefore, VerifiedChanges, is_withheld},
    entries::{Base, Bases, Peak, ReadError, Reader, Stored},
};
use charter::{
    Charter, CustomerKey, Digest, Fingerprint, MemberId, MemberSet, Publication, Revision, RosterChange, Row,
    Secret, SignedVersion, Version,
};
use cluster::{blocking, cache::Cache, wire};
use commit::{
    Job, Record,
    overlay::{Draft, Head},
};
use futures::{FutureExt, TryFutureExt};
use model::alerts::{Inherited, Steps, Switch, Trace, Watch};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::{
    peaks::{self, Owner, PeakFile, PeaksFor, Rise},
    replaced::{self, Replaced},
};
use crate::{alert_history, attachments, error::RunError};

const LOAD_RETRY: Duration = Duration::from_secs(2);

/// The alerts' own threads. In the common pool, an update would wait behind whole stages of a run.
static EXAMINERS: LazyLock<ThreadPool> =
    LazyLock::new(|| ThreadPoolBuilder::new().num_threads(2).build().expect("two threads can be started"));

pub struct Replica {
    cache: Cache,
    charter: Arc<Charter>,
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
    towers: Vec<Digest>,
    tally: RwLock<Tally>,
    watch: Mutex<Watch>,
}

#[derive(Default)]
pub struct Tally {
    pub roster_changes: Vec<RosterChange>,
    pub added: Vec<Fingerprint>,
    /// The position in the bank's log at which each of them was added.
    added_at: Vec<u64>,
    /// Their rows, by their stable keys.
    places: BTreeSet<(u64, Row)>,
    /// How far the bank's log had come before each customer's latest erasure, if the roster changes say so.
    erased_after: HashMap<Fingerprint, u64>,
    /// Who was behind at the revision that [`Track::at`] has read up to.
    pub behind: Option<MemberSet>,
    /// How many rows each member has sent.
    pub rows: BTreeMap<MemberId, u64>,
    bases: Bases,
    pub positions_before: PositionsBefore,
}

impl Tally {
    /// Whether the customer is sure to have been erased since they got a place at this position in the bank's log.
    fn has_erased(&self, customer: Fingerprint, placed_at: u64) -> bool {
        self.erased_after.get(&customer).is_some_and(|&position| placed_at <= position)
    }
}

impl Replica {
    pub fn new(cache: Cache, charter: Arc<Charter>, peak_folder: PathBuf) -> Self {
        let (loading, loaded, lost, peak_files, replaced, manifests) = Default::default();
        Self {
            cache,
            charter,
            loading,
            loaded,
            lost,
            peak_files,
            peak_folder,
            replaced,
            manifests,
            is_rollback: false,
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
        Ok(())
    }

    fn load(&mut self, publication: &Publication, record: &Record) {
        let version = publication.version;
        if self.loaded.contains_key(&version) {
            return;
        }
        self.manifests.entry(version).or_insert_with(|| publication.manifest.clone());
        let needed = || record.serving.wanted().chain(replaced::by_rollbacks(record));
        self.peak_files.entry(version).or_insert_with(|| {
            let oldest = needed().map(|it| it.version).fold(version, Version::min);
            PeakFile::open(&self.peak_folder, (version, publication.manifest.digest()), oldest).into()
        });
        let (loading, _) = self.loading.entry(version).or_insert_with(|| {
            self.cache.keep_only(needed().map(|it| bundle::folder(it.manifest.contents.run)).collect());
            let (cache, charter, publication) =
                (self.cache.clone(), self.charter.clone(), publication.clone());
            let has_failed = Arc::new(AtomicBool::new(false));
            let failure = has_failed.clone();
            let loading = tokio::spawn(async move {
                loop {
                    match Track::load(&cache, &charter, &publication).await {
                        Ok(track) => return track,
                        Err(error) => {
                            tracing::warn!(%error, %version, "cannot take updates to a version yet")
                        }
                    }
                    failure.store(true, Relaxed);
                    sleep(LOAD_RETRY).await;
                }
            });
            (AbortOnDropHandle::new(loading), has_failed)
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
    /// unless it is told that the entry was written.
    pub async fn examine(&mut self, draft: Draft<VerifiedChanges>, secret: Secret) -> Stored {
        let Draft { revision, previous, summary, offers } = draft;
        let (mut batches, mut earlier) = (Vec::new(), Vec::new());
        for (version, following) in &mut self.loaded {
            earlier.extend(self.lost.get(version).cloned());
            let offers = offers.iter().filter(|offer| offer.question.version == *version);
            let mut changes: Vec<_> =
                offers.filter_map(|offer| Some((offer.question.member, offer.changes.clone()?))).collect();
            changes.sort_by_key(|&(member, _)| member != following.track.base.origin.bank);
            if !changes.is_empty() {
                (following.applied, following.in_doubt) = (revision, true);
                let first = summary.firsts.get(version).copied().unwrap_or(revision);
                let file = self.peak_files[version].clone();
                let owed = self.replaced.owed_to(*version, self.is_rollback);
                batches.push((following.track.clone(), changes, earlier.clone(), (file, first), owed));
            }
            earlier.push(following.track.clone());
        }
        let is_rollback = self.is_rollback;
        blocking(move || {
            let parts = batches.iter().flat_map(|(track, changes, earlier, (file, first), owed)| {
                let lost = [(file.lost_before(*first), MemberSet::all(track.signed.len())), owed.clone()];
                let (parts, rises) = track.examine(revision, changes, (earlier, &lost, is_rollback), &secret);
                file.note_since(*first, revision, rises);
                parts
            });
            Stored::sign((revision, previous), summary, parts.collect(), &secret)
        })
        .await
    }

    pub fn on_written(&mut self) {
        self.loaded.values_mut().for_each(|following| following.in_doubt = false);
    }
}

impl Following {
    async fn catch_up(&mut self, head: &Head, file: &Arc<PeakFile>) -> Result<(), ReadError> {
        while let Some(mut entries) = self.reader.next(head).await? {
            entries.retain(|entry| entry.revision > self.applied);
            let Some(last) = entries.last().map(|entry| entry.revision) else { continue };
            let (track, was_in_doubt) = (self.track.clone(), mem::replace(&mut self.in_doubt, true));
            let first = head.summary.firsts.get(&track.base.origin.version).copied().unwrap_or(Revision(0));
            let file = file.clone();
            blocking(move || {
                for entry in entries {
                    file.note_since(first, entry.revision, track.apply(&entry.changes, &entry.peaks).1);
                }
            })
            .await;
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
            towers: publication.manifest.contents.towers.clone(),
            tally: RwLock::default(),
            watch: blocking(move || bundle.watch(history.as_deref())).await.into(),
        })
    }

    /// The version as it stood at `revision`, read afresh. `None` if the store has lost some of it.
    pub async fn at(
        cache: &Cache,
        charter: &Charter,
        publication: &Publication,
        (revision, head): (Revision, &Head),
    ) -> Result<Option<Arc<Self>>, RunError> {
        let track = match Self::load(cache, charter, publication).await {
            Ok(track) => Arc::new(track),
            Err(BundleError::Store(error)) if !error.is_lost() => return Err(error.into()),
            Err(_) => return Ok(None),
        };
        let mut reader = Reader::new(cache.store(), track.base.clone());
        loop {
            let mut entries = match reader.next(head).await {
                Ok(Some(entries)) => entries,
                Ok(None) => return Ok(Some(track)),
                Err(ReadError::Store(error)) => return Err(error.into()),
                Err(_) => return Ok(None),
            };
            entries.retain(|entry| entry.revision <= revision);
            if let Some(last) = entries.last() {
                track.tally.write().behind = Some(last.behind);
            }
            let track = track.clone();
            blocking(move || {
                entries.iter().for_each(|entry| drop(track.apply(&entry.changes, &entry.peaks)))
            })
            .await;
        }
    }

    /// What this member's updates have said of each customer. Given a stable key, `find` lists the customers who have
    /// it on some other roster, with their rows there.
    pub fn traces(&self, member: &str, find: impl Fn(u64) -> Vec<(CustomerKey, Row)>) -> Vec<(Row, Trace)> {
        let Some(member) = self.base.origin.place(member) else { return Vec::new() };
        let (watch, tally, salt) = (self.watch.lock(), self.tally(), self.base.roster.salt());
        let customers = self.base.customers([&tally.added, &[]]);
        let carry = |(row, trace)| {
            let customer = customers(row).filter(|it| self.places(&tally, it.stable())[it] == row)?;
            let found =
                find(customer.stable()).into_iter().find(|(key, _)| key.fingerprint(&salt) == customer);
            Some((found?.1, trace))
        };
        watch.traces(member).filter_map(carry).collect()
    }

    /// Every peak that a row would take over from this version.
    pub fn leapt_from(&self) -> Vec<Rise> {
        let (watch, tally) = (self.watch.lock(), self.tally());
        let (customers, mut peaks) = (self.base.customers([&tally.added, &[]]), Vec::new());
        for member in MemberSet::all(self.signed.len()).iter() {
            let of = |(row, peak)| {
                let customer = customers(row).filter(|it| self.places(&tally, it.stable())[it] == row)?;
                Some((
                    Owner { member, stable: customer.stable(), placed_at: self.placed_at(&tally, row) },
                    peak,
                ))
            };
            peaks.extend(watch.all_leapt_from(member).filter_map(of));
        }
        peaks
    }

    /// Whether this version knows of an erasure that has ended a peak of this customer's.
    pub fn has_ended(&self, customer: CustomerKey, peak: &Owner) -> bool {
        self.tally().has_erased(customer.fingerprint(&self.base.roster.salt()), peak.placed_at)
    }

    /// See [`Owner::placed_at`]. The roster's customers have had their places since the version's start.
    fn placed_at(&self, tally: &Tally, row: Row) -> u64 {
        let (origin, added) = (&self.base.origin, (row.0 as usize).checked_sub(self.base.roster.len()));
        added.map_or(origin.cursors[origin.bank.index()].position, |at| tally.added_at[at])
    }

    /// The latest row of each customer who has this stable key.
    fn places(&self, tally: &Tally, stable: u64) -> HashMap<Fingerprint, Row> {
        let added = tally.places.range((stable, Row(0))..=(stable, Row(u32::MAX))).map(|&(_, row)| row);
        let customers = self.base.customers([&tally.added, &[]]);
        let rows = self.base.roster.rows_with(stable).chain(added);
        rows.filter_map(|row| Some((customers(row)?, row))).collect()
    }

    /// The peaks that these changed rows have fallen from under the earlier version. Two rosters share only
    /// their stable keys. Two customers who have the same one can thus share a peak, which can only refer one more.
    fn inheritance(
        &self,
        changes: &[(MemberId, VerifiedChanges)],
        earlier: &Self,
        is_rollback: bool,
    ) -> Vec<Peak> {
        let (their_watch, watch) = (earlier.watch.lock(), self.watch.lock());
        let (theirs, ours) = (earlier.tally(), self.tally());
        let (customers, mut peaks) = (self.base.customers([&ours.added, &[]]), Vec::new());
        let is_successor = !is_rollback && earlier.base.origin.version < self.base.origin.version;
        for (member, changes) in changes {
            let name = &self.base.origin.members[member.index()];
            let Some(place) = earlier.base.origin.place(name) else { continue };
            let other_towers = self.towers[member.index()] != earlier.towers[place.index()];
            let switch = Switch { is_successor, other_towers };
            peaks.extend(changes.rows.iter().filter_map(|&row| {
                let customer = customers(row)?;
                let rows = earlier.places(&theirs, customer.stable()).into_values();
                let rows = rows.filter(|&it| !ours.has_erased(customer, earlier.placed_at(&theirs, it)));
                let from =
                    |their_row| watch.inheritance((*member, row), (&their_watch, place, their_row), switch);
                Some((*member, row, rows.filter_map(from).max()?))
            }));
        }
        peaks
    }

    /// The peaks that these changed rows had reached in entries that are lost, or under a version that is gone, if they are
    /// higher than the present ones.
    fn recalled(&self, changes: &[(MemberId, VerifiedChanges)], lost: &[PeaksFor]) -> Vec<Peak> {
        let (watch, tally) = (self.watch.lock(), self.tally());
        let customers = self.base.customers([&tally.added, &[]]);
        let rows =
            changes.iter().flat_map(|(member, changes)| changes.rows.iter().map(|&row| (*member, row)));
        let recall = |(member, row)| {
            let (customer, lost) = (customers(row)?, lost.iter().filter(|it| it.1.contains(member)));
            let found = lost.flat_map(|(peaks, _)| peaks::of(peaks, member, customer.stable()));
            let standing = found.filter(|(owner, _)| !tally.has_erased(customer, owner.placed_at));
            let peak = standing.map(|(_, &peak)| peak).max()?;
            (peak > watch.peak(member, row)).then_some((
                member,
                row,
                Inherited { peak, outlasts_ending: true },
            ))
        };
        rows.filter_map(recall).collect()
    }

    pub fn tally(&self) -> RwLockReadGuard<'_, Tally> {
        self.tally.read()
    }

    /// Takes in one entry's changes, the bank's first. Returns the rows that they add or change, and the peaks that move.
    fn apply(&self, changes: &[(MemberId, VerifiedChanges)], peaks: &[Peak]) -> (Vec<Row>, Vec<Rise>) {
        let (mut watch, mut touched) = (self.watch.lock(), Vec::new());
        let (mut rises, mut before) = (Vec::new(), Vec::new());
        for (member, changes) in changes {
            let added: Vec<_> = self.base.additions(&changes.roster_changes).collect();
            let (first, placed_at) = (watch.rows() as u32, changes.until.position);
            for customer in &added {
                let members = (0..self.base.origin.members.len() as u8).map(MemberId);
                let stable = customer.stable();
                rises.extend(members.map(|member| (Owner { member, stable, placed_at }, Steps::MIN)));
                touched.push(Row(watch.rows() as u32));
                watch.add_row();
            }
            // A withheld row says nothing of its customer, so the alerts go on from the row before.
            let given = Vec::from_iter(changes.iter().filter(|it| !is_withheld(it.embedding)));
            if !given.is_empty() {
                let (rows, embeddings): (Vec<_>, Vec<_>) =
                    given.iter().map(|it| (it.row, it.embedding)).unzip();
                before.extend(rows.iter().map(|&row| (*member, row, watch.peak(*member, row))));
                let (watch, has_record) = (&mut *watch, |at: usize| given[at].has_record);
                EXAMINERS.install(|| watch.update(*member, &rows, &embeddings.concat(), has_record));
            }
            touched.extend(&changes.rows);

            let mut tally = self.tally.write();
            let place = tally.roster_changes.len();
            tally.positions_before.extend(place, changes);
            tally.roster_changes.extend(&changes.roster_changes);
            tally.places.extend(added.iter().map(Fingerprint::stable).zip((first..).map(Row)));
            tally.added_at.extend(added.iter().map(|_| placed_at));
            tally.added.extend(added);
            for (at, change) in changes.roster_changes.iter().enumerate() {
                // A repair's position dates the repair, and the erasure may be from long before.
                if let Some(after) =
                    changes.positions_before.of_each(at).nth(member.index()).filter(|it| !it.is_repaired)
                {
                    tally
                        .erased_after
                        .insert(change.key().fingerprint(&self.base.roster.salt()), after.position);
                }
            }
            tally.bases.note(*member, changes);
            *tally.rows.entry(*member).or_default() += changes.rows.len() as u64;
        }
        for &(member, row, peak) in peaks {
            before.push((member, row, watch.peak(member, row)));
            watch.inherit(member, row, peak);
        }
        let tally = self.tally();
        let customers = self.base.customers([&tally.added, &[]]);
        for (member, row, _) in before.into_iter().filter(|&(member, row, was)| watch.peak(member, row) > was)
        {
            let (placed_at, peak) = (self.placed_at(&tally, row), watch.peak(member, row));
            rises.extend(customers(row).map(|it| (Owner { member, stable: it.stable(), placed_at }, peak)));
        }
        (touched, rises)
    }

    /// This version's parts of a new entry. `earlier` has the active version, if this one is rolling out, and any track
    /// whose entries are lost. `lost` is for [`Self::recalled`].
    fn examine(
        &self,
        revision: Revision,
        changes: &[(MemberId, VerifiedChanges)],
        (earlier, lost, is_rollback): (&[Arc<Self>], &[PeaksFor], bool),
        secret: &Secret,
    ) -> (Vec<wire::EntryPart>, Vec<Rise>) {
        let (mut touched, mut rises) = self.apply(changes, &[]);
        // A track that has been set aside as lost stays loaded until the next `follow`.
        let earlier = earlier.iter().filter(|earlier| !std::ptr::eq(Arc::as_ptr(earlier), self));
        let mut peaks =
            Vec::from_iter(earlier.flat_map(|earlier| self.inheritance(changes, earlier, is_rollback)));
        rises.extend(self.apply(&[], &peaks).1);
        let recalled = self.recalled(changes, lost);
        rises.extend(self.apply(&[], &recalled).1);
        peaks.extend(recalled);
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
            peaks: (peaks.iter().filter(|(of, ..)| of == member))
                .map(|&(_, row, Inherited { peak, outlasts_ending })| wire::InheritedPeak {
                    row: row.0,
                    peak: peak.into(),
                    outlasts_ending,
                })
                .collect(),
        };
        (changes.iter().map(part).chain(alerts.expect("only verified rows are touched")).collect(), rises)
    }
}
