//! Bugs that are still open. Each test first shows that all is well without its trigger.

use super::{edges::first_night, old_rows::carried, *};

/// A liar that replays the band sends these very embeddings, so no rule can pass this test and those in `trainings`.
#[test]
#[should_panic(expected = "open bug TR1")]
fn new_weights_that_bring_a_band_to_where_the_others_see_it_raise_few_alerts() {
    let alerted = |earlier: f32| {
        let (mut world, band) = (World::new(&HEADS[0]), Vec::from_iter((0..ROWS).step_by(10)));
        world.set(HONEST, &band, |_| earlier);
        world.publish();
        world.set(HONEST, &band, |_| 0.0);
        share(&world.publish_with_new_towers(), &everyone_but(&[]), |it| !it.is_empty())
    };
    assert!(alerted(0.0) < 0.01);
    assert!(alerted(2.0) < 0.01, "open bug TR1: an honest band is referred");
}

#[test]
#[should_panic(expected = "open bug O11")]
fn a_replay_in_a_first_version_is_alerted() {
    let caught = |mut world: World| {
        let victims = victims(100);
        world.set(LIAR, &victims, |_| GOOD);
        share(&world.publish(), &victims, |it| it.named().contains(LIAR))
    };
    assert!(caught(first_night()) > 0.9);
    assert!(caught(World::new(&HEADS[0])) > 0.9, "open bug O11: there is no peak to compare with");
}

/// The copy has the standing alerts, and the seals have the latest views. Neither has an earlier peak.
#[test]
#[should_panic(expected = "open bug O12")]
fn peaks_that_have_raised_no_alert_outlast_the_loss_of_every_checkpoint() {
    let replays = |is_lost: bool| {
        let (mut world, rows) = (World::new(&HEADS[0]), victims(10));
        for opinion in [1.0, 0.55] {
            world.set(LIAR, &rows, |_| opinion);
            assert_eq!(replayed(&world.publish(), &rows), 0.0);
        }
        if is_lost {
            let mut restored = carried(&History::empty(MEMBERS, ROWS));
            world
                .liars_views()
                .for_each(|(customer, view)| restored.take_in_seal(customer, LIAR, view, false));
            world.history = restored.history;
        }
        world.set(LIAR, &rows, |_| 0.1);
        replayed(&world.publish(), &rows)
    };
    assert_eq!(replays(false), 1.0);
    assert_eq!(replays(true), 1.0, "open bug O12: the earlier peak is forgotten");
}

#[test]
#[should_panic(expected = "open bug O12")]
fn customers_who_share_a_stable_key_share_no_peak() {
    let is_alerted = |apart: usize| {
        let mut world = first_night();
        let row = world.safe_rows(1)[0];
        let mut served = world.watch();
        world.clone().send_each(&mut served, &[row], &[2.5]);
        world.set(LIAR, &[row], |_| 2.5);
        world.set(LIAR, &[row + 1], |_| GOOD);
        let customers = (0..ROWS).map(|at| if at == row + 1 { customer(row + apart) } else { customer(at) });
        let mut carried = Carried::new(MEMBERS, 0, customers.collect(), 0..=u64::MAX);
        let mut reading = Reading::new(Coverage::default(), served::names(MEMBERS), &served.journal);
        carried.take_in(&reading.through(&served.journal, Revision(u64::MAX)));
        (world.history, world.has_taken_in) = (carried.history, true);
        replayed(&world.publish(), &[row + 1]) > 0.0
    };
    assert!(!is_alerted(1));
    assert!(!is_alerted(0), "open bug O12: one customer's update is another's peak");
}

/// Embeddings of other towers cannot be held to the boundary that was broken, and a liar could have widened theirs.
#[test]
#[should_panic(expected = "open bug O49")]
fn a_corrected_row_ends_its_anomaly_under_new_towers() {
    let has_an_anomaly = |has_new_towers: bool| {
        let mut world = first_night();
        let (mut served, rows) = (world.watch(), victims(1));
        let width = world.heads.layout().embedding_bytes(LIAR);
        let odd = Vec::from_iter((0..width).map(|at| if at == 0 { -127i8 } else { 75 } as u8));
        served.receive(LIAR, &rows, &odd, [true; 2]);
        world.towers += u16::from(has_new_towers);
        let mut next = world.night(&served);
        world.send(&mut next, LIAR, &rows, true);
        next.alerts(Row(rows[0] as u32)).anomaly.contains(LIAR)
    };
    assert!(!has_an_anomaly(false));
    assert!(!has_an_anomaly(true), "open bug O49: the alert stands until it ages or is cleared");
}
