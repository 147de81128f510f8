//! What a writer stores of a batch before it puts that, so that [its successor](commit::writer) knows what may still land.

use std::collections::BTreeMap;

use charter::{Digest, LogCursor, StreamId, Version};
use commit::{claim::Claim, writer};
use serde::{Deserialize, Serialize};

use crate::{
    Index,
    batch::{Content, Head},
    pack::decode,
    shelf,
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Intent {
    pub claim: Claim,
    /// The lowest new position that the batch gives out. See [`writer::is_void`].
    pub first: u64,
    pub ids: BTreeMap<Digest, Attempt>,
    /// See [`Submission::taking_room`](crate::Submission::taking_room).
    pub room: BTreeMap<Digest, (Version, usize)>,
}

/// What an attempt means to store under an ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub position: u64,
    pub body: Digest,
    /// Whether a retry must take this position. A repair's retry brings its own. An erasure's takes the same name, so
    /// that both end the same life, but a new position, so that it also ends the rows sent meanwhile.
    pub binds: bool,
    /// An erasure's [lost batches](charter::ErasureOrigin::lost). They go into its name, so a retry must take them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost: Option<LogCursor>,
}

/// By ID, the earlier attempts that a retry must follow.
pub(crate) type Attempts = BTreeMap<Digest, Vec<Attempt>>;

impl Intent {
    pub fn ids_of(head: &Head) -> BTreeMap<Digest, Attempt> {
        let attempt = |content: &Content| {
            let (receipt, binds) =
                (content.receipt()?, matches!(content, Content::Rows(list) if !list.is_repaired));
            let lost = match content {
                Content::Erasure { erasure, .. } => erasure.origin.as_ref().map(|it| it.lost.clone()),
                _ => None,
            };
            Some((receipt.id?, Attempt { position: receipt.position, body: receipt.body, binds, lost }))
        };
        head.contents().filter_map(attempt).collect()
    }

    /// Reads an intent that release 6.0.0 has left. That read the log before each commit, so none of its intents is
    /// void.
    pub fn of_release_6(bytes: &[u8]) -> Self {
        Self { first: u64::MAX, ids: decode(bytes).unwrap_or_default(), ..Self::default() }
    }
}

/// What a takeover has found of earlier writers' commits.
#[derive(Default)]
pub(crate) struct Unfinished {
    /// By their names, the intents whose batches may still land and change an answer.
    open: BTreeMap<String, Intent>,
    /// The highest intended position in each stream. A restore may remove an intent, and its batch may still land.
    reached: BTreeMap<StreamId, u64>,
}

impl Unfinished {
    /// Starts again from the intents that a takeover has listed. Returns the names of the [void](writer::is_void) ones.
    pub fn replace(&mut self, listed: BTreeMap<String, Intent>, index: &Index) -> Vec<String> {
        listed.keys().filter_map(|name| shelf::intended_by(name)).for_each(|it| self.reach(it));
        self.open = listed;
        let is_void = |name: &String, intent: &mut Intent| {
            shelf::intended_by(name).is_some_and(|(stream, position)| {
                let batches = index.heads_from_position(intent.first).filter_map(|head| {
                    Some((head.position, head.overlapped.as_ref()?.get(&stream) == Some(&position)))
                });
                writer::is_void(intent.first, batches)
            })
        };
        self.open.extract_if(.., is_void).map(|(name, _)| name).collect()
    }

    pub fn reach(&mut self, (stream, position): (StreamId, u64)) {
        let known = self.reached.entry(stream).or_default();
        *known = position.max(*known);
    }

    /// Lets go of the intents that protect nothing any more, and returns their names. An intent expires with the IDs of its time.
    pub fn spent(&mut self, index: &Index) -> Vec<String> {
        let is_spent = |name: &String, intent: &mut Intent| {
            let is_known = |(&id, attempt): (&Digest, &Attempt)| {
                attempt.position <= index.forgotten() || index.submission(id).is_some()
            };
            let has_ended =
                |(stream, position)| position <= index.forgotten() || index.holds(stream, position);
            // A batch of notes has no IDs, and an emptied or damaged intent has no claim either.
            let is_of_notes = intent.ids.is_empty() && intent.claim != Claim::default();
            !is_of_notes && intent.ids.iter().all(is_known) || shelf::intended_by(name).is_some_and(has_ended)
        };
        self.open.extract_if(.., is_spent).map(|(name, _)| name).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn attempts(&self, ids: impl Iterator<Item = Digest>, forgotten: u64) -> Attempts {
        let of = |id| {
            let said = self.open.values().filter_map(|it| Some((it.claim, it.ids.get(&id)?.clone())));
            let said = Vec::from_iter(said.filter(|(_, attempt)| attempt.position > forgotten));
            (!said.is_empty()).then(|| (id, writer::binding(said)))
        };
        ids.filter_map(of).collect()
    }

    /// The room on this version's roster that open intents may still take, under any ID but `own`. Each ID counts once.
    pub fn room_besides(&self, own: Digest, version: Version, index: &Index) -> usize {
        let all = BTreeMap::<_, _>::from_iter(self.open.values().flat_map(|it| &it.room));
        let others = all.into_iter().filter(|&(&id, _)| id != own && index.submission(id).is_none());
        others.filter(|(_, (of, _))| *of >= version).map(|(_, (_, room))| room).sum()
    }

    /// The [`Head::overlapped`] of a new batch: the highest intended position in each stream whose end it has not seen.
    pub fn overlapped_by(&mut self, head: &Head, forgotten: u64) -> BTreeMap<StreamId, u64> {
        self.reached.retain(|&stream, &mut position| {
            position > forgotten.max(head.seen.omitted())
                && head.seen.mark(stream).is_none_or(|it| it.position < position)
        });
        let mut overlapped = self.reached.clone();
        for (stream, position) in self.open.keys().filter_map(|name| shelf::intended_by(name)) {
            let known = overlapped.entry(stream).or_default();
            *known = position.max(*known);
        }
        overlapped
    }
}
