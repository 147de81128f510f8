//! Which members are present. [`commit::presence`] decides that, and this drives it: it finds the members'
//! embedders, has [`pings`] keep a connection to each, and lets requests read the result.

mod backlogs;
mod pings;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bundle::Snapshot;
use charter::{
    CursorSet, Digest, LogCursor, MAX_MEMBERS, MemberId, MemberSet, PublicKey, Publication, Revision,
    SignedCursor, SignedVersion, Version,
};
use cluster::{FloorFile, Node, StoredStays, store::Store, wire};
use commit::{
    Declaration, Floor, Floors, Moment, PresentKeys, Record,
    presence::{self, Absence, Backlog, Listed, Reply, Stays, Timers},
};
use control::{clock, ledger::directory::Directory};
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use self::pings::{Allowance, ticks};
use crate::{answer::Refusal, limits, metrics::Metrics};

/// Who is present for one version. An amendment may have moved the members since it was made: they are pinged
/// by their places in the gateway's charter, and answers name them by their places in the version's.
pub struct Presence {
    version: Version,
    /// The digest of its contents, since a restore may give its number to another version.
    pub contents: Digest,
    /// By place in the version.
    signed: Vec<SignedVersion>,
    /// For each place in the version, the same member's in the gateway's charter, unless it has been expelled.
    places: Vec<Option<MemberId>>,
    /// The set of those places in the gateway's charter.
    needed: MemberSet,
    /// The expelled members, by place in the version. Nobody pings them, so they are always missing, with no grace.
    expelled: MemberSet,
    /// Until when everyone is present, in nanoseconds of the monotonic clock. Before then, a roll call reads only this.
    all_present_until: AtomicU64,
    machine: watch::Receiver<presence::Presence>,
    /// The newest snapshot, whose cursors the pings report. Pings leave the version out until there is one.
    pub applied: watch::Sender<Option<Arc<Snapshot>>>,
    /// By place in the version.
    backlogs: Vec<Mutex<Arc<Backlog>>>,
    logs: Arc<[LogNews]>,
}

/// A member that is present at most for the customers outside its backlog.
pub struct Partly {
    /// Its place in the version.
    pub member: MemberId,
    pub backlog: Arc<Backlog>,
    /// How far the member took the backlog to reach.
    listed: Listed,
}

impl Partly {
    /// Whether this snapshot and the backlog have all that the member took them to. If not, it is missing for everyone.
    pub fn holds_for(&self, snapshot: &Snapshot) -> bool {
        let applied = backlogs::applied(snapshot, self.member);
        self.listed.iter().all(|it| applied.cursor.covers(it) || self.backlog.reach(applied).covers(it))
    }
}

/// What one member's embedders have signed of its log of updates. A lie here harms only that member.
#[derive(Default)]
struct LogNews {
    heard: Mutex<CursorSet>,
    /// Versions go beyond a loss once it is repaired, so nothing need be taken out. `heard` covers it, and pings show that, so a
    /// false claim becomes a loss that can be repaired. Until there is one, requests take no lock here.
    lost: OnceLock<Mutex<CursorSet>>,
}

impl LogNews {
    /// A cursor that the member's embedders would not believe could never be repaired, so it is ignored.
    fn hear(&self, cursor: &SignedCursor, lost: &SignedCursor, key: &PublicKey) {
        let note = |set: &Mutex<CursorSet>, cursor: &SignedCursor| {
            let is_news = !set.lock().covers(cursor);
            if is_news && cursor.is_by(key) {
                set.lock().insert(cursor);
            }
        };
        note(&self.heard, cursor);
        if !lost.is_empty() && self.heard.lock().covers(lost) {
            note(self.lost.get_or_init(Mutex::default), lost);
        }
    }

    fn has_a_loss_outside(&self, cursor: &LogCursor) -> bool {
        self.lost.get().is_some_and(|lost| !lost.lock().is_covered_by(cursor))
    }

    fn forget(&self) {
        self.lost.get().into_iter().chain([&self.heard]).for_each(|set| *set.lock() = CursorSet::default());
    }
}

impl Presence {
    /// The missing members that may yet come back, by place in the gateway's charter.
    pub fn awaited(&self, now: Moment) -> MemberSet {
        self.absence(now).missing
    }

    pub fn expelled(&self) -> MemberSet {
        self.expelled
    }

