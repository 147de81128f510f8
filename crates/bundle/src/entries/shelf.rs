//! How entries lie in the bank's store.
//!
//! Each entry starts as a *loose* object of its own, written only if its name is free. Older ones are then gathered in
//! *packs*, so that a day of them takes hundreds of reads and not a hundred thousand.
//!
//! Deleting an entry frees its name, which a coordinator that has long been paused could then take. So a *mark*
//! is left before any is deleted, and a write at or below the mark does not count. Nor does a reader believe a
//! loose entry unless it leads to the head.

use std::{ops::RangeInclusive, pin::pin};

use bytes::Bytes;
use charter::{Digest, MemberId, PublicKey, Revision, Secret, Signature, Version};
use cluster::{
    blocking,
    store::{Store, StoreError},
    wire,
};
use commit::overlay::{Head, Summary};
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::ReadError;
use crate::changes::SignedChanges;

const LOOSE: &str = "overlay/entries";
const PACKS: &str = "overlay/packs";
const MARKS: &str = "overlay/marks";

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
    signed: wire::StoredEntry,
}

impl Stored {
    pub fn sign(
        (revision, previous): (Revision, Digest),
        summary: Summary,
        parts: Vec<wire::EntryPart>,
        secret: &Secret,
    ) -> Self {
        let body = wire::EntryBody {
            revision: revision.0,
            previous: wire::bytes(previous),
            summary_json: Bytes::new(),
            summary: zstd::bulk::compress(&wire::json(&summary), 0).expect("it is done in memory").into(),
            parts,
        };
        let encoded = Bytes::from(body.encode_to_vec());
        let head = Head { revision, digest: Digest::of(&encoded), summary };
        let signature = Bytes::copy_from_slice(&Signature::on_entry(Digest::of_json(&head), secret).0);
        Self { head, previous, parts: body.parts, signed: wire::StoredEntry { body: encoded, signature } }
    }

