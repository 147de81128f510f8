//! Floors over several streams, with cursors that a member or a thief of its key has made up.

use charter::{
    Contents, Cursor, CursorSet, Digest, LogCursor, Manifest, MemberId, PublicKey, Publication, Revision,
    RunId, Secret, SignedCursor, StreamId, StreamMark, Version,
};
use commit::{
    Floor, Floors, PresentKeys, Serving,
    overlay::{Head, Offer, Origin, Sequencer, Summary, Wanted},
};

const PAYROLL: MemberId = MemberId(1);
const PRESENT: u8 = 1;
const STOLEN: u8 = 2;

/// Each item is a stream, and the number and position of its last batch.
fn cursor(marks: &[(u64, u64)]) -> LogCursor {
    let mark = |&(random, at)| (StreamId { first_position: 1, random }, StreamMark::whole(at, at));
    LogCursor::new(marks.iter().map(mark), 0)
}

fn signed(marks: &[(u64, u64)], key: u8) -> SignedCursor {
    SignedCursor::sign(cursor(marks), &Secret::new([key; 32]))
}

fn keys() -> PresentKeys {
    PresentKeys(["bank", "payroll"].map(|it| (it.into(), PublicKey::of(&Secret::new([PRESENT; 32])))).into())
}

fn publication(version: u64) -> Publication {
    let contents =
        Contents { run: RunId(version), members: keys().0.into_keys().collect(), ..Contents::default() };
    let manifest = Manifest { contents, ..Manifest::default() };
    Publication { version: Version(version), manifest, ..Publication::default() }
}

fn head(revision: u64, member: &str, floor: impl Into<CursorSet>) -> Head {
    let summary = Summary { floors: [(member.into(), floor.into())].into(), ..Summary::default() };
    Head { revision: Revision(revision), summary, ..Head::default() }
}

fn gateway(served: &Head) -> Floors {
    let mut floors = Floors::new(Floor::default(), keys());
    floors.on_record(&Serving { active: Some(publication(1)), ..Serving::default() }, "bank");
    floors.on_served(served);
    floors
}

struct Leader(Sequencer<()>);

impl Leader {
    fn at(head: Head) -> Self {
        let mut sequencer = Sequencer::new(head.clone(), head, false);
        let active = Some(Origin::of(&publication(1), "bank"));
        sequencer.on_record(Wanted { active, kept: vec![Version(1)], keys: keys(), ..Wanted::default() });
        Self(sequencer)
    }

    /// Returns whether the reply was taken.
    fn hear(&mut self, member: &str, log: SignedCursor, is_all: bool) -> bool {
        let (question, until) = (self.0.questions(member).remove(0), Cursor { log, roster_changes: 0 });
        let (since, changes) = (question.since.clone(), (until != question.since).then_some(()));
        let taken = self.0.on_reply(member, vec![Offer { question, since, until, changes, rows: 1, is_all }]);
        while self.0.draft(commit::Moment::default()).is_some() {
            self.0.on_written(Digest::default());
        }
        taken.is_ok()
    }

    fn is_behind(&self, member: MemberId) -> bool {
        self.0.head().summary.behind(&Origin::of(&publication(1), "bank")).contains(member)
    }
}

#[test]
fn a_new_stream_hides_no_lost_batch_however_far_it_comes() {
    let mut leader = Leader::at(head(4, "payroll", signed(&[(1, 5)], PRESENT)));
    assert!(leader.hear("payroll", signed(&[(1, 3), (2, 900)], PRESENT), true));
    assert!(leader.is_behind(PAYROLL));
    assert!(!gateway(leader.0.head()).is_reached_by("payroll", &cursor(&[(1, 3), (2, 900)])));
    assert!(leader.hear("payroll", signed(&[(1, 5), (2, 900)], PRESENT), true));
    assert!(!leader.is_behind(PAYROLL));
}

#[test]
fn a_bank_that_has_passed_its_floor_is_behind_until_it_has_sent_the_erasures_that_were_handed_back() {
    let mut leader = Leader::at(head(4, "bank", signed(&[(1, 5)], PRESENT)));
    let behind = [(6, false), (7, true), (8, false)].map(|(at, is_all)| {
        leader.hear("bank", signed(&[(1, 5), (2, at)], PRESENT), is_all);
        leader.is_behind(MemberId(0))
    });
    assert_eq!(behind, [true, false, false]);

    let mut new = Leader::at(Head::default());
    new.hear("bank", signed(&[(1, 1)], PRESENT), false);
    assert!(!new.is_behind(MemberId(0)), "a long first submission stops the scoring");
}