    /// Who is missing from an answer given now. While the gateway doubts itself, this waits for replies,
    /// and refuses if they do not come in time.
    pub async fn roll_call(&self, patience: Duration) -> Result<Absence, Refusal> {
        let sure = || {
            let absence = Some(self.absence(clock::now())).filter(|absence| !absence.in_doubt);
            absence.map(|absence| self.as_the_version_has_it(absence))
        };
        if let Some(absence) = sure() {
            return Ok(absence);
        }
        let mut machine = self.machine.clone();
        let resolved = async {
            loop {
                machine.changed().await.ok()?;
                if let Some(absence) = sure() {
                    return Some(absence);
                }
            }
        };
        timeout(patience, resolved).await.ok().flatten().ok_or(Refusal::Overload)
    }

    /// The members that have acknowledged updates which this snapshot lacks, by place in the version. The snapshot says
    /// so itself, unless a store has lost them.
    pub fn behind(&self, snapshot: &Snapshot, floors: &Floors) -> MemberSet {
        let short = (0..).map(MemberId).zip(&snapshot.cursors).filter(|&(place, cursor)| {
            !floors.is_reached_by(snapshot.bundle.charter.name(place), cursor)
                || self.places[place.index()]
                    .is_some_and(|own| self.logs[own.index()].has_a_loss_outside(cursor))
        });
        short.map(|(place, _)| place).chain(snapshot.behind.iter()).collect()
    }

    /// Call this before taking the snapshot, since a backlog forgets what the newest one has applied.
    pub fn partly(&self, absence: &Absence) -> Vec<Partly> {
        let partly = |(member, listed): (MemberId, &Option<Listed>)| {
            let listed = listed.clone().or_else(|| absence.missing.contains(member).then(Listed::default))?;
            let backlog = self.backlogs[member.index()].lock().clone();
            // What a missing member had listed still holds, until it has been applied.
            let is_pending = || {
                let applied = self.applied.borrow();
                applied.as_ref().is_some_and(|it| backlog.listed(backlogs::applied(it, member)).is_some())
            };
            (!absence.missing.contains(member) || is_pending()).then_some(Partly { member, listed, backlog })
        };
        (0..).map(MemberId).zip(&absence.backlogs).filter_map(partly).collect()
    }

    fn place_of(&self, own: MemberId) -> Option<MemberId> {
        places_where(&self.places, |it| it == Some(own)).iter().next()
    }

    fn absence(&self, now: Moment) -> Absence {
        if now.0 < Duration::from_nanos(self.all_present_until.load(Relaxed)) {
            return Absence::default();
        }
        self.machine.borrow().absence(self.version, self.needed, now)
    }

    fn as_the_version_has_it(&self, absence: Absence) -> Absence {
        if absence == Absence::default() && self.expelled.is_empty() {
            return absence;
        }
        let missing = places_where(&self.places, |it| it.is_none_or(|it| absence.missing.contains(it)));
        let longest = if self.expelled.is_empty() { absence.longest } else { Duration::MAX };
        let unheard = places_where(&self.places, |it| it.is_some_and(|it| absence.unheard.contains(it)));
        let overdue = places_where(&self.places, |it| it.is_some_and(|it| absence.overdue.contains(it)));
        let backlogs =
            std::array::from_fn(|place| absence.backlogs[(*self.places.get(place)?)?.index()].clone());
        Absence { missing, longest, unheard, overdue, backlogs, ..absence }
    }
}

fn places_where(places: &[Option<MemberId>], holds: impl Fn(Option<MemberId>) -> bool) -> MemberSet {
    let places = MemberSet::all(places.len().min(MAX_MEMBERS)).iter().zip(places);
    places.filter(|&(_, &own)| holds(own)).map(|(place, _)| place).collect()
}

/// The members' embedders, as one gateway sees them.
pub struct Members {
    node: Arc<Node>,
    metrics: Arc<Metrics>,
    timers: Timers,
    /// Requests that wait in doubt are woken at each tick, and as soon as everyone is present.
    machine: watch::Sender<presence::Presence>,
    /// The versions that pings ask about.
    versions: Mutex<BTreeMap<Version, Arc<Presence>>>,
    pools: Vec<Pool>,
    /// By place in the gateway's charter.
    logs: Arc<[LogNews]>,
    /// While this is set, pings do not say which version is served, since the gateway may have missed a switch.
    pub has_lapsed: AtomicBool,
    /// Whether every member's stays have been read from the bank's store.
    has_stored_stays: AtomicBool,
    /// How far the members' logs had come, as the ledger last announced it.
    pub announced: watch::Sender<BTreeMap<String, CursorSet>>,
    /// No other lock is taken while this is held. Its watchers are woken when the gateway's own floor rises.
    floors: watch::Sender<Floors>,
    pub floor_file: FloorFile,
}

