//! The peaks of the versions that rollbacks have replaced, until a run has taken them in.
//!
//! A rollback takes the history back to its target's. Its version inherits the peak of every `replay` on an update under any
//! version since, whether the replaced one still has that alert, keeps it for an absent customer, or has ended it. The rows
//! are then judged anew. [`Track::owed_to_a_rollback`] gives those peaks, while it rolls out and afterwards alike.
//!
//! Other peaks cross with the row that their member sends. But a rollback may switch without one member. When that member
//! returns it sends only its latest rows, so it is owed those peaks too.
//!
//! A version that the store has lost cannot hand on what it took in, so the one before it does.

use std::{collections::BTreeMap, mem, path::Path, sync::Arc};

use charter::{Charter, Contents, MAX_MEMBERS, MemberSet, Publication, Revision, Version};
use cluster::{blocking, cache::Cache, retry};
use commit::{
    Job, Outcome, Record,
    overlay::{Head, Origin},
};
use futures::{FutureExt, future::BoxFuture};
use model::alerts::Scope;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{
    examined::ExaminedLogs,
    peaks::{self, PeakFile, Peaks, PeaksFor, Recalled, Rise},
    track::Track,
};
use crate::{error::RunError, timers};

/// The versions that rollbacks have replaced since a run last made the served one, as far as they are kept.
pub fn by_rollbacks(record: &Record) -> Vec<&Publication> {
    let line = Vec::from_iter(record.serving.past.iter().chain(&record.serving.active));
    let is_rollback = |&at: &usize| {
        let mut rollbacks = record.runs.iter().filter(|run| matches!(run.job, Job::Rollback { .. }));
        rollbacks.any(|run| run.version == Some(line[at].version))
            || line[..at].iter().any(|it| it.manifest.contents.run >= line[at].manifest.contents.run)
    };
    (1..line.len()).rev().take_while(is_rollback).map(|at| line[at - 1]).collect()
}

/// What some replaced versions' rows had fallen from.
#[derive(Default)]
pub struct Legacy {
    pub peaks: Peaks,
    /// Those behind a `replay`, and those that the versions were still owed themselves, by ones that may no longer be kept.
    pub alerts: Peaks,
    /// The views of the updates that had an `anomaly`.
    pub disputed: Peaks,
    pub examined: ExaminedLogs,
}

/// The kept versions, from this one back to the oldest.
pub fn back_from(record: &Record, version: Version) -> Vec<Publication> {
    let line = record.serving.past.iter().chain(&record.serving.active);
    line.rev().filter(|it| it.version <= version).cloned().collect()
}

/// What the first version of a `line` leaves to the `heir`: by its `track` if that is at hand, and by this coordinator's disk.
/// For as long as a version or its history is lost, the next in the line is read too.
pub async fn legacy_of(
    (cache, charter, folder): (&Cache, &Charter, &Path),
    (line, head): (&[Publication], &Head),
    heir: &Contents,
    mut track: Option<Arc<Track>>,
) -> Result<Legacy, RunError> {
    let mut legacy = Legacy::default();
    for publication in line {
        let (version, target) = (publication.version, heir.run);
        if track.is_none() {
            track = Track::at(cache, charter, publication, (head.revision, head)).await?;
        }
        let first = head.summary.firsts.get(&version).copied().filter(|_| track.is_some());
        let Recalled { peaks, disputed, examined } =
            peaks::read(folder, publication, first.unwrap_or(Revision(u64::MAX))).await;
        legacy.examined.merge(&examined);
        if track.is_none() {
            tracing::error!(%version, "a replaced version or its updates are lost, so its alerts may end");
            track = Track::sealed(cache, charter, publication).await?;
        }
        track.iter().for_each(|track| legacy.examined.merge(&track.tally().examined));
        // Such a doubt is in a history that the heir has left behind, so it must raise its own.
        for (_, member) in track.iter().flat_map(|it| &it.doubted).filter(|(by, _)| *by > target) {
            legacy.examined.forget(member);
        }
        let (track, mut peaks) = (track.take(), Arc::unwrap_or_clone(peaks));
        let has_history = track.as_ref().is_some_and(|it| it.has_history);
        let read = move || {
            let mut disputed = Arc::unwrap_or_clone(disputed);
            let Some(track) = track else { return [peaks.clone(), peaks, disputed] };
            disputed.extend(track.disputed());
            let mut alerts = track.owed_to_a_rollback(target, &peaks);
            peaks::merge(&mut alerts, track.replays(Scope::OnUpdates));
            peaks::merge(&mut peaks, track.leapt_from());
            [peaks, alerts, disputed]
        };
        let reseat =
            |(owner, peak): Rise| Some((owner.reseated(&publication.manifest.contents, heir)?, peak));
        for (sum, more) in [&mut legacy.peaks, &mut legacy.alerts, &mut legacy.disputed]
            .into_iter()
            .zip(blocking(read).await)
        {
            peaks::merge(sum, more.into_iter().filter_map(reseat));
        }
        if has_history {
            break;
        }
    }
    Ok(legacy)
}

