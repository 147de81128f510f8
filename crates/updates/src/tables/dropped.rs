//! The log lets go of rows that every kept table contains. No later table may then lack them.

use cluster::{
    folders::number_at,
    store::{Store, StoreError, unless_lost},
    wire,
};
use serde::{Deserialize, Serialize};

use super::TableError;
use crate::rule::Contains;

/// A series of marks. Before 5.0.0 each was an empty object, named by a position.
const DROPPED: &str = "updates/dropped";
/// So many outdated marks stay, so that a listing which overlaps their deletion still finds one.
const SPARE_MARKS: usize = 3;

/// The tables that were kept at some time. Each of them contains all that had been dropped by then.
#[derive(Serialize, Deserialize)]
struct Mark(Vec<Contains>);

impl Mark {
    fn admits(&self, table: &Contains) -> bool {
        self.0.iter().any(|kept| table.includes(kept))
    }

    fn is_as_strict_as(&self, other: &Self) -> bool {
        self.0.iter().all(|kept| other.admits(kept))
    }

    /// The lowest that a table may state.
    fn position(&self) -> u64 {
        self.0.iter().map(Contains::highest_position).min().unwrap_or(0)
    }
}

/// This must come before the log lets go of any row because these tables contain it. The caller must then read the kept
/// versions again: a trainer may be signing an older table, and each writes before it looks, so one sees the other.
pub async fn will_drop(store: &Store, kept: &[Contains]) -> Result<(), StoreError> {
    let (new, mut marks) = (Mark(kept.to_vec()), marks(store).await?);
    if new.position() == 0 {
        return Ok(());
    }
    if let Some((name, _)) = marks.iter().find(|(_, mark)| mark.is_as_strict_as(&new))
        && store.secure(name).await?.is_some()
    {
        return Ok(());
    }
    store.series(DROPPED).save(new.position(), wire::json(&new)).await?;
    marks.retain(|(_, mark)| new.is_as_strict_as(mark) && !mark.is_as_strict_as(&new));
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
    let lacks_some = marks.iter().any(|(_, mark)| !mark.admits(table));
    Ok(marks.last().filter(|_| lacks_some).map(|(_, mark)| mark.position()))
}

/// Each with its name, lowest first.
async fn marks(store: &Store) -> Result<Vec<(String, Mark)>, StoreError> {
    let mut marks = Vec::new();
    for name in store.list(DROPPED).await? {
        let mark = match number_at(&name, 2) {
            Some(position) => Some(Mark(vec![Contains::up_to(position)])),
            None => unless_lost(store.get_json(&name).await)?.flatten(),
        };
        marks.extend(mark.map(|mark| (name, mark)));
    }
    marks.sort_by_key(|(_, mark)| mark.position());
    Ok(marks)
}
