//! How entries lie in the bank's store.
//!
//! Each entry starts as a *loose* object of its own, in a [`Sequence`]. Older ones are then gathered in *packs*, so
//! that a day of them takes hundreds of reads and not a hundred thousand.

use std::{ops::RangeInclusive, pin::pin};

use bytes::Bytes;
use charter::{Digest, MemberId, PublicKey, Revision, Secret, Signature, Version};
use cluster::{
    blocking,
    folders::delete_where,
    store::{HeldClaim, Seat, Sequence, SequenceFolders, Store, StoreError, Vote, backup::EntryLink},
    wire,
};
use commit::{
    claim::Claim,
    overlay::{Head, Summary},
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use prost::Message;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{PACKS_AT_ONCE, ReadError};
use crate::changes::SignedChanges;

const LOOSE: &str = "overlay/entries";
const PACKS: &str = "overlay/packs";
const MARKS: &str = "overlay/marks";
/// Where leaders put their claims. Garage's listings walk the deleted names after their folder, so this sorts after the
/// entries and the bank's own log.
const CLAIMS: &str = "writer/claims";
/// What a leader of release 4 left there, if it died in a write, holds rows.
const FORMER_BALLOTS: &str = "overlay/entries-ballots";

const PACK_ENTRIES: usize = 256;
const PACK_BYTES: usize = 8 << 20;
/// This many of the newest entries are never packed, so that a gateway that keeps up reads no pack.
pub(super) const ALWAYS_LOOSE: usize = 32;
const READS_AT_ONCE: usize = 16;
/// Fits the most members, each with the most cursors.
const MAX_SUMMARY_BYTES: usize = 512 << 10;

/// An entry that is well formed. Nothing in it has been checked.
#[derive(Clone)]
pub struct Stored {
    pub head: Head,
    pub(super) previous: Digest,
    pub(super) parts: Vec<wire::EntryPart>,
    pub(super) facts: Vec<Bytes>,
    signed: wire::StoredEntry,
}

impl Stored {
    pub fn sign(
        (revision, previous): (Revision, Digest),
        summary: Summary,
        (parts, facts): (Vec<wire::EntryPart>, &[Bytes]),
        secret: &Secret,
    ) -> Self {
        let body = wire::EntryBody {
            revision: revision.0,
            previous: wire::bytes(previous),
            summary_json: Bytes::new(),
            summary: zstd::bulk::compress(&wire::json(&summary), 0).expect("it is done in memory").into(),
            parts,
            facts: facts
                .iter()
                .map(|it| zstd::bulk::compress(it, 1).expect("it is done in memory").into())
                .collect(),
        };
        let encoded = Bytes::from(body.encode_to_vec());
        let head = Head { revision, digest: Digest::of(&encoded), summary };
        let signature = Bytes::copy_from_slice(&Signature::on_entry(Digest::of_json(&head), secret).0);
        Self {
            head,
            previous,
            parts: body.parts,
            facts: body.facts,
            signed: wire::StoredEntry { body: encoded, signature },
        }
    }

    fn parse(signed: wire::StoredEntry) -> Option<Self> {
        let body = wire::EntryBody::decode(signed.body.clone()).ok()?;
        let summary = match body.summary.is_empty() {
            true => wire::document(&body.summary_json).ok()?,
            false => wire::document(&zstd::bulk::decompress(&body.summary, MAX_SUMMARY_BYTES).ok()?).ok()?,
        };
        let head = Head { revision: Revision(body.revision), digest: Digest::of(&signed.body), summary };
        Some(Self {
            head,
            previous: wire::digest(&body.previous).ok()?,
            parts: body.parts,
            facts: body.facts,
            signed,
        })
    }

    /// The entry's bytes, as the store has them.
    pub fn to_bytes(&self) -> Bytes {
        self.signed.encode_to_vec().into()
    }

    /// Those of release 1 do not verify, though nothing is lost.
    pub(super) fn is_of_an_earlier_release(&self) -> bool {
        wire::EntryBody::decode(self.signed.body.clone()).is_ok_and(|it| !it.summary_json.is_empty())
    }

    pub(super) fn is_by(&self, keys: &[PublicKey]) -> bool {
        self.signed_head().is_some_and(|head| head.is_by(keys))
    }

    pub(crate) fn signed_head(&self) -> Option<SignedHead> {
        Some(SignedHead { head: self.head.clone(), signature: wire::signature(&self.signed.signature).ok()? })
    }

    /// The entry's changes from one member under this version, or its alerts if `member` is `None`.
    pub(crate) fn changes(
        &self,
        version: Version,
        member: Option<MemberId>,
    ) -> impl Iterator<Item = SignedChanges> {
        let parts = self.parts.iter().filter(move |part| part.member == member.map(|it| it.0.into()));
        let changes = parts.filter_map(|part| part.changes.clone()).filter(move |it| it.version == version.0);
        changes.filter_map(|changes| changes.try_into().ok())
    }
}

/// The bank's word that a revision exists, and of how far each member's changes had come by then. It shows no row.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct SignedHead {
    #[schemars(with = "serde_json::Map<String, serde_json::Value>")]
    pub head: Head,
    #[schemars(with = "String", pattern("^[0-9a-f]*$"))]
    signature: Signature,
}

