//! Which of a log's entries are newer than those that a journal is about to put back.
//!
//! Positions do not say, since a repair, a retry and another journal all put old rows at new positions. So each entry is
//! traced back to the first acceptance of its rows, and those are compared by [`crate::order`].

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    hash::Hash,
};

use anyhow::Result;
use charter::{CustomerKey, Digest};
use cluster::{
    clock,
    store::{Store, StoreError},
};

use crate::{
    compact,
    journal::Lacking,
    losses::Losses,
    order::Birth,
    segment::{Entry, Mark, Origin, Segment, Stamp, Stamps},
    shelf::{self, Walk},
};

#[derive(Default)]
pub(super) struct Rivals {
    /// For each customer of the lacking entries, the position and the rank of all that the log has of them.
    ranks: HashMap<CustomerKey, Vec<(u64, Rank)>>,
    /// By position, [`Entry::first_table`] of those in `ranks` for which that is a lower one.
    first_tables: HashMap<u64, u64>,
    /// For each of those customers, the marks that renew their place: the birth and the first table of each.
    renewals: HashMap<CustomerKey, Vec<(Birth, u64)>>,
    /// The lacking entries whose positions have gone to later ones.
    overtaken: HashSet<(u64, Stamp)>,
    /// For the customers of lacking erasures, when the rows came that sweeps have dropped since.
    swept: HashMap<CustomerKey, Vec<Birth>>,
    /// Every kept table was written after the lacking rows up to here. So it has them, or newer ones that are swept.
    pub in_tables: u64,
    /// The first position that has rows which are newer than all the lacking ones.
    pub first_newer: Option<u64>,
    /// By the digest of its body, where a repair has handed in a lacking submission again.
    repeated: HashMap<Digest, u64>,
    /// The customers of those lacking entries that were retries themselves, and when the oldest was first accepted.
    lost_retries: HashMap<CustomerKey, Birth>,
    /// By ID, the earliest acceptance that the log shows, for the lacking entries and those that a journal has moved.
    logged: HashMap<Digest, Birth>,
    /// An entry with a later date than this had a clock that was ahead.
    now_ms: u64,
    /// The first position in the fork that shows a restore. What follows it is not of the older branch.
    restored_at: Option<u64>,
}

#[derive(Clone)]
enum Rank {
    Newest,
    /// The operator's rows may be newer than any that were lost. But they undo no erasure that a journal has, if that
    /// knows how the loss ended.
    BelowErasures,
    At(Birth),
    /// It stands where the log has forked, and no journal has put it there. So it came after the restore, unless
    /// another restore has brought the older branch back.
    Forked(Birth),
    /// The log has taken this submission anew since it was lost.
    Retry(Birth),
}

