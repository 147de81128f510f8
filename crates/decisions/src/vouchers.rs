//! Which streams are the log's. Anyone who can write to the store can make one that is whole, and signed by its own key.
//!
//! A stream counts if the ledger names it, by itself or in a day's [list](crate::index), or if one of the bank's gateways
//! has endorsed it. A gateway does so twice:
//!
//! - as it begins a stream. Every copy puts that in its closing record, so it arrives even if the gateway tells nobody;
//! - in a *voucher* in the store, for any stream that counts and has none under an authority that the charter still has.
//!
//! Gateways also give the ledger back what it has forgotten. So the ledger carries a log through a change of keys,
//! and the vouchers through the loss of the ledger.
//!
//! Releases before 6.0.0 endorsed nothing. Until the ledger or a voucher shows that the gateways have *adopted* the log,
//! every stream counts, and they then vouch for all that they find.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use charter::{Digest, Role};
use chrono::NaiveDate;
use cluster::{
    blocking,
    identity::{Endorsement, Identity, Peer},
    store::{Store, StoreError},
    wire,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{
    file::{self, File, Kind, Name},
    index,
    stream::Stream,
};

/// It has a folder for each day.
const FOLDER: &str = "decision-vouchers";
const PARALLEL_FILES: usize = 16;

#[derive(Serialize, Deserialize)]
struct Voucher {
    streams: BTreeSet<Stream>,
    endorsement: Endorsement,
}

/// What the bank's gateways have endorsed in one store, as a node of the consortium judges it.
pub struct Vouchers {
    store: Store,
    identity: Identity,
    /// The streams of each that has been read, by its name. One that does not hold has none.
    read: BTreeMap<String, BTreeSet<Stream>>,
}

impl Vouchers {
    pub fn new(store: Store, identity: Identity) -> Self {
        Self { store, identity, read: BTreeMap::new() }
    }

    /// The streams that have a voucher now, of one day or of all.
    pub async fn streams(&mut self, day: Option<NaiveDate>) -> Result<BTreeSet<Stream>, StoreError> {
        let names = self.store.list(&day.map_or(FOLDER.into(), folder)).await?;
        let unread = names.iter().filter(|&name| !self.read.contains_key(name));
        let reads = Vec::from_iter(unread.map(|name| self.load(name.clone())));
        let read: Vec<_> = stream::iter(reads).buffered(PARALLEL_FILES).try_collect().await?;
        self.read.extend(read);
        Ok(names.iter().flat_map(|name| &self.read[name]).cloned().collect())
    }

    async fn load(&self, name: String) -> Result<(String, BTreeSet<Stream>), StoreError> {
        let (voucher, identity) = (self.store.get_json::<Voucher>(&name).await?, self.identity.clone());
        let sound =
            blocking(move || voucher.filter(|it| holds(&identity, &it.streams, &it.endorsement))).await;
        Ok((name, sound.map(|it| it.streams).unwrap_or_default()))
    }

    /// Only a gateway's count for anything.
    pub async fn vouch_for(&self, streams: &BTreeSet<Stream>) -> Result<()> {
        for day in index::days(streams) {
            let streams = index::of_day(streams, day);
            let voucher = Voucher { endorsement: endorse(&self.identity, &streams)?, streams };
            self.store.save(&folder(day), wire::json(&voucher)).await?;
        }
        Ok(())
    }

    /// Whether a closing record among these of a stream's files shows that a gateway began it.
    pub async fn is_endorsed(&self, stream: &Stream, names: &[String]) -> Result<bool, StoreError> {
        for name in names.iter().filter(|name| file::is_closing(name)) {
            let found =
                self.store.get(name).await?.and_then(|bytes| File::checked(name, bytes)?.endorsement());
            if found.is_some_and(|it| holds(&self.identity, &[stream.clone()].into(), &it)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The streams that have files, of one day or of all, each with the names of its closing records.
    pub async fn survey(&self, day: Option<NaiveDate>) -> Result<BTreeMap<Stream, Vec<String>>, StoreError> {
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        for name in self.store.list(&day.map_or(file::FOLDER.into(), file::folder)).await? {
            if let Some(Name { stream, kind, .. }) = Name::parse(&name) {
                streams.entry(stream).or_default().extend(matches!(kind, Kind::Closing).then_some(name));
            }
        }
        Ok(streams)
    }
}

pub fn endorse(gateway: &Identity, streams: &BTreeSet<Stream>) -> Result<Endorsement> {
    Ok(gateway.endorse(statement(streams))?)
}

fn holds(judge: &Identity, streams: &BTreeSet<Stream>, endorsement: &Endorsement) -> bool {
    let gateway = Peer { member: judge.charter().bank(), role: Role::Gateway };
    judge.endorser(statement(streams), endorsement) == Some(gateway)
}

fn statement(streams: &BTreeSet<Stream>) -> Digest {
    Digest::of_json(&("streams of decisions", streams))
}

fn folder(day: NaiveDate) -> String {
    format!("{FOLDER}/{day}")
}