impl SignedHead {
    pub fn is_by(&self, keys: &[PublicKey]) -> bool {
        keys.iter().any(|key| key.has_signed_entry(Digest::of_json(&self.head), &self.signature))
    }
}

/// The revisions in one pack.
pub(super) type Span = RangeInclusive<u64>;

#[derive(Clone)]
pub struct Shelf(pub Store);

impl Shelf {
    fn loose(&self) -> Sequence {
        self.loose_for(None)
    }

    fn loose_for(&self, seat: Option<&Seat>) -> Sequence {
        let folders = SequenceFolders { votes: LOOSE.into(), claims: CLAIMS.into(), marks: MARKS.into() };
        self.0.sequence(folders).with_leases(seat.cloned())
    }

    /// Makes a claim ahead of time. Passing it with the entry of this revision spares that write most of its calls.
    pub async fn claim(&self, seat: &Seat, revision: Revision) -> Result<Option<HeldClaim>, StoreError> {
        self.loose_for(Some(seat)).claim(revision.0).await
    }

    /// Returns `None` if another entry has taken this revision, and otherwise the claim to pass with the next entry.
    /// The call may be repeated after an error.
    pub async fn write_as_leader(
        &self,
        seat: &Seat,
        claim: Option<HeldClaim>,
        entry: &Stored,
    ) -> Result<Option<HeldClaim>, StoreError> {
        self.loose_for(Some(seat)).put(claim, entry.head.revision.0, entry.to_bytes()).await
    }

    /// [Writes](Self::write_as_leader) an entry with no seat. While there may be a leader, use it only to finish one
    /// that was found.
    pub async fn write(
        &self,
        claim: Option<HeldClaim>,
        entry: &Stored,
    ) -> Result<Option<HeldClaim>, StoreError> {
        self.loose().put(claim, entry.head.revision.0, entry.to_bytes()).await
    }

    /// The newest revision that has been used. If its entry is lost or damaged, this has no digest, and the
    /// summary is that of the newest entry which can be read.
    pub async fn newest(&self) -> Result<Head, StoreError> {
        // In this order, because an entry is in a pack and under the mark before it is deleted.
        let (loose, packs, mark) =
            (self.loose().votes().await?, self.packs().await?, self.loose().mark().await?);
        let packed = packs.iter().map(|span| *span.end()).max().unwrap_or(0).max(mark);
        let mut revision = Revision(loose.keys().next_back().copied().unwrap_or(0).max(packed));
        let mut found = None;
        for (&number, vote) in loose.range(packed.saturating_add(1)..).rev() {
            let (bytes, is_last) = (self.loose().get(vote).await?, loose.range(number..).nth(1).is_none());
            // A put that was cut short can leave a name with no object. That entry was never chosen, so its revision is
            // free. If it was chosen and then lost, those who have seen it say so, as when its name has gone too.
            if bytes.is_none() && is_last && self.loose().mark().await? < number {
                revision = Revision(number - 1);
            }
            found = parse(bytes, number).await;
            if found.is_some() {
                break;
            }
        }
        if let (None, Some(span)) = (&found, packs.last()) {
            found = self.pack(span).await?.pop();
        }
        let head = found.map(|entry| entry.head).unwrap_or_default();
        Ok(if head.revision == revision {
            head
        } else {
            Head { revision, digest: Digest::default(), ..head }
        })
    }

