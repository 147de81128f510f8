//! The files that configure nodes and operators. All of them reject unknown fields.

mod node;
mod operator;
mod secrets;

use std::path::Path;

use anyhow::Context;
use serde::de::DeserializeOwned;

pub use self::{node::*, operator::*, secrets::*};
use crate::files;

pub fn read<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&files::read(path)?).with_context(|| format!("{} is not valid", path.display()))
}

/// Like [`read`], but its errors do not quote the file.
pub fn read_private<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&files::read(path)?)
        .map_err(|error| anyhow::anyhow!("{} is not valid: {}", path.display(), error.message()))
}
