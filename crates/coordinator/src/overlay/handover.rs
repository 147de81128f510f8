//! Coordinators hand each other their [peak files](super::peaks) through the bank's store.
//!
//! The one that leads after a loss of entries may have lost its disk too, or been down while the peaks rose. So each
//! puts its file there when it starts and after any loss, and keeps the others' beside its own. Only records from before
//! a version's first entry are ever recalled, so a copy that was not needed changes nothing.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::Result;
use charter::{Digest, Publication, Revision, Secret};
use cluster::{Node, store::Store};
use commit::Record;
use parking_lot::Mutex;

use super::{peaks, replaced};

/// Each object is named `VERSION-MANIFEST.FILE-LENGTH`, and begins with a seal. Without that, whoever can write to the
/// store could force referrals.
const FOLDER: &str = "handed-peaks";

pub struct Handover {
    store: Store,
    disk: PathBuf,
    node: String,
    secret: Secret,
    /// The objects that this process has put or read, and how many of them it has copied to its disk.
    known: Mutex<(BTreeSet<String>, usize)>,
}

/// What a coordinator last handed over, if anything, and on which occasion.
type Given = (Occasion, Option<String>);

#[derive(PartialEq)]
pub struct Occasion {
    file: String,
    first_entry: Option<Revision>,
    owed_bytes: usize,
}

impl Handover {
    pub fn new(node: &Node, store: &Store, secret: &Secret) -> Self {
        let (store, disk, secret) = (store.clone(), peaks::folder(node), secret.clone());
        Self { store, disk, node: node.name.clone(), secret, known: Mutex::default() }
    }

    /// It rises whenever this disk may have gained peaks.
    pub fn files_taken(&self) -> usize {
        self.known.lock().1
    }

    pub async fn give(
        &self,
        record: &Record,
        active: &Publication,
        first_entry: Option<Revision>,
        given: &mut Option<Given>,
    ) -> Result<()> {
        let mut records = Vec::new();
        for publication in replaced::by_rollbacks(record).into_iter().chain([active]) {
            records.extend(peaks::records_of(&self.disk, publication, peaks::OWED).await?);
        }
        let occasion = Occasion { file: peaks::name(active), first_entry, owed_bytes: records.len() };
        let last = given.as_ref().filter(|(last, _)| *last == occasion).map(|(_, name)| name);
        let stored = if last == Some(&None) { return Ok(()) } else { self.store.list(FOLDER).await? };
        if last.is_some_and(|name| name.as_ref().is_some_and(|name| stored.contains(name))) {
            return Ok(());
        }
        records.extend(peaks::records_of(&self.disk, active, peaks::OWN).await?);
        // A file only grows, so its first record names it, and a longer copy replaces a shorter one.
        let Some(start) = records.get(..size_of::<Digest>()) else {
            *given = Some((occasion, None));
            return Ok(());
        };
        let file = format!("{FOLDER}/{}.{:.16}", occasion.file, Digest::of_json(&(&self.node, start)));
        let name = format!("{file}-{:016}", records.len());
        self.known.lock().0.insert(name.clone());
        self.store.put(&name, [&self.seal(&name, &records).0[..], &records].concat().into()).await?;
        for shorter in stored.iter().filter(|&it| it.starts_with(&file) && *it < name) {
            self.store.delete(shorter).await.ok();
        }
        *given = Some((occasion, Some(name)));
        Ok(())
    }

    /// Copies what is new for this version to the disk, and deletes what earlier versions have left in the store.
    pub async fn take(&self, active: &Publication) -> Result<()> {
        let prefix = format!("{FOLDER}/{}.", peaks::name(active));
        for name in self.store.list(FOLDER).await? {
            let Some((file, _)) = name.strip_prefix(&prefix).and_then(|rest| rest.split_once('-')) else {
                if peaks::version_in(&name[FOLDER.len() + 1..]) < Some(active.version) {
                    self.store.delete(&name).await.ok();
                }
                continue;
            };
            if self.known.lock().0.contains(&name) {
                continue;
            }
            let Some(object) = self.store.get(&name).await? else { continue };
            let sealed = object.split_first_chunk().filter(|(seal, rest)| self.seal(&name, rest).0 == **seal);
            match sealed {
                Some((_, records)) => peaks::keep_copy(&self.disk, active, file, records.to_vec()).await?,
                None => tracing::warn!("passing over {name} in the bank's store, which no coordinator wrote"),
            }
            let mut known = self.known.lock();
            known.0.insert(name);
            known.1 += usize::from(sealed.is_some());
        }
        Ok(())
    }

    fn seal(&self, name: &str, records: &[u8]) -> Digest {
        blake3::keyed_hash(self.secret.derive(&format!("seal on {name}")).expose(), records).into()
    }
}
