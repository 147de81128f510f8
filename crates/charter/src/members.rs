use serde::{Deserialize, Serialize};

pub const MIN_MEMBERS: usize = 3;
pub const MAX_MEMBERS: usize = 8;

/// A member's place in one charter, and in the versions that are made under it. An expulsion moves the places,
/// so whatever outlives a charter goes by the member's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MemberId(pub u8);

impl MemberId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MemberSet(u8);

/// The members on one independent split network. The bench is the one that seats everybody.
pub type Panel = MemberSet;

impl MemberSet {
    pub const EMPTY: Self = Self(0);

    /// Every member of a consortium of this size.
    pub fn all(members: usize) -> Self {
        assert!(members <= MAX_MEMBERS);
        Self(((1u16 << members) - 1) as u8)
    }

    pub fn from_bits(bits: u8) -> Self {
        Self(bits)
    }

    pub fn bits(self) -> u8 {
        self.0
    }

    pub fn only(member: MemberId) -> Self {
        Self::EMPTY.with(member)
    }

    /// One panel for each pair of members, seating everyone else, in order of who is seated.
    pub fn panels(self) -> Vec<Panel> {
        let pairs = self.iter().flat_map(|a| self.iter().filter(move |&b| a < b).map(move |b| (a, b)));
        let mut panels: Vec<_> = pairs.map(|(a, b)| self.without(a).without(b)).collect();
        panels.reverse();
        panels
    }

    #[must_use]
    pub fn with(self, member: MemberId) -> Self {
        Self(self.0 | 1 << member.0)
    }

    #[must_use]
    pub fn without(self, member: MemberId) -> Self {
        Self(self.0 & !(1 << member.0))
    }

    pub fn contains(self, member: MemberId) -> bool {
        self.0 >> member.0 & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn iter(self) -> impl Iterator<Item = MemberId> + Clone {
        let mut left = self;
        std::iter::from_fn(move || {
            let first = (!left.is_empty()).then(|| MemberId(left.0.trailing_zeros() as u8))?;
            left = left.without(first);
            Some(first)
        })
    }
}

impl FromIterator<MemberId> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Self {
        members.into_iter().fold(Self::EMPTY, Self::with)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_two_members_are_both_absent_from_exactly_one_panel() {
        for size in MIN_MEMBERS..=MAX_MEMBERS {
            let everyone = MemberSet::all(size);
            let panels = everyone.panels();
            assert_eq!(panels.len(), size * (size - 1) / 2);
            for a in everyone.iter() {
                for b in everyone.without(a).iter() {
                    assert_eq!(panels.iter().filter(|p| !p.contains(a) && !p.contains(b)).count(), 1);
                }
            }
        }
    }
}
