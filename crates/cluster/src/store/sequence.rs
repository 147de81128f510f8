//! Numbered objects on which all writers agree, by [`commit::claim`].
//!
//! A vote is `VOTES/NUMBER.CLAIM`, and a claim is the empty object `CLAIMS/CLAIM`. What was written before 5.0.0 has
//! only its number for a name. A *mark* is left before any vote is deleted, and no number up to it is written again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use charter::Digest;
use commit::{
    Moment,
    claim::{Call, Claim, LEASE, Put},
    rollout::with_slack,
};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use tokio::time::{Instant, sleep, timeout};

use super::{Store, StoreError};
use crate::clock;

/// A put fails once it has given way to others this often.
const PAUSES: u32 = 12;
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// How many claims stay. A listing would miss every claim above its writer's only if this many were made while it
/// lasted.
const CLAIMS_KEPT: usize = 32;
/// How many marks stay. A listing would miss them all only if this many in a row were cut short, or came while it
/// lasted.
const MARKS_KEPT: usize = 32;
/// One at a time, deletes would barely keep up with a writer that makes one call for each object.
const DELETES_AT_ONCE: usize = 4;
/// How long a vote waits for the ledger's word on the [`Seat`]. A listing of the claims would hardly take longer.
const SEAT_AWAITED_FOR: Duration = Duration::from_millis(50);

/// Asks the ledger, until it answers, whether this writer still leads. If so, it gives the moment since which the ledger
/// cannot have been restored.
pub type Seat = Arc<dyn Fn() -> BoxFuture<'static, Option<Moment>> + Send + Sync>;

/// The folders of one sequence.
pub struct SequenceFolders {
    pub votes: String,
    pub claims: String,
    pub marks: String,
}

pub struct Sequence {
    store: Store,
    folders: SequenceFolders,
    has_leases: bool,
    seat: Option<Seat>,
}

/// What a writer passes from one put to the next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HeldClaim {
    claim: Claim,
    /// When the latest listing began that showed the claim to be the highest, once an object has been chosen under it.
    confirmed_at: Option<Moment>,
}

