//! Each run that read a member's table in another [shape](data::Description::shape) than the one before, with that shape.

use charter::{Digest, RunId};
use data::Description;

use crate::{
    store::{Store, StoreError, unless_lost},
    wire,
};

pub const SHAPES: &str = "described/shapes";

pub async fn shapes(store: &Store) -> Result<Vec<(RunId, Digest)>, StoreError> {
    Ok(store.read_json(SHAPES).await?.unwrap_or_else(|| vec![(RunId(0), Description::default().shape())]))
}

pub async fn note_shape(store: &Store, run: RunId, shape: Digest) -> Result<(), StoreError> {
    // A damaged list is begun again. Until then no embedder can tell that its description is current.
    let mut shapes = unless_lost(shapes(store).await)?.unwrap_or_default();
    if shapes.last().is_none_or(|&(_, last)| last != shape) {
        shapes.push((run, shape));
        store.put(SHAPES, wire::json(&shapes)).await?;
    }
    Ok(())
}
