//! Objects that readers pass over, although they have positions which the log says are lost.
//!
//! A backup that is copied into an emptied store arrives after the running embedders have marked its positions as lost,
//! and have packed over them. Its objects then look replaced. They are kept until an embedder has put their entries back.
//!
//! A write that was paused across a restore can land inside a loss too, and has the same bytes as a backup's object.
//! So a loose stray ends a loss only if something shows that it was once part of the log.

use anyhow::Result;
use cluster::store::Store;

use crate::{
    segment::{Entry, Loss},
    shelf::{self, LOOSE, Object, Pack},
};

#[derive(Clone, PartialEq)]
pub(crate) struct Stray {
    pub object: Object,
    /// The lost positions that it has. There are none while it cannot be read, as when it is half copied.
    pub has: Vec<Loss>,
}

pub(crate) async fn find(store: &Store) -> Result<Vec<Stray>> {
    let (loose, packed) = (shelf::numbers(store, LOOSE).await?, shelf::packed_through(store).await?);
    among(store, &loose, packed, &shelf::all_packs(store).await?).await
}

/// The packs must have been listed after the mark.
pub(crate) async fn among(store: &Store, loose: &[u64], packed: u64, all: &[Pack]) -> Result<Vec<Stray>> {
    let (packs, loose) =
        (shelf::unreplaced(all.to_vec()), &loose[..loose.partition_point(|&it| it <= packed)]);
    if loose.is_empty() && packs.len() == all.len() && packs.is_sorted_by(|one, next| one.last < next.first) {
        return Ok(Vec::new());
    }
    // What a reader finds lost, and where it takes up each pack.
    let (mut lost, mut reached, mut candidates) = (Vec::new(), 0, Vec::new());
    for &pack in &packs {
        lost.extend(Loss { first: reached + 1, last: packed }.within(0, pack.first - 1));
        if pack.lost > 0 {
            // If it has been replaced since the listing, any of its positions may be lost.
            let (index, whole) =
                (Object::Pack(pack).index(store).await?, Loss { first: pack.first, last: pack.last });
            let marked = index.map_or(vec![whole], |it| it.entries.iter().filter_map(Entry::loss).collect());
            lost.extend(marked.into_iter().filter_map(|it| it.within(reached + 1, u64::MAX)));
        }
        reached = pack.last;
    }
    lost.extend(Loss { first: reached + 1, last: packed }.within(0, u64::MAX));
    let is_lost = |first, last| lost.iter().any(|loss| loss.within(first, last).is_some());
    candidates.extend(all.iter().filter(|it| is_lost(it.first, it.last)).map(|&it| Object::Pack(it)));
    candidates.extend(loose.iter().filter(|&&it| is_lost(it, it)).map(|&first| Object::Loose { first }));

    let mut strays = Vec::new();
    for object in candidates {
        match object.index(store).await {
            Ok(None) => {}
            Ok(Some(index)) => {
                let mut has = Vec::from_iter(lost.iter().filter_map(|it| it.within(index.first, index.last)));
                index.entries.iter().filter_map(Entry::loss).for_each(|own| own.take_from(&mut has));
                strays.extend((!has.is_empty()).then_some(Stray { object, has }));
            }
            Err(_) => strays.push(Stray { object, has: Vec::new() }),
        }
    }
    Ok(strays)
}
