//! Names on a node's own disk that outlast a loss of power. Syncing a file does not sync its name.

use std::{
    fs::{self, File},
    io,
    path::{Path, absolute},
};

/// Also syncs the folders above it, since the node's `data_dir` may be as new as it is.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let sync = |parent| match sync_names(parent) {
        // One that we may not open was there before.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        synced => synced,
    };
    absolute(folder)?.ancestors().skip(1).take(3).try_for_each(sync)
}

/// Makes the creation, renaming or deletion of this file last.
pub fn sync_name(file: &Path) -> io::Result<()> {
    sync_names(&absolute(file)?.with_file_name(""))
}

/// The same for every file in a folder.
pub fn sync_names(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
