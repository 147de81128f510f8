//! Customers whom the bank has added, and for whom the other members have yet to answer.

use std::time::Duration;

use charter::{Cursor, CursorSet, Digest, MemberId, Revision, Version};
use commit::{
    Moment,
    overlay::{Head, Offer, Origin, Sequencer, Summary, Wanted},
};

const VERSION: Version = Version(1);

fn origin() -> Origin {
    let members = ["bank", "payroll", "telecom"].map(String::from).into();
    Origin {
        version: VERSION,
        members,
        bank: MemberId(0),
        cursors: vec![Cursor::default(); 3],
        follows_updates: false,
    }
}

/// The bank's count of roster changes, and how many of them each other member has answered.
fn summary(counts: [u64; 3]) -> Summary {
    let cursors = counts.map(|roster_changes| Cursor::converted(0, roster_changes));
    let (firsts, cursors) = ([(VERSION, Revision(1))].into(), [(VERSION, cursors.into())].into());
    Summary { firsts, cursors, ..Summary::default() }
}

/// A leader whose bank has added five customers, with `Sequencer::new`'s `lost`.
fn leader(lost: bool) -> Sequencer<()> {
    let summary =
        Summary { floors: [("bank".into(), CursorSet::converted(lost.into()))].into(), ..summary([5; 3]) };
    let mut head = Head { revision: Revision(4), summary, ..Head::default() };
    head.summary.cursors.get_mut(&VERSION).unwrap()[0] = Cursor::converted(lost.into(), 5);
    let mut sequencer = Sequencer::new(head.clone(), head, lost);
    sequencer.on_record(Wanted { active: Some(origin()), kept: vec![VERSION], ..Wanted::default() });
    write(&mut sequencer);
    sequencer
}

fn write(sequencer: &mut Sequencer<()>) {
    while sequencer.draft(Moment::default()).is_some() {
        sequencer.on_written(Digest::default());
    }
}

fn reply(sequencer: &mut Sequencer<()>, member: &str, position: u64, roster_changes: u64) {
    let (question, until) =
        (sequencer.questions(member).remove(0), Cursor::converted(position, roster_changes));
    let offer =
        Offer { since: question.since.clone(), question, until, changes: Some(()), rows: 1, is_all: true };
    sequencer.on_reply(member, vec![offer]).unwrap();
    write(sequencer);
}

fn announces(sequencer: &mut Sequencer<()>, second: u64) -> bool {
    sequencer.announcement(Moment(Duration::from_secs(second))).is_some()
}

#[test]
fn updates_that_are_collected_anew_are_announced_once_the_added_customers_are_answered_for() {
    let mut sequencer = leader(true);
    reply(&mut sequencer, "bank", 1, 5);
    assert!(!announces(&mut sequencer, 0));
    reply(&mut sequencer, "payroll", 0, 5);
    assert!(!announces(&mut sequencer, 1));
    assert!(announces(&mut sequencer.clone(), 7), "a dead member is not waited for for ever");
    // A later addition does not put it off.
    reply(&mut sequencer, "bank", 2, 6);
    reply(&mut sequencer, "telecom", 0, 5);
    assert!(announces(&mut sequencer, 2));
}

#[test]
fn an_ordinary_addition_is_announced_at_once() {
    let mut sequencer = leader(false);
    reply(&mut sequencer, "bank", 1, 6);
    assert!(announces(&mut sequencer, 0));
}

#[test]
fn an_addition_is_declared_served_once_it_is_answered_for_and_a_dead_member_delays_only_one() {
    let wait = |served, head, newest| {
        summary(head).wait_for_answers(&origin(), &summary(served), &summary(newest)).as_secs()
    };
    assert_eq!(wait([0, 0, 0], [1, 0, 0], [1, 0, 0]), 6);
    assert_eq!(wait([0, 0, 0], [1, 0, 0], [1, 1, 0]), 2);
    assert_eq!(wait([0, 0, 0], [1, 0, 0], [2, 1, 1]), 0, "later additions wait their turn");
    assert_eq!(wait([1, 0, 0], [2, 1, 0], [2, 2, 0]), 0, "the telecom was late already");
    assert_eq!(wait([1, 0, 0], [1, 0, 0], [1, 0, 0]), 0, "this head adds nobody");
}