/// One member's embedders.
struct Pool {
    /// The task that pings each address.
    pinging: Mutex<BTreeMap<String, AbortOnDropHandle<()>>>,
    /// As the directory last had them.
    listed: Mutex<Vec<String>>,
    allowance: Allowance,
    /// The highest revision whose declaration one of them has had on its disk.
    kept: AtomicU64,
}

impl Members {
    pub fn new(node: Arc<Node>, metrics: Arc<Metrics>) -> Self {
        let timers = Timers::new(&node.charter.serving);
        let floor_file = FloorFile::new(&node.data_dir, &node.charter);
        let pool = |_| Pool {
            pinging: Mutex::default(),
            allowance: Allowance::new(timers),
            listed: Mutex::default(),
            kept: AtomicU64::default(),
        };
        Self {
            machine: watch::Sender::new(presence::Presence::new(node.charter.members.len(), timers)),
            versions: Mutex::default(),
            has_lapsed: AtomicBool::new(false),
            has_stored_stays: AtomicBool::new(false),
            announced: watch::Sender::default(),
            floors: watch::Sender::new(Floors::new(floor_file.read(), PresentKeys::of(&node.charter))),
            floor_file,
            logs: node.charter.members.iter().map(|_| LogNews::default()).collect(),
            pools: node.charter.members.iter().map(pool).collect(),
            node,
            metrics,
            timers,
        }
    }

    pub fn floors(&self) -> watch::Receiver<Floors> {
        self.floors.subscribe()
    }

    /// Returns whether the gateway's own floor has risen.
    pub fn raise_floors(&self, raise: impl FnOnce(&mut Floors)) -> bool {
        self.floors.send_if_modified(|floors| {
            let before = floors.own().clone();
            raise(floors);
            before != *floors.own()
        })
    }

    /// From now on, asks the members about the versions that this record names, and returns their presences.
    pub fn follow(&self, record: &Record, read_at: Moment) -> BTreeMap<Version, Arc<Presence>> {
        let new = |publication: &Publication| {
            let places = publication.places_in(&self.node.charter);
            Presence {
                version: publication.version,
                contents: publication.manifest.contents.digest(),
                signed: publication.signed_versions().collect(),
                needed: places.iter().flatten().copied().collect(),
                expelled: places_where(&places, |own| own.is_none()),
                backlogs: places.iter().map(|_| Mutex::default()).collect(),
                places,
                all_present_until: AtomicU64::default(),
                machine: self.machine.subscribe(),
                applied: watch::Sender::new(None),
                logs: self.logs.clone(),
            }
        };
        let mut versions = self.versions.lock();
        let wanted: Vec<_> = record.serving.wanted().map(|publication| publication.version).collect();
        versions.retain(|_, presence| {
            let mut namesakes = record.serving.wanted().filter(|it| it.version == presence.version);
            namesakes.any(|it| it.manifest.contents.digest() == presence.contents)
        });
        for publication in record.serving.wanted() {
            versions.entry(publication.version).or_insert_with(|| Arc::new(new(publication)));
        }
        // A member that is admitted anew may come with a new log.
        for (member, log) in self.node.charter.members.iter().zip(&*self.logs) {
            let lacks = |it: &Publication| it.manifest.contents.place(&member.name).is_none();
            if !wanted.is_empty() && record.serving.wanted().all(lacks) {
                log.forget();
            }
        }
        let active = record.serving.version().and_then(|version| versions.get(&version));
        self.machine.send_modify(|machine| {
            machine.on_seated(active.map_or(self.node.charter.everyone(), |it| it.needed));
            machine.on_ledger(&wanted, record.chain.clone(), read_at);
        });
        versions.clone()
    }

    /// The members that answer, and remember more of the ledger than this gateway has read.
    pub fn disputing(&self) -> MemberSet {
        self.machine.borrow().ahead_of_ledger(clock::now())
    }

    /// The addresses at which this member's embedders are pinged.
    pub fn embedders(&self, member: MemberId) -> Vec<String> {
        self.pools[member.index()].pinging.lock().keys().cloned().collect()
    }

    /// Whether this embedder is answering, or `None` if the gateway has yet to hear of it.
    pub fn is_up(&self, member: MemberId, address: &str) -> Option<bool> {
        let is_known = self.pools[member.index()].pinging.lock().contains_key(address);
        is_known.then(|| self.replied_within(member, address, self.timers.silence))
    }

