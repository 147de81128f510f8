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
//!
//! A member with an update that has waited too long is present only for the customers outside its [`Backlog`].

mod backlog;
mod doubt;
mod memory;
mod stays;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use charter::{LogCursor, MAX_MEMBERS, MemberId, MemberSet, ServingTerms, Version};

pub use self::{
    backlog::{Applied, Backlog, Listing},
    stays::{OwnStay, Stay, Stays, UNLISTED_FOR, tag_of},
};
use self::{doubt::Doubt, memory::Memory};
use crate::{Chain, Link, Moment};

/// An embedder takes no submissions once it has neither enlisted nor been told the served version for this long.
pub const LONGEST_ISOLATION: Duration = Duration::from_hours(1);

/// A gateway that has started waits this long for the last embedders to say what they remember.
const PATIENCE_FOR_EMBEDDERS: Duration = Duration::from_secs(1);

/// Every time in the protocol. All but the last two follow from the charter's `serving.presence_ms`, and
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
    /// How long an update may wait before it is overdue.
    pub staleness: Duration,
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
            staleness: terms.staleness(),
        }
    }
}

/// An embedder's reply to one ping.
#[derive(Clone, Debug, Default)]
pub struct Reply {
    /// When the ping was sent.
    pub sent: Moment,
    pub stands_by: Vec<Version>,
    /// The newest link of the ledger's chain that the member remembers.
    pub head: Link,
    /// The versions that lack an overdue update, each with the [`Backlog::listed`] that the ping stated.
    pub overdue: BTreeMap<Version, LogCursor>,
    /// For how long the embedder had not read the member's log in its store.
    pub unseen: Duration,
    /// How far it had read or written that log.
    pub cursor: LogCursor,
}

/// How far each of the embedders whose word counts took the backlog to reach.
pub type Listed = Arc<[LogCursor]>;

/// Who is missing for one version at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Absence {
    pub missing: MemberSet,
    /// The longest that any of them has been away. For one that was never present it is the maximum.
    pub longest: Duration,
    /// The fault may be the gateway's own, so it must give no answer that names them.
    pub in_doubt: bool,
    /// Those of them that have answered no ping in time, whether or not they would stand by the version.
    pub unheard: MemberSet,
    /// Those of them that say that the gateway lacks an overdue update.
    pub overdue: MemberSet,
    /// Those of them whose last word was that they remember more of the ledger than this gateway has read.
    pub disowning: MemberSet,
    /// For each member that is present only for the customers outside its backlog, the cursors that it must cover.
    pub backlogs: [Option<Listed>; MAX_MEMBERS],
}

/// What one member has said of one version.
#[derive(Clone, Default)]
struct Standing {
    /// Until when it is present, or last was.
    until: Option<Moment>,
    /// Until when it is present for every customer. After that, its backlog must reach `listed`.
    whole_until: Moment,
    listed: Listed,
    overdue_until: Moment,
}

pub struct Presence {
    timers: Timers,
    /// By member, and then by address.
    embedders: Vec<BTreeMap<String, Embedder>>,
    /// By member, the addresses in the directory.
    listed: Vec<Vec<String>>,
    /// By member, the gateway's copy of the stays, and when that last changed.
    stays: Vec<(Stays, Moment)>,
    /// Whether those have taken in the ledger's copies and the bank's store's.
    has_the_banks_stays: bool,
    versions: BTreeMap<Version, Vec<Standing>>,
    /// The versions that were last dropped. Requests that had already pinned one still ask about it.
    dropped: BTreeMap<Version, Vec<Standing>>,
    ledger: LedgerRead,
    doubt: Doubt,
    /// By member, when its first reply came, and when the latest ping that it has answered was sent.
    heard: Vec<Option<(Moment, Moment)>>,
    /// The members of the active version, or all while there is none.
    seated: MemberSet,
}

#[derive(Default)]
struct LedgerRead {
    chain: Chain,
    began: Moment,
}

