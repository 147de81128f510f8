//! What can happen to a disk, done without root.

use std::{
    fs,
    path::{Path, PathBuf},
};

use lab::campaign::disk::{self, Damage};
use local::LocalNode;
use rustix::process::{Resource, Rlimit, getrlimit, prlimit};
use tempfile::TempDir;

/// Under this, a write beyond [`limit_files`] fails as on a full disk. Otherwise it kills the node.
pub const SURVIVING_FULL_DISKS: &[&str] = &["sh", "-c", r#"trap "" XFSZ; exec "$@""#, "sh"];

pub fn limit_files(node: &LocalNode, bytes: Option<u64>) {
    let pid = Some(node.running().unwrap());
    prlimit(pid, Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    prlimit(pid, Resource::Fsize, Rlimit { current: bytes, ..getrlimit(Resource::Fsize) }).unwrap();
}

pub fn files(folder: &Path) -> Vec<PathBuf> {
    disk::files(folder).unwrap()
}

/// Of a file in a series.
pub fn number(file: &Path) -> Option<u64> {
    file.file_name()?.to_str()?.split_once('-')?.0.parse().ok()
}

/// The files of a series that have this number.
pub fn numbered(series: &Path, wanted: u64) -> Vec<PathBuf> {
    files(series).into_iter().filter(|file| number(file) == Some(wanted)).collect()
}

/// In one step, since a running gateway may be adding to the decision log in it.
pub fn empty(folder: &Path) {
    let bin = tempfile::tempdir().unwrap();
    fs::rename(folder, bin.path().join("lost")).unwrap();
}

pub fn corrupt(folder: &Path) {
    Damage::Corrupt.befall(folder).unwrap();
}

pub struct Backup {
    folder: PathBuf,
    copy: TempDir,
}

impl Backup {
    pub fn of(folder: &Path) -> Self {
        let backup = Self { folder: folder.to_owned(), copy: tempfile::tempdir().unwrap() };
        disk::copy(folder, backup.copy.path()).unwrap();
        backup
    }

    pub fn restore(&self) {
        empty(&self.folder);
        disk::copy(self.copy.path(), &self.folder).unwrap();
    }

    /// Copies one of its folders back, and deletes nothing.
    pub fn copy_in(&self, part: &str) {
        disk::copy(&self.copy.path().join(part), &self.folder.join(part)).unwrap();
    }
}

/// A file stands in a folder's place, so that nothing can be written below it, until this is dropped.
pub struct Jam(PathBuf);

impl Jam {
    pub fn of(folder: PathBuf) -> Self {
        fs::rename(&folder, folder.with_extension("aside")).unwrap();
        fs::write(&folder, []).unwrap();
        Self(folder)
    }
}

impl Drop for Jam {
    fn drop(&mut self) {
        fs::remove_file(&self.0).unwrap();
        // A writer that was waiting may have made the folder again already.
        disk::copy(&self.0.with_extension("aside"), &self.0).unwrap();
        empty(&self.0.with_extension("aside"));
    }
}

/// Whoever reads the file waits until this is dropped, and then gets nothing.
pub struct Hang {
    file: PathBuf,
    _writer: fs::File,
}

impl Hang {
    pub fn of(file: PathBuf) -> Self {
        fs::rename(&file, file.with_extension("aside")).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &file, 0o600.into()).unwrap();
        Self { _writer: fs::File::options().read(true).write(true).open(&file).unwrap(), file }
    }
}

impl Drop for Hang {
    fn drop(&mut self) {
        fs::rename(self.file.with_extension("aside"), &self.file).unwrap();
    }
}
