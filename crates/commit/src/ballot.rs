//! How writers agree on the bytes of an object, in a store that cannot be trusted to refuse the second of them.
//!
//! An S3 server may look for a name and only then write it, and a server that was frozen in between writes minutes
//! late. No reading back can rule that out. So writers agree *before* any of them puts the object, and it no longer
//! matters whose put lands last. The method is Disk Paxos (Gafni and Lamport) on one disk. It asks only that a listing
//! shows every object that was there from its beginning to its end.
//!
//! 1. A writer puts a *claim*, an empty object named by its rank, and lists the ballots.
//! 2. It puts a *vote*, with the bytes of the highest vote that it saw, or else its own, and lists again.
//! 3. If neither listing showed a higher rank, it puts the object. Otherwise it starts again above that rank.
//!
//! Whoever has a higher rank than a writer that reached the third step made its claim after that writer's vote, and
//! so votes for the same bytes. A ballot's name is never given other bytes, so a put that is repeated or late does no harm.
//!
//! Anyone may delete the ballots once the object exists. A writer therefore looks for the object after its second
//! listing: if it is still absent, that listing lacked nothing.

use std::{fmt, str::FromStr};

use charter::Digest;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rank {
    round: u32,
    /// Drawn at random for each put.
    writer: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    pub rank: Rank,
    /// The digest of a vote's bytes. A claim has none.
    pub vote: Option<Digest>,
}

/// What a writer does next. A call that fails ends the put, and may still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Call {
    /// Read the object. If it exists, the put is over.
    Look,
    Put(Ballot),
    /// List the object's ballots, and hand them to [`Writer::listed`].
    List,
    /// Read this vote's bytes, and use them from now on. If it is gone, call [`Writer::start_again`].
    Adopt(Ballot),
    /// Wait for a random time, to let another writer finish.
    Pause,
    /// Put the object. Every writer that gets here has the bytes with this digest.
    Publish(Digest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Starting,
    Claiming,
    Claimed,
    Adopting(Ballot),
    Voting,
    Voted,
    Unopposed,
    Outranked,
    Agreed,
}

/// One put of one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    rank: Rank,
    bytes: Digest,
    stage: Stage,
}

impl Writer {
    pub fn new(random: u64, bytes: Digest) -> Self {
        Self { rank: Rank { round: 0, writer: random }, bytes, stage: Stage::Starting }
    }

    pub fn call(&self) -> Call {
        match self.stage {
            Stage::Starting | Stage::Unopposed => Call::Look,
            Stage::Claiming => Call::Put(Ballot { rank: self.rank, vote: None }),
            Stage::Claimed | Stage::Voted => Call::List,
            Stage::Adopting(vote) => Call::Adopt(vote),
            Stage::Voting => Call::Put(Ballot { rank: self.rank, vote: Some(self.bytes) }),
            Stage::Outranked => Call::Pause,
            Stage::Agreed => Call::Publish(self.bytes),
        }
    }

    /// The call has been made. It was no listing, and did not find the object.
    pub fn done(&mut self) {
        self.stage = match self.stage {
            Stage::Starting => Stage::Claiming,
            Stage::Claiming => Stage::Claimed,
            Stage::Adopting(adopted) => {
                self.bytes = adopted.vote.unwrap_or(self.bytes);
                Stage::Voting
            }
            Stage::Voting => Stage::Voted,
            Stage::Unopposed => Stage::Agreed,
            Stage::Outranked => Stage::Starting,
            Stage::Claimed | Stage::Voted | Stage::Agreed => self.stage,
        };
    }

    pub fn listed(&mut self, ballots: &[Ballot]) {
        let own = Ballot { rank: self.rank, vote: (self.stage == Stage::Voted).then_some(self.bytes) };
        let highest = ballots.iter().map(|ballot| ballot.rank).fold(self.rank, Rank::max);
        // If the writer's own ballot is missing, the object exists, or this store's listings cannot be relied on.
        if highest > self.rank || !ballots.contains(&own) {
            self.rank.round = highest.round;
            return self.start_again();
        }
        self.stage = match ballots.iter().filter(|ballot| ballot.vote.is_some()).max() {
            _ if self.stage == Stage::Voted => Stage::Unopposed,
            Some(&earlier) if earlier.vote != Some(self.bytes) => Stage::Adopting(earlier),
            _ => Stage::Voting,
        };
    }

    pub fn start_again(&mut self) {
        (self.rank.round, self.stage) = (self.rank.round.saturating_add(1), Stage::Outranked);
    }
}

impl fmt::Display for Ballot {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{:016x}", self.rank.round, self.rank.writer)?;
        self.vote.map_or(Ok(()), |digest| write!(out, "-{digest}"))
    }
}

impl FromStr for Ballot {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let mut parts = text.splitn(3, '-');
        let round = parts.next().ok_or(())?.parse().map_err(drop)?;
        let writer = u64::from_str_radix(parts.next().ok_or(())?, 16).map_err(drop)?;
        let vote = parts.next().map(str::parse).transpose().map_err(drop)?;
        Ok(Self { rank: Rank { round, writer }, vote })
    }
}
