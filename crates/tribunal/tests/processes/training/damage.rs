//! What can happen to a disk, done without root.

use std::{
    fs,
    path::{Path, PathBuf},
};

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

/// Every file at or below `path`.
pub fn files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files(&entry.path())).collect(),
        Err(_) => path.is_file().then(|| path.to_owned()).into_iter().collect(),
    }
}

pub fn empty(folder: &Path) {
    fs::remove_dir_all(folder).unwrap();
}

/// Flips one bit in every file.
pub fn corrupt(folder: &Path) {
    for file in files(folder) {
        let mut bytes = fs::read(&file).unwrap();
        let middle = bytes.len() / 2;
        bytes.get_mut(middle).into_iter().for_each(|byte| *byte ^= 1);
        fs::write(file, bytes).unwrap();
    }
}

pub struct Backup {
    folder: PathBuf,
    copy: TempDir,
}

impl Backup {
    pub fn of(folder: &Path) -> Self {
        let backup = Self { folder: folder.to_owned(), copy: tempfile::tempdir().unwrap() };
        copy(folder, backup.copy.path());
        backup
    }

    pub fn restore(&self) {
        empty(&self.folder);
        copy(self.copy.path(), &self.folder);
    }
}

fn copy(from: &Path, to: &Path) {
    for file in files(from) {
        let target = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        // A live store may have deleted it since, as it could under any backup.
        fs::copy(file, target).ok();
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
        copy(&self.0.with_extension("aside"), &self.0);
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
