//! Which members are present, as one gateway sees it.
//!
//! A gateway holds every member's embeddings, but only the member can say that they are still current.
//! So the gateway pings each member's embedders many times a second, whatever its traffic. A member is
//! *present* for a version if a ping sent within the presence limit has been answered, and the reply
//! stands by that version. Nothing else ever makes a member present.
//!
//! Two things qualify that. A reply counts only if the member's [`memory`] of the ledger agrees with what
//! the gateway has read. And a gateway that has reason to [`doubt`] itself does not put an absence down to
//! the member: it gives no answer at all.

mod doubt;
mod memory;

use std::{collections::BTreeMap, time::Duration};

use charter::{MemberId, MemberSet, ServingTerms, Version};

use self::{doubt::Doubt, memory::Memory};
use crate::{Chain, Link, Moment};

/// Every time in the protocol. All but the lease follow from the charter's `serving.presence_ms`, and
/// the figures here are for its default.
#[derive(Clone, Copy, Debug)]
pub struct Timers {
    /// 250 ms: how long an answered ping keeps its member present, from when it was sent.
    pub limit: Duration,
    /// 31 ms: between pings, and between calls of [`Presence::tick`].
    pub ping: Duration,
    /// 500 ms: a connection that is silent for this long is taken for lost.
    pub silence: Duration,
    /// 2 s: how long a late reply counts as a sign of congestion. It covers the time that TCP may take
    /// to recover after the congestion has ended.
    pub recovery: Duration,
    pub lease: Duration,
}

impl Timers {
    pub fn new(terms: &ServingTerms) -> Self {
        let limit = terms.presence();
        Self {
            limit,
            ping: (limit / 8).min(Duration::from_millis(100)),
            silence: (limit * 2).max(Duration::from_millis(500)),
            recovery: limit * 8,
            lease: terms.lease(),
        }
    }
}

/// An embedder's reply to one ping.
#[derive(Clone, Debug)]
pub struct Reply {
    /// When the ping was sent.
    pub sent: Moment,
    pub stands_by: Vec<Version>,
    /// The newest link of the ledger's chain that the member remembers.
    pub head: Link,
}

/// Who is missing for one version at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Absence {
    pub missing: MemberSet,
    /// The longest that any of them has been away. For one that was never present it is the maximum.
    pub longest: Duration,
    /// The fault may be the gateway's own, so it must give no answer that names them.
    pub in_doubt: bool,
    /// Those of them that have answered no ping in time, whether or not they would stand by the version.
    pub unheard: MemberSet,
}

/// For each member, until when it is present, or last was.
type PresentUntil = Vec<Option<Moment>>;

pub struct Presence {
    timers: Timers,
    /// By member, and then by address.
    embedders: Vec<BTreeMap<String, Embedder>>,
    versions: BTreeMap<Version, PresentUntil>,
    /// The versions that were last dropped. Requests that had already pinned one still ask about it.
    dropped: BTreeMap<Version, PresentUntil>,
    ledger: LedgerRead,
    doubt: Doubt,
}

#[derive(Default)]
struct LedgerRead {
    chain: Chain,
    began: Moment,
}

/// An embedder that has replied at least once.
struct Embedder {
    last_reply: Moment,
    /// An estimate of its round trip with no queue in the way: roughly its fastest recent reply.
    round_trip: Duration,
    memory: Memory,
}

impl Presence {
    pub fn new(members: usize, timers: Timers) -> Self {
        Self {
            timers,
            embedders: (0..members).map(|_| BTreeMap::new()).collect(),
            versions: BTreeMap::new(),
            dropped: BTreeMap::new(),
            ledger: LedgerRead::default(),
            doubt: Doubt::new(members, timers),
        }
    }

    /// Takes in a read of the ledger that started at `began`, and found this chain and these versions to serve.
    pub fn on_ledger(&mut self, versions: &[Version], chain: Chain, began: Moment) {
        let dropped: BTreeMap<_, _> = self.versions.extract_if(.., |it, _| !versions.contains(it)).collect();
        if !dropped.is_empty() {
            self.dropped = dropped;
        }
        for &version in versions {
            self.versions.entry(version).or_insert_with(|| vec![None; self.embedders.len()]);
        }
        self.ledger = LedgerRead { chain, began };
        for embedder in self.embedders.iter_mut().flat_map(BTreeMap::values_mut) {
            embedder.memory.compare_with(&self.ledger);
        }
    }

