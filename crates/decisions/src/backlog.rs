//! Whose decisions wait in an outbox. While the store takes none they fill the disks, and one token must not take the
//! room that the others need. The files themselves say whose they are, so a restart renews nobody's share.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use arrow_array::cast::AsArray;
use cluster::blocking;
use parking_lot::RwLock;

use crate::{
    columns::{APPLICATION_ID, CUSTOMER_ID},
    file::File,
    opened::Opened,
};

/// A token may hold this many times what is left free. So it can take four fifths of the room that the others leave.
const HELD_PER_FREE_BYTE: u64 = 4;

/// Bytes, by the name of a token.
type Shares = BTreeMap<String, u64>;

pub struct Backlog(RwLock<Tally>);

struct Tally {
    files: BTreeMap<String, Shares>,
    sums: Shares,
}

impl Backlog {
    /// These files wait, and are nobody's until they are [weighed](Self::weigh).
    pub fn of(names: Vec<String>) -> Self {
        let files = names.into_iter().map(|name| (name, Shares::new())).collect();
        Self(RwLock::new(Tally { files, sums: Shares::new() }))
    }

    /// A disk takes more of this token's decisions only while it has so many bytes free.
    pub fn room_due_from(&self, token: &str) -> u64 {
        self.0.read().sums.get(token).map_or(0, |held| held / HELD_PER_FREE_BYTE)
    }

    pub fn names(&self) -> Vec<String> {
        self.0.read().files.keys().cloned().collect()
    }

    pub async fn add(&self, file: File) {
        self.0.write().files.entry(file.name.clone()).or_default();
        self.weigh(file).await;
    }

    /// Does nothing if the file has been weighed, or has left meanwhile.
    pub async fn weigh(&self, file: File) {
        let (name, shares) = (file.name.clone(), blocking(|| shares_of(file)).await.unwrap_or_default());
        let Tally { files, sums } = &mut *self.0.write();
        if let Some(known) = files.get_mut(&name).filter(|known| known.is_empty()) {
            shares.iter().for_each(|(token, bytes)| *sums.entry(token.clone()).or_default() += bytes);
            *known = shares;
        }
    }

    pub fn remove(&self, name: &str) {
        let Tally { files, sums } = &mut *self.0.write();
        for (token, bytes) in files.remove(name).unwrap_or_default() {
            sums.entry(token).and_modify(|sum| *sum -= bytes);
        }
    }
}

/// Divides a file's bytes among its tokens. A decision weighs a fixed amount, and the text that its client chose.
fn shares_of(file: File) -> Result<Shares> {
    const DECISION_BYTES: u64 = 40;
    let (bytes, mut weights) = (file.bytes.len() as u64, Shares::new());
    for table in Opened::of(file)?.columns(&["token", CUSTOMER_ID, APPLICATION_ID])? {
        let text = |column| table.column(column).as_string_opt::<i32>().context("a column is not text");
        let (tokens, customers, applications) = (text(0)?, text(1)?, text(2)?);
        for row in 0..table.num_rows() {
            let weight =
                DECISION_BYTES + (customers.value_length(row) + applications.value_length(row)) as u64;
            match weights.get_mut(tokens.value(row)) {
                Some(sum) => *sum += weight,
                None => _ = weights.insert(tokens.value(row).into(), weight),
            }
        }
    }
    let all: u64 = weights.values().sum();
    Ok(weights.into_iter().map(|(token, weight)| (token, bytes * weight / all)).collect())
}