    /// Pings every embedder in the directory. While the ledger is away, those last seen there are kept.
    pub async fn keep_pinging(self: &Arc<Self>, directory: Directory) -> Infallible {
        let (mut listing, mut ticks) = (Box::pin(directory.embedders()), ticks(limits::DIRECTORY_REFRESH));
        let mut listed = Vec::new();
        loop {
            ticks.tick().await;
            // The gauges must go on moving while a listing hangs.
            if let Ok(found) = timeout(limits::DIRECTORY_REFRESH, &mut listing).await {
                listed = found.unwrap_or(listed);
                listing = Box::pin(directory.embedders());
            }
            for (member, (addresses, stays)) in (0..).map(MemberId).zip(&listed) {
                self.hear_stays(member, stays);
                self.pools[member.index()].listed.lock().clone_from(addresses);
                self.discover(member, addresses);
            }
            if !listed.is_empty() && self.has_stored_stays.load(Relaxed) {
                self.machine.send_modify(presence::Presence::on_the_banks_stays_read);
            }
        }
    }

    /// Takes in the stays that the bank's store has, since the ledger may have lost some.
    pub async fn keep_reading_stays(&self, store: &Store) -> Infallible {
        let mut ticks = ticks(limits::STORED_STAYS_REFRESH);
        loop {
            ticks.tick().await;
            let mut has_all = true;
            for member in self.node.charter.everyone().iter() {
                match StoredStays::read(store, self.node.charter.name(member)).await {
                    Ok(stored) => self.hear_stays(member, &stored.stays),
                    Err(_) => has_all = false,
                }
            }
            self.has_stored_stays.fetch_or(has_all, Relaxed);
        }
    }

    fn hear_stays(&self, member: MemberId, copy: &Stays) {
        // This makes nobody present, so no request is woken.
        self.machine.send_if_modified(|machine| {
            machine.on_stays(member, copy, clock::now());
            false
        });
    }

    pub async fn watch_for_pauses(&self) -> Infallible {
        let mut ticks = ticks(self.timers.ping);
        loop {
            ticks.tick().await;
            self.machine.send_modify(|machine| machine.tick(clock::now()));
        }
    }

    fn discover(self: &Arc<Self>, member: MemberId, listed: &[String]) {
        let mut pinging = self.pools[member.index()].pinging.lock();
        let count =
            |span| pinging.keys().filter(|address| self.replied_within(member, address, span)).count();
        self.metrics.of(member).embedders_up.set(count(self.timers.silence) as i64);
        // Addresses that never answered do not count, or listing made-up ones would displace the real ones.
        let has_room = count(limits::EMBEDDER_REMEMBERED_FOR) <= limits::MAX_EMBEDDERS;
        let is_kept = |address: &String| {
            listed.contains(address)
                || has_room && self.replied_within(member, address, limits::EMBEDDER_REMEMBERED_FOR)
        };
        // A task ends only if it panics, and is then replaced below.
        pinging.retain(|address, task| is_kept(address) && !task.is_finished());
        let pinged = Vec::from_iter(pinging.keys().chain(listed).cloned());
        self.machine.send_modify(|machine| machine.on_directory(member, &pinged, listed));
        for address in listed {
            pinging.entry(address.clone()).or_insert_with(|| {
                AbortOnDropHandle::new(tokio::spawn(pings::keep_pinging(
                    self.clone(),
                    member,
                    address.clone(),
                )))
            });
        }
    }

