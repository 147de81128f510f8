//! Where the log lies in a member's store, and how each of its objects is read and written.
//!
//! ```text
//! updates/log/POSITION-STREAM-NUMBER     a loose batch
//! updates/log/POSITION-summary-DIGEST-N  says which batches have gone into packs, and how often those were thinned
//! updates/packs/POSITION-DIGEST          many batches as one
//! updates/index                          saves reading the packs
//! updates/owed/DIGEST                    a note of batches put back, which no batch has yet
//! updates/missed/KEY/RANDOM              names the batches that one process has found to be lost
//! updates/waits                          how long IDs and strangers' rows have waited
//! updates/dead/VERSION/DIGEST            the rows that no later version can have used
//! updates/expired                        the oldest version whose decisions can still be explained
//! updates/writer/POSITION-STREAM         an intent: the IDs in a batch that may be on its way
//! updates/writer/claim-CLAIM             the address of an embedder that has taken over
//! ```
//!
//! No name of a batch, summary or pack is ever given other bytes, so a put that is late or repeated does no harm.

use std::sync::Arc;

use anyhow::{Result, bail};
use charter::{Digest, LogCursor, StreamId};
use commit::claim::Claim;

use crate::{
    BatchSet, Objects,
    batch::Head,
    pack::{Encoded, Heads, Label, Layout, decode, encode},
    surroundings::work,
};

pub const LOG: &str = cluster::folders::UPDATE_LOG;
pub const PACKS: &str = "updates/packs";
pub const WRITER: &str = cluster::folders::WRITER;
/// Where release 6.0.0 kept its intents.
pub const FORMER_INTENTS: &str = "updates/claims-of-ids";
/// The claims sort after every position, and no intent has this one.
pub const ONLY_CLAIMS: u64 = 10_u64.pow(16) - 1;
pub const INDEX: &str = "updates/index";
pub const OWED: &str = "updates/owed";
pub const MISSED: &str = "updates/missed";
pub const WAITS: &str = "updates/waits";
pub const DEAD: &str = "updates/dead";
pub const EXPIRED: &str = "updates/expired";
/// How often a reading begins again, if something that it has listed is replaced each time.
pub const ATTEMPTS: usize = 16;
pub const KEEPS_CHANGING: &str = "the log of updates keeps changing in the member's store";
/// How many calls to the store are made at once.
pub const CALLS: usize = 16;
/// How much of an object is read first. That is enough for nearly every label.
const LABEL_BYTES: usize = 4096;
/// How far the [horizon](Listing::horizon) stays below the newest loose batch: ten minutes' worth of positions.
const HORIZON_LAG: u64 = 600_000_000;

/// The names in [`LOG`]. Those that an earlier release wrote are left out.
#[derive(Default)]
pub struct Listing {
    pub batches: Vec<String>,
    pub summaries: Vec<String>,
}

impl Listing {
    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.batches.iter().chain(&self.summaries)
    }

    /// How far a [start](crate::log) may move up.
    pub fn horizon(&self) -> u64 {
        let highest = |names: &[String]| names.iter().filter_map(|name| position_of(name)).max().unwrap_or(0);
        highest(&self.summaries).max(highest(&self.batches).saturating_sub(HORIZON_LAG))
    }
}

pub enum Read<T> {
    Found(T),
    Gone,
    Damaged,
}

impl<T> Read<T> {
    fn of(decoded: Result<T>) -> Self {
        decoded.map_or(Self::Damaged, Self::Found)
    }

    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Read<U> {
        match self {
            Self::Found(found) => Read::Found(change(found)),
            Self::Gone => Read::Gone,
            Self::Damaged => Read::Damaged,
        }
    }
}

/// The position with which an object's name begins. No batch in the object has a higher one.
pub fn position_of(name: &str) -> Option<u64> {
    name.rsplit('/').next()?.split('-').next()?.parse().ok()
}

pub fn claim(claim: Claim) -> String {
    format!("{WRITER}/claim-{claim}")
}

pub fn loose_name(head: &Head) -> String {
    format!("{LOG}/{:016}-{}-{}", head.position, head.id.stream, head.id.number)
}

pub fn intent_of(head: &Head) -> String {
    format!("{WRITER}/{:016}-{}", head.position, head.id.stream)
}

/// The names in [`WRITER`], each lowest first.
#[derive(Default)]
pub struct Writers {
    pub claims: Vec<Claim>,
    pub intents: Vec<String>,
}

/// All the claims, and the intents from `start` on.
pub async fn list_writers(store: &dyn Objects, start: u64) -> Result<Writers> {
    let mut listing = Writers::default();
    for name in store.list_from(WRITER, start).await? {
        match name.split_once("/claim-") {
            Some((_, claim)) => listing.claims.extend(claim.parse::<Claim>()),
            None => listing.intents.extend(position_of(&name).is_some().then_some(name)),
        }
    }
    listing.claims.sort_unstable();
    Ok(listing)
}

/// The address in a claim. `None` if the claim has gone or is damaged.
pub async fn address_in(store: &dyn Objects, made: Claim) -> Result<Option<String>> {
    let bytes = store.get(&claim(made)).await?.unwrap_or_default();
    Ok(decode(&bytes).ok().filter(|address: &String| !address.is_empty()))
}

/// The address of the embedder that last took over.
pub async fn writers_address(store: &dyn Objects) -> Result<Option<String>> {
    match list_writers(store, ONLY_CLAIMS).await?.claims.pop() {
        Some(highest) => address_in(store, highest).await,
        None => Ok(None),
    }
}

