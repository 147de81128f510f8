use charter::{
    Charter, Contents, CursorSet, Manifest, Member, MemberId, PublicKey, Publication, Revision, RunId,
    Secret, Signature, Version,
};
use commit::{
    Declaration, Floor, Floors, PresentKeys, Record, Serving,
    overlay::{Head, Summary},
};

const BOTH: &[&str] = &["bank", "payroll"];

fn publication(version: u64, members: &[&str]) -> Publication {
    let members = members.iter().map(|&name| name.into()).collect();
    let contents = Contents { run: RunId(version), members, ..Contents::default() };
    let manifest = Manifest { contents, ..Manifest::default() };
    Publication { version: Version(version), manifest, ..Publication::default() }
}

fn serving(version: u64) -> Serving {
    Serving { active: Some(publication(version, BOTH)), ..Serving::default() }
}

fn head(revision: u64, payroll: u64) -> Head {
    let summary =
        Summary { floors: [("payroll".into(), CursorSet::converted(payroll))].into(), ..Summary::default() };
    Head { revision: Revision(revision), summary, ..Head::default() }
}

/// The floors of a gateway that has served this version at this head.
fn having_served(version: u64, head: &Head) -> Floors {
    let mut floors = Floors::default();
    floors.on_record(&serving(version), "bank");
    floors.on_served(head);
    floors
}

#[test]
fn a_floor_admits_no_earlier_version_and_no_other_under_the_same_number() {
    let mut floors = Floors::new(having_served(2, &head(9, 4)).own().clone(), PresentKeys::default());
    floors.on_record(&serving(1), "bank");
    let namesake = Publication { version: Version(2), ..publication(7, BOTH) };
    let offered = [publication(1, BOTH), namesake, publication(2, BOTH), publication(3, BOTH)];
    assert_eq!(offered.map(|it| floors.own().admits(&it)), [false, false, true, true]);
    assert_eq!(floors.shared().version, Version(2));

    let mut record = Record::default();
    record.skip_past(floors.own().version);
    assert_eq!(record.numbered, Version(2));
    record.skip_past(Version(u64::MAX));
    assert!(record.numbered < Version(1 << 20));
}

#[test]
fn two_members_raise_a_floor_and_one_does_not() {
    let (mut floors, remembered) = (having_served(1, &head(0, 0)), having_served(2, &head(9, 4)));
    let before = floors.own().clone();
    floors.on_reply(MemberId(0), None);
    floors.on_reply(MemberId(1), Some(having_served(u64::MAX, &head(u64::MAX, u64::MAX)).shared()));
    assert_eq!(*floors.own(), before);
    floors.on_reply(MemberId(2), Some(remembered.shared()));
    assert_eq!(floors.own(), remembered.shared());
}

#[test]
fn a_number_that_only_the_members_remember_goes_to_no_roll_out() {
    let (mut new, seen) = (having_served(1, &head(0, 0)), having_served(2, &head(0, 0)));
    (0..2).for_each(|member| new.on_reply(MemberId(member), Some(seen.shared())));
    let forbidding = |floors: &[&Floors], next| Floor::forbidding(floors.iter().map(|it| it.own()), &next);
    assert_eq!(forbidding(&[&new], publication(2, BOTH)), Some(Version(2)));
    assert_eq!(forbidding(&[&new], publication(3, BOTH)), None);
    assert_eq!(forbidding(&[&new, &seen], publication(2, BOTH)), None);
    let namesake = Publication { version: Version(2), ..publication(7, BOTH) };
    assert_eq!(forbidding(&[&new, &seen], namesake), Some(Version(2)));
}

#[test]
fn one_member_raises_the_positions_in_a_floor_if_it_has_the_banks_declaration() {
    let secret = |name| Secret::of_trial(1, name);
    let card = |name| Member {
        name: String::from(name),
        public_key: PublicKey::of(&secret(name)),
        authority: name.into(),
    };
    let founded = |seed| Charter::new(["bank", "payroll", "telecom"].map(card).into(), "bank", seed);
    let sign = |by| Declaration::sign(&head(9, 4), None, &publication(1, BOTH), &founded(1), &secret(by));
    let (declaration, mut before) = (sign("bank"), having_served(1, &head(0, 0)));
    let further =
        Declaration { cursors: [("payroll".into(), CursorSet::converted(5))].into(), ..declaration.clone() };
    let with_a_register = Declaration { register: Some(<_>::default()), ..declaration.clone() };
    assert!(!with_a_register.is_by_the_bank(&founded(1)));
    let believed = [&declaration, &further, &sign("payroll")].map(|it| it.is_by_the_bank(&founded(1)));
    assert_eq!((believed, declaration.is_by_the_bank(&founded(2))), ([true, false, false], false));

    before.on_declared(declaration);
    let position_under = |version| {
        let mut floors = having_served(version, &head(3, 1));
        floors.on_reply(MemberId(1), Some(before.shared()));
        assert_eq!(floors.own().revision, Revision(9));
        floors.of("payroll").position()
    };
    assert_eq!([1, 3].map(position_under), [4, 1], "under a later version, it may have a new log");
}

