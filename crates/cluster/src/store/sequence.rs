//! Numbered objects on which all writers agree, by [`commit::claim`].
//!
//! A vote is `VOTES/NUMBER.CLAIM`, and a claim is the empty object `CLAIMS/CLAIM`. What was written before 5.0.0 has
//! only its number for a name. A *mark* is left before any vote is deleted, and no number up to it is written again.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use charter::Digest;
use commit::claim::{Call, Claim, Put};
use tokio::time::{Instant, sleep};

use super::{Store, StoreError};

/// A put fails once it has given way to others this often.
const PAUSES: u32 = 12;
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A listing would miss every claim above its writer's only if this many were made while it lasted.
const CLAIMS_KEPT: usize = 32;
/// A listing would miss every mark only if this many in a row were cut short, or were left while it lasted.
const MARKS_KEPT: usize = 32;

/// The folders of one sequence.
pub struct SequenceFolders {
    pub votes: String,
    pub claims: String,
    pub marks: String,
}

pub struct Sequence {
    store: Store,
    folders: SequenceFolders,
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
        Sequence { store: self.clone(), folders }
    }
}

impl SequenceFolders {
    /// The votes in this folder, and the others beside it.
    pub fn at(folder: &str) -> Self {
        Self { votes: folder.into(), claims: format!("{folder}-claims"), marks: format!("{folder}-marks") }
    }
}

impl Sequence {
    /// If the number now has these bytes for good, returns the claim to pass with a higher number. That put then takes
    /// two calls. With `None`, another writer has come as far. After an error, the call may be repeated as it was.
    pub async fn put(
        &self,
        claim: Option<Claim>,
        number: u64,
        bytes: Bytes,
    ) -> Result<Option<Claim>, StoreError> {
        let failed = |reason: String| self.store.unwritten(&self.folders.votes, &reason.into());
        let random = || getrandom::u64().map_err(|error| failed(format!("no randomness: {error}")));
        let unclaimed = Put::new(number, random()?);
        let mut put = claim.map_or(unclaimed, |claim| unclaimed.under(claim));
        let mut began = Instant::now();
        let mut pauses = 0;
        loop {
            let mut highest = None;
            match put.call() {
                Call::Look => {
                    let votes = self.votes().await?;
                    if !self.admits(votes.values().next_back(), number, &bytes).await? {
                        return Ok(None);
                    }
                    highest = votes.values().map(|vote| vote.claim).max();
                }
                Call::ListClaims => highest = self.claims().await?.pop(),
                Call::Claim(claim) => self.store.put_promptly(&self.claim_name(claim), Bytes::new()).await?,
                Call::Vote(claim) => {
                    self.store.put_promptly(&self.vote(number, claim).name, bytes.clone()).await?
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
                Call::Chosen(claim) => return Ok(Some(claim)),
            }
            put.done(highest);
        }
    }

    async fn admits(&self, newest: Option<&Vote>, number: u64, bytes: &Bytes) -> Result<bool, StoreError> {
        let is_open = match newest.filter(|vote| vote.number >= number) {
            Some(vote) => vote.number == number && self.get(vote).await?.is_none_or(|it| it == bytes),
            None => true,
        };
        // It is read last, since it is left before a vote is deleted.
        Ok(is_open && self.mark().await? < number)
    }

    /// The highest vote for each number. The last may not be chosen yet, and those up to the mark count for nothing.
    pub async fn votes(&self) -> Result<BTreeMap<u64, Vote>, StoreError> {
        let mut highest = BTreeMap::new();
        for vote in self.every_vote().await? {
            let outranked = highest.remove(&vote.number).map(Box::new);
            highest.insert(vote.number, Vote { outranked, ..vote });
        }
        Ok(highest)
    }

    async fn every_vote(&self) -> Result<Vec<Vote>, StoreError> {
        let parse = |name: String| {
            let leaf = name.rsplit('/').next()?;
            let (number, claim) = match leaf.split_once('.') {
                Some((number, claim)) => (number, claim.parse().ok()?),
                None => (leaf, Claim::default()),
            };
            Some(Vote { number: number.parse().ok()?, claim, name, outranked: None })
        };
        let mut votes =
            Vec::from_iter(self.store.list(&self.folders.votes).await?.into_iter().filter_map(parse));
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

    /// A vote whose put was cut short may be listed and yet not found. It must not hide a chosen one below it.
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
        let Some(vote) = self.votes().await?.remove(&number) else { return Ok(None) };
        let (bytes, mark) = (self.get(&vote).await?, self.mark().await?);
        // A loser's vote may land after the winner's was deleted.
        Ok(bytes.filter(|_| mark < number))
    }

    /// Lowest first.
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

    /// A higher number must have been chosen.
    pub async fn delete_through(&self, number: u64) -> Result<(), StoreError> {
        let (marks, mark) = (self.store.series(&self.folders.marks), self.mark().await?);
        let mut votes = self.every_vote().await?;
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
        for vote in votes {
            self.store.delete(&vote.name).await?;
        }
        Ok(())
    }
}
