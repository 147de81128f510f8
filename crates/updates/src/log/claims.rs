//! How one ID comes to stand for one body at one position, although embedders write without a leader.
//!
//! Before an embedder puts a batch, it puts a *claim* that has the batch's IDs, lists the other claims, and looks at the log.
//! A claim goes only once its batch is stored, or if that will never be put. So of two attempts under one ID, at least
//! one finds the other's claim or batch, and gives way. It is refused if its body differs. Otherwise it takes the other's
//! position, and it then makes no difference which of the two puts lands, or when. An erasure takes the other's
//! name instead, so that both end the same life, and a position of its own, so that it ends the rows sent meanwhile.
//!
//! The same goes for any two commits. So each batch names those that it has [overlapped](Head::overlapped), and two that
//! know nothing of each other were parted by a restore. A claim may also be all that a restore has left of a commit that
//! was acknowledged long ago, so a batch is numbered above all that its first listing finds.

use std::collections::BTreeMap;

use anyhow::Result;
use charter::{Digest, LogCursor, StreamId};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use super::{UpdateLog, Writer};
use crate::{
    Index,
    batch::{Content, Head},
    pack::{decode, encode},
    reader::Depth,
    shelf::{self, CALLS, CLAIMED_IDS},
};

/// If two attempts find each other, the higher gives way at once. The lower makes its claim this often before it takes
/// the other for one that will not, because it has found nothing, or has died.
const ROUNDS: usize = 4;

/// What an attempt means to store under an ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub position: u64,
    pub body: Digest,
    /// Other attempts must take this position. A repair brings its own, and an erasure is one by its name.
    pub binds: bool,
    /// An erasure's [lost batches](charter::ErasureOrigin::lost). They go into its name, so other attempts must take them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost: Option<LogCursor>,
}

/// One object's, by ID.
pub(crate) type Claims = BTreeMap<Digest, Claim>;
/// Other attempts' claims to some IDs.
pub(crate) type Rivals = BTreeMap<Digest, Vec<Claim>>;

pub(super) enum Claimed {
    /// The batch may be put. The claim of this name must stay until that has succeeded.
    Won { name: String, overlapped: BTreeMap<StreamId, u64> },
    /// The batch must be made again.
    GaveWay(Rivals),
}

impl Claim {
    fn excludes(&self, other: &Self) -> bool {
        self.body != other.body
            || self.lost.as_ref().zip(other.lost.as_ref()).is_some_and(|(own, other)| own != other)
            || self.binds && other.binds && self.position != other.position
    }

    /// Of two claims that exclude each other, the lower stands.
    pub fn rank(&self) -> impl Ord + use<> {
        match &self.lost {
            Some(lost) => (Some(Digest::of_json(lost)), 0, self.body, self.binds),
            None => (None, self.position, self.body, self.binds),
        }
    }
}

fn claims_of(head: &Head) -> Claims {
    let claim = |content: &Content| {
        let (receipt, binds) =
            (content.receipt()?, matches!(content, Content::Rows(list) if !list.is_repaired));
        let lost = match content {
            Content::Erasure { erasure, .. } => erasure.origin.as_ref().map(|it| it.lost.clone()),
            _ => None,
        };
        Some((receipt.id?, Claim { position: receipt.position, body: receipt.body, binds, lost }))
    };
    head.contents().filter_map(claim).collect()
}

