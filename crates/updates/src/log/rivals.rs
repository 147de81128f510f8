//! Which of a log's entries are newer than those that a journal is about to put back.
//!
//! Positions do not always say. A repair, a retry and another journal all put old rows at new positions, and a log that
//! has forked gave one position to two entries. Times do not always say either, since a restore makes the log forget
//! how far a clock was ahead. So clocks decide only if a fork shows, or a journal has moved the log's entry.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    hash::Hash,
};

use anyhow::Result;
use charter::{CustomerKey, Digest};
use cluster::store::Store;

use crate::{
    compact,
    journal::Lacking,
    segment::{Entry, Loss, Mark, Origin, Stamp, Stamps},
    shelf::Walk,
};

#[derive(Default)]
pub(super) struct Rivals {
    /// For each customer of the lacking entries, the position and the rank of all that the log has of them.
    ranks: HashMap<CustomerKey, Vec<(u64, Rank)>>,
    /// Every kept table was written after the lacking rows up to here. So it has them, or newer ones that are swept.
    pub in_tables: u64,
    /// The customers of those lacking entries that were retries themselves, and when the oldest was first accepted.
    lost_retries: HashMap<CustomerKey, (u64, u64)>,
    /// By ID, the earliest acceptance that the log shows, for the lacking entries and those that a journal has moved.
    logged: HashMap<Digest, (u64, u64)>,
}

#[derive(Clone, Copy)]
enum Rank {
    Newest,
    /// The operator's rows may be newer than any that were lost. But they undo no erasure that a journal has, if that
    /// knows how the loss ended.
    BelowErasures,
    /// It stands where it was first accepted, and nothing shows a fork between it and the lacking entries.
    InOrder((u64, u64)),
    /// When and where it was first accepted.
    At((u64, u64)),
    /// The same, for a submission that the log has taken anew since it was lost.
    Retry((u64, u64)),
}

impl Rivals {
    /// It also gives each lacking entry that was a retry the origin of the first submission with its ID.
    pub async fn find(store: &Store, lacking: &mut Lacking, stamps: &Stamps) -> Result<Self> {
        let mut positions = lacking.entries.keys().map(|&(position, _)| position);
        let (Some(first), Some(last)) = (positions.clone().min(), positions.clone().max()) else {
            return Ok(Self::default());
        };
        let fork = positions.find(|&it| stamps.at(it).is_some_and(|stamp| stamp != Stamp::LOST));
        let is_unforked = fork.is_none() && lacking.entries.keys().is_sorted_by(|a, b| a.0 < b.0);
        let (mut by_id, mut by_body, mut rivals) = (HashMap::new(), HashMap::new(), HashMap::new());
        for (entry, _) in lacking.entries.values() {
            rivals.extend(entry.keys().map(|key| (key, Vec::new())));
            if let Some((id, body)) = entry.submission {
                lower(&mut by_id, id, entry.first_accepted());
                by_body.insert(body, entry.first_accepted());
            }
        }
        let (mut walk, mut forked, mut recovered) = (Walk::after(store, 0), Vec::new(), Vec::new());
        let (dropped, mut rowless) = (compact::dropped_through(store).await?, 0);
        let (mut logged, mut names) = (HashMap::new(), HashMap::new());
        while let Some((_, index)) = walk.next().await? {
            // Only the last entry of a submission names it.
            let mut named = None;
            for entry in index.entries.iter().rev() {
                named = entry.submission.or(named);
                if let Some(Mark::Recovered(span)) = entry.mark {
                    span.add_to(&mut recovered);
                }
                let held = entry.loss().unwrap_or(Loss { first: entry.position, last: entry.position });
                if let Some(held) = held
                    .within(first, dropped)
                    .filter(|_| entry.erases || entry.mark.is_some() || entry.is_blank())
                {
                    rowless += held.last + 1 - held.first;
                }
                if let Some((id, _)) = entry.submission
                    && (by_id.contains_key(&id) || matches!(entry.origin, Some(Origin::Journal { .. })))
                {
                    lower(&mut logged, id, entry.first_accepted());
                }
                let rank = match entry.origin {
                    Some(Origin::Repair(end)) if entry.position >= first => {
                        match named.and_then(|(_, body)| by_body.get(&body)) {
                            _ if entry.erases => Rank::Newest,
                            Some(&original) => Rank::At(original),
                            None if end <= last => Rank::BelowErasures,
                            None => Rank::Newest,
                        }
                    }
                    None if fork.is_some_and(|fork| fork <= entry.position) => {
                        forked.push(entry.position);
                        Rank::At(entry.first_accepted())
                    }
                    None if is_unforked => Rank::InOrder(entry.first_accepted()),
                    _ => Rank::At(entry.first_accepted()),
                };
                for key in entry.keys() {
                    let Some(all) = rivals.get_mut(&key) else { continue };
                    all.push((entry.position, rank));
                    names.extend(named.map(|(id, _)| (entry.position, (id, entry.first_accepted()))));
                }
            }
        }
        // What a fork has taken, and never lost, came after the restore, whatever the clocks say.
        forked.retain(|&position| !recovered.iter().any(|span| span.contains(position)));
        forked.sort_unstable();
        let mut originals = logged.clone();
        by_id.iter().for_each(|(&id, &accepted)| lower(&mut originals, id, accepted));
        let retried = |position: &u64| {
            let &(id, accepted) = names.get(position)?;
            originals
                .get(&id)
                .filter(|&&it| it < accepted || by_id.contains_key(&id))
                .map(|it| accepted.min(*it))
        };
        for (position, rank) in rivals.values_mut().flatten() {
            if let Some(original) = retried(position) {
                *rank = Rank::Retry(original);
            } else if forked.binary_search(position).is_ok() {
                *rank = Rank::Newest;
            }
        }
        // A table gets past positions that hold no rows without being written again.
        let in_tables = if first + rowless <= dropped { dropped } else { 0 };
        Ok(Self { ranks: rivals, in_tables, lost_retries: date_retries(lacking, &originals), logged })
    }

