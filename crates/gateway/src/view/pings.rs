//! The pings to one embedder, and the connection that carries them.
//!
//! Pings do not wait for each other, so that TCP notices a lost packet from the next one, and sends it again
//! long before its own timer would. On a line that was cut it backs off for seconds, so a silent connection
//! is replaced. But it is kept until its replacement has answered: on a congested link a handshake takes
//! several slow round trips, and the old connection's late replies are what shows the congestion.

use std::{
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use charter::{Digest, MemberId, Role, Version};
use cluster::{
    delays::{self, Cause},
    identity::Peer,
    net::{self, Channel},
    wire::{self, embedder_client::EmbedderClient},
};
use commit::{
    presence::{Reply, Timers},
    rollout::dismissal::Condition,
    view::{Service, Told},
};
use control::clock;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, Interval, MissedTickBehavior, interval, sleep_until, timeout},
};

use super::{
    Views,
    backlogs::{self, Lister, Waiting},
};
use crate::limits;

pub type Connection = EmbedderClient<Channel>;

/// What the last reply showed an embedder to have already, so that pings need not repeat it.
#[derive(Clone, Copy, Default)]
struct Agreed {
    /// The digest of the floor.
    floor: Option<Digest>,
    stays: bool,
}

/// Limits the rate of pings, dials and other calls to all of one member's embedders together.
pub struct Allowance {
    /// When the next ping that has no turn yet may go.
    next_ping: parking_lot::Mutex<Instant>,
    ping_spacing: Duration,
    dials: Mutex<Interval>,
    pub listings: Mutex<Lister>,
    pub recordings: Mutex<Interval>,
    /// The member has had its chance to show a later charter than the gateway's.
    has_seen_our_charter: AtomicBool,
}

impl Allowance {
    pub fn new(timers: Timers) -> Self {
        Self {
            next_ping: Instant::now().into(),
            ping_spacing: timers.ping / limits::FULLY_PINGED_EMBEDDERS,
            dials: ticks(limits::DIAL_SPACING).into(),
            has_seen_our_charter: AtomicBool::new(false),
            recordings: ticks(limits::RECORDING_SPACING).into(),
            listings: Lister::new(ticks(limits::BACKLOG_SPACING)).into(),
        }
    }

    /// It waits in no queue, since a caller whose connection fails stops polling it until there is another.
    async fn turn_to_ping(&self) {
        let turn = {
            let mut next = self.next_ping.lock();
            let turn = Instant::now().max(*next);
            *next = turn + self.ping_spacing;
            turn
        };
        if turn > Instant::now() {
            sleep_until(turn).await;
        }
    }
}

pub async fn keep_pinging(views: Arc<Views>, member: MemberId, address: String) {
    let waiting = watch::Sender::default();
    tokio::join!(
        keep_connected(&views, member, &address, &waiting),
        backlogs::keep_listing(&views, member, &address, &waiting)
    );
}