/// The stream and the position of the batch that an intent stands for.
pub fn intended_by(name: &str) -> Option<(StreamId, u64)> {
    name.rsplit('-').next()?.parse().ok().zip(position_of(name))
}

/// Lists the log. Every batch from `start` on that was stored before this call is listed, or named by a listed summary.
///
/// Whatever vanishes during a listing has been replaced by a summary that sorts later, which a bucket goes on to show.
/// A folder may already have passed that, so it is listed until the summaries stand still.
pub async fn list_log(store: &dyn Objects, start: u64) -> Result<Listing> {
    let list = async || {
        let mut listing = Listing::default();
        for name in store.list_from(LOG, start).await? {
            match name.split('-').nth(1) {
                Some("summary") => listing.summaries.push(name),
                Some(stream) if stream.len() == 32 => listing.batches.push(name),
                _ => {}
            }
        }
        anyhow::Ok(listing)
    };
    let mut listing = list().await?;
    if store.lists_in_order() {
        return Ok(listing);
    }
    for _ in 0..ATTEMPTS {
        let next = list().await?;
        if next.summaries == listing.summaries {
            return Ok(listing);
        }
        listing = next;
    }
    bail!(KEEPS_CHANGING)
}

/// Lists the packs. A pack's replacement may sort anywhere, so this repeats until two listings agree.
pub async fn list_packs(store: &dyn Objects) -> Result<Vec<String>> {
    let mut last = None;
    for _ in 0..ATTEMPTS {
        let mut names = store.list(PACKS).await?;
        names.retain(|name| name.split_once('-').is_some_and(|(_, rest)| rest.parse::<Digest>().is_ok()));
        if last.as_ref() == Some(&names) {
            return Ok(names);
        }
        last = Some(names);
    }
    bail!(KEEPS_CHANGING)
}

pub async fn read(store: &dyn Objects, name: &str) -> Result<Read<Arc<Encoded>>> {
    let Some(bytes) = store.get(name).await? else { return Ok(Read::Gone) };
    Ok(Read::of(Encoded::read(bytes).await))
}

/// Reads an object's label, and the size of the whole object.
pub async fn read_label(store: &dyn Objects, name: &str) -> Result<Read<(Label, usize)>> {
    let Some(bytes) = read_start(store, name, |layout| layout.label).await? else { return Ok(Read::Gone) };
    Ok(Read::of(Layout::read(&bytes).and_then(|layout| Ok((layout.label(&bytes)?.0, layout.cells)))))
}

pub async fn read_heads(store: &dyn Objects, name: &str) -> Result<Read<Heads>> {
    let Some(bytes) = read_start(store, name, |layout| layout.heads).await? else { return Ok(Read::Gone) };
    Ok(Read::of(work(bytes.len(), move || Heads::from_bytes(&bytes)).await))
}

async fn read_start(
    store: &dyn Objects,
    name: &str,
    end: fn(Layout) -> usize,
) -> Result<Option<bytes::Bytes>> {
    let start = store.get_part(name, 0..LABEL_BYTES as u64).await?;
    match start.as_ref().and_then(|start| Layout::read(start).ok()).map(end) {
        Some(end) if end > LABEL_BYTES => store.get_part(name, 0..end as u64).await,
        _ => Ok(start),
    }
}

/// Stores one batch under its own name, and anything else as a pack. It returns the name.
pub async fn write(store: &dyn Objects, object: &Encoded) -> Result<String> {
    let Some(head) = object.pack.loose() else {
        let name = write_pack(store, object).await?;
        return write_summary(store, &object.pack.label.batches, &[], false).await.map(|_| name);
    };
    let name = loose_name(head);
    store.put_promptly(&name, object.bytes.clone()).await.map(|()| name)
}

/// Stores a pack, and returns its name. Running embedders notice it once a summary names its batches.
pub async fn write_pack(store: &dyn Objects, object: &Encoded) -> Result<String> {
    // The label has the digest of the rest.
    let digest = Digest::of(&object.bytes[..Layout::read(&object.bytes)?.heads]);
    let name = format!("{PACKS}/{:016}-{digest}", object.pack.label.batches.position());
    store.put(&name, object.bytes.clone()).await.map(|()| name)
}

/// Stores a summary of the `packed` batches. Its name sorts after theirs, and after the summaries that it replaces.
pub async fn write_summary(
    store: &dyn Objects,
    packed: &BatchSet,
    replaced: &[String],
    has_thinned: bool,
) -> Result<()> {
    let position = replaced.iter().filter_map(|name| position_of(name)).fold(packed.position(), u64::max) + 1;
    let bytes = encode(packed);
    let thinnings = thinnings(replaced) + u64::from(has_thinned);
    store.put(&format!("{LOG}/{position:016}-summary-{:.32}-{thinnings}", Digest::of(&bytes)), bytes).await
}

/// How often the packs have been thinned, by the summaries' names. A look that finds this changed lists the packs.
/// Summaries from before 6.0.0 have no count.
pub fn thinnings(summaries: &[String]) -> u64 {
    summaries.iter().filter_map(|name| name.split('-').nth(3)?.parse().ok()).max().unwrap_or(0)
}

/// The batches that embedders have found to be lost, while the member had the key with this digest.
pub async fn missed(store: &dyn Objects, key: Digest) -> Result<Vec<LogCursor>> {
    let mut all = Vec::new();
    for name in store.list(&format!("{MISSED}/{key:.16}")).await? {
        all.push(decode(&store.get(&name).await?.unwrap_or_default()).unwrap_or_default());
    }
    Ok(all)
}
