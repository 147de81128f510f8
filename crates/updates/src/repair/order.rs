//! What `repair lost-updates` makes of its arguments: which calls, and in which order.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use charter::{CustomerId, Digest};

use super::FirstAt;
use crate::Loss;

/// All that an operator has handed in.
pub struct Order {
    /// By when they were first made. A word ranks above every position, and no word ranks like `newer`.
    erasures: BTreeMap<FirstAt, Vec<CustomerId>>,
    are_erasures_dated: bool,
    /// The digest of each file, oldest first, with what is said of it.
    files: Vec<(Digest, Option<FirstAt>)>,
}

pub enum Call<'a> {
    Erase(&'a [CustomerId], Option<FirstAt>),
    /// The file with this place in the list.
    HandIn(usize, Option<FirstAt>),
}

impl Order {
    /// `erased_at` and `first_at` have an item for each erasure and each file, or are empty.
    pub fn new(
        erase: &[CustomerId],
        erased_at: &[FirstAt],
        files: &[Digest],
        first_at: &[FirstAt],
    ) -> Result<Self> {
        ensure!(
            erased_at.is_empty() || erased_at.len() == erase.len(),
            "give one `--erased-at` for each `--erase`"
        );
        ensure!(!erased_at.contains(&FirstAt::Older), "`--erased-at` takes a position or `newer`");
        ensure!(
            first_at.is_empty() || first_at.len() == files.len() && first_at.is_sorted(),
            "give one `--first-at` for each file, oldest first"
        );
        // A position is trusted to say which erasures a file followed, so one that is plainly made up must not pass.
        ensure!(
            first_at.is_sorted_by(|a, b| a < b || !matches!(a, FirstAt::Position(_))),
            "no two files were acknowledged at one position; if you no longer know a file's, give `older` or `newer`"
        );
        let mut erasures = BTreeMap::<_, Vec<_>>::new();
        for (at, &customer) in erase.iter().enumerate() {
            erasures.entry(erased_at.get(at).copied().unwrap_or(FirstAt::Newer)).or_default().push(customer);
        }
        let files = files.iter().enumerate().map(|(at, &file)| (file, first_at.get(at).copied())).collect();
        Ok(Self { erasures, are_erasures_dated: !erased_at.is_empty(), files })
    }

    /// The `Repair-After` of every call, and the calls. Erasures come first, so that no row from before one is ever
    /// served, and then whatever is newest, since a row keeps its place against those that come after it.
    pub fn calls(&self, lost: Option<Loss>) -> Result<(u64, Vec<Call<'_>>)> {
        // `older` stands for the start of the loss, where that file would outrank one from before it.
        let said = || self.files.iter().filter_map(|&(_, first_at)| first_at);
        if let Some(Loss { first, .. }) = lost.filter(|_| said().next() == Some(FirstAt::Older))
            && let Some(kept) =
                said().find(|it| (FirstAt::Position(0)..FirstAt::Position(first)).contains(it))
        {
            anyhow::bail!(
                "the file at position {kept} is from before the loss, which begins at {first}, so those that are older \
                 than it were not lost. Leave them out, or give their positions"
            );
        }
        let erasures = self.erasures.iter().rev();
        let erasures = erasures.map(|(&at, them)| Call::Erase(them, self.are_erasures_dated.then_some(at)));
        let files = self.files.iter().enumerate().rev().map(|(at, &(_, said))| Call::HandIn(at, said));
        Ok((lost.map_or(0, |lost| lost.last), erasures.chain(files).collect()))
    }

    /// Whether all these files are listed after this one, and so may outrank it.
    pub fn lists_after(&self, at: usize, files: &[Digest]) -> bool {
        files.iter().all(|file| self.files[at + 1..].iter().any(|(newer, _)| newer == file))
    }
}