async fn keep_connected(
    views: &Views,
    member: MemberId,
    address: &str,
    waiting: &watch::Sender<Option<Waiting>>,
) -> Infallible {
    let (timers, allowance) = (views.timers, &views.allowances[member.index()]);
    let agreed = parking_lot::Mutex::default();
    let ping = |connection| ping(views, member, address, connection, waiting, &agreed);
    // The first ping has to connect, and takes no turn from the embedders that are answering.
    let dial = async || {
        allowance.dials.lock().await.tick().await;
        let channel = net::channel(&views.node.identity, address, Peer { member, role: Role::Embedder });
        let connection =
            EmbedderClient::new(channel.ok()?).max_decoding_message_size(limits::MAX_PING_REPLY_BYTES);
        timeout(timers.recovery, ping(connection.clone())).await.ok()?.map(|()| connection)
    };
    let mut turns = pin!(futures::stream::unfold((), async |()| {
        loop {
            let beat = next_beat(timers.ping).await;
            if views.viewer.lock().presence().is_due(member, address, beat, clock::now()) {
                allowance.turn_to_ping().await;
                return Some(((), ()));
            }
        }
    }));

    let (mut connection, mut pings, mut dials) = (None, FuturesUnordered::new(), FuturesUnordered::new());
    let (mut dialled, mut quiet_since) = (Instant::now(), Instant::now());
    let mut recording = FuturesUnordered::new();
    dials.push(dial());
    loop {
        let is_waiting = !pings.is_empty() || !dials.is_empty();
        let next_dial = if is_waiting {
            dialled.max(quiet_since) + timers.silence
        } else {
            dialled + limits::REDIAL_AFTER
        };
        let may_dial = (is_waiting || connection.is_none()) && dials.len() < limits::MAX_DIALS_IN_FLIGHT;
        tokio::select! {
            biased;
            Some(answered) = pings.next() => match answered {
                Some(()) => {
                    quiet_since = Instant::now();
                    dials.clear();
                }
                None => {
                    connection = None;
                    pings.clear();
                    recording.clear();
                }
            },
            Some(opened) = dials.next() => if opened.is_some() {
                connection = opened;
                if member == views.node.charter.bank() {
                    views.voters.lock().extend(connection.clone().map(|it| (address.to_owned(), it)));
                }
                pings.clear();
                dials.clear();
                recording.clear();
                recording.extend(connection.clone().map(|it| views.keep_recording(member, it)));
            },
            _ = turns.next(), if connection.is_some() && pings.len() < limits::MAX_PINGS_IN_FLIGHT => {
                if pings.is_empty() {
                    quiet_since = Instant::now();
                }
                pings.extend(connection.clone().map(ping));
            }
            () = sleep_until(next_dial), if may_dial => {
                dialled = Instant::now();
                dials.push(dial());
            }
            Some(_) = recording.next() => {}
        }
    }
}

/// Returns `None` if the connection has failed, or the reply makes no sense.
async fn ping(
    views: &Views,
    member: MemberId,
    address: &str,
    mut connection: Connection,
    waiting: &watch::Sender<Option<Waiting>>,
    agreed: &parking_lot::Mutex<Agreed>,
) -> Option<()> {
    let (request, asked) = request(views, member, address, *agreed.lock());
    let (sent, key) = (clock::now(), request.key);
    let is_mirror = member == views.node.charter.bank() && views.cleared.lock().contains(address);
    let listed = wire::log_cursor(&request.listed).ok()?;
    let told = wire::digest(&request.served_digest).ok();
    let shows_charter = !request.charter.is_empty();
    let mut reply = connection.ping(request).await.ok()?.into_inner();
    if shows_charter {
        let source = format!("{}'s embedder", views.node.charter.name(member));
        if wire::document(&reply.charter_json).is_ok_and(|it| views.node.heed_charter(&it, &source)) {
            return None;
        }
        views.allowances[member.index()].has_seen_our_charter.store(true, Relaxed);
    }
    if member == views.node.charter.bank() {
        delays::note(Cause::Mirror, address, clock::now().since(sent));
        delays::note(Cause::MirrorDisk, address, Duration::from_millis(reply.disk_ms));
    } else {
        delays::note(Cause::Member, address, clock::now().since(sent));
    }
    *agreed.lock() =
        Agreed { floor: told.filter(|_| reply.served.is_none()), stays: reply.stays_json.is_empty() };
    let stays =
        Some(&reply.stays_json).filter(|it| !it.is_empty()).map(|it| wire::stays(it)).transpose().ok()?;
    let head = wire::document(&reply.head_json).ok()?;
    let told = Told {
        cursor: wire::signed_cursor(&reply.cursor).ok()?,
        lost: wire::signed_cursor(&reply.lost).ok()?,
        kept: reply.kept,
        floor: reply.served.take().map(|floor| floor.parse(&views.node.charter)),
    };
    let cursor = told.cursor.cursor().clone();
    let Timers { staleness, .. } = views.timers;
    let waits = Vec::from_iter(reply.waited_ms.iter().map(|&ms| Duration::from_millis(ms)));
    let overdue = asked
        .iter()
        .zip(&waits)
        .filter(|&(_, &waited)| waited > staleness)
        .map(|(&it, _)| (it, listed.clone()));
    let stands_by = asked.iter().zip(reply.stands_by).filter_map(|(&version, yes)| yes.then_some(version));
    let (overdue, stands_by) = (overdue.collect(), stands_by.collect());
    let unlisted = Duration::from_millis(reply.unlisted_ms);
    waiting.send_replace(asked.first().map(|&version| Waiting {
        version,
        listed,
        unlisted,
        head: cursor.clone(),
    }));
    let unseen = Duration::from_millis(reply.unseen_ms);
    // An idle embedder lists a bucket only four times within the staleness.
    let waited =
        waits.first().copied().max(Some(unseen).filter(|&it| it > staleness / 3)).unwrap_or_default();
    views.metrics.of(member).update_wait_seconds.set(waited.as_secs_f64());
    if reply.is_dismissed && member == views.node.charter.bank() {
        views.heed_dismissals(&[key]);
    }
    views.tell(|viewer, now| {
        if let Some(stays) = &stays {
            viewer.on_stays(member, stays, now);
        }
        if member == views.node.charter.bank() {
            viewer.on_mirror(address, reply.life, (is_mirror && !reply.is_dismissed).then_some(sent), now);
        }
        viewer.on_reply(
            member,
            address,
            told,
            &Reply { sent, stands_by, head, overdue, unseen, cursor },
            now,
        );
    });
    Some(())
}

