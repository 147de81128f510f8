//! The bank's store's copy of the [directory](super::directory) of embedders.
//!
//! An embedder that is cut off from the bank goes on taking updates for an hour. If the ledger loses or drops its entry,
//! a gateway would take its peers' word for the whole member's. So the store has an empty object for each [`Stay`], which
//! goes when the embedder takes its leave, or once its peers must have read whatever it accepted.

use std::collections::BTreeSet;

use bytes::Bytes;
use charter::{Charter, Digest, LogCursor, StreamId, StreamMark};
use cluster::store::{Store, StoreError};
use commit::presence::retired_with;

use super::{directory::Nodes, stays::Stay};

/// Followed by `<member>/`, and then [`RETIRED`] and a batch, or the digest of an address. After that come a dash
/// and the number of the stay, unless that is 0.
const FOLDER: &str = "embedders";
const RETIRED: &str = "retired-";

/// What the store has of one member's embedders.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DirectoryCopy {
    pub stays: BTreeSet<Stay>,
    /// What follows [`RETIRED`] in each name.
    retired: BTreeSet<String>,
}

pub fn digest_of(address: &str) -> Digest {
    Digest::of(address.as_bytes())
}

impl DirectoryCopy {
    /// By member.
    pub async fn read(store: &Store, charter: &Charter) -> Result<Vec<Self>, StoreError> {
        let names = store.list(FOLDER).await?;
        Ok(charter.members.iter().map(|member| Self::among(&names, &member.name)).collect())
    }

    pub fn among(names: &[String], member: &str) -> Self {
        let folder = format!("{FOLDER}/{member}/");
        let names = names.iter().filter_map(|name| name.strip_prefix(&folder));
        let stay = |name: &str| {
            let (address, number) = name.split_once('-').unwrap_or((name, "0"));
            Some((address.parse().ok()?, number.parse().ok()?))
        };
        Self {
            stays: names.clone().filter_map(stay).collect(),
            retired: names.filter_map(|name| name.strip_prefix(RETIRED)).map(String::from).collect(),
        }
    }

    /// The batches with which embedders have taken their leave.
    pub fn retired(&self) -> LogCursor {
        LogCursor::new(self.retired.iter().filter_map(|name| parse_mark(name)), 0)
    }

    /// The numbers of the stays at this address.
    pub fn at(&self, address: Digest) -> Vec<u64> {
        self.stays.range((address, 0)..=(address, u64::MAX)).map(|it| it.1).collect()
    }

    /// The addresses that this list lacks.
    pub fn beyond(&self, listed: &Nodes) -> BTreeSet<Digest> {
        let addresses = BTreeSet::from_iter(self.stays.iter().map(|it| it.0));
        &addresses - &listed.keys().map(|address| digest_of(address)).collect()
    }

    /// Adds what the ledger has, and then removes the stays that are `gone`.
    pub async fn update(
        &self,
        store: &Store,
        member: &str,
        (present, retired): (&BTreeSet<Stay>, &LogCursor),
        gone: &BTreeSet<Stay>,
    ) -> Result<(), StoreError> {
        let name = |rest: String| format!("{FOLDER}/{member}/{rest}");
        let name_of = |&(address, number): &Stay| match number {
            0 => name(address.to_string()),
            _ => name(format!("{address}-{number}")),
        };
        for stay in present.difference(&self.stays) {
            store.put(&name_of(stay), Bytes::new()).await?;
        }
        let retired = BTreeSet::from_iter(retired_with(&self.retired(), retired).marks().map(name_of_mark));
        for batch in retired.difference(&self.retired) {
            store.put(&name(format!("{RETIRED}{batch}")), Bytes::new()).await?;
        }
        for batch in self.retired.difference(&retired) {
            store.delete(&name(format!("{RETIRED}{batch}"))).await?;
        }
        for stay in self.stays.intersection(gone) {
            store.delete(&name_of(stay)).await?;
        }
        Ok(())
    }
}

fn name_of_mark((stream, StreamMark { number, position, .. }): (StreamId, StreamMark)) -> String {
    format!("{position}-{stream}-{number}")
}

/// A position alone is from before there were streams.
fn parse_mark(name: &str) -> Option<(StreamId, StreamMark)> {
    match Vec::from_iter(name.split('-'))[..] {
        [position] => LogCursor::converted(position.parse().ok()?).marks().next(),
        [position, stream, number] => {
            Some((stream.parse().ok()?, StreamMark::whole(number.parse().ok()?, position.parse().ok()?)))
        }
        _ => None,
    }
}