    pub fn on_reply(&mut self, member: MemberId, address: &str, reply: &Reply, now: Moment) {
        let took = now.since(reply.sent);
        let first = || Embedder { last_reply: now, round_trip: took, memory: Memory::default() };
        let embedder = self.embedders[member.index()].entry(address.to_owned()).or_insert_with(first);
        // The estimate rises by at most 10 ms a second, so it follows a longer route but not a growing queue.
        embedder.round_trip = took.min(embedder.round_trip + now.since(embedder.last_reply) / 100);
        embedder.last_reply = now;
        embedder.memory.hear(reply, now);
        embedder.memory.compare_with(&self.ledger);
        self.doubt.on_reply(member, reply.sent, embedder.round_trip, now);
        reply.stands_by.iter().for_each(|&version| self.stand_by(member, address, version, reply.sent, now));
    }

    /// Counts the word of an embedder that has just replied, as if it had been asked at `sent`.
    pub fn stand_by(&mut self, member: MemberId, address: &str, version: Version, sent: Moment, now: Moment) {
        let (embedder, until) = (&self.embedders[member.index()][address], sent + self.timers.limit);
        // A late reply makes its member present for no time at all, so it must not renew the grace either.
        if now < until
            && embedder.memory.agrees_with_ledger(self.timers.lease, now)
            && let Some(members) = self.versions.get_mut(&version)
        {
            members[member.index()] = members[member.index()].max(Some(until));
        }
    }

    /// The gateway is running. Call this every [`Timers::ping`].
    pub fn tick(&mut self, now: Moment) {
        self.doubt.tick(now);
    }

    /// Forgets those of a member's embedders that the gateway no longer pings.
    pub fn retain(&mut self, member: MemberId, is_pinged: impl Fn(&str) -> bool) {
        self.embedders[member.index()].retain(|address, _| is_pinged(address));
    }

    /// A version needs only the members that made it, and not one that has been admitted since.
    pub fn absence(&self, version: Version, needed: MemberSet, now: Moment) -> Absence {
        let mut absence = Absence::default();
        for member in needed.iter() {
            let away = match self.present_until(member, version) {
                Some(until) if now < until => continue,
                Some(until) => now.since(until),
                None => Duration::MAX,
            };
            let is_heard = self.doubt.hears(member, now);
            absence = Absence {
                unheard: if is_heard { absence.unheard } else { absence.unheard.with(member) },
                missing: absence.missing.with(member),
                longest: absence.longest.max(away),
                in_doubt: absence.in_doubt || self.doubt.excuses(member, now),
            };
        }
        absence
    }

    /// The moment until which all the `needed` members are sure to be present for this version.
    pub fn all_present_until(&self, version: Version, needed: MemberSet) -> Moment {
        needed.iter().map(|member| self.present_until(member, version)).min().flatten().unwrap_or_default()
    }

    /// The members that answer, and remember more of the ledger than this gateway has read.
    pub fn ahead_of_ledger(&self, now: Moment) -> MemberSet {
        let is_ahead = |it: &Embedder| {
            now.since(it.last_reply) < self.timers.silence
                && !it.memory.agrees_with_ledger(self.timers.lease, now)
        };
        self.members().filter(|member| self.embedders[member.index()].values().any(is_ahead)).collect()
    }

    pub fn replied_within(&self, member: MemberId, address: &str, span: Duration, now: Moment) -> bool {
        self.embedders[member.index()].get(address).is_some_and(|it| now.since(it.last_reply) < span)
    }

    fn present_until(&self, member: MemberId, version: Version) -> Option<Moment> {
        self.versions.get(&version).or(self.dropped.get(&version))?[member.index()]
    }

    fn members(&self) -> impl Iterator<Item = MemberId> {
        MemberSet::all(self.embedders.len()).iter()
    }
}
