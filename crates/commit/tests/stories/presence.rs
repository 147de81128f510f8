use std::time::Duration;

use charter::{MemberId, MemberSet, ServingTerms, Version};
use commit::{
    Chain, Link, Moment,
    presence::{Absence, Presence, Reply, Timers},
};

const VERSION: Version = Version(1);
const PING_MS: u64 = 31;
const ROUND_TRIP_MS: u64 = 110;

fn at(ms: u64) -> Moment {
    Moment(Duration::from_millis(ms))
}

/// The absence at `now_ms` among five members, given how long each takes over each ping, or that it never answers it.
fn absence(now_ms: u64, takes_ms: impl Fn(MemberId, u64) -> Option<u64>) -> Absence {
    let (members, mut presence) =
        (MemberSet::all(5), Presence::new(5, Timers::new(&ServingTerms::default())));
    presence.on_ledger(&[VERSION], Chain::default(), at(0));
    for ms in 0..=now_ms {
        presence.tick(at(ms));
        for (member, ping) in members.iter().flat_map(|it| (0..=ms / PING_MS).map(move |ping| (it, ping))) {
            if takes_ms(member, ping) == Some(ms - ping * PING_MS) {
                let reply =
                    Reply { sent: at(ping * PING_MS), stands_by: vec![VERSION], head: Link::default() };
                presence.on_reply(member, "only", &reply, at(ms));
            }
        }
    }
    presence.absence(VERSION, members, at(now_ms))
}

#[test]
fn a_queue_that_forms_at_once_is_noticed_before_it_makes_a_distant_member_absent() {
    // Ping 30 meets the start of the queue, and is not yet slow. No later one has come back when it runs out.
    let queued = |_, ping| match ping {
        ..30 => Some(ROUND_TRIP_MS),
        30 => Some(ROUND_TRIP_MS + 30),
        _ => None,
    };
    assert!(absence(30 * PING_MS + 250, queued).in_doubt);

    let alone = |member, ping| if member == MemberId(2) { queued(member, ping) } else { Some(ROUND_TRIP_MS) };
    let absence = absence(30 * PING_MS + 250, alone);
    assert_eq!((absence.missing, absence.in_doubt), (MemberSet::only(MemberId(2)), false));
}
