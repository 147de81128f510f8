//! Put-if-absent in a bucket, by the agreement in [`commit::ballot`].
//!
//! The ballots for `FOLDER/LEAF` are `FOLDER-ballots/LEAF.BALLOT`. The folder is flat, because SeaweedFS lists emptied
//! folders slowly, and it is nearly empty, because a put deletes the ballots that it saw once the object exists.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use commit::ballot::{Ballot, Call, Writer};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{Place, Store, StoreError, digest};

/// A put fails once it has given way to others this often, and none of them has finished.
const PAUSES: u32 = 12;
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

impl Store {
    /// Returns the bytes that the name now holds.
    pub(super) async fn agree(&self, name: &str, bytes: Bytes) -> Result<Bytes, StoreError> {
        let mut ballots = BTreeSet::new();
        let agreed = self.run_writer(name, bytes, &mut ballots).await?;
        // What this fails to delete is left for `delete_ballots`.
        join_all(ballots.iter().map(|&it| async move { self.delete(&ballot_name(name, it)).await })).await;
        Ok(agreed)
    }

    async fn run_writer(
        &self,
        name: &str,
        mut bytes: Bytes,
        seen: &mut BTreeSet<Ballot>,
    ) -> Result<Bytes, StoreError> {
        let failed = |reason: String| self.unwritten(name, &reason.into());
        let random = || getrandom::u64().map_err(|error| failed(format!("no randomness: {error}")));
        let mut writer = Writer::new(random()?, digest(bytes.clone()).await);
        let (mut began, mut pauses) = (Instant::now(), 0);
        loop {
            match writer.call() {
                Call::Look => {
                    if let Some(found) = self.get(name).await? {
                        return Ok(found);
                    }
                }
                Call::Put(ballot) => {
                    seen.insert(ballot);
                    let body = if ballot.vote.is_some() { bytes.clone() } else { Bytes::new() };
                    self.put(&ballot_name(name, ballot), body).await?;
                }
                Call::List => {
                    let names = self.list(&ballot_folder(split(name).0)).await?;
                    let listed = names.iter().filter_map(|it| parse(it)).filter(|it| it.0 == name);
                    let ballots: Vec<_> = listed.map(|(_, ballot)| ballot).collect();
                    seen.extend(&ballots);
                    writer.listed(&ballots);
                    continue;
                }
                Call::Adopt(ballot) => {
                    let Some(found) = self.read_vote(name, ballot).await? else {
                        writer.start_again();
                        continue;
                    };
                    bytes = found;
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
                Call::Publish(_) => return self.create(name, bytes).await,
            }
            writer.done();
        }
    }

    async fn read_vote(&self, name: &str, ballot: Ballot) -> Result<Option<Bytes>, StoreError> {
        let vote = ballot_name(name, ballot);
        let Some(found) = self.get(&vote).await? else { return Ok(None) };
        if Some(digest(found.clone()).await) != ballot.vote {
            let advice = "stop this store's writers, delete it, and start them again";
            return Err(self.unwritten(name, &format!("{vote} is damaged; {advice}").into()));
        }
        Ok(Some(found))
    }

    /// Deletes the ballots that interrupted puts have left for objects in this folder. A vote holds its object's bytes,
    /// so call this when objects are deleted. Choose only names at which no put can count any more.
    pub async fn delete_ballots(
        &self,
        folder: &str,
        chosen: impl Fn(&str) -> bool,
    ) -> Result<(), StoreError> {
        if let Place::Bucket(_) = self.place {
            for ballot in self.list(&ballot_folder(folder)).await? {
                if parse(&ballot).is_some_and(|(name, _)| chosen(&name)) {
                    self.delete(&ballot).await?;
                }
            }
        }
        Ok(())
    }
}

const FOLDER_SUFFIX: &str = "-ballots";

fn split(name: &str) -> (&str, &str) {
    name.rsplit_once('/').unwrap_or(("", name))
}

fn ballot_folder(folder: &str) -> String {
    format!("{folder}{FOLDER_SUFFIX}")
}

fn ballot_name(name: &str, ballot: Ballot) -> String {
    let (folder, leaf) = split(name);
    format!("{}/{leaf}.{ballot}", ballot_folder(folder))
}

/// The name of the object that a ballot is for, and the ballot.
fn parse(ballot_name: &str) -> Option<(String, Ballot)> {
    let (folder, rest) = split(ballot_name);
    let (folder, (leaf, ballot)) = (folder.strip_suffix(FOLDER_SUFFIX)?, rest.rsplit_once('.')?);
    let name = if folder.is_empty() { leaf.to_owned() } else { format!("{folder}/{leaf}") };
    Some((name, ballot.parse().ok()?))
}