impl Rivals {
    /// It also gives each lacking entry that was a retry the origin of the first submission with its ID.
    pub async fn find(
        store: &Store,
        lacking: &mut Lacking,
        stamps: &Stamps,
        losses: &Losses,
    ) -> Result<Self> {
        let mut positions = lacking.entries.keys().map(|&(position, _)| position);
        let (Some(first), Some(last)) = (positions.clone().min(), positions.clone().max()) else {
            return Ok(Self::default());
        };
        let fork = positions.find(|&it| stamps.at(it).is_some_and(|stamp| stamp != Stamp::LOST));
        let (mut by_id, mut by_body, mut rivals) = (HashMap::new(), HashMap::new(), HashMap::new());
        for (entry, _) in lacking.entries.values() {
            rivals.extend(entry.customers().map(|key| (key, Vec::new())));
            if let Some((id, body)) = entry.submission {
                lower(&mut by_id, id, entry.birth());
                by_body.insert(body, entry.birth());
            }
        }
        // An entry that was moved before has lost the customers who had something newer, but a retry of it has them all.
        if lacking.entries.values().any(|(entry, _)| matches!(entry.origin, Some(Origin::Journal { .. }))) {
            rivals.extend(customers_of(store, &by_id).await?.into_iter().map(|key| (key, Vec::new())));
        }
        let (mut walk, mut forked, mut recovered) = (Walk::after(store, 0), Vec::new(), Vec::new());
        let (dropped, mut rowless) = (compact::dropped_through(store).await?, 0);
        let (mut logged, mut names) = (HashMap::new(), HashMap::new());
        let latest = lacking.entries.values().map(|(entry, _)| entry.birth()).max_by_key(|it| it.position);
        let (mut newer, mut repeated, mut restores) = (Vec::new(), HashMap::new(), Vec::new());
        let (mut first_tables, mut renewals) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        let mut overtaken = HashSet::new();
        let copies: HashSet<_> = lacking.entries.values().map(|(entry, _)| entry.id_of_copy()).collect();
        while let Some((_, index)) = walk.next().await? {
            // Only the last entry of a submission names it.
            let mut named = None;
            for entry in index.entries.iter().rev() {
                named = entry.submission.or(named);
                if let Some(Mark::Recovered(span)) = entry.mark {
                    span.add_to(&mut recovered);
                }
                if entry.is_put_back {
                    entry.place().add_to(&mut recovered);
                }
                if entry.undates().is_some() && fork.is_some_and(|fork| fork <= entry.position) {
                    restores.push(entry.position);
                }
                let held = entry.loss().unwrap_or(entry.place());
                if let Some(held) = held
                    .within(first, dropped)
                    .filter(|_| entry.erases || entry.mark.is_some() || entry.is_blank())
                {
                    rowless += held.last + 1 - held.first;
                }
                if let Some((id, _)) = entry.submission
                    && (by_id.contains_key(&id) || matches!(entry.origin, Some(Origin::Journal { .. })))
                {
                    lower(&mut logged, id, entry.birth());
                }
                match (entry.origin, entry.submission) {
                    _ if entry.position <= last || !entry.has_rows() => {}
                    (Some(Origin::Repair(_)), Some((_, body))) if by_body.contains_key(&body) => {
                        repeated.insert(body, entry.position);
                    }
                    (None, Some((id, _)))
                        if !by_id.contains_key(&id)
                            && latest.as_ref().is_some_and(|it| entry.birth().is_after(it)) =>
                    {
                        newer.push(entry.position);
                    }
                    _ => {}
                }
                let here = (entry.position, Stamp::LOST)..(entry.position + 1, Stamp::LOST);
                for (&place, (displaced, _)) in lacking.entries.range(here) {
                    // The birth of an entry that makes up for a loss does not say when it got this position.
                    let is_dated_later = entry.origin.is_some() && entry.accepted_ms > displaced.accepted_ms;
                    if is_dated_later || entry.birth().is_after(&displaced.birth()) {
                        overtaken.insert(place);
                    }
                }
                for key in entry.renewed().filter(|key| rivals.contains_key(key)) {
                    renewals.entry(key).or_default().push((entry.birth(), entry.first_table()));
                }
                // An entry's own copy does not keep it from its place.
                if entry.submission.is_some_and(|(id, _)| copies.contains(&id)) {
                    continue;
                }
                let rank = match entry.origin {
                    Some(Origin::Repair(end)) if entry.position >= first => {
                        match named.and_then(|(_, body)| by_body.get(&body)) {
                            _ if entry.erases => Rank::Newest,
                            Some(original) => Rank::At(Birth::clone(original)),
                            None if end <= last => Rank::BelowErasures,
                            None => Rank::Newest,
                        }
                    }
                    None if fork.is_some_and(|fork| fork <= entry.position) => {
                        forked.push(entry.position);
                        Rank::At(entry.birth())
                    }
                    _ => Rank::At(entry.birth()),
                };
                for key in entry.customers() {
                    let Some(all) = rivals.get_mut(&key) else { continue };
                    all.push((entry.position, rank.clone()));
                    if entry.first_table() < entry.position {
                        first_tables.insert(entry.position, entry.first_table());
                    }
                    if let Some((id, _)) = named {
                        names.entry(entry.position).or_insert_with(|| (id, entry.birth()));
                    }
                }
            }
        }
        forked.retain(|&position| !recovered.iter().any(|span| span.contains(position)));
        forked.sort_unstable();
        let mut originals = logged.clone();
        by_id.iter().for_each(|(&id, birth)| lower(&mut originals, id, birth.clone()));
        let retried = |position: &u64| {
            let (id, birth) = names.get(position)?;
            match originals.get(id)? {
                original if birth.is_after(original) => Some(original.clone()),
                _ => by_id.contains_key(id).then(|| birth.clone()),
            }
        };
        for (position, rank) in rivals.values_mut().flatten() {
            if let Some(original) = retried(position) {
                *rank = Rank::Retry(original);
            } else if let (Rank::At(birth), Ok(_)) = (&*rank, forked.binary_search(position)) {
                *rank = Rank::Forked(birth.clone());
            }
        }
        // A table gets past positions that hold no rows without being written again.
        let in_tables = if first + rowless <= dropped { dropped } else { 0 };
        let (first_newer, lost_retries) = (newer.into_iter().min(), date_retries(lacking, &originals));
        let (now_ms, restored_at) = (clock::unix_ms(), restores.into_iter().min());
        // A sweep fills the archive before it changes the log, so this comes after the walk.
        let swept = swept_rows(store, lacking, losses).await?;
        Ok(Self {
            ranks: rivals,
            first_tables,
            renewals,
            overtaken,
            swept,
            in_tables,
            first_newer,
            repeated,
            lost_retries,
            logged,
            now_ms,
            restored_at,
        })
    }

