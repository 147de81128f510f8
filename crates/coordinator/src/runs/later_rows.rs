//! The updates that a candidate's tables do not contain, which gateways will serve in place of its seals.
//!
//! Members embed updates only for a version that they have signed, so these are taken from the served version's entries.
//! Their alerts are not, since each version judges them anew. Those come from a [`Preview`].

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bundle::{
    changes::is_withheld,
    charters::bank_keys_since,
    entries::{Base, Entry, Reader},
};
use charter::{Charter, Contents, CustomerKey, MemberId, MemberSet, RosterChange, Row};
use cluster::{blocking, shards::Source};
use control::ledger::keys;
use data::Roster;
use model::{
    Heads, Layout,
    alerts::{Alerts, Expected, Preview},
};

use super::attempt::Attempt;

/// What a candidate has for a sample of its roster.
pub struct SampledRows {
    /// In rising order.
    pub rows: Vec<Row>,
    /// By member.
    pub embeddings: Vec<Vec<u8>>,
    pub alerts: Vec<Alerts>,
    /// Who holds a record of each.
    pub holders: Vec<MemberSet>,
    /// Each member's embedding of a customer of whom it has no record.
    pub blanks: Vec<Vec<u8>>,
}

/// A customer's place in the sample.
type Sampled = u32;

/// For each of the candidate's members, the sample's rows that it will send.
#[derive(Default)]
pub struct LaterRows(Vec<BTreeMap<Sampled, Expected>>);

/// How one of the served version's members stands in the candidate.
#[derive(Clone, Copy)]
struct Seat {
    place: MemberId,
    /// The last position that its table contains.
    contained: u64,
    embeds_alike: bool,
}

/// Follows the sample through the served version's entries.
struct Follower {
    /// By the served version's places.
    seats: Vec<Option<Seat>>,
    customers: HashMap<CustomerKey, Sampled>,
    /// By the served version's rows.
    rows: HashMap<Row, Sampled>,
    sealed_rows: u32,
    /// The row of the next customer whom the bank adds.
    next_row: u32,
    /// The added rows of which each member has sent a record.
    once_held: BTreeSet<(Row, MemberId)>,
    later: LaterRows,
}

impl Attempt<'_> {
    /// `None` if the served version or its entries cannot be read, which must not hold up its successor.
    pub async fn later_rows(&self, contents: &Contents, customers: Vec<CustomerKey>) -> Option<LaterRows> {
        let found = self.read_later_rows(contents, customers).await;
        found.inspect_err(|error| tracing::warn!("the report leaves out the latest updates: {error:#}")).ok()
    }

    async fn read_later_rows(
        &self,
        contents: &Contents,
        customers: Vec<CustomerKey>,
    ) -> anyhow::Result<LaterRows> {
        let hub = &self.leader.hub;
        let Some(served) = self.leader.record().serving.active.clone() else {
            return Ok(LaterRows::default());
        };
        let (head, _) = keys::overlay(&hub.ledger).await?;
        let cursors = head.summary.cursors.get(&served.version).into_iter().flatten();
        let has_later = served.manifest.contents.members.iter().zip(cursors).any(|(name, cursor)| {
            contents.place(name).is_some_and(|it| cursor.log.position() > contents.positions[it.index()])
        });
        if !has_later || !head.summary.firsts.contains_key(&served.version) {
            return Ok(LaterRows::default());
        }
        // A whole bundle would bring the served embeddings too, which are gigabytes at full size.
        let (cache, was) = (&hub.overlay.facts.sources.cache, &served.manifest.contents);
        let folder = bundle::folder(was.run);
        let charter = Charter::from_toml(&String::from_utf8_lossy(&cache.part(&folder, was.charter).await?))?;
        let roster = cache.cut(&folder, was.roster).await?.file;
        let roster = blocking(|| Roster::from_bytes(roster)).await?;
        let seat = |member| Seat::of((&charter, was, member), (self.charter(), contents));
        let seats = charter.everyone().iter().map(seat).collect();
        let bank_keys = bank_keys_since(hub.store(), &charter, self.charter()).await?;
        let base = Base::new(&served, charter, bank_keys, roster.clone());
        let later = LaterRows(contents.members.iter().map(|_| BTreeMap::new()).collect());
        let mut follower = blocking(move || {
            let rows = roster.rows_of_keys(&customers).into_iter().zip(0..);
            Follower {
                seats,
                rows: rows.filter_map(|(row, at)| Some((row?, at))).collect(),
                customers: customers.into_iter().zip(0..).collect(),
                sealed_rows: roster.len() as u32,
                next_row: roster.len() as u32,
                once_held: BTreeSet::new(),
                later,
            }
        })
        .await;
        let mut reader = Reader::new(hub.store(), base.into());
        while let Some(entries) = reader.next(&head).await? {
            follower = blocking(move || {
                entries.iter().for_each(|entry| follower.follow(entry));
                follower
            })
            .await;
        }
        Ok(follower.later)
    }
}

