//! Reading a history on all cores, a slab at a time.

use std::{
    fs::File,
    io::{BufRead, BufReader, Read},
    path::Path,
};

use anyhow::{Context, Result};
use charter::CustomerId;
use client::Answer;
use load::Line;
use rayon::prelude::*;

const SLAB_BYTES: u64 = 32 << 20;
const LINES_PER_PART: usize = 2048;

pub struct Entry {
    pub line: Line,
    pub customer: CustomerId,
    pub answer: Option<Answer>,
}

impl Entry {
    pub fn parse(text: &str) -> Result<Self, String> {
        let line: Line = serde_json::from_str(text).map_err(|error| format!("unreadable line: {error}"))?;
        let answer = line.parsed_answer().map_err(|error| format!("unreadable answer: {error}"))?;
        let customer = line.customer_id.parse().map_err(|error| format!("unreadable customer: {error}"))?;
        Ok(Self { line, customer, answer })
    }
}

/// Folds runs of lines, numbered from 1, into parts, and hands the parts to `merge` in order.
pub fn fold_lines<Part: Default + Send>(
    path: &Path,
    fold: impl Fn(&mut Part, usize, &str) + Sync,
    mut merge: impl FnMut(Part),
) -> Result<()> {
    let cannot_read = || format!("cannot read the history {}", path.display());
    let mut file = BufReader::new(File::open(path).with_context(cannot_read)?);
    let (mut slab, mut read) = (Vec::new(), 0);
    loop {
        slab.clear();
        file.by_ref().take(SLAB_BYTES).read_to_end(&mut slab).with_context(cannot_read)?;
        file.read_until(b'\n', &mut slab).with_context(cannot_read)?;
        if slab.is_empty() {
            return Ok(());
        }
        let lines: Vec<_> = str::from_utf8(&slab).with_context(cannot_read)?.lines().collect();
        let part = |(at, lines): (usize, &[&str])| {
            let mut part = Part::default();
            for (number, text) in (read + at * LINES_PER_PART + 1..).zip(lines) {
                fold(&mut part, number, text);
            }
            part
        };
        let parts: Vec<_> = lines.par_chunks(LINES_PER_PART).enumerate().map(part).collect();
        parts.into_iter().for_each(&mut merge);
        read += lines.len();
    }
}
