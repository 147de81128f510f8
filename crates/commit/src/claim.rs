//! How writers agree on a sequence of numbered objects, in a store that cannot be trusted to refuse the second of them.
//!
//! An S3 server that was frozen applies a put minutes late, so no name is ever given two meanings. The method is
//! Multi-Paxos on one disk. It asks only that a listing shows every object whose put had succeeded before it began.
//!
//! 1. A writer puts a [`Claim`] above all others, once. It gives up if its number then has other bytes, or is passed.
//! 2. For each object it puts a *vote*, named by the number and its claim, and lists the claims.
//! 3. If its own is still the highest, the bytes are *chosen*, and it may go on to the next number.
//!
//! Any higher claim was put after that vote, so its writer sees the vote, and puts no other bytes. A chosen object is
//! therefore always its number's highest vote. Anyone may finish a vote that it finds, by taking the second step again.
//!
//! In a busy sequence, a writer that has had an object of its own chosen may skip that listing for the next ones under the
//! same claim. It needs two things, and either is enough to show that a higher claim's writer will see the vote:
//!
//! - **A lease.** The put ended within [`LEASE`] of the start of a listing that showed the claim to be the highest. Every
//!   writer waits that long between its claim and its look. This fails if the clock stops, as a paused virtual machine's does.
//! - **The seat.** After the put, the ledger says that the writer has led ever since that listing. Every writer of new bytes
//!   asks the same between its claim and its look. This fails if the ledger goes back with no connection breaking.
//!
//! Whoever only finishes a vote needs no seat. It may find a former leader's late vote, which is why a writer's first
//! object is always followed by the listing.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};

/// How long a listing of the claims holds. A writer that takes over waits this long, and a busy one lists twice in it.
pub const LEASE: Duration = Duration::from_millis(600);

const ROUNDS_PER_NUMBER: u64 = 1000;
const MAX_RANKED_NUMBER: u64 = 1 << 48;

/// A writer's bid for the right to write. The highest wins, and the default is below every one that is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim {
    round: u64,
    writer: u64,
}

impl Claim {
    pub fn round(self) -> u64 {
        self.round
    }

    /// The claim that a writer with this random number makes above this one.
    #[must_use]
    pub(crate) fn outbid_by(self, writer: u64) -> Self {
        Self { round: self.round.saturating_add(1), writer }
    }
}

/// What a writer does next. A call that fails may still take effect, and may be made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Call {
    /// Read the number's highest vote. The put has failed if that has other bytes, or if a higher number has one.
    Look,
    ListClaims,
    Claim(Claim),
    /// If the sequence has leases, wait until all from before the claim have run out. Then give up unless still
    /// leading.
    Outwait,
    Vote(Claim),
    /// Wait for a random time, to let another writer finish.
    Pause,
    /// The put has succeeded, and the next may begin [under](Put::under) this claim.
    Chosen(Claim),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// The first look, so that a writer that has been passed finds that out before it disturbs its successor.
    Starting,
    Ranking,
    Claiming,
    Outwaiting,
    Claimed,
    Voting,
    Voted,
    Outranked,
    Chosen,
}

/// One put of one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Put {
    least: Claim,
    claim: Claim,
    stage: Stage,
}

impl Put {
    /// Begins a put. Its claim also ranks by `number`, so it is above one that a restore has removed, whose writer may
    /// yet put one more vote.
    pub fn new(number: u64, random: u64) -> Self {
        let least = Claim { round: number.min(MAX_RANKED_NUMBER) * ROUNDS_PER_NUMBER, writer: random };
        Self { least, claim: least, stage: Stage::Starting }
    }

    /// Skips to the vote, under the claim that got this writer's last object chosen, or that of a vote for these bytes.
    #[must_use]
    pub fn under(self, claim: Claim) -> Self {
        Self { claim, stage: Stage::Voting, ..self }
    }

    pub fn call(&self) -> Call {
        match self.stage {
            Stage::Starting | Stage::Claimed => Call::Look,
            Stage::Ranking | Stage::Voted => Call::ListClaims,
            Stage::Claiming => Call::Claim(self.claim),
            Stage::Outwaiting => Call::Outwait,
            Stage::Voting => Call::Vote(self.claim),
            Stage::Outranked => Call::Pause,
            Stage::Chosen => Call::Chosen(self.claim),
        }
    }

    /// Call this in place of [`Self::done`] for a vote that had both a lease and the seat, and so needs no listing.
    pub fn voted_under_lease(&mut self) {
        assert_eq!(self.stage, Stage::Voting);
        self.stage = Stage::Chosen;
    }

    /// Moves on once the [call](Self::call) has been made. `highest` is the highest claim that it showed, if any.
    pub fn done(&mut self, highest: Option<Claim>) {
        let highest = highest.unwrap_or_default();
        self.stage = match self.stage {
            // A restored store may have a vote without its claim.
            Stage::Starting => {
                self.claim = self.claim.max(highest);
                Stage::Ranking
            }
            Stage::Ranking => {
                self.claim = self.claim.max(highest).max(self.least).outbid_by(self.least.writer);
                Stage::Claiming
            }
            Stage::Claiming => Stage::Outwaiting,
            Stage::Outwaiting => Stage::Claimed,
            Stage::Claimed => Stage::Voting,
            Stage::Voting => Stage::Voted,
            // A lower claim fails too. A restore has then removed this one, and the next writer need not rank above it.
            Stage::Voted if highest != self.claim => Stage::Outranked,
            Stage::Voted | Stage::Chosen => Stage::Chosen,
            Stage::Outranked => Stage::Starting,
        };
    }
}

impl fmt::Display for Claim {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{:016x}", self.round, self.writer)
    }
}

impl FromStr for Claim {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (round, writer) = text.split_once('-').ok_or(())?;
        Ok(Self {
            round: round.parse().map_err(drop)?,
            writer: u64::from_str_radix(writer, 16).map_err(drop)?,
        })
    }
}
