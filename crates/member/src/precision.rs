//! How much each set of a member's towers had to learn from, which says how small an effect can be told from noise.

use charter::Digest;
use cluster::{
    store::{Store, StoreError},
    wire,
};
use data::reasons::Precision;

/// Towers serve for many runs after the one that trained them, so this is in no run's folder.
fn name(towers: Digest) -> String {
    format!("sealed/errors/{towers}")
}

pub async fn keep(store: &Store, towers: Digest, standard_error: f32) -> Result<(), StoreError> {
    store.put(&name(towers), wire::json(&standard_error)).await
}

pub async fn of(store: &Store, towers: Digest, columns: usize) -> Result<Precision, StoreError> {
    Ok(Precision {
        standard_error: store.get_json(&name(towers)).await?,
        roughness: 1.0,
        narrowness: narrowness(columns),
    })
}

/// Towers with few columns have more hidden units for each, and fit more of its noise. See `journal/true-reasons.md`.
fn narrowness(columns: usize) -> f32 {
    (40.0 / columns as f32).powf(0.25).clamp(1.0, 1.75)
}
