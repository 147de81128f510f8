//! The log lets go of rows that every kept table contains. No later table may then lack them.

use charter::Digest;
use cluster::{
    folders::number_at,
    store::{Store, StoreError},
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

    /// The lowest position that a table may state.
    fn position(&self) -> u64 {
        self.0.iter().map(Contains::highest_position).min().unwrap_or(0)
    }
}

/// Records that the log may let go of rows which all these tables contain. Call it before any goes, and then read the
/// kept versions again. A trainer may be signing an older table, and each side writes before it looks, so one sees the
/// other.
pub async fn will_drop(store: &Store, kept: &[Contains]) -> Result<(), StoreError> {
    let (new, mut marks) = (Mark(kept.to_vec()), marks(store).await?);
    if new.position() == 0 {
        return Ok(());
    }
    if let Some((name, _)) = marks.iter().find(|(_, mark)| mark.is_as_strict_as(&new))
        && store.secure(name).await?.is_some_and(|bytes| is_sound(name, &bytes))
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

fn is_sound(name: &str, bytes: &[u8]) -> bool {
    name.split_once('-').is_none_or(|(_, digest)| digest == Digest::of(bytes).to_string())
}

/// Every mark with its name, the lowest first.
async fn marks(store: &Store) -> Result<Vec<(String, Mark)>, StoreError> {
    let mut marks = Vec::new();
    for name in store.list(DROPPED).await? {
        let (numbered, digest) =
            name.split_once('-').map_or((&name[..], None), |(it, digest)| (it, Some(digest)));
        let Some(position) = number_at(numbered, 2) else { continue };
        let mut mark = None;
        if digest.is_some() {
            // One that has gone since the listing was outdated by another.
            let Some(json) = store.get(&name).await? else { continue };
            mark = wire::document(&json).ok().filter(|_| is_sound(&name, &json));
        }
        // A table that contains everything up to a mark's position is one that the mark admits. So that stands in for a
        // damaged mark, and lets through no table that the mark would have barred.
        marks.push((name, mark.unwrap_or_else(|| Mark(vec![Contains::up_to(position)]))));
    }
    marks.sort_by_key(|(_, mark)| mark.position());
    Ok(marks)
}

#[cfg(test)]
mod tests {
    use cluster::store::StoreConfig;

    use super::*;

    #[tokio::test]
    async fn a_damaged_mark_still_bars_an_older_table_and_is_written_again() {
        let kept = [Contains::up_to(7)];
        // The second is JSON too, and would admit any table.
        for damage in ["[{".into(), wire::json(&Mark(vec![Contains::NOTHING]))] {
            let folder = tempfile::tempdir().unwrap();
            let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
            will_drop(&store, &kept).await.unwrap();
            let name = store.list(DROPPED).await.unwrap().remove(0);
            let sound = store.get(&name).await.unwrap();
            store.put(&name, damage).await.unwrap();
            assert_eq!(lacked_by(&store, &Contains::up_to(6)).await.unwrap(), Some(7));
            assert_eq!(lacked_by(&store, &kept[0]).await.unwrap(), None);
            will_drop(&store, &kept).await.unwrap();
            assert_eq!(store.get(&name).await.unwrap(), sound);
        }
    }
}