    fn parse(signed: wire::StoredEntry) -> Option<Self> {
        let body = wire::EntryBody::decode(signed.body.clone()).ok()?;
        let summary = match body.summary.is_empty() {
            true => wire::document(&body.summary_json).ok()?,
            false => wire::document(&zstd::bulk::decompress(&body.summary, MAX_SUMMARY_BYTES).ok()?).ok()?,
        };
        let head = Head { revision: Revision(body.revision), digest: Digest::of(&signed.body), summary };
        Some(Self { head, previous: wire::digest(&body.previous).ok()?, parts: body.parts, signed })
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
    /// Returns `false` if another entry has taken this revision. The call may be repeated after an error.
    pub async fn write(&self, entry: &Stored) -> Result<bool, StoreError> {
        let (revision, bytes) = (entry.head.revision.0, entry.signed.encode_to_vec().into());
        Ok(self.0.put_if_absent(&loose_name(revision), bytes).await? && self.mark().await? < revision)
    }

    /// The newest revision that has been used. If its entry is lost or damaged, this has no digest, and the
    /// summary is that of the newest entry which can be read.
    pub async fn newest(&self) -> Result<Head, StoreError> {
        // In this order, because an entry is in a pack and under the mark before it is deleted.
        let (loose, packs, mark) = (self.loose().await?, self.packs().await?, self.mark().await?);
        let packed = packs.iter().map(|span| *span.end()).max().unwrap_or(0).max(mark);
        let revision = Revision(loose.last().copied().unwrap_or(0).max(packed));
        let mut found = None;
        for &number in loose.iter().rev().take_while(|&&number| number > packed) {
            found = self.entry(number).await?;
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
    pub async fn later_than(&self, announced: Head, bank: &[PublicKey]) -> Result<Head, ReadError> {
        let stored = self.newest().await?;
        let revision = stored.revision;
        if revision > announced.revision && !self.find(revision).await?.is_by(bank) {
            return Err(ReadError::Lost(revision));
        }
        Ok(announced.or_later(stored))
    }

    /// Where to go on from if the entry at this revision is damaged or forged. All that it shows is that its revision
    /// is taken, but the newest entry that the bank has signed may have higher floors than the `known` head.
    pub async fn past_damage(
        &self,
        known: Head,
        revision: Revision,
        bank: &[PublicKey],
    ) -> Result<Head, StoreError> {
        let (mut loose, mut packs, mut found) = (self.loose().await?, self.packs().await?, None);
        while found.is_none()
            && let Some(number) = loose.pop().filter(|&number| number > known.revision.0)
        {
            found = self.entry(number).await?.filter(|entry| entry.is_by(bank));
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
        let mut found = self.entry(revision.0).await?;
        // Under the mark, a loose entry may be a rival that was put after packing had freed its name.
        if found.is_some() && self.mark().await? >= revision.0 {
            found = None;
        }
        if found.is_none()
            && let Some(span) = self.packs().await?.iter().rfind(|span| span.contains(&revision.0))
        {
            found = self.pack(span).await?.into_iter().find(|entry| entry.head.revision == revision);
        }
        found.ok_or(ReadError::Lost(revision))
    }

    /// The loose entries from `first` to the head. It begins later if some are absent, or do not lead to the head.
    pub(super) async fn tail(&self, first: u64, head: &Head) -> Result<Vec<Stored>, StoreError> {
        let reads = stream::iter((first..=head.revision.0).rev()).map(|number| self.entry(number));
        let (mut reads, mut tail) = (pin!(reads.buffered(READS_AT_ONCE)), Vec::<Stored>::new());
        while let Some(Some(entry)) = reads.try_next().await?
            && entry.head.digest == tail.last().map_or(head.digest, |later| later.previous)
        {
            tail.push(entry);
        }
        tail.reverse();
        Ok(tail)
    }

    async fn entry(&self, number: u64) -> Result<Option<Stored>, StoreError> {
        let Some(bytes) = self.0.get(&loose_name(number)).await? else { return Ok(None) };
        let entry = blocking(|| Stored::parse(wire::StoredEntry::decode(bytes).ok()?)).await;
        Ok(entry.filter(|entry| entry.head.revision.0 == number))
    }

    /// The entries in a pack, or none if it is lost or damaged.
    pub(super) async fn pack(&self, span: &Span) -> Result<Vec<Stored>, StoreError> {
        let bytes = self.0.get(&pack_name(span)).await?.unwrap_or_default();
        let parse = || wire::Pack::decode(bytes).ok()?.entries.into_iter().map(Stored::parse).collect();
        let entries: Vec<Stored> = blocking::<Option<_>>(parse).await.unwrap_or_default();
        let is_whole = entries.iter().map(|entry| entry.head.revision.0).eq(span.clone());
        Ok(if is_whole { entries } else { Vec::new() })
    }

    async fn loose(&self) -> Result<Vec<u64>, StoreError> {
        let names = self.0.list(LOOSE).await?;
        Ok(names.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).collect())
    }

    /// Oldest first. They overlap if two coordinators have packed at once.
    pub(super) async fn packs(&self) -> Result<Vec<Span>, StoreError> {
        let span = |name: &String| {
            let (first, last) = name.rsplit('/').next()?.split_once('-')?;
            Some(first.parse().ok()?..=last.parse().ok()?)
        };
        Ok(self.0.list(PACKS).await?.iter().filter_map(span).collect())
    }

    async fn mark(&self) -> Result<u64, StoreError> {
        Ok(self.0.series(MARKS).list().await?.last().map_or(0, |&(mark, _)| mark))
    }

    /// Packs the older loose entries, and deletes those that no kept version needs. `head` may be out of date.
    pub async fn tidy(&self, head: &Head) -> Result<(), StoreError> {
        let firsts = &head.summary.firsts;
        let needed = firsts.values().min().unwrap_or(&head.revision).0;
        let (loose, packs, mark) = (self.loose().await?, self.packs().await?, self.mark().await?);
        let mut spare = mark.max(needed.saturating_sub(1));

        if head.revision.0.saturating_sub(spare) >= (PACK_ENTRIES + ALWAYS_LOOSE) as u64 {
            let mut tail = self.tail(spare + 1, head).await?;
            tail.truncate(tail.len().saturating_sub(ALWAYS_LOOSE));
            let (mut count, mut bytes) = (0, 0);
            // A pack ends where a version begins, so that it can go when the version before does.
            let fits = |earlier: &Stored, later: &Stored| {
                (count, bytes) = (count + 1, bytes + earlier.signed.body.len());
                let ends = count == PACK_ENTRIES
                    || bytes >= PACK_BYTES
                    || firsts.values().any(|&first| first == later.head.revision);
                if ends {
                    (count, bytes) = (0, 0);
                }
                !ends
            };
            for entries in tail.chunk_by(fits).collect::<Vec<_>>() {
                let span = entries[0].head.revision.0..=entries[entries.len() - 1].head.revision.0;
                let pack = wire::Pack { entries: entries.iter().map(|entry| entry.signed.clone()).collect() };
                self.0.put(&pack_name(&span), pack.encode_to_vec().into()).await?;
                spare = *span.end();
            }
        }

        if spare > mark {
            let marks = self.0.series(MARKS);
            marks.note(spare, Digest::default()).await?;
            // The previous mark stays, because a listing can miss both an object and the one that replaces it.
            marks.delete_below(mark).await?;
        }
        let loose = loose.into_iter().filter(|&number| number <= spare).map(loose_name);
        let packs = packs.iter().filter(|span| *span.end() < needed).map(pack_name);
        for name in loose.chain(packs).collect::<Vec<_>>() {
            self.0.delete(&name).await?;
        }
        self.0.delete_ballots(LOOSE, |name| *name <= *loose_name(spare)).await
    }
}

/// Names sort as their numbers do.
fn loose_name(number: u64) -> String {
    format!("{LOOSE}/{number:012}")
}

fn pack_name(span: &Span) -> String {
    format!("{PACKS}/{:012}-{:012}", span.start(), span.end())
}
