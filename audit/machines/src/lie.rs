//! Lying at request time, from outside. An embedder copies its replies from mapped files, so whoever
//! rewrites those files in place chooses what it sends, under the member's real keys.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;

/// Sixteen customers' salts and embeddings, and their little tree.
const PAGE_BYTES: u64 = 1664;
/// Of so many pages, one is replayed and one is made up.
const STRIDE_PAGES: usize = 1024;

#[derive(clap::Args)]
pub struct Args {
    /// The dishonest embedder's `data_dir`
    #[arg(long)]
    disk: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    loop {
        // Files come and go with versions and faults, and the next pass finds what this one missed.
        let _ = forge_under(&args.disk);
        std::thread::sleep(Duration::from_millis(500));
    }
}

fn forge_under(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| forge_under(&entry?.path()));
    }
    let file = File::options().read(true).write(true).open(path)?;
    let bytes = file.metadata()?.len();
    if !bytes.is_multiple_of(PAGE_BYTES) {
        return Ok(());
    }
    let mut page = [0; PAGE_BYTES as usize];
    for donor in (0..(bytes / PAGE_BYTES).saturating_sub(2)).step_by(STRIDE_PAGES) {
        file.read_exact_at(&mut page, donor * PAGE_BYTES)?;
        file.write_all_at(&page, (donor + 1) * PAGE_BYTES)?;
        file.write_all_at(&[0xc1; PAGE_BYTES as usize], (donor + 2) * PAGE_BYTES)?;
    }
    Ok(())
}
