//! The updates that a candidate's tables do not contain, which gateways will serve in place of its seals.
//!
//! Members embed updates only for a version that they have signed, so these are taken from the served version's entries.
//! Their alerts are not, since each version judges them anew. Those come from a [`Preview`].
//!
//! The entries do not tell of every update. Wherever a member's log runs past its table and they leave a row open, the table's row
//! stands in for it, and the customer counts as [unseen](Gaps::unseen).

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
    alerts::{Alerts, Expected, Preview, RecordRule},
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

/// For each of the candidate's members, the sample's rows that may not be served as they were sealed.
#[derive(Default)]
pub struct LaterRows(Vec<BTreeMap<Sampled, Later>>);

/// What the entries tell of a row that may have an update which the table lacks.
enum Later {
    Row(Expected),
    Withdrawn,
    /// It is either withdrawn, or as the table has it.
    MaybeWithdrawn,
    Unknown,
}

/// The customers for whom a report cannot say what gateways will.
#[derive(Default)]
pub struct Gaps {
    /// A table's row stands in for one that an update has replaced, or may have.
    pub unseen: BTreeSet<Row>,
    /// The unseen who would be referred for `no_record` just because of that. Counting them would fail sound candidates.
    pub unmeasured: BTreeSet<Row>,
    /// The bank has withdrawn them, so gateways will not know them.
    pub gone: BTreeSet<Row>,
}

/// How one of the served version's members stands in the candidate.
#[derive(Clone, Copy)]
struct Seat {
    place: MemberId,
    /// The last position that its table contains.
    contained: u64,
    /// Its log has updates that its table lacks.
    lags: bool,
    /// The served table contains some of those, so no entry has them.
    has_gone_back: bool,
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
    /// The added rows for which each member has answered the addition.
    answered: BTreeSet<(Row, MemberId)>,
    /// By the sample, whether the customer has a place in the served version. No entry has a row for the others.
    is_placed: Vec<bool>,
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
        let (was, cursors) = (&served.manifest.contents, head.summary.cursors.get(&served.version));
        let lags = |at: usize| {
            let logged = cursors.and_then(|it| it.get(at)).map_or(0, |it| it.log.position());
            let reached = logged.max(was.positions[at]);
            contents.place(&was.members[at]).is_some_and(|it| reached > contents.positions[it.index()])
        };
        if !(0..was.members.len()).any(lags) {
            return Ok(LaterRows::default());
        }
        // A whole bundle would bring the served embeddings too, which are gigabytes at full size.
        let cache = &hub.overlay.facts.sources.cache;
        let folder = bundle::folder(was.run);
        let charter = Charter::from_toml(&String::from_utf8_lossy(&cache.part(&folder, was.charter).await?))?;
        let roster = cache.cut(&folder, was.roster).await?.file;
        let roster = blocking(|| Roster::from_bytes(roster)).await?;
        let seat = |it: MemberId| Seat::of((&charter, was, it), (self.charter(), contents), lags(it.index()));
        let seats = charter.everyone().iter().map(seat).collect();
        let bank_keys = bank_keys_since(hub.store(), &charter, self.charter()).await?;
        let base = Base::new(&served, charter, bank_keys, roster.clone());
        let later = LaterRows(contents.members.iter().map(|_| BTreeMap::new()).collect());
        let mut follower = blocking(move || {
            let rows = roster.rows_of_keys(&customers);
            Follower {
                seats,
                is_placed: rows.iter().map(Option::is_some).collect(),
                rows: rows.into_iter().zip(0..).filter_map(|(row, at)| Some((row?, at))).collect(),
                customers: customers.into_iter().zip(0..).collect(),
                sealed_rows: roster.len() as u32,
                next_row: roster.len() as u32,
                answered: BTreeSet::new(),
                later,
            }
        })
        .await;
        let mut reader = Reader::new(hub.store(), base.into());
        while head.summary.firsts.contains_key(&served.version)
            && let Some(entries) = reader.next(&head).await?
        {
            follower = blocking(move || {
                entries.iter().for_each(|entry| follower.follow(entry));
                follower
            })
            .await;
        }
        Ok(blocking(move || follower.finish()).await)
    }
}

impl Seat {
    fn of(
        served: (&Charter, &Contents, MemberId),
        (charter, contents): (&Charter, &Contents),
        lags: bool,
    ) -> Option<Self> {
        let place = contents.place(served.0.name(served.2))?;
        let towers = |(charter, contents, at): (&Charter, &Contents, MemberId)| {
            let digests = [&contents.towers, &contents.preprocessing].map(|it| it[at.index()]);
            (digests, charter.privacy.disclosure, charter.top_layer, Layout::of(charter).embedding_bytes(at))
        };
        let embeds_alike = towers((charter, contents, place)) == towers(served);
        let contained = contents.positions[place.index()];
        let has_gone_back = served.1.positions[served.2.index()] > contained;
        Some(Self { place, contained, lags, has_gone_back, embeds_alike })
    }
}