    /// Whether the log has this entry's ID only from a retry, and so does not show how old the submission is.
    pub fn have_only_a_retry_of(&self, entry: &Entry) -> bool {
        entry
            .submission
            .and_then(|(id, _)| self.logged.get(&id))
            .is_some_and(|&it| entry.first_accepted() < it)
    }

    /// Whether a retry has been taken for a new submission, so that positions no longer give the order.
    pub fn have_retries(&self) -> bool {
        !self.lost_retries.is_empty() || !self.undone_by_retries().is_empty()
    }

    /// Whether the log has something newer than this entry of this customer.
    pub fn outrank(&self, entry: &Entry, customer: &CustomerKey) -> bool {
        self.of(customer).any(|rival| outranks(rival, entry))
    }

    /// Whether the entry, in its own position, would come after all that is older and before all that is newer.
    pub fn leave_room_for(&self, entry: &Entry) -> bool {
        entry.keys().all(|key| {
            let last = self.of(&key).max_by_key(|&(position, _)| position);
            self.outrank(entry, &key) == last.is_some_and(|(position, _)| position > entry.position)
        })
    }

    /// By position, the customers whose newest entry stands there, before a retry of an older one.
    /// A retry that the store has lost counts too, since a version may have taken it.
    pub fn undone_by_retries(&self) -> BTreeMap<u64, HashSet<CustomerKey>> {
        let mut undone = BTreeMap::<_, HashSet<_>>::new();
        for (&key, all) in &self.ranks {
            let is_retry = |(_, rank): &&(u64, Rank)| matches!(rank, Rank::Retry(_));
            let last = all.iter().max_by_key(|it| it.0).filter(is_retry).map(|it| it.1.accepted());
            let Some(retried) = last.into_iter().chain(self.lost_retries.get(&key).copied()).min() else {
                continue;
            };
            // The other entries stand in their order, but retries may come in any.
            let other = all.iter().filter(|it| !is_retry(it)).max_by_key(|it| it.0);
            let newest = all.iter().filter(is_retry).chain(other).max_by_key(|it| it.1.accepted());
            let follows =
                |(_, rank): &&(u64, Rank)| matches!(rank, Rank::InOrder((_, at)) if *at > retried.1);
            if let Some(&(position, _)) =
                newest.filter(|it| it.1.accepted() > retried).or(other.filter(follows))
            {
                undone.entry(position).or_default().insert(key);
            }
        }
        undone
    }

    fn of(&self, customer: &CustomerKey) -> impl Iterator<Item = (u64, Rank)> {
        self.ranks.get(customer).into_iter().flatten().copied()
    }
}

impl Rank {
    fn accepted(self) -> (u64, u64) {
        match self {
            Self::InOrder(accepted) | Self::At(accepted) | Self::Retry(accepted) => accepted,
            Self::Newest | Self::BelowErasures => (u64::MAX, u64::MAX),
        }
    }
}

fn lower<K: Eq + Hash>(earliest: &mut HashMap<K, (u64, u64)>, key: K, accepted: (u64, u64)) {
    earliest.entry(key).and_modify(|it| *it = accepted.min(*it)).or_insert(accepted);
}

/// Dates each lacking entry by the first submission with its ID. Returns the customers of those that came later.
fn date_retries(
    lacking: &mut Lacking,
    originals: &HashMap<Digest, (u64, u64)>,
) -> HashMap<CustomerKey, (u64, u64)> {
    let (mut ids, mut customers) = (HashMap::new(), HashMap::new());
    for (entry, _) in lacking.entries.values_mut().rev() {
        // Only the last entry of a submission names it, and all of them have one time.
        let following = ids.get(&(entry.position + 1, entry.accepted_ms)).copied();
        let Some(id) = entry.submission.map(|(id, _)| id).or(following) else { continue };
        ids.insert((entry.position, entry.accepted_ms), id);
        let original @ (accepted_ms, position) = originals[&id];
        if original < entry.first_accepted() && !matches!(entry.origin, Some(Origin::Repair(_))) {
            entry.origin = Some(Origin::Journal { position, accepted_ms });
            entry.keys().for_each(|key| lower(&mut customers, key, original));
        }
    }
    customers
}

fn outranks((position, rank): (u64, Rank), entry: &Entry) -> bool {
    match (rank, entry.origin) {
        (_, Some(Origin::Repair(end))) => position > end,
        (Rank::Newest, _) => true,
        (Rank::InOrder(accepted), _) => position > entry.position || accepted > entry.first_accepted(),
        (Rank::BelowErasures, _) => !entry.erases,
        (Rank::At(accepted) | Rank::Retry(accepted), _) => accepted > entry.first_accepted(),
    }
}

#[cfg(test)]
impl super::Log {
    /// As if this embedder's clock were an hour ahead at its next append.
    pub(crate) async fn leap_ahead(&self) {
        self.submissions.lock().await.accepted_ms = cluster::clock::unix_ms() + 3_600_000;
    }
}
