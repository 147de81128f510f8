//! Writes that are held up across a restore, and then meet a revision that has been given out again.
//!
//! Random schedules have such writes too, but only one in many thousands has the coincidence.

use std::{collections::VecDeque, time::Duration};

use charter::Version;

use super::{Clock, Event, Serving};
use crate::simulator::{Broken, Flaw, World};

/// Follows one node's calls until it is about to do what is `wanted`, and returns that without doing it.
fn until(world: &mut Serving, mut event: Event, wanted: fn(&Event) -> bool) -> Event {
    loop {
        let next = world.apply(event).unwrap();
        match next.iter().find(|it| wanted(it)) {
            Some(found) => return found.clone(),
            None => event = next.last().unwrap().clone(),
        }
    }
}

fn renew(world: &mut Serving, event: Event) -> Event {
    until(world, event, |it| matches!(it, Event::Renew(_)))
}

/// Lets a leader and a new gateway on this machine do all that they can while no time passes.
fn roll_out(world: &mut Serving, leader: Event, machine: usize) -> Result<(), Broken> {
    let mut due = VecDeque::from([leader, Event::Start(machine, Clock::default())]);
    for _ in 0..200 {
        let event = due.pop_front().unwrap();
        due.extend(world.apply(event)?);
    }
    Ok(())
}

fn is_back_at_the_first_version(outcome: Result<(), Broken>) -> bool {
    outcome == Err(Broken::WentBackwards { answered: Some(Version(1)), active: Some(Version(2)) })
}

#[test]
fn a_frozen_leaders_write_does_not_undo_a_repair_that_got_its_revision() {
    let story = |flaw| {
        let world = &mut Serving::new(Default::default(), flaw);
        let term = until(world, Event::Seize(0), |it| matches!(it, Event::Write(_)));
        world.apply(Event::BackUp)?;
        let held = until(world, term, |it| matches!(it, Event::Write(_)));
        roll_out(world, Event::Seize(1), 0)?;
        [Event::Restore(0), Event::Repair, held].into_iter().try_for_each(|it| world.apply(it).map(drop))
    };
    assert_eq!(story(None), Ok(()));
    assert!(is_back_at_the_first_version(story(Some(Flaw::NoValueFence))));
}

#[test]
fn a_frozen_leader_does_not_delete_a_renewal_that_got_the_revision_of_the_expired_one() {
    let story = |flaw| {
        let world = &mut Serving::new(Default::default(), flaw);
        let announcement = until(world, Event::Seize(0), |it| matches!(it, Event::Listed(..)));
        let list = until(world, announcement, |it| matches!(it, Event::List(_)));
        world.apply(Event::BackUp)?;
        let started = renew(world, Event::Start(0, Clock::default()));
        let once = renew(world, started);
        let mut renewal = renew(world, once);
        let list = until(world, list, |it| matches!(it, Event::List(_)));

        world.now = Duration::from_secs(17);
        let held = until(world, list, |it| matches!(it, Event::Expire(_)));
        world.apply(Event::Restore(0))?;
        // The gateway comes back, writes as often as before, and falls silent again with a fresh lease.
        world.now = Duration::from_secs(30);
        while world.presence_revision < 2 {
            renewal = renew(world, renewal);
        }
        world.apply(held)?;
        world.now = Duration::from_secs(34);
        roll_out(world, Event::Seize(1), 1)
    };
    assert_eq!(story(None), Ok(()));
    assert!(is_back_at_the_first_version(story(Some(Flaw::RenewalsAlike))));
}
