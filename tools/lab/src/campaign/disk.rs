//! What can befall the disk of a node that is down, and a store that is a folder.

use std::{
    fs, io,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Wiped,
    /// Put back as it was at its last [`snapshot`].
    Old,
    /// A bit is flipped in every file.
    Corrupt,
}

impl Damage {
    pub fn befall(self, disk: &Path) -> io::Result<()> {
        // A node that was wiped a moment ago may not have made its folder again.
        let wipe = || unless_gone(fs::remove_dir_all(disk)).map(drop);
        match self {
            Self::Wiped => wipe(),
            Self::Old => wipe().and_then(|()| copy(&disk.with_extension("old"), disk)),
            Self::Corrupt => files(disk)?.iter().try_for_each(|file| {
                let mut bytes = fs::read(file)?;
                let middle = bytes.len() / 2;
                bytes.get_mut(middle).into_iter().for_each(|byte| *byte ^= 1);
                fs::write(file, bytes)
            }),
        }
    }
}

/// The node may be running. A file that it deletes meanwhile is left out.
pub fn snapshot(disk: &Path) -> io::Result<()> {
    copy(disk, &disk.with_extension("old"))
}

pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for file in files(from)? {
        let copy = to.join(file.strip_prefix(from).unwrap_or(&file));
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        unless_gone(fs::copy(file, copy))?;
    }
    Ok(())
}

/// Every file below it.
pub fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in unless_gone(fs::read_dir(folder))?.into_iter().flatten() {
        let path = entry?.path();
        found.extend(if path.is_dir() { files(&path)? } else { vec![path] });
    }
    Ok(found)
}

fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// While this lasts, a store is a link to itself. So every use of it fails, and nothing seems lost.
pub struct StoreOutage(PathBuf);

impl StoreOutage {
    pub fn begin(store: &Path) -> io::Result<Self> {
        symlink(store, store.with_extension("out"))?;
        let outage = Self(store.to_owned());
        outage.swap().map(|()| outage)
    }

    pub fn end(self) -> io::Result<()> {
        self.swap().and_then(|()| fs::remove_file(self.0.with_extension("out")))
    }

    fn swap(&self) -> io::Result<()> {
        Ok(renameat_with(CWD, &self.0, CWD, self.0.with_extension("out"), RenameFlags::EXCHANGE)?)
    }
}
