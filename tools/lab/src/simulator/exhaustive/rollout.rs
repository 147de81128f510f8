use std::time::Duration;

use charter::Version;
use stateright::{Model, Property};

use super::{PROMISES, State, check};
use crate::simulator::{
    Flaw,
    rollout::{Clock, Event, Serving},
};

struct SmallRollout {
    gateways: usize,
    budget: Budget,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Budget {
    renewals: u8,
    ticks: u8,
    faults: u8,
}

/// After one of these a lease still holds, and after two its registration has expired.
const TICK: Duration = Duration::from_millis(8_250);

#[derive(Clone, Debug, PartialEq)]
enum Move {
    Deliver(Event),
    Tick,
    /// The caller gets an error. A write stays in flight, and so lands at any later time or never.
    Fail(Event),
    Strike(Event),
}

impl Model for SmallRollout {
    type State = State<Serving, Event, Budget>;
    type Action = Move;

    fn init_states(&self) -> Vec<Self::State> {
        let mut state = State::new(Serving::new(Default::default(), self.flaw), Vec::new(), self.budget);
        (0..self.gateways).for_each(|machine| state.apply(Event::Start(machine, Clock::default())));
        state.apply(Event::Seize(0));
        vec![state]
    }

    fn actions(&self, state: &Self::State, moves: &mut Vec<Move>) {
        use Event::*;
        if state.broken.is_some() {
            return;
        }
        let in_flight = state.in_flight.iter().cloned();
        let affordable = in_flight.clone().filter(|it| !matches!(it, Renew(_)) || state.budget.renewals > 0);
        moves.extend(affordable.map(Move::Deliver));
        moves.extend((state.budget.ticks > 0).then_some(Move::Tick));
        if state.budget.faults > 0 {
            moves.extend(in_flight.filter(|it| it.failure().is_some()).map(Move::Fail));
            moves.extend([Seize(1), Cancel, Start(0, Clock::default()), Request(0)].map(Move::Strike));
        }
    }

    fn next_state(&self, state: &Self::State, chosen: Move) -> Option<Self::State> {
        let mut state = state.clone();
        if let Move::Deliver(event) | Move::Fail(event) = &chosen {
            state.in_flight.remove(state.in_flight.iter().position(|it| it == event)?);
        }
        match chosen {
            Move::Deliver(event) => {
                state.budget.renewals -= u8::from(matches!(event, Event::Renew(_)));
                state.apply(event);
            }
            Move::Tick => {
                state.budget.ticks -= 1;
                state.world.now += TICK;
            }
            Move::Fail(event) => {
                let (error, write) = event.failure()?;
                state.budget.faults -= 1;
                state.in_flight.extend(write);
                state.apply(error);
            }
            Move::Strike(event) => {
                state.budget.faults -= 1;
                state.apply(event);
            }
        }
        // Each listing asks again for the same expiry, and a second one changes nothing.
        let mut state = state.sorted();
        state.in_flight.dedup();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_served(world: &Serving) -> bool {
            world.ledger.record.serving.version() == Some(Version(2))
        }
        vec![
            Property::<Self>::always(PROMISES, |_, state| state.broken.is_none()),
            Property::<Self>::sometimes("it finishes by yields alone", |_, state| {
                is_served(&state.world) && state.world.now.is_zero()
            }),
            Property::<Self>::sometimes("it finishes by an expiry, if there is time", |model, state| {
                model.budget.ticks < 2 || is_served(&state.world) && state.world.registrations.is_empty()
            }),
        ]
    }
}

const SLOW: Budget = Budget { renewals: 4, ticks: 2, faults: 0 };

#[test]
fn a_gateway_may_sleep_at_any_point() {
    assert_eq!(check(SmallRollout { gateways: 1, budget: SLOW, flaw: None }), [""; 0]);
}

#[test]
fn a_switch_survives_any_fault() {
    let budget = Budget { renewals: 3, ticks: 0, faults: 1 };
    assert_eq!(check(SmallRollout { gateways: 1, budget, flaw: None }), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn a_gateway_may_sleep_at_any_point_around_any_fault() {
    let budget = Budget { renewals: 3, ticks: 2, faults: 1 };
    assert_eq!(check(SmallRollout { gateways: 1, budget, flaw: None }), [""; 0]);
}

#[test]
fn the_search_finds_planted_flaws() {
    for flaw in [Flaw::LeaseFromReply, Flaw::UnconditionalExpiry] {
        let failed = check(SmallRollout { gateways: 1, budget: SLOW, flaw: Some(flaw) });
        assert!(failed.contains(&PROMISES), "{flaw:?}");
    }
}
