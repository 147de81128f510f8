//! What gateways count against each member, so that one who forces referrals stands out.

use charter::MemberSet;

use super::answer::Answer;

/// Something that an answer says about a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    Silent,
    Replay,
    Anomaly,
    CouldFlip,
    /// The panels disagreed, and only leaving out this member makes them agree. A liar that forces
    /// a referral is the one member who could *not* flip it, so this is the mark that points at it.
    Dissent,
}

impl Mark {
    pub const ALL: [Self; 5] = [Self::Silent, Self::Replay, Self::Anomaly, Self::CouldFlip, Self::Dissent];
    /// The kinds of alert.
    pub(crate) const ALERTS: [Self; 2] = [Self::Replay, Self::Anomaly];

    pub fn name(self) -> &'static str {
        ["silent", "replay", "anomaly", "could_flip", "dissent"][self as usize]
    }

    /// The members that get this mark from an answer.
    pub(crate) fn on(self, answer: &Answer) -> MemberSet {
        let could_flip = answer.verdict.map_or(MemberSet::EMPTY, |verdict| verdict.standing.could_flip());
        let except = |all: MemberSet, some: MemberSet| some.iter().fold(all, MemberSet::without);
        match (self, &answer.version) {
            (Self::Silent, _) => answer.missing,
            (Self::Replay, _) => answer.alerts.replay,
            (Self::Anomaly, _) => answer.alerts.anomaly,
            (Self::CouldFlip, _) => could_flip,
            (Self::Dissent, Some(version)) if could_flip.len() + 1 == version.charter.members.len() => {
                except(version.charter.everyone(), could_flip)
            }
            (Self::Dissent, _) => MemberSet::EMPTY,
        }
    }
}