#[test]
fn members_hear_only_of_revisions_that_every_gateway_has_reached() {
    let mut floors = having_served(1, &head(3, 1));
    floors.pledge(&head(4, 2));
    assert_eq!((floors.own().of("payroll").position(), floors.shared().of("payroll").position()), (2, 1));
    assert_eq!(floors.shared().revision, Revision(3));
}

#[test]
fn a_member_that_left_while_the_gateway_was_down_is_not_held_to_its_former_log() {
    let position_after = |between: &[&str]| {
        let mut floors = Floors::new(having_served(1, &head(9, 4)).own().clone(), PresentKeys::default());
        let past = vec![publication(1, BOTH), publication(2, between)];
        floors.on_record(&Serving { past, ..serving(3) }, "bank");
        floors.of("payroll").position()
    };
    assert_eq!([position_after(BOTH), position_after(&["bank"])], [4, 0]);
}

#[test]
fn word_of_a_later_version_does_not_pass_a_former_log_off_as_the_new_one() {
    let after = |between: &[&str], has_restarted: bool| {
        let mut floors = having_served(1, &head(9, 4));
        match has_restarted {
            true => floors = Floors::new(floors.own().clone(), PresentKeys::default()),
            false => floors.on_away(),
        }
        let (version, revision) = (Version(3), Revision(12));
        floors.on_declared(Declaration {
            version,
            revision,
            cursors: [].into(),
            register: None,
            signature: Signature([7; 64]),
        });
        floors.on_pulse(version);
        for member in [0, 1] {
            floors.on_reply(MemberId(member), Some(having_served(3, &head(11, 0)).shared()));
        }
        assert!(floors.shared().version < version, "the members would store its cursors");
        let past = vec![publication(1, BOTH), publication(2, between)];
        floors.on_record(&Serving { past, ..serving(3) }, "bank");
        assert_eq!(floors.own().revision, revision);
        assert!(floors.own().of("payroll").covers_all(floors.shared().of("payroll")));
        floors.of("payroll").position()
    };
    for has_restarted in [true, false] {
        assert_eq!([after(BOTH, has_restarted), after(&["bank"], has_restarted)], [4, 0]);
    }
}

#[test]
fn a_version_that_a_gateway_heard_of_while_it_was_away_forbids_an_old_ledger() {
    let mut floors = having_served(1, &head(9, 4));
    floors.on_away();
    floors.on_pulse(Version(2));
    floors.on_record(&serving(1), "bank");
    assert!(floors.own().is_above(&serving(1)));
}

#[test]
fn an_admission_is_remembered_beyond_the_kept_versions() {
    let serving = Serving { admitted: [("payroll".into(), Version(3))].into(), ..serving(9) };
    assert_eq!([2, 3].map(|since| serving.has_stayed("payroll", Version(since))), [false, true]);
}

#[test]
fn the_leader_goes_on_above_a_floor_from_entries_that_it_has_lost() {
    let (floor, active): (Floor, _) = (having_served(1, &head(9, 4)).own().clone(), publication(1, BOTH));
    let lift = |revision, payroll| floor.lift(&head(revision, payroll), &active, &PresentKeys::default());
    assert_eq!([lift(9, 4), lift(10, 5)], [None, None]);
    assert_eq!(lift(5, 2), Some(head(9, 4)));
    assert_eq!(lift(12, 2), Some(head(12, 4)));
    assert_eq!(lift(9, 5), Some(head(9, 5)), "the gateway has another revision 9");
}

#[test]
fn an_entry_with_a_gateways_last_number_and_every_update_that_it_had_is_still_another_entry() {
    let entry = |text: &[u8]| Head { digest: charter::Digest::of(text), ..head(9, 4) };
    let (had, other, active) = (entry(b"had"), entry(b"other"), publication(1, BOTH));
    let mut floors = having_served(1, &head(8, 3));
    [&had, &other, &head(7, 2)].into_iter().for_each(|head| floors.pledge(head));
    assert_eq!(floors.own().lift(&had, &active, &PresentKeys::default()), None);
    assert_eq!(floors.own().lift(&other, &active, &PresentKeys::default()), Some(other.clone()));
    assert_eq!(floors.own().lift(&head(10, 4), &active, &PresentKeys::default()), None);
}

#[test]
fn an_embedder_that_slept_through_a_version_holds_no_member_to_what_may_be_a_former_log() {
    let position_after = |version| {
        let mut remembered = having_served(1, &head(9, 4)).shared().clone();
        remembered.remember(having_served(version, &head(12, 0)).shared());
        remembered.of("payroll").position()
    };
    assert_eq!([2, 3].map(position_after), [4, 0]);
}