impl Follower {
    fn follow(&mut self, entry: &Entry) {
        for (member, changes) in &entry.changes {
            changes.roster_changes.iter().for_each(|change| self.change_roster(change));
            let Some(seat) = self.seats[member.index()] else { continue };
            let (since, until) = (changes.since.log.position(), changes.until.log.position());
            for (nth, change) in changes.iter().enumerate() {
                let Some(&at) = self.rows.get(&change.row) else { continue };
                let is_withheld = is_withheld(change.embedding);
                let answers_addition = change.row.0 >= self.sealed_rows
                    && !is_withheld
                    && self.answered.insert((change.row, seat.place));
                let stated = change.position.or(changes.withdrawn_at.get(nth).copied().filter(|&it| it > 0));
                // The positions that its update may have. The answer to an addition may be from any update, or from none.
                let (first, last) = match stated {
                    Some(position) => (position, position),
                    None if answers_addition => (0, until),
                    None => (since + 1, until),
                };
                // Before 5.0.0 even a record had no position.
                let is_withdrawal = change.is_withdrawal() && !change.has_record;
                let later = if last <= seat.contained {
                    None
                } else if is_withheld {
                    Some(Later::Unknown)
                } else if first <= seat.contained {
                    Some(if is_withdrawal { Later::MaybeWithdrawn } else { Later::Unknown })
                } else if is_withdrawal {
                    Some(Later::Withdrawn)
                } else {
                    let embedding = seat.embeds_alike.then(|| change.embedding.to_vec());
                    Some(Later::Row(Expected { has_record: change.has_record, embedding }))
                };
                let rows = &mut self.later.0[seat.place.index()];
                match later {
                    Some(later) => rows.insert(at, later),
                    None => rows.remove(&at),
                };
            }
        }
    }

    fn change_roster(&mut self, change: &RosterChange) {
        let followed = self.customers.get(&change.key()).copied();
        let is_addition = matches!(change, RosterChange::Added(..));
        if let Some(at) = followed {
            self.later.0.iter_mut().for_each(|rows| _ = rows.remove(&at));
            self.is_placed[at as usize] = is_addition;
        }
        if is_addition {
            self.rows.extend(followed.map(|at| (Row(self.next_row), at)));
            self.next_row += 1;
        }
    }

    /// Marks the rows of which no entry could have told.
    fn finish(mut self) -> LaterRows {
        for seat in self.seats.iter().flatten().filter(|it| it.lags) {
            for (at, _) in (0..).zip(&self.is_placed).filter(|&(_, &is)| !is || seat.has_gone_back) {
                self.later.0[seat.place.index()].entry(at).or_insert(Later::Unknown);
            }
        }
        self.later
    }
}

impl LaterRows {
    /// Puts these rows in place of the sealed ones, as far as they are known.
    pub fn apply(self, (charter, heads): (&Charter, &Heads), preview: Preview, to: &mut SampledRows) -> Gaps {
        let (mut gaps, mut unknown, mut expected) =
            (Gaps::default(), BTreeMap::<usize, MemberSet>::new(), Vec::new());
        for ((member, rows), blank) in (0..).map(MemberId).zip(self.0).zip(&to.blanks) {
            let mut sent = Vec::new();
            for (at, later) in rows {
                let (row, holders) = (to.rows[at as usize], to.holders[at as usize]);
                match later {
                    Later::Row(Expected { has_record, embedding }) => {
                        let embedding = embedding.or_else(|| (!has_record).then(|| blank.clone()));
                        sent.push((Row(at), Expected { has_record, embedding }));
                    }
                    Later::Withdrawn => {
                        gaps.gone.extend((member == charter.bank()).then_some(row));
                        sent.push((Row(at), Expected { has_record: false, embedding: Some(blank.clone()) }));
                    }
                    Later::MaybeWithdrawn => gaps.unseen.extend(holders.contains(member).then_some(row)),
                    Later::Unknown => {
                        gaps.unseen.insert(row);
                        let members = unknown.entry(at as usize).or_insert(MemberSet::EMPTY);
                        *members = members.with(member);
                    }
                }
            }
            expected.push(sent);
        }
        if expected.iter().any(|sent| !sent.is_empty()) {
            to.alerts = preview.alerts(heads, (&to.embeddings, &to.alerts), &expected);
        }
        for ((member, rows), embeddings) in (0..).map(MemberId).zip(expected).zip(&mut to.embeddings) {
            for (Row(at), Expected { has_record, embedding }) in rows {
                let (at, holders) = (at as usize, to.holders[at as usize]);
                to.holders[at] = if has_record { holders.with(member) } else { holders.without(member) };
                match embedding {
                    Some(it) => embeddings[at * it.len()..][..it.len()].copy_from_slice(&it),
                    None => _ = gaps.unseen.insert(to.rows[at]),
                }
            }
        }
        let rule = RecordRule::of(charter);
        for (at, members) in unknown {
            let may_hold = |it| [to.holders[at], members].iter().any(|set| set.contains(MemberId(it as u8)));
            if to.alerts[at].no_record && !rule.alerts(may_hold).no_record {
                gaps.unmeasured.insert(to.rows[at]);
            }
        }
        gaps
    }
}

impl Gaps {
    pub fn is_left_out(&self, row: &Row) -> bool {
        self.gone.contains(row) || self.unmeasured.contains(row)
    }

    /// The share of these `rows` that are unseen. A history's risks are its own, so beside one only the unmeasured count.
    pub fn share_among(&self, rows: &[Row], has_history: bool) -> f64 {
        let counted = if has_history { &self.unmeasured } else { &self.unseen };
        let known = rows.iter().filter(|it| !self.gone.contains(it));
        known.clone().filter(|it| counted.contains(it)).count() as f64 / known.count().max(1) as f64
    }
}
