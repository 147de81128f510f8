//! One version's overlay as a coordinator holds it: the roster's changes, and the alerts' state.

use std::{
    sync::{Arc, LazyLock},
    time::Instant,
};

use bundle::{
    Bundle, BundleError,
    changes::{self, BadChanges, SignedChanges, TABLE, VerifiedChanges, is_withheld},
    entries::{Base, Bases, Entry},
};
use bytes::Bytes;
use charter::{
    Cursor, CursorSet, Digest, Fingerprint, MemberId, MemberSet, Publication, Revision, RosterChange,
    RosterChecksums, Row, RunId, Secret, SignedVersion,
};
use cluster::wire;
use commit::{
    Serving,
    overlay::{Head, Summary},
};
use model::alerts::{Alerts, Arrival, Batch, BatchId, Change, Coverage, LogStep, Watch};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

use crate::alerts::{
    self, Facts,
    checkpoint::{Recollection, Target},
};

/// The threads that judge updates. In the common pool, an update would wait behind whole stages of a run.
static EXAMINERS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = rayon::current_num_threads().clamp(4, 16);
    ThreadPoolBuilder::new().num_threads(threads).build().expect("threads can be started")
});

/// Fewer rows are not worth a second thread.
const ROWS_IN_A_SHARE: usize = 4096;

/// One version's overlay, without the embeddings.
pub struct Track {
    pub base: Arc<Base>,
    pub customers: u64,
    /// Each member's signature on the version. It is `None` if the charter has since replaced that member's key.
    pub signed: Vec<Option<SignedVersion>>,
    /// Which facts its checkpoint has.
    pub(super) checkpoint: Coverage,
    /// The latest run that is known to have been served, even if a restored record lacks it.
    pub(super) latest_run: RunId,
    /// Whether the checkpoint in use is the latest run's, and not an older one that replaces a lost one.
    pub(super) has_the_latest: bool,
    /// See [`Recollection::is_blind`].
    pub is_blind: bool,
    alert_bytes: usize,
    tally: RwLock<Tally>,
    bases: Mutex<Bases>,
    pub watch: Mutex<Watch>,
}

#[derive(Default)]
pub struct Tally {
    pub roster_changes: Vec<RosterChange>,
    pub checksums: RosterChecksums,
    pub added: Vec<Fingerprint>,
    /// See [`VerifiedChanges::lack_positions`].
    pub lacks_positions: bool,
}

/// One member's changes in an entry that is being made, and how much of its log had been served when it was asked.
pub(super) type Reply = (MemberId, VerifiedChanges, CursorSet);

pub struct Work {
    /// An entry is needed, even if no member has sent anything.
    pub is_due: bool,
    /// See [`Watch::deferred_rows`].
    pub deferred: Vec<usize>,
}

/// One version's share of an entry.
pub(super) struct Examined {
    pub parts: Vec<wire::EntryPart>,
    pub batch: (BatchId, Batch),
    pub stored_batch: Bytes,
}

