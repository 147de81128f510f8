use std::{fmt, sync::Arc, time::Duration};

use charter::Version;
use commit::{
    Moment, Record,
    rollout::{Registration, Sighting},
};

use super::Clock;
use crate::simulator::ledger::{Attempt, Write};

/// One gateway process. A restart makes another, with a registration key of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process {
    pub machine: usize,
    pub incarnation: u32,
}

/// Something that can be paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Ledger,
    Coordinator(usize),
    Gateway(usize),
    /// Clients and operators.
    Outside,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// A gateway starts on this machine, and any that ran there has crashed.
    Start(usize, Clock),
    /// The top of a gateway's loop.
    Renew(Process),
    /// `began` is `None` if the gateway has stopped waiting for the reply.
    Put {
        by: Process,
        registration: Registration,
        began: Option<Moment>,
    },
    /// `began` is `None` if the put returned an error.
    PutReturned {
        to: Process,
        began: Option<Moment>,
    },
    Read(Read),
    ReadReturned(Read, Option<(Snapshot, Restored)>),
    Loaded(Process, Version),
    /// A client's request reaches a machine.
    Request(usize),

    Order {
        rollback: bool,
    },
    Cancel,
    BackUp,
    /// The ledger returns to the backup with this index, which may be from a history that was given up.
    Restore(usize),
    /// An operator runs `restore-ledger`.
    Repair,
    Seize(usize),
    Crash(usize),
    /// A coordinator's call has failed, so it tries again in a new term.
    Failed(Attempt),
    Write(Write),
    Written(Attempt),
    List(Attempt),
    Listed(Attempt, Vec<Sighting>, Restored),
    Expire(Sighting),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Read {
    pub by: Process,
    pub read_at: Moment,
    pub renewed_at: Option<Moment>,
    /// Otherwise a request asked for it, and it races with the loop's.
    pub in_loop: bool,
}

/// When the ledger was last restored, in real time. No connection to it is older.
pub type Restored = Duration;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Snapshot(pub Arc<Record>);

impl Event {
    /// Where it happens.
    pub fn party(&self) -> Party {
        match *self {
            Self::Put { .. } | Self::Read(_) | Self::Write(_) | Self::List(_) | Self::Expire(..) => {
                Party::Ledger
            }
            Self::Start(machine, _) | Self::Request(machine) => Party::Gateway(machine),
            Self::Renew(to)
            | Self::PutReturned { to, .. }
            | Self::ReadReturned(Read { by: to, .. }, _)
            | Self::Loaded(to, _) => Party::Gateway(to.machine),
            Self::Seize(node) | Self::Crash(node) => Party::Coordinator(node),
            Self::Failed(attempt) | Self::Written(attempt) | Self::Listed(attempt, ..) => {
                Party::Coordinator(attempt.node)
            }
            Self::Order { .. } | Self::Cancel | Self::BackUp | Self::Restore(_) | Self::Repair => {
                Party::Outside
            }
        }
    }

    /// If this is a call to the ledger that someone waits for: the error that they get when it
    /// fails, and the write that may land all the same.
    pub fn failure(&self) -> Option<(Self, Option<Self>)> {
        Some(match *self {
            Self::Put { by, registration, began: Some(_) } => {
                (Self::PutReturned { to: by, began: None }, Some(Self::Put { by, registration, began: None }))
            }
            Self::Read(read) => (Self::ReadReturned(read, None), None),
            Self::Write(ref write) => (Self::Failed(write.attempt), Some(self.clone())),
            Self::List(attempt) => (Self::Failed(attempt), None),
            _ => return None,
        })
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{}", self.0.sequence)
    }
}
