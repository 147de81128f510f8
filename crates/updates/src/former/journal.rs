//! An embedder's former journal: a folder of numbered files, each a row of records after their lengths.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use super::format::{Entry, Record, decode};

/// In the order of their writing. A folder that cannot be read counts as empty, like a new disk.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    let numbered =
        files.filter_map(|file| Some((file.file_name().to_str()?.parse::<u64>().ok()?, file.path())));
    BTreeMap::from_iter(numbered).into_values().collect()
}

/// The position and the time of each update or erasure that it would put back. What is damaged is passed over.
pub fn entries(files: &[PathBuf]) -> std::io::Result<BTreeSet<(u64, u64)>> {
    let mut entries = BTreeSet::new();
    let has_customers =
        |it: &&Entry| !(it.keys.is_empty() && it.returns.is_empty() && it.renewed().is_empty());
    for file in files {
        let bytes = fs::read(file)?;
        let mut rest = &bytes[..];
        while let Some((length, after)) = rest.split_first_chunk()
            && let Some((record, after)) = after.split_at_checked(u64::from_le_bytes(*length) as usize)
            && !record.is_empty()
        {
            rest = after;
            let Ok(Record { moved, segment, .. }) = decode(record) else { continue };
            for (position, _) in moved {
                entries.extract_if((position, 0)..=(position, u64::MAX), |_| true).for_each(drop);
            }
            entries.extend(
                segment.index.entries.iter().filter(has_customers).map(|it| (it.position, it.accepted_ms)),
            );
        }
    }
    Ok(entries)
}
