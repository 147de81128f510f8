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
//! every stream counts, and they then vouch for all that they find. A true stream can still turn up later, with no word
//! that holds under today's authority, as from a backup. Whoever may write to the ledger may then *take it in*.
//!
//! Every reader of the log goes by [`Witnessed::strangers`].

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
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
    Witnessed,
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
    #[serde(default)]
    ground: Ground,
    endorsement: Endorsement,
}

/// Why streams are endorsed.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Ground {
    /// A gateway counts them.
    #[default]
    Counted,
    /// An operator has taken them in. That says nothing of the rest of the store, so it is no sign of an adoption.
    TakenIn,
}

impl Witnessed {
    /// Of the streams that these files belong to, those that are not the log's.
    pub async fn strangers(&self, store: &Store, files: &[String]) -> Result<BTreeSet<Stream>, StoreError> {
        let Some(identity) = self.identity.clone() else { return Ok(BTreeSet::new()) };
        let (mut vouchers, closings) = (Vouchers::new(store.clone(), identity), closings_by_stream(files));
        let unknown = self.unknown(store, closings.keys().cloned().collect()).await?;
        let mut strangers = BTreeSet::new();
        for day in index::days(&unknown) {
            for stream in &index::of_day(&unknown, day) - &vouchers.streams(Some(day)).await? {
                if !vouchers.is_endorsed(&stream, &closings[&stream]).await? {
                    strangers.insert(stream);
                }
            }
        }
        if !strangers.is_empty() && !self.is_adopted && !vouchers.show_an_adoption().await? {
            strangers.clear();
        }
        Ok(strangers)
    }

    /// Those that the ledger names neither by themselves nor in a list.
    pub(crate) async fn unknown(
        &self,
        store: &Store,
        streams: BTreeSet<Stream>,
    ) -> Result<BTreeSet<Stream>, StoreError> {
        let mut unknown = &streams - &self.begun;
        let lists = Vec::from_iter(
            index::days(&unknown).into_iter().filter_map(|day| Some((day, *self.lists.get(&day)?))),
        );
        if !lists.is_empty() {
            let index = index::list(store).await?;
            for (day, digest) in lists {
                for stream in index::read_list(store, &index, day, digest).await?.unwrap_or_default() {
                    unknown.remove(&stream);
                }
            }
        }
        Ok(unknown)
    }
}

/// What the bank has endorsed in one store, as a node of the consortium judges it.
pub struct Vouchers {
    store: Store,
    identity: Identity,
    /// Each that has been read, by its name, if it holds.
    read: BTreeMap<String, Option<Voucher>>,
}

impl Vouchers {
    pub fn new(store: Store, identity: Identity) -> Self {
        Self { store, identity, read: BTreeMap::new() }
    }

    /// The streams that have a voucher now, of one day or of all.
    pub async fn streams(&mut self, day: Option<NaiveDate>) -> Result<BTreeSet<Stream>, StoreError> {
        Ok(self.sound(day).await?.into_iter().flat_map(|it| &it.streams).cloned().collect())
    }

    pub async fn show_an_adoption(&mut self) -> Result<bool, StoreError> {
        Ok(self.sound(None).await?.iter().any(|it| it.ground == Ground::Counted))
    }

    async fn sound(&mut self, day: Option<NaiveDate>) -> Result<Vec<&Voucher>, StoreError> {
        let names = self.store.list(&day.map_or(FOLDER.into(), folder)).await?;
        let unread = names.iter().filter(|&name| !self.read.contains_key(name));
        let reads = Vec::from_iter(unread.map(|name| self.load(name.clone())));
        let read: Vec<_> = stream::iter(reads).buffered(PARALLEL_FILES).try_collect().await?;
        self.read.extend(read);
        Ok(names.iter().flat_map(|name| &self.read[name]).collect())
    }

    async fn load(&self, name: String) -> Result<(String, Option<Voucher>), StoreError> {
        let (voucher, identity) = (self.store.get_json::<Voucher>(&name).await?, self.identity.clone());
        let is_sound = move |it: &Voucher| holds(&identity, it.ground, &it.streams, &it.endorsement);
        Ok((name, blocking(move || voucher.filter(is_sound)).await))
    }

    /// Only a gateway's count for anything.
    pub async fn vouch_for(&self, streams: &BTreeSet<Stream>) -> Result<()> {
        self.write(Ground::Counted, streams).await
    }

    /// Makes these streams the log's, on an operator's word.
    pub async fn take_in(&self, streams: &BTreeSet<Stream>) -> Result<()> {
        ensure!(
            Ground::TakenIn.is_open_to(&self.identity, self.identity.peer()),
            "only the bank's gateways, coordinators and operator can sign for streams of decisions"
        );
        self.write(Ground::TakenIn, streams).await
    }

    async fn write(&self, ground: Ground, streams: &BTreeSet<Stream>) -> Result<()> {
        for day in index::days(streams) {
            let streams = index::of_day(streams, day);
            let endorsement = self.identity.endorse(ground.statement(&streams))?;
            self.store.save(&folder(day), wire::json(&Voucher { streams, ground, endorsement })).await?;
        }
        Ok(())
    }

    /// Whether a closing record among these of a stream's files shows that a gateway began it.
    pub async fn is_endorsed(&self, stream: &Stream, names: &[String]) -> Result<bool, StoreError> {
        for name in names.iter().filter(|name| file::is_closing(name)) {
            let found =
                self.store.get(name).await?.and_then(|bytes| File::checked(name, bytes)?.endorsement());
            if found.is_some_and(|it| holds(&self.identity, Ground::Counted, &[stream.clone()].into(), &it)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The streams that have files, of one day or of all, each with the names of its closing records.
    pub async fn survey(&self, day: Option<NaiveDate>) -> Result<BTreeMap<Stream, Vec<String>>, StoreError> {
        Ok(closings_by_stream(&self.store.list(&day.map_or(file::FOLDER.into(), file::folder)).await?))
    }
}

impl Ground {
    fn statement(self, streams: &BTreeSet<Stream>) -> Digest {
        let title = match self {
            Self::Counted => "streams of decisions",
            Self::TakenIn => "streams of decisions taken in",
        };
        Digest::of_json(&(title, streams))
    }

    fn is_open_to(self, judge: &Identity, Peer { member, role }: Peer) -> bool {
        let roles = match self {
            Self::Counted => &[Role::Gateway][..],
            Self::TakenIn => &[Role::Gateway, Role::Coordinator, Role::Operator],
        };
        member == judge.charter().bank() && roles.contains(&role)
    }
}

/// The streams that have files among these of a store's objects.
pub fn streams_among(names: &[String]) -> BTreeSet<Stream> {
    closings_by_stream(names).into_keys().collect()
}

fn closings_by_stream(names: &[String]) -> BTreeMap<Stream, Vec<String>> {
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for name in names {
        if let Some(Name { stream, kind, .. }) = Name::parse(name) {
            streams.entry(stream).or_default().extend(matches!(kind, Kind::Closing).then(|| name.clone()));
        }
    }
    streams
}

pub fn endorse(gateway: &Identity, streams: &BTreeSet<Stream>) -> Result<Endorsement> {
    Ok(gateway.endorse(Ground::Counted.statement(streams))?)
}

fn holds(judge: &Identity, ground: Ground, streams: &BTreeSet<Stream>, endorsement: &Endorsement) -> bool {
    judge.endorser(ground.statement(streams), endorsement).is_some_and(|peer| ground.is_open_to(judge, peer))
}

fn folder(day: NaiveDate) -> String {
    format!("{FOLDER}/{day}")
}
