//! Which trainings' weights outlast their versions, so that a refresh can go back to them.

use std::collections::BTreeMap;

use crate::{Contents, Digest, Version};

/// How many trainings' weights can be gone back to.
pub const KEPT_TRAININGS: usize = 12;

impl Contents {
    /// Names the training that made this version's towers and bins. Every refresh of them has the same name.
    pub fn training(&self) -> Digest {
        Digest::of_json(&(&self.towers, &self.preprocessing))
    }
}

/// The latest `count` of these versions' trainings, each with its first version.
pub fn latest_trainings(
    versions: impl IntoIterator<Item = (Version, Digest)>,
    count: usize,
) -> BTreeMap<Digest, Version> {
    let mut first = BTreeMap::new();
    for (version, training) in versions {
        first.entry(training).and_modify(|known| *known = version.min(*known)).or_insert(version);
    }
    let mut trainings = Vec::from_iter(first);
    trainings.sort_by_key(|&(_, version)| version);
    trainings.into_iter().rev().take(count).collect()
}

#[test]
fn going_back_to_a_training_does_not_make_it_newer() {
    let [a, b, c] = [b"a", b"b", b"c"].map(|name| Digest::of(name));
    let versions = [(5, a), (1, a), (2, b), (3, b), (4, c)].map(|(at, training)| (Version(at), training));
    assert_eq!(latest_trainings(versions, 2), [(b, Version(2)), (c, Version(4))].into());
}