impl Track {
    pub(super) async fn load(
        facts: &Arc<Facts>,
        publication: &Publication,
        (serving, head): (&Serving, &Head),
    ) -> Result<Self, BundleError> {
        let (sources, contents, began) = (&facts.sources, &publication.manifest.contents, Instant::now());
        let bundle = Arc::new(Bundle::load(&sources.cache, &sources.charter, publication.clone()).await?);
        let bundle_in = began.elapsed();
        let (base, customers) =
            (Base::of(&bundle), sources.customers(contents, bundle.roster.clone()).await?);
        let target = Target { roster: contents.roster, customers, members: contents.members.clone() };
        let line = facts.line(serving, Some(publication)).await?;
        let latest_run = line.runs[0].manifest.contents.run;
        let mut past = Recollection::open(sources.clone(), target, line, 0).await?;
        let (mut watch, journal) = loop {
            let journal = facts.since(&past.coverage(), (serving, head), &base.bank_keys).await?;
            match past.watch(bundle.clone(), past.is_blind(&journal)).await? {
                Some(watch) => break (watch, journal),
                None => past = past.older().await?,
            }
        };
        let checkpoint_in = began.elapsed() - bundle_in;
        if !past.is_latest() {
            tracing::warn!(version = %publication.version, "the alert history is lost, so older facts stand in for it");
        }
        for member in watch.floods() {
            tracing::warn!(
                member,
                "this rollback hides the member's many leaps from a later table, which must have been broken; see \
                 `tribunal repair void-run`"
            );
        }
        let is_blind = past.is_blind(&journal);
        let next =
            serving.next.as_ref().map(|it| it.publication.version).filter(|&it| it != publication.version);
        let behind = Some(&head.summary).filter(|it| !it.firsts.contains_key(&publication.version));
        let behind = behind.map(|it| it.behind(&base.origin));
        // This takes as long as there have been updates since the last run. Once the track is loaded, entries would wait for it.
        let newer = facts.clone();
        let watch = cluster::blocking(move || {
            // The second round takes in what has come during the first.
            for journal in [Some(journal), None] {
                watch.follow(&journal.unwrap_or_else(|| newer.journal().clone()), next);
                if let Some(behind) = behind {
                    watch.set_behind(behind);
                    watch.has_work();
                }
            }
            watch
        })
        .await;
        tracing::debug!(?bundle_in, ?checkpoint_in, facts_in = ?began.elapsed() - bundle_in - checkpoint_in, "loaded");
        let signed = publication.places_in(&sources.charter).into_iter().zip(publication.signed_versions());
        Ok(Self {
            base: base.into(),
            customers: publication.manifest.customers.into(),
            signed: signed.map(|(place, signed)| place.map(|_| signed)).collect(),
            checkpoint: past.coverage(),
            latest_run,
            has_the_latest: past.is_latest(),
            is_blind,
            alert_bytes: bundle.layout.alert_bytes(),
            tally: RwLock::default(),
            bases: Mutex::default(),
            watch: watch.into(),
        })
    }