impl UpdateLog {
    pub(super) async fn claim(&self, writer: &mut Writer, head: &Head) -> Result<Claimed> {
        let name = shelf::claim_of(head);
        let (own, mut rivals) = (claims_of(head), Rivals::new());
        for round in 1..=ROUNDS {
            self.reader.store.put(&name, encode(&own)).await?;
            self.read_claims(writer, &name).await?;
            // After the listing, since a claim that it has missed has left its batch.
            self.follow(Depth::Quick).await?;
            let index = self.index();
            rivals = rivals_of(&own, writer, index.forgotten());
            let conflicts = Vec::from_iter(rivals.iter().flat_map(|(id, all)| {
                let own = &own[id];
                all.iter().filter(move |it| it.excludes(own)).map(move |it| (own, it, all))
            }));
            if own.keys().any(|&id| index.submission(id).is_some())
                || conflicts.iter().any(|(own, other, _)| other.rank() < own.rank())
            {
                break;
            }
            // Two earlier attempts have both been cut short, and disagree. Nobody can ask them, so the first stands, and
            // the rule deals with the other's copy if that should land.
            let follows_the_first = |(own, other, all): &(&Claim, &Claim, &Vec<Claim>)| {
                round == ROUNDS && own.body == other.body && all.iter().any(|it| it.rank() == own.rank())
            };
            if conflicts.iter().all(follows_the_first) {
                let overlapped = overlapped(head, writer, &index);
                writer.overlapped.clone_from(&overlapped);
                return Ok(Claimed::Won { name, overlapped });
            }
        }
        self.reader.store.discard(&name).await?;
        Ok(Claimed::GaveWay(rivals))
    }

    /// Brings [`Writer::claims`] up to date. The claims that dead processes have left go once they protect nothing.
    async fn read_claims(&self, writer: &mut Writer, own: &str) -> Result<()> {
        let store = &*self.reader.store;
        let names = store.list_from(CLAIMED_IDS, self.reader.start()).await?;
        writer.claims.retain(|name, _| names.binary_search(name).is_ok());
        let spent = {
            let index = self.index();
            let is_spent = |(&id, claim): (&Digest, &Claim)| {
                claim.position <= index.forgotten() || index.submission(id).is_some()
            };
            let spent = writer.claims.iter().filter(|(_, claims)| claims.iter().all(is_spent));
            Vec::from_iter(spent.map(|(name, _)| name.clone()).take(CALLS))
        };
        self.release(&spent).await;
        let unread = Vec::from_iter(names.iter().filter(|&it| it != own && !writer.claims.contains_key(it)));
        for names in unread.chunks(CALLS) {
            for (&name, bytes) in names.iter().zip(try_join_all(names.iter().map(|it| store.get(it))).await?)
            {
                // A damaged claim cannot say which IDs it had, and must not stop all the others for good.
                let read = |bytes: bytes::Bytes| {
                    decode(&bytes).inspect_err(|_| tracing::warn!("{name} is damaged")).unwrap_or_default()
                };
                writer.claims.extend(bytes.map(|it| (name.clone(), read(it))));
            }
        }
        Ok(())
    }

    /// A claim that stays behind does no harm, and a later commit deletes it.
    pub(super) async fn release(&self, names: &[String]) {
        join_all(names.iter().map(|name| self.reader.store.discard(name))).await;
    }
}

/// The commits whose claims were listed, now or before, or whose batches have come since this one was made.
fn overlapped(head: &Head, writer: &Writer, index: &Index) -> BTreeMap<StreamId, u64> {
    let unseen = index.held().spans().filter(|it| !head.seen.contains(it.last()));
    let stored = unseen.map(|it| (it.stream, it.through.position));
    let claimed = writer.claims.keys().filter_map(|name| shelf::claimed_by(name));
    let earlier = writer.overlapped.iter().map(|(&stream, &position)| (stream, position));
    let earlier = earlier.filter(|&(stream, position)| {
        position > index.forgotten() && head.seen.mark(stream).is_none_or(|it| it.position < position)
    });
    let mut highest = BTreeMap::new();
    for (stream, position) in
        stored.chain(claimed).chain(earlier).filter(|&(_, position)| position > head.seen.omitted())
    {
        let known = highest.entry(stream).or_insert(position);
        *known = position.max(*known);
    }
    highest
}

/// A claim expires with the IDs of its time.
fn rivals_of(own: &Claims, writer: &Writer, forgotten: u64) -> Rivals {
    let mut rivals = Rivals::new();
    for (&id, claim) in writer.claims.values().flat_map(|claims| claims.iter()) {
        if own.contains_key(&id) && claim.position > forgotten {
            rivals.entry(id).or_default().push(claim.clone());
        }
    }
    rivals
}
