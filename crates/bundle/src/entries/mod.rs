//! Entries: the members' changes, in the order in which the bank took them. `commit::overlay` has the protocol.
//!
//! A [`Reader`] gives one version's part of each entry, once it has checked the chain of digests, the bank's
//! signature, and every member's signature on its own changes.

mod basis;
mod shelf;
mod stretches;
#[cfg(test)]
mod tests;

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use charter::{
    Charter, Cursor, Digest, Fingerprint, MemberId, MemberSet, PublicKey, Publication, Revision,
    RosterChange, Row, Secret, Version,
};
use cluster::{
    blocking,
    store::{Store, StoreError},
    wire,
};
use commit::{
    claim::Claim,
    overlay::{Head, Origin},
};
use data::Roster;
use futures::future::try_join_all;
use model::{
    Layout,
    alerts::{Alerts, Steps},
};
use rayon::prelude::*;

pub use self::basis::{Bases, Basis};
pub(crate) use self::shelf::SignedHead;
use self::shelf::{ALWAYS_LOOSE, Span};
pub use self::shelf::{Shelf, Stored, is_unreadable, links};
pub(crate) use self::stretches::Stretches;
use crate::{
    Bundle,
    changes::{Author, BadChanges, Changes, Customers, MAX_ROWS, SignedChanges, VerifiedChanges},
};

const PACKS_AT_ONCE: usize = 8;
/// A node that keeps up reads no more entries than this at a time.
const FEW_ENTRIES: usize = ALWAYS_LOOSE / 4;
/// Nor do they have more rows than this.
const FEW_ROWS: usize = 1 << 18;

/// Whether a node that has read so many entries and rows at once is catching up, and should use every core. One that keeps
/// up stays on its own thread, and so never waits for a pool that a run is keeping busy.
pub(crate) fn is_catching_up(entries: usize, rows: usize) -> bool {
    entries > FEW_ENTRIES || rows > FEW_ROWS
}

/// One version's part of an entry.
#[derive(Debug)]
pub struct Entry {
    pub revision: Revision,
    /// As in its [`Head`].
    pub digest: Digest,
    /// Where each member stands after it.
    pub cursors: Vec<Cursor>,
    /// The members that have acknowledged updates which the version still lacks.
    pub behind: MemberSet,
    /// The bank's come first, since the others' rows may be among those that it adds. A member may have several, in order.
    pub changes: Vec<(MemberId, VerifiedChanges)>,
    /// The alerts of every added or changed row. The bank signs them as changes, with the alerts and their [`Basis`]
    /// in place of an embedding.
    pub alerts: Vec<VerifiedChanges>,
    /// Whether the entry is from before 7.0.0. Those have no facts, and have `former_peaks` in their place.
    pub is_without_facts: bool,
    pub former_peaks: Vec<FormerPeak>,
}

/// The view that a member had leapt from in one row, under an earlier version.
#[derive(Debug)]
pub struct FormerPeak {
    pub member: MemberId,
    pub row: Row,
    pub peak: Steps,
    pub ends_a_doubt: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Trying again will not help until a coordinator has been told, and has asked the members for their changes anew.
    #[error("the bank's store has lost or damaged an entry of updates, at revision {0} or after it")]
    Lost(Revision),
    /// What has been read so far must be set aside, and read afresh.
    #[error("the updates to version {0} have been collected anew, because the bank's store lost some")]
    Restarted(Version),
    /// The leader must collect them anew.
    #[error(
        "the updates to version {0} were stored by an earlier release, which did not record their positions"
    )]
    Outdated(Version),
}

/// All that it takes to check changes to one version.
pub struct Base {
    pub origin: Origin,
    /// See [`bank_keys`].
    pub bank_keys: Vec<PublicKey>,
    manifest: Digest,
    charter: Charter,
    layout: Layout,
    pub roster: Roster,
}

impl Base {
    pub fn of(bundle: &Bundle) -> Self {
        let Bundle { publication, charter, bank_keys, roster, .. } = bundle;
        Self::new(publication, charter.clone(), bank_keys.clone(), roster.clone())
    }

    /// `charter` is the one that the version was made under.
    pub fn new(
        publication: &Publication,
        charter: Charter,
        bank_keys: Vec<PublicKey>,
        roster: Roster,
    ) -> Self {
        let (origin, layout) = (Origin::of(publication, &charter.label_holder), Layout::of(&charter));
        Self { origin, bank_keys, manifest: publication.manifest.digest(), charter, layout, roster }
    }

    /// The customers whom these roster changes add.
    pub fn additions(&self, changes: &[RosterChange]) -> impl Iterator<Item = Fingerprint> {
        let added = changes.iter().filter(|change| matches!(change, RosterChange::Added(..)));
        added.map(|change| change.key().fingerprint(&self.roster.salt()))
    }