#[test]
fn a_thiefs_floor_goes_with_the_key_but_only_once_the_member_has_sent_all_that_it_has() {
    let stolen = head(4, "payroll", signed(&[(1, 2), (9, 99)], STOLEN));
    let (mut leader, mut floors) = (Leader::at(stolen.clone()), gateway(&stolen));
    let behind = [(1, false), (2, false), (2, true)].map(|(at, is_all)| {
        leader.hear("payroll", signed(&[(1, at)], PRESENT), is_all);
        leader.is_behind(PAYROLL)
    });
    assert_eq!(behind, [true, true, false]);
    assert_eq!(floors.own().lift(leader.0.head(), &publication(1), &keys()), None);
    floors.on_served(leader.0.head());
    assert_eq!([1, 2].map(|at| floors.is_reached_by("payroll", &cursor(&[(1, at)]))), [false, true]);

    let mut remembered = floors.shared().clone();
    let (past, active) = (vec![publication(1)], Some(publication(2)));
    floors.on_record(&Serving { past, active, ..Serving::default() }, "bank");
    remembered.remember(floors.shared());
    assert_eq!(*remembered.of("payroll"), signed(&[(1, 2)], PRESENT).into());
}

#[test]
fn two_gateways_that_have_served_different_streams_each_lift_the_leader_once() {
    let gateways = [1, 2].map(|stream| gateway(&head(4, "payroll", signed(&[(stream, 5)], PRESENT))));
    let lift = |head: &Head, at: usize| gateways[at].own().lift(head, &publication(1), &keys());
    let restored = Head { revision: Revision(9), ..Head::default() };
    let lifted = lift(&lift(&restored, 0).unwrap(), 1).unwrap();
    assert_eq!([lift(&lifted, 0), lift(&lifted, 1)], [None, None]);
    let is_enough = |marks| lifted.summary.floor("payroll").is_covered_by(&cursor(marks));
    assert_eq!([&[(1, 5)][..], &[(2, 5)], &[(1, 5), (2, 5)]].map(is_enough), [false, false, true]);
}

/// A gateway may have seen any one of a member's cursors. If a later one did not cover that, the leader would take its
/// own entries for lost, and collect everyone's updates anew.
#[test]
fn no_series_of_made_up_cursors_grows_a_floor_or_makes_the_leader_begin_again() {
    let stream = StreamId { first_position: 1, random: 1 };
    let marks = [(0, 0), (1, 1), (1, 3), (2, 1), (2, 3)].map(|(number, at)| StreamMark::whole(number, at));
    let all =
        marks.iter().flat_map(|&mark| [0, 2, 3].map(|omitted| LogCursor::new([(stream, mark)], omitted)));
    let all = Vec::from_iter(all.map(|it| SignedCursor::sign(it, &Secret::new([PRESENT; 32]))));
    let (active, keys) = (publication(1), keys());
    for series in 0..all.len().pow(3) {
        let (mut leader, mut seen) = (Leader::at(Head::default()), Vec::new());
        for step in 0..3 {
            leader.hear("payroll", all[series / all.len().pow(step) % all.len()].clone(), true);
            let head = leader.0.head();
            seen.push(gateway(head));
            assert!(head.summary.floor("payroll").iter().count() <= 1);
            assert!(seen.iter().all(|it| it.own().lift(head, &active, &keys).is_none()), "series {series}");
        }
    }
}

#[test]
fn a_cursor_that_the_members_remember_needs_two_of_them_and_its_own_members_signature() {
    let mut floors = gateway(&Head::default());
    let remembering = |log: SignedCursor| gateway(&head(4, "payroll", log)).shared().clone();
    floors.on_reply(PAYROLL, Some(&remembering(signed(&[(7, 7)], PRESENT))));
    floors.on_reply(MemberId(2), Some(&remembering(SignedCursor::unsigned(cursor(&[(1, 5)])))));
    assert!(floors.of("payroll").is_empty());
    floors.on_reply(MemberId(3), Some(&remembering(signed(&[(1, 5)], PRESENT))));
    assert_eq!(*floors.of("payroll"), signed(&[(1, 5)], PRESENT).into());
}
