//! One gateway and one member that lose touch, while the member goes on acknowledging updates.
//!
//! Some other gateway always serves an update as soon as it is announced, so the member waits for this one alone.

use std::time::Duration;

use charter::{MemberId, ServingTerms};
use commit::{
    Moment,
    presence::{Reunion, Timers},
};
use rand::RngExt;

use super::{Broken, Flaw, Simulation, Tally, agenda::Agenda, promise::require};

const LONGEST_STORM_MS: u64 = 30_000;
const LONGEST_TROUBLE_MS: u64 = 8_000;
/// How long after the storm the member must be present again.
const AFTERMATH_MS: u64 = 1_000;
const POLL_MS: u64 = 100;

#[derive(Debug)]
enum Event {
    /// The gateway pings the member.
    Tick,
    Ping {
        sent_ms: u64,
        position: usize,
    },
    Reply {
        sent_ms: u64,
        waited_ms: u64,
    },
    /// The member accepts an update.
    Update,
    Announce {
        position: usize,
    },
    /// The gateway reads the ledger's head.
    Poll,
    /// It serves all that one of those reads found.
    Applied {
        position: usize,
        read_ms: u64,
    },
    Request,
    Weather,
}

#[derive(Default)]
struct Member {
    accepted_ms: Vec<u64>,
    announced: usize,
    acknowledged: usize,
    /// When the last ping came, and the position that it gave.
    heard: Option<(u64, usize)>,
}

#[derive(Default)]
struct Gateway {
    position: usize,
    current_at_ms: u64,
    present_until_ms: u64,
    /// Until when its line to the member holds everything back, and until when its reads of updates hang.
    cut_until_ms: u64,
    stalled_until_ms: u64,
}

pub(super) fn simulate(Simulation { flaw, trace, .. }: Simulation, seed: u64) -> Result<Tally, Broken> {
    let (mut agenda, terms) = (Agenda::new(seed, LONGEST_STORM_MS, trace), ServingTerms::default());
    let (timers, mut reunion) = (Timers::new(&terms), Reunion::new(&terms));
    let (mut member, mut gateway) = (Member::default(), Gateway::default());
    let at = |ms| Moment(Duration::from_millis(ms));
    // The member's clock may run faster or slower than the gateway's.
    let gone_after_ms = terms.gone_after().as_millis() as u64 * agenda.rng.random_range(98..=102) / 100;
    let (one_way_ms, loss) = (agenda.rng.random_range(1..60), agenda.draw_chance(1.0));
    let updates_within_ms = agenda.rng.random_range(20..2_000);
    for event in [Event::Weather, Event::Tick, Event::Update, Event::Poll, Event::Request] {
        agenda.add(0, event);
    }
    let send = |agenda: &mut Agenda<Event, bool>, gateway: &Gateway, event| {
        let held_ms = gateway.cut_until_ms.saturating_sub(agenda.now_ms);
        if held_ms == 0 || !agenda.rng.random_bool(loss) {
            let jitter_ms = agenda.rng.random_range(0..10);
            agenda.add(held_ms + one_way_ms + jitter_ms, event);
        }
    };
    let is_at_gateway = |event: &Event| {
        matches!(
            event,
            Event::Tick | Event::Reply { .. } | Event::Poll | Event::Applied { .. } | Event::Request
        )
    };
    while let Some(event) = agenda.next(is_at_gateway) {
        let now_ms = agenda.now_ms;
        if trace {
            eprintln!("{now_ms:>7} ms  {event:?}");
        }
        agenda.tally.add("events", 1);
        let waited_for = member.heard.filter(|&(heard_ms, _)| now_ms - heard_ms < gone_after_ms);
        let served = waited_for.map_or(member.announced, |(_, position)| position);
        member.acknowledged = member.acknowledged.max(served);
        match event {
            Event::Tick => {
                send(&mut agenda, &gateway, Event::Ping { sent_ms: now_ms, position: gateway.position });
                agenda.add(timers.ping.as_millis() as u64, Event::Tick);
            }
            Event::Ping { sent_ms, position } => {
                member.heard = Some((now_ms, position));
                let waited_ms =
                    member.accepted_ms.get(position).map_or(0, |accepted_ms| now_ms - accepted_ms);
                send(&mut agenda, &gateway, Event::Reply { sent_ms, waited_ms });
            }
            Event::Reply { sent_ms, waited_ms } => {
                let taken_as_sent_ms =
                    if flaw == Some(Flaw::SilenceBetweenReplies) { now_ms } else { sent_ms };
                reunion.on_reply(at(taken_as_sent_ms), Duration::from_millis(waited_ms), at(now_ms));
                if flaw != Some(Flaw::NoReunion) && reunion.may_lack_updates(at(gateway.current_at_ms)) {
                    agenda.tally.add("replies held back", 1);
                } else {
                    let until_ms = sent_ms + timers.limit.as_millis() as u64;
                    gateway.present_until_ms = gateway.present_until_ms.max(until_ms);
                }
            }
            Event::Update => {
                member.accepted_ms.push(now_ms);
                let [announced_ms, next_ms] =
                    [50, updates_within_ms].map(|it| agenda.rng.random_range(1..it));
                agenda.add(announced_ms, Event::Announce { position: member.accepted_ms.len() });
                agenda.add(next_ms, Event::Update);
            }
            Event::Announce { position } => member.announced = member.announced.max(position),
            Event::Poll => {
                let after_ms =
                    gateway.stalled_until_ms.saturating_sub(now_ms) + agenda.rng.random_range(1..POLL_MS);
                agenda.add(after_ms, Event::Applied { position: member.announced, read_ms: now_ms });
            }
            Event::Applied { position, read_ms } => {
                gateway.position = position;
                gateway.current_at_ms = if flaw == Some(Flaw::CurrentOnceApplied) { now_ms } else { read_ms };
                agenda.add(POLL_MS, Event::Poll);
            }
            Event::Request if now_ms > agenda.storm_ms + AFTERMATH_MS => break,
            Event::Request => {
                let (is_present, is_behind) =
                    (now_ms < gateway.present_until_ms, gateway.position < member.acknowledged);
                require(!(is_present && is_behind), Broken::UpdateLost { member: MemberId(0) })?;
                agenda.tally.add("requests while an acknowledged update was lacking", is_behind.into());
                let after_ms = agenda.rng.random_range(1..40);
                agenda.add(after_ms, Event::Request);
            }
            Event::Weather => {
                let [cut_ms, stalled_ms, paused_ms, next_ms] =
                    [(); 4].map(|()| agenda.draw_delay_ms(LONGEST_TROUBLE_MS));
                if agenda.strikes(0.4, "cuts") {
                    gateway.cut_until_ms = now_ms + cut_ms;
                }
                if agenda.strikes(0.4, "stalls of the ledger or the store") {
                    gateway.stalled_until_ms = now_ms + stalled_ms;
                }
                if agenda.strikes(0.2, "pauses") {
                    agenda.pause(true, paused_ms);
                }
                if agenda.is_stormy() {
                    agenda.add(next_ms + 1, Event::Weather);
                }
            }
        }
    }
    require(agenda.now_ms < gateway.present_until_ms, Broken::Stuck).map(|()| agenda.tally)
}