    /// The roster's customers, and after them those in each of these lists.
    pub fn customers(&self, added: [&[Fingerprint]; 2]) -> impl Customers {
        move |row: Row| {
            let mut at = row.0 as usize;
            [self.roster.fingerprints(), added[0], added[1]].into_iter().find_map(|list| {
                let found = list.get(at).copied();
                at = at.saturating_sub(list.len());
                found
            })
        }
    }

    /// Checks a member's changes, or the bank's alerts if `member` is `None`. `added` lists the earlier additions.
    pub fn verify(
        &self,
        member: Option<MemberId>,
        signed: SignedChanges,
        added: &[Fingerprint],
    ) -> Result<VerifiedChanges, BadChanges> {
        let own: Vec<_> = self.additions(&signed.changes.roster_changes).collect();
        let version = (self.origin.version, self.manifest);
        let verify = |author| signed.clone().verify(author, self.customers([added, &own]));
        let mut results = authors(&self.charter, &self.layout, &self.bank_keys, version, member).map(verify);
        let first = results.next().expect("somebody may sign");
        first.or_else(|error| results.find(Result::is_ok).unwrap_or(Err(error)))
    }

    /// The parts of an entry that hold these rows' alerts. The rows must rise.
    pub fn sign_alerts(
        &self,
        revision: Revision,
        alerts: &[(Row, Alerts, Basis)],
        customers: impl Customers,
        secret: &Secret,
    ) -> Result<Vec<wire::EntryPart>, BadChanges> {
        let version = self.origin.version;
        let part = |(nth, alerts): (usize, &[(Row, Alerts, Basis)])| {
            let changes = Changes {
                version,
                since: Cursor::default(),
                until: Cursor::converted(revision.0, 0),
                roster_changes: Vec::new(),
                positions: vec![None; alerts.len()],
                withdrawn_at: Vec::new(),
                rows: alerts.iter().map(|&(row, ..)| row).collect(),
                embeddings: alerts
                    .iter()
                    .flat_map(|(_, it, basis)| it.to_bytes(&self.layout).chain(basis.0))
                    .collect(),
                records: vec![false; alerts.len()],
                salt_key: secret
                    .derive(&format!("salts of alerts {nth} at version {version}, revision {revision}")),
            };
            let signed = changes.sign(alerts_of(self.manifest), &customers, secret)?;
            Ok(wire::EntryPart { changes: Some((&signed).into()), ..Default::default() })
        };
        alerts.par_chunks(MAX_ROWS).enumerate().map(part).collect()
    }
}

/// The keys that may sign a version's entries and alerts: the bank's when the version was made, and then its
/// present one, if it has replaced that since.
pub fn bank_keys(made_under: &Charter, present: &Charter) -> Vec<PublicKey> {
    let mut keys =
        Vec::from([made_under, present].map(|it| it.members[it.bank().index()].public_key.clone()));
    keys.dedup();
    keys
}

/// Who may sign this member's changes under this version and manifest, or the alerts if `member` is `None`.
pub fn authors<'a>(
    charter: &'a Charter,
    layout: &Layout,
    bank_keys: &'a [PublicKey],
    (version, manifest): (Version, Digest),
    member: Option<MemberId>,
) -> impl Iterator<Item = Author<'a>> {
    let keys = member.map_or(bank_keys, |it| std::slice::from_ref(&charter.members[it.index()].public_key));
    keys.iter().map(move |key| Author {
        version,
        manifest: if member.is_some() { manifest } else { alerts_of(manifest) },
        key,
        is_bank: member == Some(charter.bank()),
        embedding_bytes: member
            .map_or(layout.alert_bytes() + Basis::BYTES, |member| layout.embedding_bytes(member)),
    })
}

/// Alerts are signed under this digest and not the manifest's, so that they cannot pass for the bank's embeddings.
fn alerts_of(manifest: Digest) -> Digest {
    manifest.then(Digest::of(b"alerts"))
}

/// Follows one version's overlay from its beginning.
pub struct Reader {
    shelf: Shelf,
    base: Arc<Base>,
    revision: Revision,
    /// The revision of the overlay's first entry, and the digest of the last one read. It is `None` before the first.
    chain: Option<(Revision, Digest)>,
    cursors: Vec<Cursor>,
    added: Vec<Fingerprint>,
    packs: Vec<Span>,
    /// See [`Shelf::tail`].
    claim: Option<Claim>,
    /// Entries that follow each other, and need not be read from the store.
    at_hand: Vec<Stored>,
}

impl Reader {
    pub fn new(store: &Store, base: Arc<Base>) -> Self {
        Self {
            shelf: Shelf(store.clone()),
            revision: Revision(0),
            chain: None,
            cursors: base.origin.cursors.clone(),
            added: Vec::new(),
            packs: Vec::new(),
            claim: None,
            at_hand: Vec::new(),
            base,
        }
    }