    pub fn tally(&self) -> RwLockReadGuard<'_, Tally> {
        self.tally.read()
    }

    /// What this version's alerts call for, given the last entry's `summary`. This blocks.
    pub(super) fn work(&self, summary: &Summary) -> Work {
        let watch = &mut *self.watch.lock();
        watch.set_behind(summary.behind(&self.base.origin));
        Work { is_due: EXAMINERS.install(|| watch.has_work()), deferred: watch.deferred_rows() }
    }

    /// Checks a member's changes. This blocks.
    pub fn verify(&self, member: MemberId, signed: SignedChanges) -> Result<VerifiedChanges, BadChanges> {
        let added = &self.tally().added;
        match signed.changes.rows.len() < ROWS_IN_A_SHARE {
            true => self.base.verify(Some(member), signed, added),
            false => EXAMINERS.install(|| self.base.verify(Some(member), signed, added)),
        }
    }

    /// Lets `read` give the watch facts that this version has not made itself. This blocks.
    pub(super) fn learn(&self, read: impl FnOnce(&mut Watch) + Send) {
        let watch = &mut *self.watch.lock();
        EXAMINERS.install(|| read(watch));
    }

    /// Takes in an entry that another coordinator has judged.
    pub(super) fn follow(&self, entry: &Entry) {
        let mut watch = self.watch.lock();
        entry.changes.iter().for_each(|(member, changes)| self.receive(&mut watch, *member, changes, None));
        let alerts = entry.alerts.iter().flat_map(|it| it.iter());
        let alerts = alerts.map(|it| (it.row, Alerts::from_bytes(&it.embedding[..self.alert_bytes])));
        let (watch, alerts) = (&mut *watch, Vec::from_iter(alerts));
        EXAMINERS.install(|| watch.show(&alerts));
        watch.note_progress(entry.behind, self.owing(entry.behind, &entry.cursors));
    }

    /// The members that have yet to answer for some customer whom the bank has added, or is still to add again.
    fn owing(&self, behind: MemberSet, cursors: &[Cursor]) -> MemberSet {
        let (bank, answered) = (self.base.origin.bank, |it: MemberId| cursors[it.index()].roster_changes);
        MemberSet::all(cursors.len())
            .iter()
            .filter(|&it| behind.contains(bank) || answered(it) < answered(bank))
            .collect()
    }

    /// Applies one member's changes. Only the entry's writer, which will judge them, passes the member's `floor`.
    fn receive(
        &self,
        watch: &mut Watch,
        member: MemberId,
        changes: &VerifiedChanges,
        floor: Option<&CursorSet>,
    ) {
        let mut added = Vec::new();
        for change in &changes.roster_changes {
            if let RosterChange::Added(customer, life) = change {
                added.push(customer.key().fingerprint(&self.base.roster.salt()));
                watch.add_row(alerts::customer(added[added.len() - 1], *life));
            }
        }
        // A withdrawal has no position, so it is known to be new only if the member had nothing to send again.
        let are_all_new = floor.is_some_and(|it| it.is_covered_by(&changes.since.log))
            && changes.since.log != changes.until.log;
        let served = floor.map_or(u64::MAX, CursorSet::position);
        let arrivals = Vec::from_iter(changes.iter().map(
            |it @ changes::Change { row, embedding, has_record, position }| Arrival {
                row,
                sent: match is_withheld(embedding) {
                    false => Change::Row { embedding, has_record },
                    true if it.restores_the_seal() => Change::Seal,
                    true => Change::Withheld,
                },
                is_new: position.map_or(are_all_new, |it| it > served),
                is_logged: position != TABLE,
            },
        ));
        let bases = &mut *self.bases.lock();
        EXAMINERS.join(|| watch.receive(member, &arrivals, floor.is_some()), || bases.note(member, changes));

        let mut tally = self.tally.write();
        tally.lacks_positions |= changes.lack_positions();
        tally.roster_changes.extend(&changes.roster_changes);
        changes.roster_changes.iter().for_each(|change| tally.checksums.push(change));
        tally.added.extend(added);
    }

    /// Judges the members' `replies`, the bank's first, and any other rows that are due. `summary` is that of the entry
    /// being made. Returns this version's part of the entry, or `None` if it has none.
    pub(super) fn examine(
        &self,
        (revision, summary): (Revision, &Summary),
        replies: &[Reply],
        deferred_share: usize,
        secret: &Secret,
    ) -> Option<Examined> {
        let (mut watch, origin) = (self.watch.lock(), &self.base.origin);
        let first_added = watch.rows() as u32;
        replies
            .iter()
            .for_each(|(member, changes, floor)| self.receive(&mut watch, *member, changes, Some(floor)));
        let (behind, cursors) = (summary.behind(origin), summary.cursors(origin));
        let caught_up = watch.note_progress(behind, self.owing(behind, cursors));
        watch.judge_some_of(summary.unjudged_in(origin.version), deferred_share);
        let watch = &mut *watch;
        if replies.is_empty() && caught_up.is_empty() && !EXAMINERS.install(|| watch.has_work()) {
            return None;
        }
        let step = |member: MemberId| {
            let floor = replies.iter().find(|it| it.0 == member).map(|it| it.2.clone());
            let has_caught_up = caught_up.contains(member);
            let (member, until) =
                (origin.members[member.index()].clone(), cursors[member.index()].log.cursor().clone());
            Some(LogStep {
                member,
                floor: floor.or(has_caught_up.then(CursorSet::default))?,
                until,
                has_caught_up,
            })
        };
        let (logs, mut stored) = (MemberSet::all(cursors.len()).iter().filter_map(step).collect(), None);
        let identify = |batch: &Batch| {
            let file = alerts::encode(batch);
            stored.insert((batch.id(Digest::of(&file)), file)).0
        };
        let (batch, mut touched) = EXAMINERS.install(|| watch.write(revision, logs, identify));
        let (id, stored_batch) = stored.expect("the batch has been identified");
        touched.extend(
            replies
                .iter()
                .flat_map(|it| &it.1.rows)
                .copied()
                .chain((first_added..watch.rows() as u32).map(Row)),
        );
        // This sort merges the runs that are in order already.
        touched.sort();
        touched.dedup();
        let (tally, bases) = (self.tally(), &*self.bases.lock());
        let alerts = touched.into_par_iter().with_min_len(ROWS_IN_A_SHARE);
        let alerts: Vec<_> =
            EXAMINERS.install(|| alerts.map(|row| (row, watch.alerts(row), bases.of(row))).collect());
        let added = [&tally.added[..], &[]];
        let alerts = EXAMINERS
            .install(|| self.base.sign_alerts(revision, &alerts, self.base.customers(added), secret));
        let part = |(member, changes, _): &Reply| wire::EntryPart {
            member: Some(member.0.into()),
            changes: Some(changes.signed().into()),
            ..Default::default()
        };
        let parts = replies.iter().map(part).chain(alerts.expect("only verified rows are touched")).collect();
        Some(Examined { parts, batch: (id, batch), stored_batch })
    }
}