/// An embedder that has replied at least once.
struct Embedder {
    latest: Reply,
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
            listed: vec![Vec::new(); members],
            stays: vec![Default::default(); members],
            has_the_banks_stays: false,
            versions: BTreeMap::new(),
            dropped: BTreeMap::new(),
            ledger: LedgerRead::default(),
            doubt: Doubt::new(members, timers),
            heard: vec![None; members],
            seated: MemberSet::all(members),
        }
    }

    /// Takes in a read of the ledger that started at `began`, and found this chain and these versions to serve.
    pub fn on_ledger(&mut self, versions: &[Version], chain: Chain, began: Moment) {
        let dropped: BTreeMap<_, _> = self.versions.extract_if(.., |it, _| !versions.contains(it)).collect();
        if !dropped.is_empty() {
            self.dropped = dropped;
        }
        for &version in versions {
            self.versions.entry(version).or_insert_with(|| vec![Standing::default(); self.embedders.len()]);
        }
        self.ledger = LedgerRead { chain, began };
        for embedder in self.embedders.iter_mut().flat_map(BTreeMap::values_mut) {
            embedder.memory.compare_with(&self.ledger);
        }
    }

    /// Takes in the members of the active version. One that has been admitted since may have no embedder yet.
    pub fn on_seated(&mut self, seated: MemberSet) {
        self.seated = seated;
    }

    pub fn on_reply(&mut self, member: MemberId, address: &str, reply: &Reply, now: Moment) {
        let took = now.since(reply.sent);
        let (_, latest) = self.heard[member.index()].get_or_insert((now, reply.sent));
        *latest = reply.sent.max(*latest);
        let first = || Embedder {
            latest: Reply::default(),
            last_reply: now,
            round_trip: took,
            memory: Memory::default(),
        };
        let embedder = self.embedders[member.index()].entry(address.to_owned()).or_insert_with(first);
        // The estimate rises by at most 10 ms a second, so it follows a longer route but not a growing queue.
        embedder.round_trip = took.min(embedder.round_trip + now.since(embedder.last_reply) / 100);
        (embedder.latest, embedder.last_reply) = (reply.clone(), now);
        embedder.memory.hear(reply, now);
        embedder.memory.compare_with(&self.ledger);
        self.doubt.on_reply(member, reply.sent, embedder.round_trip, now);
        let agrees = embedder.memory.agrees_with_ledger(self.timers.lease, now);
        for version in reply.overdue.keys() {
            if let Some(members) = self.versions.get_mut(version) {
                members[member.index()].overdue_until = now + self.timers.limit;
            }
        }
        for &version in reply.stands_by.iter().filter(|_| agrees) {
            let word = match reply.unseen > self.timers.staleness {
                true => self.common_word(member, address, version),
                false => Some((reply.sent, reply.overdue.get(&version).map(|it| [it.clone()].into()))),
            };
            if let Some((sent, listed)) = word {
                self.stand_by(member, version, sent + self.timers.limit, listed, now);
            }
        }
    }

    /// An embedder that is cut off from its store knows only what it has accepted itself. But if none of them has
    /// accepted an overdue update, there is none, so an outage of the store need not make the member absent.
    ///
    /// If all stand by this version, this gives when the oldest of those pings was sent, and any backlog that they need.
    fn common_word(
        &self,
        member: MemberId,
        speaker: &str,
        version: Version,
    ) -> Option<(Moment, Option<Listed>)> {
        let (stays, learnt) = &self.stays[member.index()];
        let mut wanted = stays.tags().filter(|_| self.has_the_banks_stays)?;
        // A process at an address in the directory takes submissions even if no coordinator is up to record its stay.
        wanted.extend(self.listed[member.index()].iter().map(|address| tag_of(address)));
        wanted.insert(tag_of(speaker));
        let (mut sent, mut listed, mut reached) = (None::<Moment>, Vec::new(), LogCursor::EMPTY);
        let mut has_read_since = false;
        for (address, Embedder { latest, .. }) in &self.embedders[member.index()] {
            if !wanted.remove(&tag_of(address)) {
                continue;
            }
            has_read_since |= latest.sent.since(*learnt + self.timers.silence) > latest.unseen;
            latest.stands_by.contains(&version).then_some(())?;
            sent = Some(sent.map_or(latest.sent, |sent| sent.min(latest.sent)));
            listed.extend(latest.overdue.get(&version).cloned());
            reached = reached.union(&latest.cursor);
        }
        // One that has left may have accepted more than any of these has seen.
        let has_all = wanted.is_empty() && (has_read_since || reached.covers(stays.left_with()));
        has_all.then_some((sent?, (!listed.is_empty()).then(|| listed.into())))
    }

    fn stand_by(
        &mut self,
        member: MemberId,
        version: Version,
        until: Moment,
        listed: Option<Listed>,
        now: Moment,
    ) {
        // A late reply makes its member present for no time at all, so it must not renew the grace either.
        let Some(members) = self.versions.get_mut(&version).filter(|_| now < until) else { return };
        let standing = &mut members[member.index()];
        match listed {
            None => standing.whole_until = standing.whole_until.max(until),
            Some(listed) if standing.until < Some(until) => standing.listed = listed,
            Some(_) => {}
        }
        standing.until = standing.until.max(Some(until));
    }

    /// The gateway is running. Call this every [`Timers::ping`].
    pub fn tick(&mut self, now: Moment) {
        self.doubt.tick(now);
    }

    pub fn stays(&self, member: MemberId) -> &Stays {
        &self.stays[member.index()].0
    }

    /// Takes in a copy of a member's stays, wherever it comes from.
    pub fn on_stays(&mut self, member: MemberId, copy: &Stays, now: Moment) {
        let (stays, learnt) = &mut self.stays[member.index()];
        if stays.merge(copy) {
            *learnt = now;
        }
    }

    /// The copies in the ledger and in the bank's store have each been taken in at least once.
    pub fn on_the_banks_stays_read(&mut self) {
        self.has_the_banks_stays = true;
    }

    /// Takes in the addresses at which a member is pinged, and those of them that the directory still has.
    pub fn on_directory(&mut self, member: MemberId, pinged: &[String], listed: &[String]) {
        self.listed[member.index()] = listed.to_vec();
        self.embedders[member.index()].retain(|address, _| pinged.contains(address));
    }

    /// A version needs only the members that made it, and not one that has been admitted since.
    pub fn absence(&self, version: Version, needed: MemberSet, now: Moment) -> Absence {
        let mut absence = Absence::default();
        for member in needed.iter() {
            let standing = self.standing(member, version);
            let away = match standing.until {
                Some(until) if now < until => {
                    absence.backlogs[member.index()] =
                        (now >= standing.whole_until).then_some(standing.listed);
                    continue;
                }
                Some(until) => now.since(until),
                None => Duration::MAX,
            };
            if self.embedders[member.index()].values().any(|it| it.memory.has_disowned(self.timers.lease)) {
                absence.disowning = absence.disowning.with(member);
            }
            let is_heard = now < self.doubt.heard_until(member);
            absence = Absence {
                unheard: if is_heard { absence.unheard } else { absence.unheard.with(member) },
                overdue: if now < standing.overdue_until {
                    absence.overdue.with(member)
                } else {
                    absence.overdue
                },
                missing: absence.missing.with(member),
                longest: absence.longest.max(away),
                in_doubt: absence.in_doubt || self.doubt.excuses(member, now),
                ..absence
            };
        }
        absence
    }

    /// Until when the [`Absence`] of this moment may be relied on, if no reply comes. Whether to doubt an absence is
    /// judged again at each ping.
    pub fn unchanged_until(&self, version: Version, needed: MemberSet, now: Moment) -> Moment {
        let changes = needed.iter().flat_map(|member| match self.standing(member, version) {
            Standing { until: Some(until), whole_until, .. } if now < until => [until, whole_until],
            _ => [self.doubt.heard_until(member), now + self.timers.ping],
        });
        changes.filter(|&at| now < at).min().unwrap_or(now + self.timers.ping)
    }

    /// The members that answer, and remember more of the ledger than this gateway has read.
    pub fn ahead_of_ledger(&self, now: Moment) -> MemberSet {
        let is_ahead = |it: &Embedder| {
            now.since(it.last_reply) < self.timers.silence
                && !it.memory.agrees_with_ledger(self.timers.lease, now)
        };
        self.members().filter(|member| self.embedders[member.index()].values().any(is_ahead)).collect()
    }

    /// Whether the members have had their say on what was served, in replies to pings that were sent after `since`.
    ///
    /// That takes all of them but one, however long they are away, since any two may be the only ones to know. It also takes
    /// two, since one may be the bank, whose embedders were restored together with this gateway.
    pub fn has_heard_since(&self, since: Moment, now: Moment) -> bool {
        let heard = |member: MemberId| self.heard[member.index()].filter(|&(_, latest)| latest >= since);
        let has_all = self.members().all(|member| {
            let embedders = &self.embedders[member.index()];
            let has_replied = |address| embedders.get(address).is_some_and(|it| it.latest.sent >= since);
            heard(member).is_some() && self.listed[member.index()].iter().all(has_replied)
        });
        let has_had = |among: MemberSet, enough: usize| {
            let firsts = among.iter().filter_map(heard).map(|(first, _)| first.max(since));
            firsts.filter(|&first| now.since(first) > PATIENCE_FOR_EMBEDDERS).count() >= enough
        };
        has_all
            || has_had(self.seated, self.seated.len().saturating_sub(1))
                && has_had(MemberSet::all(self.heard.len()), 2)
    }

    /// Whether this embedder is to be pinged on this beat. Those of one member that are near, and each enough by itself,
    /// take turns. So the member is pinged on every beat for half the cost, and one that fails loses its turns well before
    /// the member could be absent.
    pub fn is_due(&self, member: MemberId, address: &str, beat: u64, now: Moment) -> bool {
        let is_enough = |latest: &Reply| {
            now.since(latest.sent) < self.timers.ping * 5 / 2
                && latest.unseen < self.timers.staleness / 2
                && latest.stands_by.len() == self.versions.len()
                && latest.overdue.is_empty()
        };
        let sharing = self.embedders[member.index()]
            .iter()
            .filter(|(_, it)| is_enough(&it.latest) && it.memory.agrees_with_ledger(self.timers.lease, now));
        let place = sharing.clone().position(|(it, _)| it == address).filter(|_| sharing.count() > 1);
        place.is_none_or(|place| (beat + place as u64).is_multiple_of(2))
    }

    pub fn replied_within(&self, member: MemberId, address: &str, span: Duration, now: Moment) -> bool {
        self.embedders[member.index()].get(address).is_some_and(|it| now.since(it.last_reply) < span)
    }

    fn standing(&self, member: MemberId, version: Version) -> Standing {
        let members = self.versions.get(&version).or(self.dropped.get(&version));
        members.map(|members| members[member.index()].clone()).unwrap_or_default()
    }

    fn members(&self) -> impl Iterator<Item = MemberId> {
        MemberSet::all(self.embedders.len()).iter()
    }
}