impl From<Claim> for HeldClaim {
    fn from(claim: Claim) -> Self {
        Self { claim, confirmed_at: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Vote {
    pub number: u64,
    pub claim: Claim,
    name: String,
    /// The next lower vote for the same number.
    outranked: Option<Box<Self>>,
}

impl Store {
    pub fn sequence(&self, folders: SequenceFolders) -> Sequence {
        Sequence { store: self.clone(), folders, has_leases: false, seat: None }
    }
}

impl SequenceFolders {
    /// A sequence with its votes in this folder, and its claims and marks in folders beside it.
    pub fn at(folder: &str) -> Self {
        Self { votes: folder.into(), claims: format!("{folder}-claims"), marks: format!("{folder}-marks") }
    }
}

impl Sequence {
    /// Gives the sequence's writers a [`LEASE`] if it is in a bucket, where a listing is slow. Every writer must ask
    /// for that, and only one that finishes another's vote may have no seat.
    #[must_use]
    pub fn with_leases(self, seat: Option<Seat>) -> Self {
        let has_leases = self.store.is_bucket();
        Self { has_leases, seat: seat.filter(|_| has_leases), ..self }
    }

    /// Gives a number these bytes for good, and returns the claim to pass with the next put, which is then quicker.
    /// With `None`, another writer has come as far or has the seat. After an error, the call may be repeated as it was.
    pub async fn put(
        &self,
        held: Option<HeldClaim>,
        number: u64,
        bytes: Bytes,
    ) -> Result<Option<HeldClaim>, StoreError> {
        self.advance(held, number, Some(bytes)).await
    }

    /// Makes a claim ahead of time, to pass with this very number. With `None`, another writer has come as far.
    pub async fn claim(&self, number: u64) -> Result<Option<HeldClaim>, StoreError> {
        self.advance(None, number, None).await
    }

    /// Drives a [`Put`] against the store. With no bytes, it stops short of the vote.
    async fn advance(
        &self,
        held: Option<HeldClaim>,
        number: u64,
        bytes: Option<Bytes>,
    ) -> Result<Option<HeldClaim>, StoreError> {
        let failed = |reason: String| self.store.unwritten(&self.folders.votes, &reason.into());
        let random = || getrandom::u64().map_err(|error| failed(format!("no randomness: {error}")));
        let unclaimed = Put::new(number, random()?);
        let mut put = held.map_or(unclaimed, |held| unclaimed.under(held.claim));
        let mut confirmed_at = held.and_then(|held| held.confirmed_at);
        let mut began = Instant::now();
        let mut pauses = 0;
        loop {
            let mut highest = None;
            match put.call() {
                Call::Look => {
                    let votes = self.votes().await?;
                    if !self.admits(votes.values().next_back(), number, bytes.as_ref()).await? {
                        return Ok(None);
                    }
                    highest = votes.values().map(|vote| vote.claim).max();
                }
                Call::ListClaims => {
                    confirmed_at = Some(clock::now());
                    highest = self.claims().await?.pop();
                }
                Call::Claim(claim) => {
                    confirmed_at = None;
                    self.store.put_promptly(&self.claim_name(claim), Bytes::new()).await?;
                }
                Call::Outwait if self.has_leases => {
                    sleep(with_slack(LEASE)).await;
                    if let Some(seat) = &self.seat
                        && seat().await.is_none()
                    {
                        return Ok(None);
                    }
                }
                Call::Outwait => {}
                Call::Vote(claim) => {
                    let Some(bytes) = bytes.clone() else { return Ok(Some(claim.into())) };
                    let name = self.vote(number, claim).name;
                    let vote = self.store.put_promptly(&name, bytes).map(|put| put.map(|()| clock::now()));
                    let voted_at;
                    (voted_at, confirmed_at) =
                        tokio::try_join!(vote, self.renew(HeldClaim { claim, confirmed_at }))?;
                    if let Some(at) = confirmed_at.filter(|&at| voted_at.since(at) < LEASE)
                        && self.has_led_since(at).await
                    {
                        put.voted_under_lease();
                        continue;
                    }
                }
                Call::Pause if pauses == PAUSES => {
                    return Err(failed("other writes got in the way, or new objects are not listed".into()));
                }
                Call::Pause => {
                    pauses += 1;
                    // The other writer's calls take about as long as this one's did.
                    let longest = (began.elapsed() * 2 * pauses).min(LONGEST_PAUSE);
                    sleep(longest.mul_f64(0.25 + 0.75 * random()? as f64 / u64::MAX as f64)).await;
                    began = Instant::now();
                }
                Call::Chosen(claim) => return Ok(Some(HeldClaim { claim, confirmed_at })),
            }
            put.done(highest);
        }
    }

    /// When the claim's lease began, if it has one. It lists the claims again once half of that has passed.
    async fn renew(&self, held: HeldClaim) -> Result<Option<Moment>, StoreError> {
        let began = clock::now();
        if self.seat.is_none() || held.confirmed_at.is_none_or(|at| began.since(at) < LEASE / 2) {
            return Ok(held.confirmed_at);
        }
        Ok((self.claims().await?.pop() == Some(held.claim)).then_some(began))
    }

    async fn has_led_since(&self, moment: Moment) -> bool {
        let Some(seat) = &self.seat else { return false };
        timeout(SEAT_AWAITED_FOR, seat()).await.ok().flatten().is_some_and(|since| since <= moment)
    }

    async fn admits(
        &self,
        newest: Option<&Vote>,
        number: u64,
        bytes: Option<&Bytes>,
    ) -> Result<bool, StoreError> {
        let is_open = match newest.filter(|vote| vote.number >= number) {
            Some(vote) => vote.number == number && self.get(vote).await?.is_none_or(|it| Some(&it) == bytes),
            None => true,
        };
        // The mark is read last, since it is left before a vote is deleted.
        Ok(is_open && self.mark().await? < number)
    }

    /// The highest vote for each number. The last may not be chosen yet, and those up to the mark count for nothing.
    pub async fn votes(&self) -> Result<BTreeMap<u64, Vote>, StoreError> {
        self.votes_from(0).await
    }

    /// The highest vote for each number from this one on. Garage would otherwise walk all that were deleted in the last day.
    pub async fn votes_from(&self, first: u64) -> Result<BTreeMap<u64, Vote>, StoreError> {
        let mut highest = BTreeMap::new();
        for vote in self.every_vote(first).await? {
            let outranked = highest.remove(&vote.number).map(Box::new);
            highest.insert(vote.number, Vote { outranked, ..vote });
        }
        Ok(highest)
    }

    async fn every_vote(&self, first: u64) -> Result<Vec<Vote>, StoreError> {
        let parse = |name: String| {
            let leaf = name.rsplit('/').next()?;
            let (number, claim) = match leaf.split_once('.') {
                Some((number, claim)) => (number, claim.parse().ok()?),
                None => (leaf, Claim::default()),
            };
            Some(Vote { number: number.parse().ok()?, claim, name, outranked: None })
        };
        let after = first.checked_sub(1).map(|before| format!("{}/{before:012}", self.folders.votes));
        let names = self.store.list_after(&self.folders.votes, after.as_deref()).await?;
        let mut votes = Vec::from_iter(names.into_iter().filter_map(parse).filter(|it| it.number >= first));
        votes.sort_unstable();
        Ok(votes)
    }

    /// The vote that the writer with this claim would have put, for a reader that would save itself a listing.
    pub fn vote(&self, number: u64, claim: Claim) -> Vote {
        Vote { number, claim, name: format!("{}/{number:012}.{claim}", self.folders.votes), outranked: None }
    }

    pub async fn get(&self, vote: &Vote) -> Result<Option<Bytes>, StoreError> {
        Ok(self.get_with_claim(vote).await?.map(|(bytes, _)| bytes))
    }

    /// Reads a vote, or the next lower one if it is not found. A put that was cut short must not hide a chosen vote.
    pub async fn get_with_claim(&self, vote: &Vote) -> Result<Option<(Bytes, Claim)>, StoreError> {
        let mut next = Some(vote);
        while let Some(vote) = next {
            if let Some(bytes) = self.store.get(&vote.name).await? {
                return Ok(Some((bytes, vote.claim)));
            }
            next = vote.outranked.as_deref();
        }
        Ok(None)
    }

    /// An object that is known to have been chosen, unless it has been deleted.
    pub async fn chosen(&self, number: u64) -> Result<Option<Bytes>, StoreError> {
        if let Some(claim) = self.claims().await?.pop()
            && let Some(bytes) = self.get(&self.vote(number, claim)).await?
        {
            return Ok(Some(bytes));
        }
        let Some(vote) = self.votes_from(number).await?.remove(&number) else { return Ok(None) };
        let (bytes, mark) = (self.get(&vote).await?, self.mark().await?);
        // A loser's vote may land after the winner's was deleted.
        Ok(bytes.filter(|_| mark < number))
    }

    /// All the claims, the lowest first.
    async fn claims(&self) -> Result<Vec<Claim>, StoreError> {
        let names = self.store.list(&self.folders.claims).await?;
        let mut claims = Vec::from_iter(names.iter().filter_map(|it| it.rsplit('/').next()?.parse().ok()));
        claims.sort_unstable();
        Ok(claims)
    }

    fn claim_name(&self, claim: Claim) -> String {
        format!("{}/{claim}", self.folders.claims)
    }

    /// The highest number whose object may have been deleted.
    pub async fn mark(&self) -> Result<u64, StoreError> {
        Ok(self.store.series(&self.folders.marks).list().await?.last().map_or(0, |&(mark, _)| mark))
    }

    /// Deletes the votes up to this number, after leaving a mark. A higher number must have been chosen.
    pub async fn delete_through(&self, number: u64) -> Result<(), StoreError> {
        let (marks, mark) = (self.store.series(&self.folders.marks), self.mark().await?);
        let mut votes = self.every_vote(0).await?;
        votes.retain(|vote| vote.number <= number);
        // A mark that is listed may not be durable.
        if number > mark || !votes.is_empty() {
            marks.note(number, Digest::default()).await?;
        }
        if number > mark {
            for (old, digest) in marks.list().await?.into_iter().rev().skip(MARKS_KEPT).rev() {
                marks.delete(old, digest).await?;
            }
            for claim in self.claims().await?.into_iter().rev().skip(CLAIMS_KEPT).rev() {
                self.store.delete(&self.claim_name(claim)).await?;
            }
        }
        let deletes = stream::iter(votes).map(|vote| async move { self.store.delete(&vote.name).await });
        deletes.buffer_unordered(DELETES_AT_ONCE).try_collect().await
    }
}
