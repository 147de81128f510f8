//! Which version a node's disk holds beside the served one.
//!
//! A roll-out needs room for two versions. Between roll-outs, that room goes to the one that is likeliest to come next.

use charter::{Digest, Publication, RunId};
use cluster::shards::MAX_WHOLE_ROWS;
use commit::{Job, Record, Stage};

/// It is only a guess at what will be wanted. Whoever loads a version checks every copy against the manifest.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spare {
    /// The run whose [folder](crate::folder) has its bundle.
    pub run: RunId,
    pub roster: Digest,
    /// Whether it is time to fetch the roster, which is all that there is of it yet. While the tables are being made,
    /// the run has more need of the store.
    pub is_roster_due: bool,
}

impl Spare {
    /// The version that a run is making or rolling out, or else the last one that a rollback could return to. So it is
    /// never one that the store has let go. `None` too if it is so small that fetching it takes no time.
    pub fn of(record: &Record) -> Option<Self> {
        let serving = &record.serving;
        let run_of = |it: &Publication| it.manifest.contents.run;
        let version = match (&serving.next, record.active_run().map(|run| (run, run.job))) {
            (Some(next), _) => &next.publication,
            (None, Some((_, Job::Rollback { to }))) => serving.kept().find(|it| it.version == to)?,
            (None, Some((run, Job::Train { .. } | Job::Refit | Job::Refresh))) => {
                let inputs = run.inputs.as_ref().filter(|it| it.customers > MAX_WHOLE_ROWS as u64)?;
                return Some(Self {
                    run: run.id,
                    roster: inputs.roster,
                    is_roster_due: run.stage() > Stage::Ingest,
                });
            }
            (None, None | Some((_, Job::ExportLabels))) => {
                serving.past.iter().rfind(|it| Some(run_of(it)) != serving.active.as_ref().map(run_of))?
            }
        };
        let (run, roster) = (run_of(version), version.manifest.contents.roster);
        (version.manifest.customers as usize > MAX_WHOLE_ROWS).then_some(Self {
            run,
            roster,
            is_roster_due: false,
        })
    }
}
