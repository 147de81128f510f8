//! The decision log, shrunk to two digests a decision.

use std::fs::File;
use std::io::{BufRead, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use bytemuck::{Pod, Zeroable};

use crate::answer::{Answer, Written};
use crate::world::mix;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Decision {
    /// Of the gateway and the customer.
    pub question: u64,
    pub answer: u64,
}

impl Decision {
    pub fn new(gateway: u32, customer_id: u64, answer: Answer) -> Self {
        let words: [u64; 6] = bytemuck::cast(Answer { panels: 0, ..answer });
        let answer = words.into_iter().fold(0, |digest, word| mix(digest ^ word));
        Self { question: mix(customer_id).wrapping_add(gateway.into()), answer }
    }
}

pub fn shrink(out: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(out)?);
    for line in std::io::stdin().lock().lines() {
        let line = line?;
        let decision = parse(&line).with_context(|| format!("the log holds {line}"))?;
        file.write_all(bytemuck::bytes_of(&decision))?;
    }
    Ok(file.flush()?)
}

fn parse(line: &str) -> Option<Decision> {
    let written: Written = serde_json::from_str(line).ok()?;
    let (customer_id, answer) = written.compact()?;
    Some(Decision::new(written.gateway?.rsplit('-').next()?.parse().ok()?, customer_id, answer))
}
