use std::time::Duration;

use charter::{LogCursor, MemberId, MemberSet, Row, ServingTerms, Version};
use commit::{
    Chain, Moment,
    presence::{Absence, Applied, Backlog, Listing, Presence, Reply, Stay, Stays, Timers, tag_of},
};

const VERSION: Version = Version(1);
const PING_MS: u64 = 31;
const ROUND_TRIP_MS: u64 = 110;

fn at(ms: u64) -> Moment {
    Moment(Duration::from_millis(ms))
}

fn of_one_member() -> Presence {
    let mut presence = Presence::new(1, Timers::new(&ServingTerms::default()));
    presence.on_the_banks_stays_read();
    presence
}

/// A copy in which the process of this number is at this address, or has left it with this position.
fn stays(address: &str, number: u64, left_with: Option<u64>) -> Stays {
    let (mut copy, stay) = (Stays::default(), Stay { unix_ms: number, tag: tag_of(address), random: 0 });
    copy.begin(stay);
    left_with.into_iter().for_each(|position| copy.end(stay, &LogCursor::converted(position)));
    copy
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
                let reply = Reply { sent: at(ping * PING_MS), stands_by: vec![VERSION], ..Reply::default() };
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

/// One member with two embedders. The second falls silent at `silent_ms`, and may leave the directory at 1 s. The first
/// last reads the store at `read_ms`. Is the member present long after that?
fn outlasts_its_store(has_left: bool, silent_ms: u64, read_ms: u64) -> bool {
    let (member, mut presence) = (MemberId(0), of_one_member());
    let (addresses, end_ms) = (["first".to_owned(), "second".to_owned()], 100_000);
    presence.on_ledger(&[VERSION], Chain::default(), at(0));
    for ms in (0..=end_ms).step_by(100) {
        let listed = if has_left && ms >= 1000 { &addresses[..1] } else { &addresses };
        presence.on_directory(member, &addresses, listed);
        let left_with = (has_left && ms >= silent_ms).then_some(1);
        presence.on_stays(member, &stays("second", 1, left_with), at(ms));
        let unseen = at(ms).since(at(read_ms));
        let reply = Reply { sent: at(ms), stands_by: vec![VERSION], unseen, ..Reply::default() };
        for address in if ms < silent_ms { &addresses } else { &addresses[..1] } {
            presence.on_reply(member, address, &reply, at(ms));
        }
    }
    presence.absence(VERSION, MemberSet::only(member), at(end_ms)).missing.is_empty()
}

#[test]
fn a_retired_embedder_has_no_say_once_another_has_read_the_store_since() {
    assert!(outlasts_its_store(false, u64::MAX, 5000));
    assert!(outlasts_its_store(true, 2000, 5000));
    assert!(!outlasts_its_store(false, 2000, 5000), "it may only be cut off from this gateway");
    assert!(!outlasts_its_store(true, 6000, 5000), "it may have accepted an update last of all");
}

/// The first embedder lost its store at 5 s. The second left the directory at 1 s, and the third is in no record of the bank's.
#[test]
fn an_embedder_has_a_say_for_as_long_as_a_peer_names_it() {
    let is_present = |named: &[&str], second_falls_silent_ms: u64| {
        let (member, mut presence) = (MemberId(0), of_one_member());
        let (addresses, end_ms) = (["first".to_owned(), "second".to_owned()], 100_000);
        presence.on_ledger(&[VERSION], Chain::default(), at(0));
        for ms in (0..=end_ms).step_by(100) {
            presence.on_directory(member, &addresses, &addresses[..if ms < 1000 { 2 } else { 1 }]);
            presence.on_stays(member, &stays("second", 1, (ms >= 1000).then_some(1)), at(ms));
            named.iter().for_each(|address| presence.on_stays(member, &stays(address, 2, None), at(ms)));
            let reply = Reply {
                sent: at(ms),
                stands_by: vec![VERSION],
                unseen: at(ms).since(at(5000)),
                ..Reply::default()
            };
            presence.on_reply(member, "first", &reply, at(ms));
            if ms < second_falls_silent_ms {
                presence.on_reply(member, "second", &reply, at(ms));
            }
        }
        presence.absence(VERSION, MemberSet::only(member), at(end_ms)).missing.is_empty()
    };
    assert!(is_present(&["first"], 2000), "the last reply of one that has retired still counts");
    assert!(is_present(&["first", "second"], u64::MAX), "all have given their word");
    assert!(!is_present(&["first", "second"], 2000), "it may have returned, and been forgotten");
    assert!(!is_present(&["first", "third"], u64::MAX), "one embedder's word is taken for the member's");
}

#[test]
fn a_backlog_begins_afresh_when_it_no_longer_follows_on_from_what_is_applied() {
    let cursors = Vec::from_iter((0..10).map(LogCursor::converted));
    let applied = |position: usize| Applied { cursor: &cursors[position], rows: 10, numbering: 1 };
    let listing = |through, row| Listing {
        through: LogCursor::converted(through),
        changed: vec![row, 99],
        ..Listing::default()
    };
    let concerned = |backlog: &Backlog| Vec::from_iter((0..100).filter(|&row| backlog.concerns(Row(row))));
    let mut backlog = Backlog::default();
    backlog.extend(applied(4), &listing(6, 1));
    backlog.extend(applied(5), &listing(8, 2));
    assert_eq!(concerned(&backlog), [1, 2]);
    assert_eq!([3, 4, 9].map(|position| backlog.reach(applied(position)).position()), [3, 8, 9]);
    assert_eq!(backlog.reach(Applied { numbering: 2, ..applied(5) }).position(), 5);

    backlog.extend(applied(8), &Listing { unasked_from: Some(10), ..listing(9, 3) });
    assert_eq!(concerned(&backlog)[..3], [3, 10, 11], "whoever is added later may be among the others");
    assert!(!backlog.may_erase(Row(10)));
    backlog.extend(applied(8), &Listing { removes_others: true, ..listing(9, 3) });
    assert!(backlog.may_erase(Row(10)) && !backlog.may_erase(Row(3)));
}

#[test]
fn the_members_have_had_their_say_once_every_embedder_has_replied_or_has_had_time_to() {
    let addresses = ["first".to_owned(), "second".to_owned()];
    let has_heard = |replies: [usize; 4], since_ms| {
        let mut presence = Presence::new(4, Timers::new(&ServingTerms::default()));
        for (member, replies) in (0..).map(MemberId).zip(replies) {
            presence.on_directory(member, &addresses, &addresses);
            for address in &addresses[..replies] {
                presence.on_reply(member, address, &Reply { sent: at(10), ..Reply::default() }, at(20));
            }
        }
        [30, 2000, 6000].map(|ms| presence.has_heard_since(at(since_ms), at(ms)))
    };
    assert_eq!(has_heard([2, 2, 2, 2], 0), [true; 3]);
    assert_eq!(has_heard([2, 2, 2, 1], 0), [false, true, true]);
    assert_eq!(has_heard([2, 2, 2, 0], 0), [false, true, true]);
    assert_eq!(has_heard([2, 2, 0, 0], 0), [false; 3]);
    assert_eq!(has_heard([2, 0, 0, 0], 0), [false; 3], "that may be the bank, restored as a whole");
    assert_eq!(has_heard([2, 2, 2, 2], 15), [false; 3], "those replies are from before it was away");
}

/// The bank's own embedder replies at once, and one other member's only after a minute.
fn has_heard_after_a_late_line(ms: u64) -> bool {
    let mut presence = Presence::new(5, Timers::new(&ServingTerms::default()));
    for (member, sent) in [(0, 10), (1, 60_000)] {
        presence.on_reply(MemberId(member), "first", &Reply { sent: at(sent), ..Reply::default() }, at(sent));
        for member in (0..5).map(MemberId) {
            presence.on_directory(member, &["first".into()], &["first".into()]);
        }
    }
    presence.has_heard_since(at(0), at(60_000 + ms))
}

#[test]
fn the_first_reply_over_a_late_line_does_not_end_the_wait_for_the_others() {
    assert!(!has_heard_after_a_late_line(4000));
}

/// That one embedder may have been down during an erasure which all the others remember.
#[test]
fn one_member_beside_the_bank_is_never_word_enough() {
    assert!(!has_heard_after_a_late_line(6000), "one member's word is taken");
}

#[test]
fn the_wait_for_the_last_member_begins_with_the_reply_before_it_and_is_not_for_a_newcomer() {
    let mut presence = Presence::new(6, Timers::new(&ServingTerms::default()));
    for (member, sent) in [(0, 10), (1, 10), (2, 10), (3, 60_000)] {
        presence.on_reply(MemberId(member), "first", &Reply { sent: at(sent), ..Reply::default() }, at(sent));
    }
    assert!(!presence.has_heard_since(at(0), at(99_000)));
    presence.on_seated(MemberSet::all(5));
    assert_eq!([60_500, 61_500].map(|ms| presence.has_heard_since(at(0), at(ms))), [false, true]);
}

/// A gateway starts at 100 s, and finds one embedder listed. At 200 s that one says when it last read its store.
fn is_present_at_a_new_gateway(has_unlisted: bool, retired_at: u64, position: u64, read_ms: u64) -> bool {
    let (member, mut presence) = (MemberId(0), of_one_member());
    let (listed, began, now) = (["first".to_owned()], at(100_000), at(200_000));
    presence.on_ledger(&[VERSION], Chain::default(), began);
    presence.on_stays(member, &stays("second", 1, (!has_unlisted).then_some(retired_at)), began);
    presence.on_directory(member, &listed, &listed);
    let unseen = now.since(at(read_ms));
    let reply = Reply {
        sent: now,
        stands_by: vec![VERSION],
        unseen,
        cursor: LogCursor::converted(position),
        ..Reply::default()
    };
    presence.on_reply(member, "first", &reply, now);
    presence.absence(VERSION, MemberSet::only(member), now).missing.is_empty()
}

#[test]
fn a_new_gateway_allows_for_an_embedder_that_retired_after_its_peer_lost_the_store() {
    assert!(!is_present_at_a_new_gateway(false, 8, 7, 5000), "the replaced row is served");
    assert!(is_present_at_a_new_gateway(false, 8, 8, 5000), "the peer has seen all that it accepted");
    assert!(is_present_at_a_new_gateway(false, 8, 7, 102_000), "the store has since shown a new log");
}

/// A second embedder is cut off from the bank and accepts position 8, and only the bank's store still has its address.
#[test]
fn a_new_gateway_allows_for_an_embedder_that_a_lost_ledger_has_forgotten() {
    assert!(!is_present_at_a_new_gateway(true, 0, 7, 5000), "the replaced row is served");
    assert!(is_present_at_a_new_gateway(true, 0, 7, 200_000), "the store shows all that any has accepted");
}

#[test]
fn an_embedder_that_a_lost_ledger_has_forgotten_keeps_its_say() {
    let (member, mut presence) = (MemberId(0), of_one_member());
    let addresses = ["first".to_owned(), "second".to_owned()];
    let reply = |ms, read_ms| Reply {
        sent: at(ms),
        stands_by: vec![VERSION],
        unseen: at(ms).since(at(read_ms)),
        ..Reply::default()
    };
    presence.on_ledger(&[VERSION], Chain::default(), at(0));
    presence.on_directory(member, &addresses, &addresses);
    presence.on_reply(member, "second", &reply(0, 0), at(0));
    presence.on_stays(member, &stays("second", 1, None), at(0));
    presence.on_stays(member, &Stays::default(), at(1000));
    presence.on_directory(member, &addresses, &addresses[..1]);
    let is_present = [(100_000, 5000), (5_100_000, 5_000_000)].map(|(ms, read_ms)| {
        presence.on_stays(member, &stays("second", 1, (ms > 100_000).then_some(1)), at(read_ms - 1000));
        presence.on_reply(member, "first", &reply(ms, read_ms), at(ms));
        presence.absence(VERSION, MemberSet::only(member), at(ms)).missing.is_empty()
    });
    assert_eq!(is_present, [false, true], "until a peer has ended its stay");
}

#[test]
fn a_gateway_takes_no_common_word_until_it_has_read_the_banks_copies() {
    let (member, mut presence) = (MemberId(0), Presence::new(1, Timers::new(&ServingTerms::default())));
    let reply = Reply { stands_by: vec![VERSION], unseen: Duration::MAX, ..Reply::default() };
    presence.on_ledger(&[VERSION], Chain::default(), at(0));
    for is_present in [false, true] {
        presence.on_reply(member, "first", &reply, at(0));
        assert_eq!(presence.absence(VERSION, MemberSet::only(member), at(0)).missing.is_empty(), is_present);
        presence.on_the_banks_stays_read();
    }
}