    /// Where a repair has handed in the submission that this entry ends.
    pub fn repeat_of(&self, entry: &Entry) -> Option<u64> {
        self.repeated.get(&entry.submission?.1).copied()
    }

    /// Whether the log has this entry's ID only from a retry, and so does not show how old the submission is.
    pub fn have_only_a_retry_of(&self, entry: &Entry) -> bool {
        entry
            .submission
            .and_then(|(id, _)| self.logged.get(&id))
            .is_some_and(|it| it.is_after(&entry.birth()))
    }

    /// Whether a retry has been taken for a new submission, so that positions no longer give the order.
    pub fn have_retries(&self) -> bool {
        !self.lost_retries.is_empty() || !self.undone_by_retries().is_empty()
    }

    /// Whether the log has something newer than this entry of this customer.
    pub fn outrank(&self, entry: &Entry, customer: &CustomerKey) -> bool {
        self.newer(entry, customer).next().is_some()
    }

    /// The lowest position of a table that may have something newer than this entry of this customer.
    pub fn first_table_after(&self, entry: &Entry, customer: &CustomerKey) -> Option<u64> {
        let marks = self.renewals.get(customer).into_iter().flatten();
        let marks = marks.filter(|(birth, _)| birth.is_after(&entry.birth())).map(|it| it.1);
        let tables = self.newer(entry, customer).map(|it| self.first_tables.get(&it).copied().unwrap_or(it));
        tables.chain(marks).min()
    }

    /// Whether this entry's position has gone to a later one, so that a table which is stated to reach it is later too.
    pub fn have_overtaken(&self, entry: &Entry) -> bool {
        self.overtaken.contains(&(entry.position, entry.stamp()))
    }

    /// The positions of what the log has of this customer, or has had, and is newer than this entry.
    fn newer(&self, entry: &Entry, customer: &CustomerKey) -> impl Iterator<Item = u64> {
        let birth = entry.birth();
        let swept = self.swept.get(customer).into_iter().flatten();
        let swept = swept.filter(|row| entry.erases && row.is_after(&birth)).map(|row| row.position);
        let swept = swept.min();
        let logged = self.of(customer).filter(move |(position, rank)| match (rank, entry.origin) {
            (_, Some(Origin::Repair(end))) => *position > end,
            (Rank::BelowErasures, _) => !entry.erases,
            (Rank::Forked(rival), _) => {
                // A date alone may be wrong. It is enough for an erasure, since that errs towards a refusal.
                let is_dated_later =
                    rival.accepted_ms < birth.accepted_ms && birth.accepted_ms <= self.now_ms;
                let is_borne_out = birth.knows_of(rival) || entry.erases && !rival.knows_of(&birth);
                let may_be_older = self.restored_at.is_none_or(|restore| *position < restore);
                !(birth.has_seen(rival) || may_be_older && is_dated_later && is_borne_out)
            }
            _ => rank.is_after(&birth),
        });
        logged.map(|it| it.0).chain(swept)
    }

