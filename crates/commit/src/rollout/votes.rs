//! The votes of two mirrors, which tell a gateway in a switch whether the next version has begun.
//!
//! A gateway that has yielded its lease needs word, from after each request's arrival, that no client has seen the next
//! version. The mirrors are nearer than the ledger, and do not fall silent in its elections. So there are three voters:
//!
//! | voter | says "not yet" until |
//! |---|---|
//! | each of two mirrors | the leader, or a gateway that passes its word on, closes its vote |
//! | the ledger | the version is activated, which is done only after one mirror's vote has closed |
//!
//! Serving the old version needs two voters that say "not yet", and serving the new one needs two that never will
//! again. Any two pairs share a voter, so the two cannot overlap. No vote is closed before [`Phase::Decided`], so until
//! then the ledger's word alone is enough.
//!
//! If only one mirror answers as the switch begins, it has both votes. The rule is the same, and no answer could be logged
//! without that mirror anyway.
//!
//! A mirror votes under a token that lives in its memory alone, and "not yet" is the token that the record names. So a mirror
//! that restarts, on whatever disk, has closed its vote.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use charter::{Digest, Version};
use serde::{Deserialize, Serialize};

use super::Reading;
use crate::{Moment, Phase, Record, overlay::Head};

/// One of the bank's embedders, as the leader found it when it began a switch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter {
    pub address: String,
    pub token: u64,
}

/// The message that closes a vote. With the record of the switch, it is all that a gateway needs to serve the next
/// version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begun {
    pub version: Version,
    pub contents: Digest,
    pub voters: [Voter; 2],
    /// What [`crate::Serving::longest_lease`] will be.
    pub longest_lease: Duration,
    /// The ledger's head of updates, after the decision.
    pub head: Head,
}

/// A mirror's reply.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Vote {
    pub token: u64,
    /// The message that closed the vote which was asked about, if this process heard it.
    pub begun: Option<Begun>,
}

/// A mirror's side of the vote: its present token, and the last vote that it closed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Booth {
    token: u64,
    last_closed: Option<(u64, Begun)>,
}

/// A gateway's count of the votes in one switch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ballot {
    voters: [Voter; 2],
    /// The last record that the lease accepted, and the read that brought it.
    last: (Arc<Record>, Reading),
    /// When the latest read began that found the switch undecided.
    undecided: Moment,
    /// When the latest read began that found the next version not yet activated.
    inactive: Moment,
    /// Until this moment the two mirrors' votes count without the ledger. It is the end of the last lease from before
    /// the decision, which a leader that reaches neither mirror waits out.
    alone_until: Moment,
    /// For each mirror, when the latest question was sent that it answered with "not yet".
    open: [Moment; 2],
    is_closed: [bool; 2],
    begun: Option<Begun>,
}

impl Begun {
    /// `None` unless the record has a decided switch with voters. The record and the head must have been read from the
    /// ledger after the bank's store took its copy, since a gateway that meets a restored ledger goes by the store.
    pub fn of(record: &Record, head: Head, longest_lease: Duration) -> Option<Self> {
        let next = record.serving.next.as_ref().filter(|next| next.phase == Phase::Decided)?;
        let (version, contents) = (next.publication.version, next.publication.manifest.contents.digest());
        Some(Self { version, contents, voters: next.voters.clone()?, longest_lease, head })
    }

    pub(super) fn is_of(&self, record: &Record) -> bool {
        let next = record.serving.next.as_ref().map(|next| &next.publication);
        next.is_some_and(|it| it.version == self.version && it.manifest.contents.digest() == self.contents)
    }

    /// The record as it will be once the leader has written the activation, as far as gateways read it.
    pub(super) fn activate(&self, record: &Record) -> Record {
        let mut record = record.clone();
        record.activate(usize::MAX, self.longest_lease);
        record
    }
}

impl Hash for Begun {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.version, &self.voters, self.head.revision).hash(state);
    }
}

impl Booth {
    /// A mirror's booth. `token` must be random, so that no other process has had it or those that follow it.
    pub fn new(token: u64) -> Self {
        Self { token, last_closed: None }
    }

    /// Answers a question about the vote under the token `asked`. If `begun` is given, that vote is closed first.
    pub fn vote(&mut self, asked: u64, begun: Option<Begun>) -> Vote {
        if let Some(begun) = begun.filter(|_| asked == self.token) {
            self.last_closed = Some((asked, begun));
            self.token = self.token.wrapping_add(1);
        }
        let closed = self.last_closed.as_ref().filter(|(token, _)| *token == asked);
        Vote { token: self.token, begun: closed.map(|(_, begun)| begun.clone()) }
    }
}

impl Ballot {
    /// Takes in an accepted read of a record that is switching. `None` if that names no voters.
    pub(super) fn after(
        earlier: Option<Self>,
        record: &Record,
        read: Reading,
        term: Duration,
    ) -> Option<Self> {
        let next = record.serving.next.as_ref()?;
        let voters = next.voters.clone()?;
        let is_the_same = |it: &Self| {
            let before = it.last.0.serving.next.as_ref();
            it.voters == voters && before.is_some_and(|it| it.publication == next.publication)
        };
        let mut ballot = earlier.filter(is_the_same).unwrap_or_else(|| Self {
            voters,
            last: (Arc::new(record.clone()), read),
            undecided: Moment::default(),
            inactive: Moment::default(),
            alone_until: Moment::default(),
            open: Default::default(),
            is_closed: [false; 2],
            begun: None,
        });
        if ballot.last.0.sequence != record.sequence {
            ballot.last.0 = Arc::new(record.clone());
        }
        ballot.last.1 = read;
        ballot.inactive = ballot.inactive.max(read.began);
        if next.phase != Phase::Decided {
            ballot.undecided = ballot.undecided.max(read.began);
            ballot.alone_until =
                ballot.alone_until.max(read.renewed_at.map(|at| at + term).unwrap_or_default());
        }
        Some(ballot)
    }

    /// The first or second voter, and the message to pass on to it. `None` if it has nothing more to tell.
    pub fn question(&self, nth: usize) -> Option<(Voter, Option<Begun>)> {
        let is_asked_already = self.voters[..nth].contains(&self.voters[nth]);
        let is_needed = !is_asked_already && (!self.is_closed[nth] || self.begun.is_none());
        is_needed.then(|| (self.voters[nth].clone(), self.begun.clone()))
    }

    /// No client has seen the next version before this moment.
    pub(super) fn until(&self) -> Moment {
        let [one, other] = self.open;
        let with_the_ledger = self.inactive.min(one.max(other));
        self.undecided.max(with_the_ledger).max(one.min(other).min(self.alone_until))
    }

    /// Takes in the answer to a question that was `sent` then.
    pub(super) fn on_vote(&mut self, voter: &Voter, sent: Moment, vote: Vote) {
        for nth in (0..2).filter(|&nth| self.voters[nth] == *voter) {
            if vote.token == voter.token {
                self.open[nth] = self.open[nth].max(sent);
            } else {
                self.is_closed[nth] = true;
            }
        }
        if let Some(begun) = vote.begun.filter(|it| it.voters == self.voters && it.is_of(&self.last.0)) {
            self.begun = Some(begun);
        }
    }

    /// Once both votes have closed: the message that closed them, and the last read as if it had found the activation.
    pub(super) fn outcome(&self) -> Option<(Begun, Record, Reading)> {
        let begun = self.begun.clone().filter(|_| self.is_closed == [true; 2])?;
        let record = begun.activate(&self.last.0);
        Some((begun, record, self.last.1))
    }
}