    /// Spares it a read of the entry that this node has just written.
    pub fn hand(&mut self, entry: Stored) {
        self.at_hand = vec![entry];
    }

    /// The revisions that it would read on the way to `head`, if there are any.
    pub fn lacking(&self, head: &Head) -> Option<RangeInclusive<u64>> {
        let first = head.summary.firsts.get(&self.base.origin.version)?;
        Some(first.0.max(self.revision.next().0)..=head.revision.0).filter(|it| !it.is_empty())
    }

    /// Gives the reader copies of the entries that it is [lacking](Self::lacking), to spare it the store. They may come
    /// from anywhere, since they are dropped unless their digests lead to the head's. Returns how many it could parse.
    pub async fn hand_copies(&mut self, head: &Head, copies: Vec<Bytes>) -> usize {
        let Some(revisions) = self.lacking(head).filter(|_| !copies.is_empty()) else { return 0 };
        let base = self.base.clone();
        let parse = move || {
            let entries = copies.into_iter().zip(revisions).map(|(it, at)| shelf::parse_loose(it, at));
            let entries: Vec<_> = entries.collect::<Option<_>>()?;
            // The signature is all that no digest covers.
            entries.last()?.is_by(&base.bank_keys).then_some(entries)
        };
        self.at_hand = blocking(parse).await.unwrap_or_default();
        self.at_hand.len()
    }

    /// Passes an entry that this node has just written and applied, without checking its rows again. `added` is every
    /// customer who has been added so far. Returns `false` if the entry is not the next.
    pub fn pass(&mut self, entry: &Stored, added: &[Fingerprint]) -> bool {
        let (Head { revision, digest, summary }, origin) = (&entry.head, &self.base.origin);
        let Some(&first) = summary.firsts.get(&origin.version) else { return false };
        if self.chain.map_or(first != *revision, |chain| chain != (first, entry.previous)) {
            return false;
        }
        self.added.extend(&added[self.added.len()..]);
        (self.revision, self.chain, self.cursors) =
            (*revision, Some((first, *digest)), summary.cursors(origin).into());
        true
    }

    /// The next few entries on the way to `head`, or `None` once it is there or beyond. While the version has had
    /// no changes, one empty entry stands for all of them. A call that fails, or is dropped, changes nothing.
    pub async fn next(&mut self, head: &Head) -> Result<Option<Vec<Entry>>, ReadError> {
        let origin = &self.base.origin;
        if head.revision <= self.revision {
            return Ok(None);
        }
        let first = match (self.chain, head.summary.firsts.get(&origin.version)) {
            (Some((ours, _)), Some(&first)) if ours != first => {
                return Err(ReadError::Restarted(origin.version));
            }
            (Some((first, _)), _) | (None, Some(&first)) => first,
            (None, None) => {
                self.revision = head.revision;
                let (cursors, behind) = (origin.cursors.clone(), head.summary.behind(origin));
                let (changes, alerts, former_peaks) = Default::default();
                return Ok(Some(vec![Entry {
                    is_without_facts: false,
                    revision: head.revision,
                    digest: head.digest,
                    cursors,
                    behind,
                    changes,
                    alerts,
                    former_peaks,
                }]));
            }
        };
        let from = if self.chain.is_some() { self.revision.next() } else { first };
        let stored = self.fetch(from.0, head).await?;
        let last = stored.last().map(|last| last.head.clone()).ok_or(ReadError::Lost(from))?;
        let is_chained = self.chain.is_none_or(|(_, digest)| stored[0].previous == digest)
            && stored.is_sorted_by(|earlier, later| later.previous == earlier.head.digest)
            && (last.revision < head.revision || last.digest == head.digest);

        let (base, cursors, mut added) = (self.base.clone(), self.cursors.clone(), self.added.clone());
        let newest = stored[stored.len() - 1].clone();
        let checked =
            blocking(move || check(&base, stored, cursors, &mut added).map(|entries| (entries, added)));
        let Some((entries, added)) = checked.await.filter(|_| is_chained) else {
            return Err(match newest.is_of_an_earlier_release() {
                true => ReadError::Outdated(self.base.origin.version),
                false => ReadError::Lost(from),
            });
        };
        (self.revision, self.chain, self.added) = (last.revision, Some((first, last.digest)), added);
        self.cursors.clone_from(&entries[entries.len() - 1].cursors);
        Ok(Some(entries))
    }