#[derive(Default)]
pub struct Replaced {
    active: Option<Version>,
    /// The members whose rows take all of the `peaks` over. No rollback changes a member's place.
    owed: MemberSet,
    /// Each version that has been asked for, and since when, for as long as it is still being read.
    versions: BTreeMap<Version, Option<(Instant, AbortOnDropHandle<Legacy>)>>,
    peaks: Arc<Peaks>,
    alerts: Arc<Peaks>,
    disputed: Arc<Peaks>,
    pub examined: ExaminedLogs,
    /// The last version for which they have been sent to the disk.
    kept_for: Option<Version>,
}

impl Replaced {
    /// `take_track` is asked for each version that is needed, and may save reading it again. If a rollback that is rolling out
    /// `leaves_a_lost_version`, the one before that is needed already. Returns whether more peaks have been read.
    pub fn follow(
        &mut self,
        (cache, charter, folder): (&Cache, &Arc<Charter>, &Path),
        (record, head): (&Record, &Head),
        leaves_a_lost_version: bool,
        mut take_track: impl FnMut(Version) -> BoxFuture<'static, Option<Arc<Track>>>,
    ) -> bool {
        let serving = &record.serving;
        let mut replaced =
            Vec::from_iter(by_rollbacks(record).into_iter().zip(serving.active.iter().cycle()));
        replaced.extend(serving.past.last().zip(serving.wanted().nth(1)).filter(|_| leaves_a_lost_version));
        let Some(active) = serving.active.as_ref().filter(|_| !replaced.is_empty()) else {
            *self = Self::default();
            return false;
        };
        // This coordinator may have slept through a run, which has taken the peaks over, and perhaps cleared some.
        let served = record.runs.iter().filter(|run| run.outcome == Some(Outcome::Served));
        let mut made =
            served.filter(|run| !matches!(run.job, Job::Rollback { .. })).filter_map(|run| run.version);
        if made.any(|version| self.active < Some(version) && version < active.version) {
            *self = Self::default();
        }
        let (origin, summary) = (Origin::of(active, &charter.label_holder), &head.summary);
        let is_new = self.active.replace(active.version) != Some(active.version);
        // A member that has reached its floor may still owe rows for the customers who have been added.
        let unanswered = summary.unanswered(&origin, summary.roster_changes(&origin));
        let unanswered = unanswered.iter().filter(|&member| is_new || self.owed.contains(member));
        self.owed = summary.behind(&origin).iter().chain(unanswered).collect();
        for (publication, heir) in replaced {
            self.versions.entry(publication.version).or_insert_with(|| {
                let (cache, charter, folder) = (cache.clone(), charter.clone(), folder.to_owned());
                let (track, line) = (take_track(publication.version), back_from(record, publication.version));
                let (head, heir) = (head.clone(), heir.manifest.contents.clone());
                let read = async move {
                    let track = track.await;
                    let read =
                        || legacy_of((&cache, &charter, &folder), (&line, &head), &heir, track.clone());
                    retry::until_ok_warning(
                        "cannot read a replaced version's alerts yet",
                        timers::LOAD_RETRY,
                        read,
                    )
                    .await
                };
                Some((Instant::now(), AbortOnDropHandle::new(tokio::spawn(read))))
            });
        }
        let mut has_grown = false;
        for reading in self.versions.values_mut() {
            if let Some(read) = reading.as_mut().and_then(|(_, task)| task.now_or_never()) {
                let Legacy { peaks, alerts, disputed, examined } = read.unwrap_or_default();
                self.examined.merge(&examined);
                peaks::merge(Arc::make_mut(&mut self.peaks), peaks);
                peaks::merge(Arc::make_mut(&mut self.alerts), alerts);
                peaks::merge(Arc::make_mut(&mut self.disputed), disputed);
                *reading = None;
                has_grown = true;
            }
        }
        has_grown
    }

    /// Sends all that the served version is owed to its file, as soon as that has been read.
    pub fn keep_in(&mut self, files: &BTreeMap<Version, Arc<PeakFile>>) {
        if let Some(file) = self.active.and_then(|it| files.get(&it))
            && self.versions.values().all(Option::is_none)
            && mem::replace(&mut self.kept_for, self.active) != self.active
        {
            let mut owed = Peaks::clone(&self.alerts);
            let unsent = self.peaks.iter().filter(|(of, _)| self.owed.contains(of.member));
            peaks::merge(&mut owed, unsent.map(|(&of, &peak)| (of, peak)));
            file.owe(owed, self.examined.clone());
        }
    }

    /// Whether a row that was examined now could miss its peak.
    pub fn is_awaited(&self) -> bool {
        self.versions
            .values()
            .flatten()
            .any(|(since, _)| since.elapsed() < timers::REPLACED_PEAKS_AWAITED_FOR)
    }

    /// The peaks for this version's rows, and the disputed views. A version that a run has made since has
    /// them in its history instead.
    pub fn owed_to(&self, version: Version, is_rollback: bool) -> (Vec<PeaksFor>, Option<PeaksFor>) {
        match is_rollback || self.active == Some(version) {
            true => (
                vec![(self.peaks.clone(), self.owed), (self.alerts.clone(), MemberSet::all(MAX_MEMBERS))],
                Some((self.disputed.clone(), self.owed)),
            ),
            false => (Vec::new(), None),
        }
    }
}
