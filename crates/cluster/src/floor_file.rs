//! A node's [`Floor`], on its own disk, where no restore of a store or of the ledger can reach it.

use std::{
    fs::{self, File},
    io::{self, Write},
    marker::PhantomData,
    path::{Path, PathBuf},
};

use anyhow::Context;
use charter::{Charter, Digest};
use commit::{Floor, view::Heard};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{blocking, files, wire};

#[derive(Clone)]
pub struct FloorFile<T = Floor> {
    path: PathBuf,
    /// The digest of the charter that founded the consortium.
    consortium: Digest,
    holds: PhantomData<T>,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    /// It is kept as text, so that a release with other fields can still check it.
    floor: String,
    /// It covers the consortium too, so another's file is ignored like a damaged one.
    check: Digest,
}

impl FloorFile {
    pub fn new(data_dir: &Path, charter: &Charter) -> Self {
        Self::at(data_dir.join("floor.json"), charter)
    }
}

impl FloorFile<Heard> {
    pub fn of_heard(data_dir: &Path, charter: &Charter) -> Self {
        Self::at(data_dir.join("heard.json"), charter)
    }
}

impl FloorFile<Vec<u64>> {
    /// A mirror's copy of the [`crate::dismissals`].
    pub fn of_dismissals(data_dir: &Path, charter: &Charter) -> Self {
        Self::at(data_dir.join("dismissed.json"), charter)
    }
}

impl<T: Default + Serialize + DeserializeOwned> FloorFile<T> {
    pub(crate) fn at(path: PathBuf, charter: &Charter) -> Self {
        Self { path, consortium: charter.consortium(), holds: PhantomData }
    }

    /// A file that cannot be believed counts as none, since other nodes remember the same.
    pub fn read(&self) -> T {
        let parse = |bytes: Vec<u8>| {
            let Contents { floor, check } = serde_json::from_slice(&bytes).ok()?;
            serde_json::from_str(&floor).ok().filter(|_| check == self.check(&floor))
        };
        match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => T::default(),
            read => read.ok().and_then(parse).unwrap_or_else(|| {
                tracing::warn!("ignoring {}, which is damaged or another consortium's", self.path.display());
                T::default()
            }),
        }
    }

    /// A power cut leaves either the earlier floor or this one.
    pub async fn write(&self, floor: &T) -> anyhow::Result<()> {
        let floor = serde_json::to_string(floor)?;
        let (path, bytes) = (self.path.clone(), wire::json(&Contents { check: self.check(&floor), floor }));
        blocking(move || {
            let replace = || {
                let draft = path.with_extension("draft");
                fs::create_dir_all(path.with_file_name(""))?;
                let mut file = File::create(&draft)?;
                file.write_all(&bytes)?;
                file.sync_all()?;
                fs::rename(draft, &path)
            };
            replace().with_context(|| format!("cannot write {}", path.display()))?;
            files::sync(&path)
        })
        .await
    }

    fn check(&self, floor: &str) -> Digest {
        self.consortium.then(Digest::of(floor.as_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use charter::Version;

    use super::*;

    #[tokio::test]
    async fn a_damaged_floor_or_another_consortiums_is_ignored() {
        let folder = tempfile::tempdir().unwrap();
        let file = FloorFile {
            path: folder.path().join("disk/floor.json"),
            consortium: Digest::default(),
            holds: PhantomData,
        };
        let floor = Floor { version: Version(4321), ..Floor::default() };
        file.write(&floor).await.unwrap();
        assert_eq!(file.read(), floor);
        assert_eq!(FloorFile { consortium: Digest::of(b"another"), ..file.clone() }.read(), Floor::default());
        fs::write(&file.path, fs::read_to_string(&file.path).unwrap().replace("4321", "9321")).unwrap();
        assert_eq!(file.read(), Floor::default());
    }
}