/// The next ping to this embedder, and the versions that it asks about.
fn request(
    views: &Views,
    member: MemberId,
    address: &str,
    agreed: Agreed,
) -> (wire::PresenceRequest, Vec<Version>) {
    let viewer = views.viewer.lock();
    let ping = viewer.ping(member, address, clock::now());
    let floor = viewer.floors().shared();
    let digest = floor.digest();
    let stays_json = wire::json(viewer.presence().stays(member));
    let (own, kept) = ping.for_the_bank.unzip();
    let shows_charter = !views.allowances[member.index()].has_seen_our_charter.load(Relaxed)
        && views.status.borrow().service == Service::Starting;
    let request = wire::PresenceRequest {
        charter: if shows_charter { wire::bytes(views.node.charter.digest()) } else { Default::default() },
        gateway: if ping.is_serving { views.node.name.clone() } else { String::new() },
        versions: ping.versions.iter().map(|(_, signed, _)| signed.into()).collect(),
        cursors: ping.versions.iter().map(|(_, _, cursor)| cursor.to_bytes().into()).collect(),
        listed: ping.listed.to_bytes().into(),
        shown: ping.shown.map(|it| it.to_bytes().into()).into(),
        served: (agreed.floor != Some(digest)).then(|| floor.into()),
        served_digest: wire::bytes(digest),
        key: if own.is_some() { views.key_tag.load(std::sync::atomic::Ordering::SeqCst) } else { 0 },
        condition: own.is_some().then(|| {
            let Condition { fullness, patience } = viewer.condition(clock::now());
            wire::Condition { fullness: fullness.0, patience_ms: patience.as_millis() as u32 }
        }),
        own: own.as_ref().map(Into::into),
        kept: kept.map(|it| it.to_bytes().into()).unwrap_or_default(),
        stays_digest: wire::bytes(Digest::of(&stays_json)),
        stays_json: if agreed.stays { Default::default() } else { stays_json },
    };
    (request, ping.versions.iter().map(|&(version, ..)| version).collect())
}

/// Gives the beat's number. All of a gateway's tasks have the same beats, so one wake-up does for them all.
pub async fn next_beat(period: Duration) -> u64 {
    let (now, period) = (clock::now().0.as_nanos() as u64, period.as_nanos() as u64);
    tokio::time::sleep(Duration::from_nanos(period - now % period)).await;
    now / period + 1
}

pub fn ticks(period: Duration) -> Interval {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

#[cfg(test)]
mod tests {
    use charter::ServingTerms;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_embedder_that_dies_while_it_waits_for_its_turn_keeps_no_other_from_being_pinged() {
        let (allowance, began) = (Allowance::new(Timers::new(&ServingTerms::default())), Instant::now());
        allowance.turn_to_ping().await;
        let mut abandoned = pin!(allowance.turn_to_ping());
        assert!(futures::poll!(&mut abandoned).is_pending());
        timeout(Duration::from_secs(1), allowance.turn_to_ping()).await.expect("it gets no turn");
        assert!(began.elapsed() >= 2 * allowance.ping_spacing);
    }
}