    /// The announced head, or the store's newest if that is later, in which case the bank must have signed it.
    /// Another entry may yet take that one's revision, so whoever serves it or writes after it needs [`Self::settled`].
    pub async fn later_than(&self, announced: Head, bank: &[PublicKey]) -> Result<Head, ReadError> {
        let stored = self.newest().await?;
        let revision = stored.revision;
        if revision <= announced.revision {
            return Ok(announced.or_later(stored));
        }
        let entry = Some(self.find(revision).await?).filter(|entry| entry.is_by(bank));
        Ok(announced.or_later(entry.ok_or(ReadError::Lost(revision))?.head))
    }

    /// The head that [`Self::later_than`] gives, once the newest entry is durable and has its revision for good.
    pub async fn settled(&self, announced: Head, bank: &[PublicKey]) -> Result<Head, ReadError> {
        loop {
            let head = self.later_than(announced.clone(), bank).await?;
            if head.revision == announced.revision || self.finish(&head).await? {
                return Ok(head);
            }
        }
    }

    /// Returns `false` if the store's entries have changed meanwhile.
    async fn finish(&self, head: &Head) -> Result<bool, StoreError> {
        let is_it = |entry: &Stored| entry.head.digest == head.digest;
        let mut votes = self.loose().votes_from(head.revision.0).await?;
        // The next entry's name shows that this one was chosen, even if its own put was cut short.
        let is_chosen = votes.contains_key(&head.revision.next().0);
        if let Some(vote) = votes.remove(&head.revision.0)
            && let Some((bytes, claim)) = self.loose().get_with_claim(&vote).await?
            && let Some(entry) = parse(Some(bytes), vote.number).await.filter(is_it)
            && (is_chosen || self.write(Some(claim.into()), &entry).await?.is_some())
        {
            return Ok(true);
        }
        Ok(self.packed(head.revision).await?.as_ref().is_some_and(is_it))
    }

    /// Where to go on from if the entry at this revision is damaged or forged. All that it shows is that its revision
    /// is taken, but the newest entry that the bank has signed may have higher floors than the `known` head.
    pub async fn past_damage(
        &self,
        known: Head,
        revision: Revision,
        bank: &[PublicKey],
    ) -> Result<Head, StoreError> {
        let (mut loose, mut packs, mut found) = (self.loose().votes().await?, self.packs().await?, None);
        while found.is_none()
            && let Some((_, vote)) = loose.pop_last().filter(|&(number, _)| number > known.revision.0)
        {
            found = self.entry(&vote).await?.filter(|entry| entry.is_by(bank));
        }
        while found.is_none()
            && let Some(span) = packs.pop().filter(|span| *span.end() > known.revision.0)
        {
            found = self.pack(&span).await?.into_iter().rfind(|entry| entry.is_by(bank));
        }
        Ok(Head { revision, ..found.map(|entry| entry.head).into_iter().fold(known, Head::or_later) })
    }

    /// One entry, loose or packed.
    pub(crate) async fn find(&self, revision: Revision) -> Result<Stored, ReadError> {
        match parse(self.loose().chosen(revision.0).await?, revision.0).await {
            Some(entry) => Ok(entry),
            None => self.packed(revision).await?.ok_or(ReadError::Lost(revision)),
        }
    }

    async fn packed(&self, revision: Revision) -> Result<Option<Stored>, StoreError> {
        let packs = self.packs().await?;
        let Some(span) = packs.iter().rfind(|span| span.contains(&revision.0)) else { return Ok(None) };
        Ok(self.pack(span).await?.into_iter().find(|entry| entry.head.revision == revision))
    }

