//! What gateways count against each member, so that one who forces referrals stands out.

/// Something that an answer says about a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    Silent,
    Replay,
    Anomaly,
    /// Too few members hold a record of the customer, and this one used to.
    NoRecord,
    CouldFlip,
    /// The panels disagreed, and only leaving out this member makes them agree. A liar that forces
    /// a referral is the one member who could *not* flip it, so this is the mark that points at it.
    Dissent,
    /// Some alert names the member. An answer may have several kinds, so their counts do not add up to this.
    Alerted,
}

impl Mark {
    pub const ALL: [Self; 7] = [
        Self::Silent,
        Self::Replay,
        Self::Anomaly,
        Self::NoRecord,
        Self::CouldFlip,
        Self::Dissent,
        Self::Alerted,
    ];
    /// The kinds of alert.
    pub(crate) const ALERTS: [Self; 3] = [Self::Replay, Self::Anomaly, Self::NoRecord];

    pub fn name(self) -> &'static str {
        ["silent", "replay", "anomaly", "no_record", "could_flip", "dissent", "alerted"][self as usize]
    }
}
