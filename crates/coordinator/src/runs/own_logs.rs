//! Which [log of updates](cluster::store::LogIdentity) each member has, so that no version is made from a former one.

use std::sync::Arc;

use charter::{MemberId, Version};
use commit::Record;

use crate::{error::RunError, leader::Leader};

/// Notes the log of a member that this run admits, and holds any other member to its own. `signed` is the highest version
/// in the trainer's store.
pub async fn require(leader: &Arc<Leader>, member: MemberId, signed: Version) -> Result<(), RunError> {
    let (name, record) = (leader.hub.charter().name(member).to_owned(), leader.record());
    let log = record.serving.logs.get(&name).copied().unwrap_or_default();
    let has_a_former_log = Version(0) < signed && signed < log;
    let is_a_newcomer =
        record.serving.active.as_ref().is_some_and(|it| it.manifest.contents.place(&name).is_none());
    if !is_a_newcomer {
        return if has_a_former_log { Err(RunError::FormerLog) } else { Ok(()) };
    }
    if signed == Version(0) {
        // A run that has its number already is about to be signed under that.
        let first = record.active_run().and_then(|run| run.version).unwrap_or(record.numbered.next());
        if first != log {
            leader.update(move |record: &mut Record| _ = record.serving.logs.insert(name, first)).await;
        }
    } else if has_a_former_log {
        // It has chosen to return with that store.
        leader.update(move |record: &mut Record| _ = record.serving.logs.remove(&name)).await;
    }
    Ok(())
}
