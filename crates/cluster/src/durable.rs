//! Names on a node's own disk that outlast a loss of power. Syncing a file does not sync its name.

use std::{
    fs::{self, File},
    io,
    path::{Path, absolute},
};

/// Also syncs the folders above it, since the node's `data_dir` may be as new as it is.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    absolute(folder)?.ancestors().skip(1).take(3).try_for_each(sync_names_if_readable)
}

/// A folder that we may not open is another user's, such as one for handing in files, and cannot be synced.
pub(crate) fn sync_names_if_readable(folder: &Path) -> io::Result<()> {
    match sync_names(folder) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        synced => synced,
    }
}

/// Makes the creation, renaming or deletion of this file last.
pub fn sync_name(file: &Path) -> io::Result<()> {
    sync_names(&absolute(file)?.with_file_name(""))
}

/// Makes the creation, renaming or deletion of every file in this folder last.
pub fn sync_names(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}
