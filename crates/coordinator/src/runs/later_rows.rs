//! The updates that a candidate's tables do not contain, which gateways will serve in place of its seals.
//!
//! Members embed updates only for a version that they have signed, so these are taken from the served version's entries.

use std::collections::HashMap;

use bundle::{
    Bundle,
    changes::is_withheld,
    entries::{Base, Entry, Reader},
};
use charter::{Charter, Contents, CustomerKey, MemberId, MemberSet, RosterChange, Row};
use cluster::blocking;
use control::ledger::keys;
use model::{
    Layout,
    alerts::{Alerts, RecordRule},
};

use super::{assess::SampledEmbeddings, attempt::Attempt};

/// The later rows of some customers. Members go by their places in the candidate.
#[derive(Default)]
pub struct LaterRows(HashMap<CustomerKey, Updated>);

#[derive(Default)]
struct Updated {
    rows: HashMap<MemberId, LaterRow>,
    /// In the served version, and so by its places.
    alerts: Alerts,
}

struct LaterRow {
    has_record: bool,
    /// `None` if the candidate's towers would give another.
    embedding: Option<Vec<u8>>,
    /// `None` if the served version's alerts do not go with it.
    served_place: Option<MemberId>,
}

/// How one of the served version's members stands in the candidate.
#[derive(Clone, Copy)]
struct Seat {
    place: MemberId,
    /// The last position that its table contains.
    contained: u64,
    embeds_alike: bool,
    /// This run clears alerts of its, so those of the served version say nothing of the candidate's.
    is_cleared: bool,
}

/// Follows some customers through the served version's entries.
struct Follower {
    /// By the served version's places.
    seats: Vec<Option<Seat>>,
    customers: HashMap<CustomerKey, Updated>,
    rows: HashMap<Row, CustomerKey>,
    /// The row of the next customer whom the bank adds.
    next_row: u32,
    alert_bytes: usize,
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
        // The sequencer's cache has this bundle already.
        let bundle = Bundle::load(&hub.overlay.facts.sources.cache, self.charter(), served).await?;
        let cleared = self.pinned(|run| run.cleared.as_ref().map(|it| it.member));
        let seat = |member| Seat::of((&bundle, member), (self.charter(), contents), cleared);
        let (seats, base) = (bundle.charter.everyone().iter().map(seat).collect(), Base::of(&bundle));
        let (roster, alert_bytes) = (bundle.roster.clone(), bundle.layout.alert_bytes());
        drop(bundle);
        let mut follower = blocking(move || {
            let rows = roster.rows_of_keys(&customers).into_iter().zip(&customers);
            Follower {
                seats,
                rows: rows.filter_map(|(row, &key)| Some((row?, key))).collect(),
                customers: customers.into_iter().map(|key| (key, Updated::default())).collect(),
                next_row: roster.len() as u32,
                alert_bytes,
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
        follower.customers.retain(|_, it| !it.rows.is_empty());
        Ok(LaterRows(follower.customers))
    }
}

impl Seat {
    fn of(
        (served, member): (&Bundle, MemberId),
        (charter, contents): (&Charter, &Contents),
        cleared: Option<MemberId>,
    ) -> Option<Self> {
        let place = contents.place(served.charter.name(member))?;
        let towers = |charter: &Charter, contents: &Contents, at: MemberId| {
            let digests = [&contents.towers, &contents.preprocessing].map(|it| it[at.index()]);
            (digests, charter.privacy.disclosure, charter.top_layer, Layout::of(charter).embedding_bytes(at))
        };
        let embeds_alike = towers(charter, contents, place)
            == towers(&served.charter, &served.publication.manifest.contents, member);
        Some(Self {
            place,
            contained: contents.positions[place.index()],
            embeds_alike,
            is_cleared: cleared == Some(place),
        })
    }
}

impl Follower {
    fn follow(&mut self, entry: &Entry) {
        for (member, changes) in &entry.changes {
            for change in &changes.roster_changes {
                let followed = self.customers.get_mut(&change.key()).map(|it| *it = Updated::default());
                if let RosterChange::Added(..) = change {
                    self.rows.extend(followed.map(|()| (Row(self.next_row), change.key())));
                    self.next_row += 1;
                }
            }
            let Some(Seat { place, contained, embeds_alike, is_cleared }) = self.seats[member.index()] else {
                continue;
            };
            for change in changes.iter() {
                let Some(updated) = self.at(change.row) else { continue };
                // A withdrawal has no position, so it replaces the seal only if the table cannot contain it.
                let position = change.position.unwrap_or(changes.since.log.position() + 1);
                if position <= contained || is_withheld(change.embedding) {
                    updated.rows.remove(&place);
                } else {
                    let embedding = embeds_alike.then(|| change.embedding.to_vec());
                    updated.rows.insert(
                        place,
                        LaterRow {
                            has_record: change.has_record,
                            embedding,
                            served_place: (!is_cleared).then_some(*member),
                        },
                    );
                }
            }
        }
        for change in entry.alerts.iter().flat_map(|alerts| alerts.iter()) {
            let alerts = &change.embedding[..self.alert_bytes];
            if let Some(updated) = self.at(change.row) {
                updated.alerts = Alerts::from_bytes(alerts);
            }
        }
    }

    fn at(&mut self, row: Row) -> Option<&mut Updated> {
        self.customers.get_mut(self.rows.get(&row)?)
    }
}

impl Updated {
    /// Brings up to date who holds a record of the customer, and their alerts.
    fn restate(&self, rule: RecordRule, holders: &mut MemberSet, alerts: &mut Alerts) {
        let put = |set: &mut MemberSet, member, is_in| {
            *set = if is_in { set.with(member) } else { set.without(member) }
        };
        for (&member, row) in &self.rows {
            put(holders, member, row.has_record);
            let Some(served_place) = row.served_place else { continue };
            put(&mut alerts.replay, member, self.alerts.replay.contains(served_place));
            put(&mut alerts.anomaly, member, self.alerts.anomaly.contains(served_place));
            put(&mut alerts.withdrawn, member, self.alerts.withdrawn.contains(served_place));
        }
        let Alerts { no_record, unknown_to, .. } =
            rule.alerts(|member| holders.contains(MemberId(member as u8)));
        let withdrawn = if no_record { alerts.withdrawn } else { MemberSet::EMPTY };
        *alerts = Alerts { no_record, unknown_to, withdrawn, ..*alerts };
    }
}

impl LaterRows {
    /// Puts these rows in place of the sealed ones, for the customers who were `watched` and `measured`. Returns the share of
    /// the former for whom some embedding has to stay as it was sealed.
    pub fn apply(
        &self,
        charter: &Charter,
        [watched, measured]: [&[CustomerKey]; 2],
        to: &mut SampledEmbeddings,
    ) -> f64 {
        let (rule, mut unseen) = (RecordRule::of(charter), 0);
        for (at, updated) in watched.iter().enumerate().filter_map(|(at, key)| Some((at, self.0.get(key)?))) {
            updated.restate(rule, &mut to.holders[at], &mut to.alerts[at]);
            unseen += usize::from(updated.rows.values().any(|row| row.embedding.is_none()));
            for (member, row) in &updated.rows {
                if let Some(embedding) = &row.embedding {
                    to.held_out[member.index()][at * embedding.len()..][..embedding.len()]
                        .copy_from_slice(embedding);
                }
            }
        }
        for (key, own) in measured.iter().zip(&mut to.own) {
            if let (Some(updated), Some((holders, alerts))) = (self.0.get(key), own) {
                updated.restate(rule, holders, alerts);
            }
        }
        unseen as f64 / watched.len().max(1) as f64
    }
}
