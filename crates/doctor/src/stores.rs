//! Whether a store works, and still holds the served version.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use charter::{Charter, Digest, MemberId, Publication};
use cluster::{
    store::{Store, StoreConfig},
    wire,
};
use member::SealIndex;
use rustix::fs::{Access, access};
use tokio::time::timeout;

use crate::{Check, Finding};

/// Enough to pass over one silent S3 server.
const PATIENCE: Duration = Duration::from_secs(15);
/// After this, a version's objects are only looked for, and no longer read.
const READING: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    Read,
    Write,
}

pub async fn works(member: &str, config: &StoreConfig, need: Need) -> Finding {
    let subject = Check::Store.of(member);
    let fix = "check its `store` settings, its servers or disk, its free space, and this user's rights to it";
    let probe = async {
        if let Some(folder) = unmade_folder(config) {
            return can_write(folder).map(|()| "is yet to be made");
        }
        let (store, mark) = (Store::open(config)?, local::random::<16>()?);
        if need == Need::Read {
            return Ok(store.list("doctor").await.map(|_| "can be read")?);
        }
        let digest = store.save("doctor", mark.to_vec().into()).await?;
        store.load("doctor", digest).await?;
        store.delete(&format!("doctor/{digest}")).await?;
        Ok("can be written and read")
    };
    match timeout(PATIENCE, probe).await {
        Ok(Ok(how)) => subject.ok(format!("{} {how}", config.url)),
        Ok(Err(error)) => subject.failed(error, fix),
        Err(_) => subject.failed(format!("{} did not answer in {PATIENCE:?}", config.url), fix),
    }
}

/// Opening such a store would make the folder, and perhaps as the wrong user.
fn unmade_folder(config: &StoreConfig) -> Option<&Path> {
    config.url.strip_prefix("file://").map(Path::new).filter(|folder| !folder.exists())
}

/// Whether this user could write in `folder`, or make it.
pub fn can_write(folder: &Path) -> anyhow::Result<()> {
    let folder = std::path::absolute(folder)?;
    let nearest = folder.ancestors().find(|above| above.exists()).unwrap_or(&folder);
    ensure!(nearest.is_dir(), "{} is not a folder", nearest.display());
    access(nearest, Access::WRITE_OK).with_context(|| format!("cannot write in {}", nearest.display()))
}

/// Nodes serve from their caches, so a loss here would otherwise show only when one is replaced.
pub async fn holds(
    charter: &Charter,
    member: MemberId,
    config: &StoreConfig,
    served: &Publication,
) -> Finding {
    let (subject, version) = (Check::Store.of(charter.name(member)), served.version);
    let (manifest, began) = (&served.manifest, Instant::now());
    let contents = &manifest.contents;
    let look = async {
        ensure!(unmade_folder(config).is_none(), "{} does not exist", config.url);
        let (store, pages) = (Store::open(config)?, SealIndex::folder(contents.run));
        if member == charter.bank() {
            let crowns = manifest.seals.iter().map(|seal| seal.root);
            let parts = crowns.chain([contents.charter, contents.heads, contents.roster, manifest.alerts]);
            all_there(&store, &bundle::folder(contents.run), parts.collect(), began).await?;
        }
        let seal = manifest.seals.get(member.index()).context("the version has no seal of this member")?;
        let index: SealIndex = wire::document(&store.load(&pages, seal.index).await?)?;
        all_there(&store, &pages, index.shards, began).await
    };
    match timeout(PATIENCE, look).await {
        Ok(Ok(())) => subject.ok(format!("it holds version {version}")),
        Ok(Err(error)) => subject.failed(
            error.context(format!("version {version} cannot be loaded from it")),
            "check that all this member's nodes share one store. If they do, restore the store from its backup, \
             or run `tribunal train` for a new version",
        ),
        Err(_) => {
            subject.warning(format!("there was no time to look for version {version}"), "check its speed")
        }
    }
}

async fn all_there(store: &Store, folder: &str, objects: Vec<Digest>, began: Instant) -> anyhow::Result<()> {
    let names = store.list(folder).await?;
    for digest in objects {
        if began.elapsed() < READING || names.binary_search(&format!("{folder}/{digest}")).is_err() {
            store.load(folder, digest).await?;
        }
    }
    Ok(())
}