    /// The loose entries from `first` to the head. It begins later if some are absent, or do not lead to the head.
    /// `claim` remembers who wrote the last that were read, since the same writer's need no listing.
    pub(super) async fn tail(
        &self,
        first: u64,
        head: &Head,
        claim: &mut Option<Claim>,
    ) -> Result<Vec<Stored>, StoreError> {
        let (loose, numbers) = (self.loose(), first..=head.revision.0);
        if let Some(claim) = *claim
            && head.revision.0.saturating_sub(first) <= ALWAYS_LOOSE as u64
        {
            let tail = self.chain(numbers.clone().map(|it| loose.vote(it, claim)).collect(), head).await?;
            if tail.first().is_some_and(|entry| entry.head.revision.0 == first) {
                return Ok(tail);
            }
        }
        let mut votes = Vec::from_iter(loose.votes_from(first).await?.into_values());
        votes.retain(|vote| numbers.contains(&vote.number));
        *claim = votes.last().map(|vote| vote.claim);
        self.chain(votes, head).await
    }

    /// As many of the last of these as lead to the head.
    async fn chain(&self, votes: Vec<Vote>, head: &Head) -> Result<Vec<Stored>, StoreError> {
        let reads = stream::iter(votes.into_iter().rev()).map(|vote| async move { self.entry(&vote).await });
        let (mut reads, mut tail) = (pin!(reads.buffered(READS_AT_ONCE)), Vec::<Stored>::new());
        while let Some(Some(entry)) = reads.try_next().await?
            && entry.head.digest == tail.last().map_or(head.digest, |later| later.previous)
        {
            tail.push(entry);
        }
        tail.reverse();
        Ok(tail)
    }

    async fn entry(&self, vote: &Vote) -> Result<Option<Stored>, StoreError> {
        Ok(parse(self.loose().get(vote).await?, vote.number).await)
    }

    /// Those of these loose entries that can be read, whether or not they lead anywhere. A later one must be chosen.
    async fn surviving_loose(&self, span: Span) -> Result<Vec<Stored>, StoreError> {
        let mut votes = Vec::from_iter(self.loose().votes_from(*span.start()).await?.into_values());
        votes.retain(|vote| span.contains(&vote.number));
        let reads = stream::iter(votes).map(|vote| async move { self.entry(&vote).await });
        let entries: Vec<_> = reads.buffered(READS_AT_ONCE).try_collect().await?;
        // A loser's vote may land after the winner's was deleted.
        let mark = self.loose().mark().await?;
        Ok(entries.into_iter().flatten().filter(|entry| entry.head.revision.0 > mark).collect())
    }

