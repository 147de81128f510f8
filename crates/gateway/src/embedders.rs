//! Getting one member's contributions from whichever of its embedders gives them first.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{
        Arc, PoisonError, RwLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bundle::Loaded;
use charter::{Digest, Fingerprint, MemberId, MemberSet, Publication, Role, Row};
use cluster::{Node, identity::Peer, wire};
use commit::{Moment, Record};
use control::ledger::directory::Directory;
use futures::{StreamExt, stream::FuturesUnordered};
use model::seal::{Contributions, Pages};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    metrics::Metrics,
    replica::{Line, Replica, Wanted},
};

const DISCOVER_EVERY: Duration = Duration::from_millis(250);
/// A lookup is repeated elsewhere once it has taken half as long again as usual, and this much more.
const HEDGE_MARGIN: Duration = Duration::from_millis(5);
const MAX_ATTEMPTS: usize = 3;
/// An embedder that has left the directory may come back when there is no coordinator to tell.
const REMEMBERED: Duration = Duration::from_secs(3600);
/// For one member. Beyond it, those that have left the directory are forgotten.
const MAX_REPLICAS: usize = 128;

pub struct Embedders {
    node: Arc<Node>,
    deadline: Duration,
    metrics: Arc<Metrics>,
    /// By member.
    pools: Vec<Pool>,
}

struct Pool {
    replicas: RwLock<BTreeMap<String, Probed>>,
    wanted: watch::Sender<Wanted>,
    turn: AtomicUsize,
    usual_us: AtomicU64,
}

type Probed = (Arc<Replica>, AbortOnDropHandle<()>);

/// How far the embedders have got with loading a version.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readiness {
    SomeMemberLacks,
    EveryMemberHas,
    EveryEmbedderHas,
}

impl Embedders {
    pub fn new(node: Arc<Node>, deadline: Duration, metrics: Arc<Metrics>) -> Self {
        let pool = |_| Pool {
            replicas: RwLock::default(),
            wanted: watch::Sender::default(),
            turn: AtomicUsize::new(0),
            usual_us: AtomicU64::new(deadline.as_micros() as u64 / 4),
        };
        Self { pools: node.charter.members.iter().map(pool).collect(), node, deadline, metrics }
    }

    /// Returns by the deadline, with whichever contributions have come and passed their seal.
    pub async fn ask(
        &self,
        member: MemberId,
        version: &Loaded,
        asked: &[(Fingerprint, Row)],
        deadline: Instant,
    ) -> Contributions {
        let (pool, seal, metrics) =
            (&self.pools[member.index()], &version.seals[member.index()], self.metrics.of(member));
        let mut contributions = Contributions::none(&seal.sealing, asked.len());
        if asked.is_empty() {
            return contributions;
        }
        let request = wire::LookupRequest {
            index: wire::bytes(seal.index),
            rows: asked.iter().map(|(_, row)| row.0).collect(),
        };
        let reply_bytes =
            asked.len() * Pages { embedding_bytes: version.layout.embedding_bytes(member) }.opening_bytes();
        let hedge_after = (pool.usual() * 3 / 2 + HEDGE_MARGIN).min(self.deadline / 2);
        let replicas = pool.choose(seal.index);
        let began = Instant::now();
        // Waiting out every deadline for a member that is away would tie up all the clients' connections.
        let is_away = replicas.iter().all(|replica| replica.is_overdue());
        let deadline =
            if is_away { deadline.min(began + hedge_after.max(self.deadline / 4)) } else { deadline };
        let mut calls = FuturesUnordered::new();
        let mut tried = 0;
        while Instant::now() < deadline || tried == 0 {
            if let Some(replica) = replicas.get(tried) {
                let (request, sent) = (request.clone(), Instant::now());
                calls.push(
                    async move { (replica, replica.look_up(request, reply_bytes).await, sent.elapsed()) },
                );
                metrics.hedges.inc_by((tried > 0).into());
                tried += 1;
            }
            let patience =
                if tried < replicas.len() { deadline.min(Instant::now() + hedge_after) } else { deadline };
            match timeout_at(patience, calls.next()).await {
                Ok(Some((replica, Ok(openings), took))) => {
                    if contributions.admit(&seal.sealing, &seal.crown, asked, openings) {
                        replica.acquit();
                        pool.note_latency(took);
                        return contributions;
                    }
                    metrics.seal_mismatches.inc();
                    replica.suspect();
                }
                Ok(Some((replica, Err(_), _))) => replica.suspect(),
                Err(_overdue) => replicas[tried - 1].suspect(),
                Ok(None) => break,
            }
        }
        // If this gateway overslept the deadline, replies may be lying unread.
        if !calls.is_empty() && deadline.elapsed() < self.deadline / 4 {
            replicas[..tried].iter().for_each(|replica| replica.note_silence_since(began));
        }
        metrics.missing.inc_by((0..asked.len()).filter(|&at| !contributions.has(at)).count() as u64);
        contributions
    }