    /// Whether the entry, in its own position, would come after all that is older and before all that is newer.
    pub fn leave_room_for(&self, entry: &Entry) -> bool {
        entry.customers().all(|key| {
            self.outrank(entry, &key) == self.of(&key).any(|&(position, _)| position > entry.position)
        })
    }

    /// By position, the customers whose newest entry stands there, before a retry of an older one.
    /// A retry that the store has lost counts too, since a version may have taken it.
    pub fn undone_by_retries(&self) -> BTreeMap<u64, HashSet<CustomerKey>> {
        let mut undone = BTreeMap::<_, HashSet<_>>::new();
        for (&key, all) in &self.ranks {
            let is_retry = |(_, rank): &&(u64, Rank)| matches!(rank, Rank::Retry(_));
            let last = all.iter().max_by_key(|it| it.0).filter(is_retry).and_then(|it| it.1.birth());
            // The other entries stand in their order, but retries may come in any.
            let other = all.iter().filter(|it| !is_retry(it)).max_by_key(|it| it.0);
            let newest = all.iter().filter(is_retry).chain(other).reduce(|newest, next| {
                if next.1.birth().is_some_and(|it| newest.1.is_after(it)) { newest } else { next }
            });
            if let Some((position, rank)) = newest
                && last.into_iter().chain(self.lost_retries.get(&key)).any(|retried| rank.is_after(retried))
            {
                undone.entry(*position).or_default().insert(key);
            }
        }
        undone
    }

    fn of(&self, customer: &CustomerKey) -> impl Iterator<Item = &(u64, Rank)> {
        self.ranks.get(customer).into_iter().flatten()
    }
}

impl Rank {
    fn birth(&self) -> Option<&Birth> {
        let (Self::At(birth) | Self::Retry(birth)) = self else { return None };
        Some(birth)
    }

    fn is_after(&self, other: &Birth) -> bool {
        self.birth().is_none_or(|birth| birth.is_after(other))
    }
}

/// By position, the customers whose newest entry was put back there, and is followed by an older one that was moved.
pub(super) async fn passed_over(store: &Store) -> Result<BTreeMap<u64, HashSet<CustomerKey>>> {
    #[derive(Default)]
    struct Seen {
        /// Where each customer's newest entry is, if it was put back, and whether an older one follows it.
        newest: HashMap<CustomerKey, (u64, Birth, bool)>,
        /// The IDs of the entries that were put back or moved, by position, and how often each has come.
        ids: BTreeMap<u64, Digest>,
        counts: HashMap<Digest, usize>,
    }
    let note = |seen: &mut Seen, entry: &Entry| {
        // The order must be strict, or a copy of the newest entry could itself call for another.
        let is_before = |other: &Birth| other.is_after(&entry.birth()) && !entry.birth().is_after(other);
        let is_moved = matches!(entry.origin, Some(Origin::Journal { .. }));
        if let Some((id, _)) = entry.submission.filter(|_| is_moved || entry.is_put_back) {
            seen.ids.insert(entry.position, id);
            *seen.counts.entry(id).or_default() += 1;
        }
        for key in entry.customers() {
            match seen.newest.get_mut(&key) {
                Some((_, birth, is_passed)) if is_moved && is_before(birth) => *is_passed = true,
                _ if entry.is_put_back && entry.origin.is_none() => {
                    seen.newest.insert(key, (entry.position, entry.birth(), false));
                }
                _ => _ = seen.newest.remove(&key),
            }
        }
    };
    let (Seen { newest, ids, counts }, _) = shelf::gather(store, note).await?;
    let mut passed = BTreeMap::<_, HashSet<_>>::new();
    for (key, (position, _, is_passed)) in newest {
        // A retry is older than it looks. Only the last entry of a submission names it.
        if is_passed && ids.range(position..).next().is_none_or(|(_, id)| counts[id] == 1) {
            passed.entry(position).or_default().insert(key);
        }
    }
    Ok(passed)
}

