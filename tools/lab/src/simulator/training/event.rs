use bytes::Bytes;
use charter::{MemberId, MemberSet, Step, Term};
use commit::training::{FromTrainer, Message, ToTrainer, Transcript};

use super::store::{Damage, Name};
use crate::simulator::ledger::{Attempt, Write};

/// One of a member's two trainers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process {
    pub member: MemberId,
    pub standby: bool,
}

/// Something that can be paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Ledger,
    Coordinator(usize),
    Trainer(Process),
    /// The members' in order, and then the coordinators'.
    Store(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Seize(usize),
    /// A coordinator gives up any attempt, and makes a new one with these members' standbys.
    Begin {
        node: usize,
        standbys: MemberSet,
    },
    Write(Write),
    Written {
        attempt: Attempt,
        accepted: bool,
    },
    Survey {
        to: Process,
        attempt: Attempt,
        term: Term,
        names: Vec<Name>,
    },
    Held {
        attempt: Attempt,
        member: MemberId,
        steps: Vec<Step>,
    },
    Resume {
        to: Process,
        term: Term,
        from: Option<Name>,
    },
    ToTrainer(Process, Message<ToTrainer>),
    FromTrainer {
        node: usize,
        member: MemberId,
        message: Message<FromTrainer>,
    },
    /// A trainer has heard nothing for a while.
    Silence(Process),
    Put(Put),
    Delete {
        store: usize,
        name: Name,
    },
    /// The node starts again at once, knowing nothing. What it had in flight still lands.
    Crash(Party),
    BackUp(usize),
    Damage(usize, Damage),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Put {
    pub store: usize,
    pub by: Party,
    pub term: Term,
    pub step: Step,
    pub checkpoint: Bytes,
    pub transcript: Option<Transcript>,
}

impl Event {
    /// Where it happens.
    pub fn party(&self) -> Party {
        match *self {
            Self::Write(_) => Party::Ledger,
            Self::Seize(node) | Self::Begin { node, .. } | Self::FromTrainer { node, .. } => {
                Party::Coordinator(node)
            }
            Self::Written { attempt, .. } | Self::Held { attempt, .. } => Party::Coordinator(attempt.node),
            Self::Survey { to, .. }
            | Self::Resume { to, .. }
            | Self::ToTrainer(to, _)
            | Self::Silence(to) => Party::Trainer(to),
            Self::Put(Put { store, .. })
            | Self::Delete { store, .. }
            | Self::BackUp(store)
            | Self::Damage(store, _) => Party::Store(store),
            Self::Crash(party) => party,
        }
    }

    /// Whether it is one of the machines' own messages, which may arrive more than once.
    pub fn is_message(&self) -> bool {
        matches!(self, Self::ToTrainer(..) | Self::FromTrainer { .. })
    }

    /// What happens in its place if it is lost. Only a failed put is noticed before a silence is.
    pub fn lost(&self) -> Option<Self> {
        if let Self::Put(put) = self { Some(Self::Crash(put.by)) } else { None }
    }
}
