//! The audit's two kinds of file: rows of fixed size for what is plentiful, and JSON lines for the rest.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, Result};
use bytemuck::Pod;
use serde::{Serialize, de::DeserializeOwned};

pub fn read_rows<T: Pod>(path: &Path) -> Result<Vec<T>> {
    let mut file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    let mut rows = vec![T::zeroed(); file.metadata()?.len() as usize / size_of::<T>()];
    file.read_exact(bytemuck::cast_slice_mut(&mut rows))?;
    Ok(rows)
}

pub fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let text = fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
    text.lines().map(|line| serde_json::from_str(line).with_context(|| format!("reading {line}"))).collect()
}

pub fn append_line(path: &Path, value: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(value)? + "\n";
    Ok(File::options().create(true).append(true).open(path)?.write_all(line.as_bytes())?)
}