/// The customers in the log's submissions that have these IDs.
async fn customers_of(store: &Store, ids: &HashMap<Digest, Birth>) -> Result<HashSet<CustomerKey>> {
    let (mut walk, mut customers) = (Walk::after(store, 0), HashSet::new());
    while let Some((_, index)) = walk.next().await? {
        let mut named = None;
        for entry in index.entries.iter().rev() {
            named = entry.submission.or(named);
            if named.is_some_and(|(id, _)| ids.contains_key(&id)) {
                customers.extend(entry.customers());
            }
        }
    }
    Ok(customers)
}

/// While the log lacks an erasure, the customer's return looks like any other row, and a sweep moves it to the archive.
async fn swept_rows(
    store: &Store,
    lacking: &Lacking,
    losses: &Losses,
) -> Result<HashMap<CustomerKey, Vec<Birth>>> {
    let (mut erased, mut ids) = (HashSet::new(), HashSet::new());
    for (entry, _) in lacking.entries.values() {
        ids.extend(entry.submission.map(|(id, _)| id));
        // The bank makes no version while a loss is open, so no table can have taken a later row's place.
        if entry.erases && losses.open_within(entry.position, entry.position).is_empty() {
            erased.extend(entry.keys());
        }
    }
    let mut swept = HashMap::<_, Vec<_>>::new();
    let Some(&(first, _)) = lacking.entries.keys().next().filter(|_| !erased.is_empty()) else {
        return Ok(swept);
    };
    for (name, ..) in compact::archived(store).await?.into_iter().filter(|(_, _, pack)| pack.last >= first) {
        let segment = match shelf::load::<Segment>(store, &name).await {
            Err(error) if !error.is::<StoreError>() => {
                tracing::warn!("{error:#}");
                None
            }
            loaded => loaded?,
        };
        for entry in segment.iter().flat_map(Segment::entries) {
            // A repair's rows and a retry's are older than they look.
            let is_new = !matches!(entry.origin, Some(Origin::Repair(_)))
                && entry.submission.is_none_or(|(id, _)| !ids.contains(&id));
            if is_new && entry.has_rows() && entry.position >= first {
                let keys = entry.keys().filter(|key| erased.contains(key));
                keys.for_each(|key| swept.entry(key).or_default().push(entry.birth()));
            }
        }
    }
    Ok(swept)
}

fn lower<K: Eq + Hash>(earliest: &mut HashMap<K, Birth>, key: K, birth: Birth) {
    if earliest.get(&key).is_none_or(|it| it.is_after(&birth)) {
        earliest.insert(key, birth);
    }
}

/// Dates each lacking entry by the first submission with its ID. Returns the customers of those that came later.
fn date_retries(lacking: &mut Lacking, originals: &HashMap<Digest, Birth>) -> HashMap<CustomerKey, Birth> {
    let (mut ids, mut customers) = (HashMap::new(), HashMap::new());
    for (entry, _) in lacking.entries.values_mut().rev() {
        // Only the last entry of a submission names it, and all of them have one time.
        let following = ids.get(&(entry.position + 1, entry.accepted_ms)).copied();
        let Some(id) = entry.submission.map(|(id, _)| id).or(following) else { continue };
        ids.insert((entry.position, entry.accepted_ms), id);
        let original @ &Birth { position, accepted_ms, .. } = &originals[&id];
        if entry.birth().is_after(original) && !matches!(entry.origin, Some(Origin::Repair(_))) {
            (entry.origin, entry.past) =
                (Some(Origin::Journal { position, accepted_ms }), original.past.clone());
            entry.customers().for_each(|key| lower(&mut customers, key, original.clone()));
        }
    }
    customers
}