    /// A ping to this member, and the versions that it asks about. The ping names each by the member's own signature,
    /// which is for an earlier number if a rollback did without this member.
    /// `agreed` is the digest of the floor that the embedder was last found to remember.
    fn ping_for(
        &self,
        member: MemberId,
        address: &str,
        agreed: Option<Digest>,
    ) -> (wire::PresenceRequest, Vec<Version>) {
        // Other gateways may have stopped wanting the word of one that is not listed, so it must take no submissions.
        let is_listed = self.pools[member.index()].listed.lock().iter().any(|it| it == address);
        let versions = self.versions.lock();
        // By giving its name, the gateway says that it serves the first version in the ping. A member with a new key is
        // asked only about the next version, so it gets no name.
        let is_unseated = versions.values().next().is_some_and(|it| !it.places.contains(&Some(member)));
        let name = self.node.charter.name(member);
        let mut served = self.announced.borrow().get(name).cloned().unwrap_or_default();
        let heard = self.logs[member.index()].heard.lock().clone();
        // Until it is told a version, an embedder takes no submission. It might otherwise take a retry for new, when only the
        // other members know that its log has lost something.
        let is_nameless = is_unseated
            || !is_listed
            || self.has_lapsed.load(Relaxed)
            || !self.has_heard_since(Moment::default());
        let mut ping = {
            let floors = self.floors.borrow();
            let digest = floors.shared().digest();
            served.merge(floors.of(name));
            served.retain(|it| !heard.covers(it));
            wire::PresenceRequest {
                gateway: if is_nameless { String::new() } else { self.node.name.clone() },
                shown: [served, heard].map(|it| it.to_bytes().into()).into(),
                served: (agreed != Some(digest)).then(|| floors.shared().into()),
                served_digest: wire::bytes(digest),
                own: (member == self.node.charter.bank()).then(|| floors.own().into()),
                ..Default::default()
            }
        };
        if member == self.node.charter.bank() {
            let seated = versions.values().next().map_or(self.node.charter.everyone(), |it| it.needed);
            let others = seated.iter().filter(|&it| it != member);
            let kept = others.map(|it| self.pools[it.index()].kept.load(Relaxed));
            let revision = Revision(Declaration::kept_by_enough(kept.collect()));
            ping.kept = self.floors.borrow().declared_by(revision, name).to_bytes().into();
        }
        let mut asked = Vec::new();
        for presence in versions.values() {
            let place = presence.place_of(member);
            let Some((place, snapshot)) = place.zip(presence.applied.borrow().clone()) else { continue };
            if asked.is_empty() {
                ping.revision = snapshot.revision.0;
                let backlog = presence.backlogs[place.index()].lock();
                let listed = backlog.listed(backlogs::applied(&snapshot, place));
                ping.listed = listed.map(LogCursor::to_bytes).unwrap_or_default().into();
            }
            ping.versions.push((&presence.signed[place.index()]).into());
            ping.cursors.push(snapshot.cursors[place.index()].to_bytes().into());
            asked.push(presence.version);
        }
        (ping, asked)
    }

    /// Call this before reading the floors, which have taken in each reply by the time it counts here.
    pub fn has_heard_since(&self, since: Moment) -> bool {
        self.machine.borrow().has_heard_since(since, clock::now())
    }

    /// Takes in what a reply says has been acknowledged or served. Call this before [`Self::hear`], so that a reply
    /// never makes its member present before that is known.
    ///
    /// Returns the embedder's cursor, unless the reply is malformed.
    fn hear_of_the_past(&self, member: MemberId, reply: &mut wire::PresenceReply) -> Option<LogCursor> {
        let (cursor, lost) =
            (wire::signed_cursor(&reply.cursor).ok()?, wire::signed_cursor(&reply.lost).ok()?);
        self.logs[member.index()].hear(&cursor, &lost, &self.node.charter.members[member.index()].public_key);
        self.pools[member.index()].kept.fetch_max(reply.kept, Relaxed);
        let remembered = reply.served.take().map(|floor| self.checked(floor.parse(&self.node.charter)));
        self.floors.send_if_modified(|floors| {
            let before = remembered.as_ref().map(|_| floors.own().clone());
            floors.on_reply(member, remembered.as_ref());
            before.is_some_and(|before| before != *floors.own())
        });
        Some(cursor.cursor().clone())
    }

    /// Takes out whatever the bank has not signed. Signatures on what the gateway knows already are not worth checking.
    fn checked(&self, floor: Floor) -> Floor {
        let (version, declared) = {
            let floors = self.floors.borrow();
            (floors.own().version, floors.shared().last_declared())
        };
        let charter = &self.node.charter;
        let key = &charter.members[charter.bank().index()].public_key;
        let is_proven = floor.signed_version().is_some_and(|it| it.version > version && it.is_by(key));
        Floor {
            proof: floor.proof.filter(|_| is_proven),
            declaration: floor.declaration.filter(|it| it.rank() > declared && it.is_by_the_bank(charter)),
            ..floor
        }
    }

    fn hear(&self, member: MemberId, address: &str, reply: &Reply) {
        let versions = self.versions.lock();
        self.machine.send_if_modified(|machine| {
            let (now, mut is_whole_again) = (clock::now(), false);
            machine.on_reply(member, address, reply, now);
            for presence in versions.values() {
                let until = machine.all_present_until(presence.version, presence.needed);
                let before = presence.all_present_until.swap(until.0.as_nanos() as u64, Relaxed);
                is_whole_again |= Duration::from_nanos(before) <= now.0 && now < until;
            }
            is_whole_again
        });
    }

    fn replied_within(&self, member: MemberId, address: &str, span: Duration) -> bool {
        self.machine.borrow().replied_within(member, address, span, clock::now())
    }
}