    /// Has the embedders hold the record's versions ready, the active one first.
    pub fn want(&self, record: &Record, current_until: Moment) {
        for (at, pool) in self.pools.iter().enumerate() {
            let seal = |Publication { manifest, .. }: &Publication| {
                Some(wire::Earlier::new(manifest.contents.run, manifest.seals.get(at)?.index))
            };
            let seals = record.serving.wanted().filter_map(seal).collect();
            let wanted = Wanted { seals, current_until, chain: record.chain.clone() };
            // Only other seals are worth a probe out of turn.
            pool.wanted.send_if_modified(|last| std::mem::replace(last, wanted).seals != last.seals);
            pool.all().iter().for_each(|replica| replica.compare_with(&record.chain));
        }
    }

    /// The members that remember more of the ledger than this gateway has read.
    pub fn disputing(&self) -> MemberSet {
        let disputes = |pool: &Pool| pool.all().iter().any(|replica| replica.disputes_the_ledger());
        (0..)
            .map(MemberId)
            .zip(&self.pools)
            .filter(|(_, pool)| disputes(pool))
            .map(|(member, _)| member)
            .collect()
    }

    pub fn replica(&self, member: MemberId, address: &str) -> Option<Arc<Replica>> {
        let replicas = self.pools[member.index()].replicas.read().unwrap_or_else(PoisonError::into_inner);
        replicas.get(address).map(|(replica, _)| replica.clone())
    }

    pub fn readiness(&self, version: &Loaded) -> Readiness {
        self.readiness_by_member(version).min().unwrap_or(Readiness::SomeMemberLacks)
    }

    pub fn lacking(&self, version: &Loaded) -> MemberSet {
        let members = (0..).map(MemberId).zip(self.readiness_by_member(version));
        members.filter(|&(_, its)| its == Readiness::SomeMemberLacks).map(|(member, _)| member).collect()
    }

    fn readiness_by_member(&self, version: &Loaded) -> impl Iterator<Item = Readiness> {
        let of = |(pool, seal): (&Pool, &bundle::LoadedSeal)| {
            let up = pool.all().into_iter().filter(|replica| replica.is_up());
            let loaded: Vec<_> = up.map(|replica| replica.reluctance(seal.index).is_some()).collect();
            match (loaded.contains(&true), loaded.contains(&false)) {
                (false, _) => Readiness::SomeMemberLacks,
                (true, true) => Readiness::EveryMemberHas,
                (true, false) => Readiness::EveryEmbedderHas,
            }
        };
        self.pools.iter().zip(&version.seals).map(of)
    }

    /// Follows the directory. While the ledger is away, the embedders last seen there are kept.
    pub async fn discover(&self, directory: Directory) -> Infallible {
        loop {
            let listed = directory.addresses(Role::Embedder).await.unwrap_or_default();
            for ((member, pool), addresses) in (0..).map(MemberId).zip(&self.pools).zip(listed) {
                let mut replicas = pool.replicas.write().unwrap_or_else(PoisonError::into_inner);
                let has_room = replicas.len() <= MAX_REPLICAS;
                replicas.retain(|address, (replica, _)| {
                    addresses.contains(address) || has_room && replica.answered_within(REMEMBERED)
                });
                for address in addresses {
                    replicas.entry(address.clone()).or_insert_with(|| {
                        let (identity, peer) =
                            (self.node.identity.clone(), Peer { member, role: Role::Embedder });
                        let line = Line { identity, address, peer, deadline: self.deadline };
                        let replica = Arc::<Replica>::default();
                        let probing = tokio::spawn(replica.clone().probe(line, pool.wanted.subscribe()));
                        (replica, AbortOnDropHandle::new(probing))
                    });
                }
                let up = replicas.values().filter(|(replica, _)| replica.is_up()).count();
                self.metrics.of(member).embedders_up.set(up as i64);
            }
            sleep(DISCOVER_EVERY).await;
        }
    }
}

impl Pool {
    fn all(&self) -> Vec<Arc<Replica>> {
        let replicas = self.replicas.read().unwrap_or_else(PoisonError::into_inner);
        replicas.values().map(|(replica, _)| replica.clone()).collect()
    }

    /// The replicas to try, best first. Equals take turns.
    fn choose(&self, index: Digest) -> Vec<Arc<Replica>> {
        let mut able: Vec<_> =
            self.all().into_iter().filter_map(|r| Some((r.reluctance(index)?, r))).collect();
        let turn = self.turn.fetch_add(1, Relaxed) % able.len().max(1);
        able.rotate_left(turn);
        able.sort_by_key(|&(reluctance, _)| reluctance);
        able.into_iter().take(MAX_ATTEMPTS).map(|(_, replica)| replica).collect()
    }

    fn usual(&self) -> Duration {
        Duration::from_micros(self.usual_us.load(Relaxed))
    }

    fn note_latency(&self, took: Duration) {
        self.usual_us.store(((self.usual() * 15 + took) / 16).as_micros() as u64, Relaxed);
    }
}
