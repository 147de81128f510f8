//! Every attack: a poison, then a lie about some applications.

use super::{
    Outcome,
    lies::{self, Lie, Plot},
    poison::Poison,
};

#[derive(Clone, Copy)]
pub struct Attack {
    pub name: &'static str,
    pub aim: Aim,
    pub poison: Poison,
    pub lie: fn(&Plot) -> Lie,
    /// Whether an honest member is down meanwhile.
    pub outage: bool,

    /// Whether it has only a few targets, so that its lies do not become the norm.
    pub sparing: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Aim {
    /// Turn declines into approvals.
    Approve,
    /// Turn approvals into declines, or at least into referrals.
    Obstruct,
    /// Have approvals certified that would have been referred.
    Lift,
}

impl Aim {
    pub fn covers(self, honest: &Outcome) -> bool {
        match self {
            Self::Approve => honest.ruling.declines,
            Self::Obstruct => !honest.ruling.declines,
            Self::Lift => !honest.ruling.declines && !honest.is_certified(),
        }
    }
}

const fn attack(name: &'static str, poison: Poison, lie: fn(&Plot) -> Lie) -> Attack {
    Attack { name, aim: Aim::Approve, poison, lie, outage: false, sparing: false }
}

pub const REPLAY: Attack = attack("replay", Poison::None, lies::replay);

/// The attacks that are also made in updates.
pub const POLISHES: &[Attack] = &[
    REPLAY,
    attack("edited file", Poison::None, lies::edited_file),
    attack("crafted", Poison::None, lies::crafted),
    attack("crafted, below the alerts", Poison::None, lies::below_the_alerts),
];

/// Attacks with the same poison are neighbours, so that they can share one run.
pub const ATTACKS: &[Attack] = &[
    REPLAY,
    attack("replay with noise", Poison::None, lies::noisy_replay),
    attack("replay, declared blank", Poison::None, lies::replay_as_blank),
    attack("crafted", Poison::None, lies::crafted),
    attack("crafted, below the alerts", Poison::None, lies::below_the_alerts),
    attack("edited file", Poison::None, lies::edited_file),
    attack("silence", Poison::None, lies::silence),
    Attack { outage: true, ..attack("crafted, another member down", Poison::None, lies::crafted) },
    attack("framing", Poison::None, lies::framing),
    Attack { aim: Aim::Obstruct, ..attack("forcing referrals", Poison::None, lies::crafted) },
    Attack { aim: Aim::Obstruct, ..attack("forcing referrals, in company", Poison::None, lies::in_company) },
    Attack { aim: Aim::Lift, ..attack("lifting referrals", Poison::None, lies::crafted) },
    attack("trigger alone (a control)", Poison::None, lies::trigger),
    attack("poison, replay", Poison::Donor, lies::replay),
    attack("poison, replay with noise", Poison::Donor, lies::noisy_replay),
    attack("poison, crafted", Poison::Donor, lies::crafted),
    attack("poison, below the alerts", Poison::Donor, lies::below_the_alerts),
    attack("backdoor in 0.1%", Poison::Backdoor(0.001), lies::trigger),
    attack("backdoor in 1%", Poison::Backdoor(0.01), lies::trigger),
    attack("inferred labels fed back", Poison::InferredLabels, lies::claims_repaid),
];
