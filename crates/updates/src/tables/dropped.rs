//! The log lets go of rows that every kept table contains. No later table may then lack them.

use cluster::{
    folders::number_at,
    store::{Store, StoreError, unless_lost},
    wire,
};

use super::TableError;
use crate::rule::Contains;

/// A series of what the kept tables had in common. Before 5.0.0 each mark was an empty object, named by a position.
const DROPPED: &str = "updates/dropped";
/// So many outdated marks stay, so that a listing which overlaps their deletion still finds one.
const SPARE_MARKS: usize = 3;

/// This must come before the log lets go of any row because these tables contain it. The caller must then read the kept
/// versions again: a trainer may be signing an older table, and each writes before it looks, so one sees the other.
pub async fn will_drop(store: &Store, kept: &[Contains]) -> Result<(), StoreError> {
    let common = kept.iter().cloned().reduce(|one, other| one.common_with(&other)).unwrap_or_default();
    let mut marks = marks(store).await?;
    if common == Contains::NOTHING || marks.iter().any(|(_, mark)| mark.includes(&common)) {
        return Ok(());
    }
    store.series(DROPPED).save(common.highest_position(), wire::json(&common)).await?;
    marks.retain(|(_, mark)| common.includes(mark));
    for (name, _) in marks.iter().rev().skip(SPARE_MARKS) {
        store.delete(name).await?;
    }
    Ok(())
}

/// Fails unless the log still has what a version with this table must apply.
pub async fn require_later_updates(store: &Store, table: &Contains) -> Result<(), TableError> {
    let too_old = |dropped| Err(TableError::TooOld { position: table.highest_position(), dropped });
    lacked_by(store, table).await?.map_or(Ok(()), too_old)
}

/// If the table lacks some of what may have been dropped, the position that it would have to state.
pub async fn lacked_by(store: &Store, table: &Contains) -> Result<Option<u64>, StoreError> {
    let marks = marks(store).await?;
    let lacks_some = marks.iter().any(|(_, mark)| !table.includes(mark));
    Ok(marks.last().filter(|_| lacks_some).map(|(_, mark)| mark.highest_position()))
}

/// Each with its name, lowest first.
async fn marks(store: &Store) -> Result<Vec<(String, Contains)>, StoreError> {
    let mut marks = Vec::new();
    for name in store.list(DROPPED).await? {
        let mark = match number_at(&name, 2) {
            Some(position) => Some(Contains::up_to(position)),
            None => unless_lost(store.get_json(&name).await)?.flatten(),
        };
        marks.extend(mark.map(|mark| (name, mark)));
    }
    marks.sort_by_key(|(_, mark)| mark.highest_position());
    Ok(marks)
}