    /// Some entries that begin with `from`, or none if that is lost. Revisions [leap](commit::Leap) after a restore, so
    /// they may begin later, and then only their digests show whether they follow on.
    async fn fetch(&mut self, from: u64, head: &Head) -> Result<Vec<Stored>, StoreError> {
        let at_hand = std::mem::take(&mut self.at_hand);
        if at_hand.first().is_some_and(|it| it.head.revision.0 == from)
            && at_hand.last().is_some_and(|it| it.head.digest == head.digest)
            && at_hand.is_sorted_by(|earlier, later| later.previous == earlier.head.digest)
        {
            return Ok(at_hand);
        }
        let is_packed = |packs: &[Span]| packs.iter().any(|span| span.contains(&from));
        if !is_packed(&self.packs) && head.revision.0.saturating_sub(from) > ALWAYS_LOOSE as u64 {
            self.packs = self.shelf.packs().await?;
        }
        if !is_packed(&self.packs) {
            let tail = self.shelf.tail(from, head, &mut self.claim).await?;
            let follows_on = |entry: &Stored| self.chain.is_some_and(|(_, last)| entry.previous == last);
            if tail.first().is_some_and(|entry| entry.head.revision.0 == from || follows_on(entry)) {
                return Ok(tail);
            }
            // They may have been packed meanwhile.
            self.packs = self.shelf.packs().await?;
        }
        let after_a_leap = self.packs.iter().map(|span| *span.start()).find(|&start| start > from);
        let from = after_a_leap.filter(|_| self.chain.is_some() && !is_packed(&self.packs)).unwrap_or(from);
        let covering =
            |from: u64| self.packs.iter().rfind(|span| span.contains(&from) && from <= head.revision.0);
        let spans = std::iter::successors(covering(from), |span| covering(span.end() + 1));
        let reads: Vec<_> = spans.take(PACKS_AT_ONCE).map(|span| self.shelf.pack(span)).collect();
        let mut due = from..=head.revision.0;
        let mut entries: Vec<_> = try_join_all(reads).await?.into_iter().flatten().collect();
        entries.retain(|entry| *due.start() == entry.head.revision.0 && due.next().is_some());
        Ok(entries)
    }
}

/// Takes the version's parts out of entries that follow each other, if all of them are in order and signed.
fn check(
    base: &Base,
    stored: Vec<Stored>,
    mut cursors: Vec<Cursor>,
    added: &mut Vec<Fingerprint>,
) -> Option<Vec<Entry>> {
    let origin = &base.origin;
    // The last entry's digest covers all those before it.
    stored.last().filter(|last| last.is_by(&base.bank_keys))?;
    let mut unchecked = Vec::new();
    for Stored { head, mut parts, facts, .. } in stored {
        parts.retain(|part| part.changes.as_ref().is_some_and(|it| it.version == origin.version.0));
        parts.sort_by_key(|part| part.member != Some(origin.bank.0.into()));
        let (mut signed, mut peaks) = (Vec::new(), Vec::new());
        for part in parts {
            let member = part.member.map(u8::try_from).transpose().ok()?.map(MemberId);
            let changes = SignedChanges::try_from(part.changes?).ok()?;
            if let Some(member) = member {
                *cursors.get_mut(member.index()).filter(|it| **it == changes.changes.since)? =
                    changes.changes.until.clone();
            }
            let known = added.len();
            added.extend(base.additions(&changes.changes.roster_changes));
            for wire::InheritedPeak { member: named, row, peak, bearing } in part.peaks {
                let member =
                    member.or(named.try_into().ok().map(MemberId)).filter(|it| it.index() < cursors.len())?;
                base.customers([added, &[]])(Row(row))?;
                peaks.push(FormerPeak {
                    member,
                    row: Row(row),
                    peak: peak.try_into().ok()?,
                    ends_a_doubt: bearing == 3,
                });
            }
            signed.push((member, changes, known));
        }
        let (revision, behind, cursors) =
            (head.revision, head.summary.below_floors(origin, &cursors), cursors.clone());
        unchecked.push((
            Entry {
                revision,
                digest: head.digest,
                cursors,
                behind,
                changes: Vec::new(),
                alerts: Vec::new(),
                is_without_facts: facts.is_empty(),
                former_peaks: peaks,
            },
            signed,
        ));
    }
    let verify = |(mut entry, signed): (Entry, Vec<_>)| {
        for (member, changes, known) in signed {
            let verified = base.verify(member, changes, &added[..known]).ok()?;
            match member {
                Some(member) => entry.changes.push((member, verified)),
                None => entry.alerts.push(verified),
            }
        }
        Some(entry)
    };
    let parts = unchecked.iter().flat_map(|(_, signed)| signed).filter(|(member, ..)| member.is_some());
    match is_catching_up(unchecked.len(), parts.map(|(_, it, _)| it.changes.rows.len()).sum()) {
        true => unchecked.into_par_iter().map(verify).collect(),
        false => unchecked.into_iter().map(verify).collect(),
    }
}