impl Seat {
    fn of(
        served: (&Charter, &Contents, MemberId),
        (charter, contents): (&Charter, &Contents),
    ) -> Option<Self> {
        let place = contents.place(served.0.name(served.2))?;
        let towers = |(charter, contents, at): (&Charter, &Contents, MemberId)| {
            let digests = [&contents.towers, &contents.preprocessing].map(|it| it[at.index()]);
            (digests, charter.privacy.disclosure, charter.top_layer, Layout::of(charter).embedding_bytes(at))
        };
        let embeds_alike = towers((charter, contents, place)) == towers(served);
        Some(Self { place, contained: contents.positions[place.index()], embeds_alike })
    }
}

impl Follower {
    fn follow(&mut self, entry: &Entry) {
        for (member, changes) in &entry.changes {
            changes.roster_changes.iter().for_each(|change| self.change_roster(change));
            let Some(Seat { place, contained, embeds_alike }) = self.seats[member.index()] else { continue };
            for (nth, change) in changes.iter().enumerate() {
                let Some(&at) = self.rows.get(&change.row) else { continue };
                let is_added = change.row.0 >= self.sealed_rows;
                if is_added && change.has_record {
                    self.once_held.insert((change.row, place));
                }
                // A withdrawal that does not state its position came no earlier than this. But an added customer's empty
                // row is no withdrawal unless it follows a record, and gives way to any table.
                let earliest = (!is_added || self.once_held.contains(&(change.row, place)))
                    .then(|| changes.since.log.position() + 1);
                let withdrawn_at = changes.withdrawn_at.get(nth).copied().filter(|&it| it > 0);
                let later = &mut self.later.0[place.index()];
                if change.position.or(withdrawn_at).or(earliest) <= Some(contained)
                    || is_withheld(change.embedding)
                {
                    later.remove(&at);
                } else {
                    let embedding = embeds_alike.then(|| change.embedding.to_vec());
                    later.insert(at, Expected { has_record: change.has_record, embedding });
                }
            }
        }
    }

    fn change_roster(&mut self, change: &RosterChange) {
        let followed = self.customers.get(&change.key()).copied();
        if let Some(at) = followed {
            self.later.0.iter_mut().for_each(|rows| _ = rows.remove(&at));
        }
        if let RosterChange::Added(..) = change {
            self.rows.extend(followed.map(|at| (Row(self.next_row), at)));
            self.next_row += 1;
        }
    }
}

impl LaterRows {
    /// Puts these rows in place of the sealed ones. Returns the rows in which some embedding has to stay as it was sealed.
    pub fn apply(self, heads: &Heads, preview: Preview, to: &mut SampledRows) -> BTreeSet<Row> {
        let mut unseen = BTreeSet::new();
        if self.0.iter().all(BTreeMap::is_empty) {
            return unseen;
        }
        let of_member = |(rows, blank): (BTreeMap<Sampled, Expected>, &Vec<u8>)| {
            let with_blank = |(at, Expected { has_record, embedding })| {
                let embedding = embedding.or_else(|| (!has_record).then(|| blank.clone()));
                (Row(at), Expected { has_record, embedding })
            };
            Vec::from_iter(rows.into_iter().map(with_blank))
        };
        let expected = Vec::from_iter(self.0.into_iter().zip(&to.blanks).map(of_member));
        to.alerts = preview.alerts(heads, (&to.embeddings, &to.alerts), &expected);
        for ((member, rows), embeddings) in (0..).map(MemberId).zip(expected).zip(&mut to.embeddings) {
            for (Row(at), Expected { has_record, embedding }) in rows {
                let (at, holders) = (at as usize, to.holders[at as usize]);
                to.holders[at] = if has_record { holders.with(member) } else { holders.without(member) };
                match embedding {
                    Some(it) => embeddings[at * it.len()..][..it.len()].copy_from_slice(&it),
                    None => _ = unseen.insert(to.rows[at]),
                }
            }
        }
        unseen
    }
}
