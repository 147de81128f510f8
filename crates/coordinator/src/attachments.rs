//! Files that the bank keeps with a version for its own later use, and that no member signs.

use bytes::Bytes;
use charter::Manifest;
use cluster::{
    folders,
    store::{Store, StoreError, unless_lost},
};

pub async fn save(store: &Store, kind: &str, manifest: &Manifest, file: Bytes) -> Result<(), StoreError> {
    store.save(&folder(kind, manifest), file).await.map(drop)
}

/// `None` if the file is lost or damaged.
pub async fn load(store: &Store, kind: &str, manifest: &Manifest) -> Result<Option<Bytes>, StoreError> {
    let folder = folder(kind, manifest);
    let names = store.list(&folder).await?;
    for digest in names.into_iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()) {
        if let Some(file) = unless_lost(store.load(&folder, digest).await)? {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

/// Named after the manifest, since one run can make two candidates if the alert history is lost between terms.
fn folder(kind: &str, manifest: &Manifest) -> String {
    format!("{}/{}", folders::sealed(manifest.contents.run, kind), manifest.digest())
}