    /// All that can be read of these entries, oldest first and many at a time. Some may come twice, and others with them.
    pub(crate) async fn surviving(
        &self,
        span: Span,
    ) -> Result<BoxStream<'_, Result<Vec<Stored>, StoreError>>, StoreError> {
        // In this order, because an entry is in a pack before it is deleted.
        let (loose, mut packs) = (self.surviving_loose(span.clone()).await?, self.packs().await?);
        packs.retain(|pack| pack.end() >= span.start() && pack.start() <= span.end());
        let packed = stream::iter(packs).map(move |pack| async move { self.pack(&pack).await });
        Ok(packed.buffered(PACKS_AT_ONCE).chain(stream::iter([Ok(loose)])).boxed())
    }

    /// The batches of facts in all of these entries that survive and that the `bank` has signed.
    pub async fn facts(
        &self,
        span: Span,
        bank: Vec<PublicKey>,
    ) -> Result<BoxStream<'_, Result<Vec<Bytes>, StoreError>>, StoreError> {
        let entries = self.surviving(span.clone()).await?;
        let facts = move |mut entries: Vec<Stored>| {
            entries.retain(|it| span.contains(&it.head.revision.0) && !it.facts.is_empty());
            let bank = bank.clone();
            let signed = move || {
                let batches = entries.into_iter().filter(|it| it.is_by(&bank)).flat_map(|it| it.facts);
                Ok(batches.filter_map(|it| zstd::decode_all(&it[..]).ok()).map(Bytes::from).collect())
            };
            blocking(signed)
        };
        Ok(entries.and_then(facts).boxed())
    }

    /// The revisions that the store lists, loose or packed, in the order of their first.
    pub async fn spans(&self) -> Result<Vec<Span>, StoreError> {
        // In this order, because an entry is in a pack before it is deleted.
        let mut spans = Vec::from_iter(self.loose().votes().await?.into_keys().map(|it| it..=it));
        spans.extend(self.packs().await?);
        spans.sort_by_key(|it| *it.start());
        Ok(spans)
    }

    /// The head of the last entry before this revision, unless that is lost. Nothing in it has been checked.
    pub async fn head_before(&self, revision: Revision) -> Result<Option<Head>, StoreError> {
        let earlier = self.spans().await?.into_iter().filter(|it| *it.start() < revision.0);
        let Some(last) = earlier.map(|it| (revision.0 - 1).min(*it.end())).max() else { return Ok(None) };
        match self.find(Revision(last)).await {
            Err(ReadError::Store(error)) => Err(error),
            found => Ok(found.ok().map(|it| it.head)),
        }
    }

    /// The entries in a pack, or none if it is lost or damaged.
    pub(super) async fn pack(&self, span: &Span) -> Result<Vec<Stored>, StoreError> {
        let bytes = self.0.get(&pack_name(span)).await?.unwrap_or_default();
        let span = span.clone();
        Ok(blocking(|| parse_pack(bytes, span)).await.unwrap_or_default())
    }

    /// Oldest first. They overlap if two coordinators have packed at once.
    pub(super) async fn packs(&self) -> Result<Vec<Span>, StoreError> {
        Ok(self.0.list(PACKS).await?.iter().filter_map(|name| span_of(name)).collect())
    }

    /// Packs the older loose entries, and deletes those that no kept version needs. `head` may be out of date.
    pub async fn tidy(&self, head: &Head) -> Result<(), StoreError> {
        self.tidy_keeping(head, head.revision).await
    }

    /// [Tidies](Self::tidy), and also keeps every entry from this revision on, whose facts some checkpoint lacks.
    pub async fn tidy_keeping(&self, head: &Head, facts_from: Revision) -> Result<(), StoreError> {
        let needed = needed_by(head).min(facts_from).0;
        let (packs, mark) = (self.packs().await?, self.loose().mark().await?);
        let mut spare = mark.max(needed.saturating_sub(1));

        if head.revision.0.saturating_sub(spare) >= (PACK_ENTRIES + ALWAYS_LOOSE) as u64 {
            let mut tail = self.tail(spare + 1, head, &mut None).await?;
            // What came before a loss does not lead to the head, and receipts still cite it.
            if let Some(first) = tail.first().map(|it| it.head.revision.0).filter(|&it| it > spare + 1) {
                tail.splice(..0, self.surviving_loose(spare + 1..=first - 1).await?);
            }
            tail.truncate(tail.len().saturating_sub(ALWAYS_LOOSE));
            self.put_in_packs(&tail, head).await?;
            spare = tail.last().map_or(spare, |last| last.head.revision.0);
        }
        self.put_in_packs(&self.restored(needed..=mark, &packs).await?, head).await?;

        if spare > mark {
            delete_where(&self.0, FORMER_BALLOTS, |_| true).await?;
        }
        self.loose().delete_through(spare).await?;
        for name in Vec::from_iter(packs.iter().filter(|span| *span.end() < needed).map(pack_name)) {
            self.0.delete(&name).await?;
        }
        Ok(())
    }

    /// The loose entries in this span that no pack has. Below the mark, those were lost when their neighbours were packed,
    /// and a restore has brought them back.
    async fn restored(&self, span: Span, packs: &[Span]) -> Result<Vec<Stored>, StoreError> {
        let reach = |next: u64, pack: &Span| if pack.contains(&next) { pack.end() + 1 } else { next };
        let first = packs.iter().fold((*span.start()).max(1), reach);
        if first > *span.end() {
            return Ok(Vec::new());
        }
        let mut votes = Vec::from_iter(self.loose().votes_from(first).await?.into_values());
        votes.retain(|it| {
            (first..=*span.end()).contains(&it.number) && !packs.iter().any(|pack| pack.contains(&it.number))
        });
        let reads = stream::iter(votes).map(|vote| async move { self.entry(&vote).await });
        Ok(reads.buffered(READS_AT_ONCE).try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    async fn put_in_packs(&self, entries: &[Stored], head: &Head) -> Result<(), StoreError> {
        let (mut count, mut bytes) = (0, 0);
        // A pack ends where a version begins, so that it can go when the version before does.
        let fits = |earlier: &Stored, later: &Stored| {
            (count, bytes) = (count + 1, bytes + earlier.signed.body.len());
            let ends = count == PACK_ENTRIES
                || bytes >= PACK_BYTES
                || later.head.revision != earlier.head.revision.next()
                || head.summary.firsts.values().any(|&first| first == later.head.revision);
            if ends {
                (count, bytes) = (0, 0);
            }
            !ends
        };
        for entries in entries.chunk_by(fits).collect::<Vec<_>>() {
            let span = entries[0].head.revision.0..=entries[entries.len() - 1].head.revision.0;
            let pack = wire::Pack { entries: entries.iter().map(|entry| entry.signed.clone()).collect() };
            self.0.put(&pack_name(&span), pack.encode_to_vec().into()).await?;
        }
        Ok(())
    }
}

/// The oldest entry that one of this head's versions needs.
fn needed_by(head: &Head) -> Revision {
    head.summary.firsts.keys().filter_map(|&it| head.summary.earliest(it)).min().unwrap_or(head.revision)
}

/// What a backup needs of the entries in the loose entry or the pack of this name.
pub fn links(name: &str, bytes: &Bytes) -> Option<Vec<EntryLink>> {
    let entries = match name.rsplit_once('/')? {
        (LOOSE, leaf) => vec![parse_loose(bytes.clone(), leaf.split('.').next()?.parse().ok()?)?],
        _ => parse_pack(bytes.clone(), span_of(name)?)?,
    };
    let link = |Stored { head, previous, .. }| EntryLink {
        previous,
        digest: head.digest,
        first_needed: needed_by(&head),
        restarted_at: head
            .summary
            .restarted
            .keys()
            .filter_map(|it| head.summary.firsts.get(it))
            .max()
            .copied(),
    };
    Some(entries.into_iter().map(link).collect())
}

/// Whether this is an entry or a pack that no node could read. One that can be read may still have a wrong byte.
pub fn is_unreadable(name: &str, bytes: &Bytes) -> bool {
    match name.rsplit_once('/') {
        Some((LOOSE, leaf)) => {
            let number = leaf.split('.').next().and_then(|it| it.parse().ok());
            number.is_some_and(|number| parse_loose(bytes.clone(), number).is_none())
        }
        Some((PACKS, _)) => span_of(name).is_some_and(|span| parse_pack(bytes.clone(), span).is_none()),
        _ => false,
    }
}

async fn parse(bytes: Option<Bytes>, number: u64) -> Option<Stored> {
    let bytes = bytes?;
    blocking(move || parse_loose(bytes, number)).await
}

pub(super) fn parse_loose(bytes: Bytes, number: u64) -> Option<Stored> {
    Stored::parse(wire::StoredEntry::decode(bytes).ok()?).filter(|entry| entry.head.revision.0 == number)
}

fn parse_pack(bytes: Bytes, span: Span) -> Option<Vec<Stored>> {
    let entries = wire::Pack::decode(bytes).ok()?.entries.into_iter().map(Stored::parse);
    let entries: Vec<_> = entries.collect::<Option<_>>()?;
    entries.iter().map(|entry| entry.head.revision.0).eq(span).then_some(entries)
}

fn span_of(name: &str) -> Option<Span> {
    let (first, last) = name.rsplit('/').next()?.split_once('-')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

fn pack_name(span: &Span) -> String {
    format!("{PACKS}/{:012}-{:012}", span.start(), span.end())
}
