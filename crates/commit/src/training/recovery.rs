use charter::{Digest, MemberSet, Step};
use serde::{Deserialize, Serialize};

use super::differing;
use crate::Commit;

/// The newest commit whose checkpoint every party still holds. `None` means step 0, from the seed.
pub fn resume_point<'a>(commits: &'a [Commit], held: &[Vec<Step>]) -> Option<&'a Commit> {
    commits.iter().rev().find(|commit| held.iter().all(|steps| steps.contains(&commit.step)))
}

/// Each member's running hash before one commit group, and after each of its steps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transcript(pub(super) Vec<Vec<Digest>>);

impl Transcript {
    pub(super) fn starting_from(sent: &[Digest]) -> Self {
        Self(vec![sent.to_vec()])
    }

    /// Who first sent something else in another term's transcript of the same group. Up to that
    /// step everyone had seen the same messages, so an honest member would have sent the same.
    /// Terms that had parted before the group began prove nothing about anyone.
    pub fn first_to_differ(&self, other: &Self) -> Option<MemberSet> {
        if self.0.first() != other.0.first() {
            return None;
        }
        self.0.iter().zip(&other.0).map(|(a, b)| differing(a, b)).find(|members| !members.is_empty())
    }
}
