//! All the peaks that one version is owed, wherever they are kept.

use std::sync::Arc;

use charter::{MAX_MEMBERS, MemberSet, Revision, RunId};

use super::{
    peaks::{PeakFile, PeaksFor, Recalled},
    track::Track,
};

#[derive(Clone)]
pub struct Owed {
    /// From the versions that rollbacks have [replaced](super::replaced).
    pub replaced: Vec<PeaksFor>,
    /// The views of their updates that had an `anomaly`.
    pub disputed: Option<PeaksFor>,
    pub on_disk: OnDisk,
    /// The active version, if this one is a rollback that is rolling out.
    pub outgoing: Option<(Arc<Track>, OnDisk)>,
}

/// What a version's files have from before its `first` entry.
#[derive(Clone)]
pub struct OnDisk {
    pub file: Arc<PeakFile>,
    pub first: Revision,
    pub files_taken: usize,
}

impl OnDisk {
    /// This blocks.
    pub fn read(&self) -> Recalled {
        self.file.lost_before(self.first, self.files_taken)
    }
}

impl Owed {
    /// This blocks.
    pub fn disputes(&self) -> Vec<PeaksFor> {
        let on_disk = (self.on_disk.read().disputed, MemberSet::all(MAX_MEMBERS));
        self.disputed.iter().cloned().chain([on_disk]).collect()
    }

    /// For a version whose history this `run` made. This blocks.
    pub fn peaks(&self, run: RunId) -> Vec<PeaksFor> {
        let (mut peaks, everyone) = (self.replaced.clone(), MemberSet::all(MAX_MEMBERS));
        peaks.push((self.on_disk.read().peaks, everyone));
        if let Some((outgoing, on_disk)) = &self.outgoing {
            peaks.push((outgoing.owed_to_a_rollback(run, &on_disk.read().peaks).into(), everyone));
        }
        peaks
    }
}
