use std::collections::BTreeSet;

use client::Answer;

/// For each request, its answer or why there was none.
pub struct Heard(pub Vec<Result<Answer, String>>);

impl Heard {
    #[track_caller]
    pub fn assert_all(&self, holds: impl Fn(&Answer) -> bool) {
        let others: Vec<_> = self.0.iter().filter(|heard| !heard.as_ref().is_ok_and(&holds)).collect();
        assert!(others.is_empty(), "{} of {} are like {:?}", others.len(), self.0.len(), others[0]);
    }

    #[track_caller]
    pub fn assert_full(&self) {
        self.assert_all(|answer| answer.status.is_full());
    }

    pub fn answers(&self) -> impl Iterator<Item = &Answer> {
        self.0.iter().flatten()
    }

    /// The versions that answers named, in order and without repeats.
    pub fn versions(&self) -> Vec<u64> {
        let versions: BTreeSet<_> = self.answers().filter_map(|answer| answer.version).collect();
        versions.into_iter().collect()
    }
}
