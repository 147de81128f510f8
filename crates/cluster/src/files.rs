//! Keys, certificates and configuration on disk. Each is written whole or not at all, and outlasts a power cut.

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, absolute},
};

use anyhow::{Context, anyhow};
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

#[derive(Clone, Copy)]
pub enum Readers {
    Owner = 0o600,
    Anyone = 0o644,
}

pub fn read(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Fails if the file exists.
pub fn create(path: &Path, text: &str, readers: Readers) -> anyhow::Result<()> {
    write(path, text, readers, |draft| Ok(draft.persist_noclobber(path).map(drop)?))
}

pub fn replace(path: &Path, text: &str, readers: Readers) -> anyhow::Result<()> {
    write(path, text, readers, |draft| Ok(draft.persist(path).map(drop)?))
}

/// Makes a file and its name in the folder outlast a power cut.
pub fn sync(path: &Path) -> anyhow::Result<()> {
    let attempt = || {
        File::open(path)?.sync_all()?;
        crate::durable::sync_name(path)
    };
    attempt().with_context(|| format!("cannot sync {}", path.display()))
}

fn write(
    path: &Path,
    text: &str,
    readers: Readers,
    place: impl FnOnce(NamedTempFile) -> io::Result<()>,
) -> anyhow::Result<()> {
    let attempt = || {
        let folder = absolute(path)?.with_file_name("");
        if !folder.is_dir() {
            crate::durable::make_folder(&folder)?;
        }
        let mut draft = NamedTempFile::new_in(&folder)?;
        draft.as_file().set_permissions(Permissions::from_mode(readers as u32))?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all()?;
        place(draft)?;
        crate::durable::sync_names_if_readable(&folder)
    };
    attempt().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists if path.exists() => {
            anyhow!("{} exists, and is never overwritten; choose another place", path.display())
        }
        _ => anyhow!("cannot write {}: {error}", path.display()),
    })
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&read(path)?).with_context(|| format!("{} is not valid", path.display()))
}

/// Like [`read_toml`], but its errors do not quote the file.
pub fn read_private_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&read(path)?)
        .map_err(|error| anyhow::anyhow!("{} is not valid: {}", path.display(), error.message()))
}