#[test]
fn one_member_raises_the_version_in_a_floor_if_it_has_the_banks_signature() {
    let active = Publication { signatures: vec![Signature([7; 64]); 2], ..publication(2, BOTH) };
    let (mut floors, mut before) = (having_served(1, &head(0, 0)), Floors::default());
    before.on_record(&Serving { active: Some(active), ..Serving::default() }, "bank");
    before.on_served(&head(9, 4));
    floors.on_reply(MemberId(1), Some(before.shared()));
    assert_eq!((floors.own().version, floors.own().revision), (Version(2), Revision(0)));
}

#[test]
fn members_are_not_told_an_expelled_members_position_under_a_version_that_came_before_its_record() {
    let mut floors = having_served(1, &head(9, 4));
    floors.on_pulse(Version(2));
    floors.on_record(&Serving { active: Some(publication(2, &["bank"])), ..Serving::default() }, "bank");
    assert_eq!(floors.shared().of("payroll").position(), 0);
}

#[test]
fn a_gateway_waits_for_a_pulse_that_is_written_as_it_watches_but_not_for_ever() {
    let is_over = |looks: &[(Option<i64>, u64, u64)]| {
        let (mut wait, at) =
            (commit::LeaderWait::default(), |s| commit::Moment(std::time::Duration::from_secs(s)));
        looks.iter().for_each(|&(pulse, began, connected)| wait.on_look(pulse, at(began), at(connected)));
        wait.is_over()
    };
    assert!(is_over(&[(Some(7), 10, 0), (Some(8), 11, 0)]));
    assert!(is_over(&[(None, 10, 0), (Some(8), 11, 0)]));
    assert!(!is_over(&[(Some(7), 10, 0), (Some(7), 14, 0)]), "that is the backup's pulse");
    assert!(!is_over(&[(Some(7), 10, 0), (None, 11, 0)]), "the repair has deleted it");
    assert!(!is_over(&[(Some(7), 10, 0), (Some(3), 20, 19)]), "the ledger has been put back meanwhile");
    assert!(is_over(&[(Some(7), 10, 0), (Some(7), 16, 0)]));
}

#[test]
fn a_gateways_wait_for_a_leader_ends_even_if_its_connection_to_the_ledger_keeps_breaking() {
    let at = |s| commit::Moment(std::time::Duration::from_secs(s));
    // Each connection lasts 3 s, and shows another old pulse. The time between them does not count.
    for every in [4, 60] {
        let mut wait = commit::LeaderWait::default();
        let is_over = [1, 2, 3, 4].map(|turn| {
            let connected = turn * every;
            (0..=3).for_each(|s| wait.on_look(Some(turn as i64), at(connected + s), at(connected)));
            wait.is_over()
        });
        assert_eq!(is_over, [false, false, false, true]);
    }
}

#[test]
fn a_report_waits_for_two_members_but_never_for_any_one() {
    let reported = |kept: &[u64]| Declaration::kept_by_enough(kept.into());
    assert_eq!(reported(&[0, 7, 0, 0]), 0);
    assert_eq!(reported(&[0, 7, 0, 5]), 5);
    assert_eq!(reported(&[u64::MAX, 0, 0]), 0, "one liar is not enough");
    for others in 1..6 {
        let mut kept = vec![7; others];
        kept[0] = 0;
        assert!(reported(&kept) >= 7, "one of {others} holds it back");
    }
}

#[test]
fn a_decided_version_on_the_disk_counts_as_served_only_after_a_restart() {
    let next =
        commit::Next { publication: publication(2, BOTH), phase: commit::Phase::Decided, voters: None };
    let decided = Serving { next: Some(next), ..serving(1) };
    let mut running = having_served(1, &head(0, 0));
    running.on_record(&decided, "bank");
    let on_the_disk = running.own().clone();
    assert_eq!((on_the_disk.covers(), running.awaits_an_activation()), (Version(2), false));
    running.on_record(&serving(1), "bank");
    assert_eq!(running.own().covers(), Version(1), "it knows that it never served version 2");

    for then_active in [1, 2] {
        let mut restarted = Floors::new(on_the_disk.clone(), PresentKeys::default());
        restarted.on_record(&decided, "bank");
        assert!(restarted.awaits_an_activation());
        assert_eq!([restarted.own().version, restarted.shared().version], [Version(1); 2]);
        restarted.on_record(&serving(then_active), "bank");
        assert!(!restarted.awaits_an_activation());
        let namesake = Publication { version: Version(2), ..publication(7, BOTH) };
        let offered = [publication(1, BOTH), namesake, publication(2, BOTH)];
        assert_eq!(offered.map(|it| restarted.own().admits(&it)), [false, false, true]);
    }
}
