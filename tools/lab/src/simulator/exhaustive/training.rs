use std::collections::VecDeque;

use charter::{MemberId, MemberSet, Step};
use stateright::{Model, Property};

use super::{PROMISES, State, check};
use crate::simulator::{
    Flaw, World,
    training::{self, Ending, Event, Liar, Lie, Party, Process, Shape, Training},
};

struct SmallRun {
    world: Training,
    faults: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Move {
    Deliver(Event),
    TimeOut,
    Lose(Event),
    Duplicate(Event),
    Strike(Vec<Event>),
}

impl SmallRun {
    fn new(shape: Shape, faults: u8) -> Self {
        Self { world: Training::new(shape, None, None), faults }
    }

    fn strikes(&self) -> Vec<Vec<Event>> {
        use Event::*;
        let members = self.world.shape.members;
        let trainers = MemberSet::all(members).iter().map(|member| Process { member, standby: false });
        let begin = Begin { node: 0, standbys: MemberSet::EMPTY };
        let mut strikes = vec![vec![Seize(1)], vec![Crash(Party::Coordinator(0))], vec![begin.clone()]];
        strikes.extend(trainers.flat_map(|it| [vec![Crash(Party::Trainer(it))], vec![Silence(it)]]));
        strikes
            .extend((0..=members).map(|store| vec![Damage(store, training::Damage::Emptied), begin.clone()]));
        strikes
    }
}

impl Model for SmallRun {
    type State = State<Training, Event, u8>;
    type Action = Move;

    fn init_states(&self) -> Vec<Self::State> {
        vec![State::new(self.world.clone(), Vec::new(), self.faults)]
    }

    fn actions(&self, state: &Self::State, moves: &mut Vec<Move>) {
        if state.broken.is_some() || state.world.ending.is_some() {
            return;
        }
        let in_flight = state.in_flight.iter().cloned();
        moves.extend(in_flight.clone().map(Move::Deliver));
        moves.extend(state.in_flight.is_empty().then_some(Move::TimeOut));
        if state.budget > 0 {
            moves.extend(in_flight.clone().map(Move::Lose));
            moves.extend(in_flight.filter(Event::is_message).map(Move::Duplicate));
            moves.extend(self.strikes().into_iter().map(Move::Strike));
        }
    }

    fn next_state(&self, state: &Self::State, chosen: Move) -> Option<Self::State> {
        let mut state = state.clone();
        if let Move::Deliver(event) | Move::Lose(event) = &chosen {
            state.in_flight.remove(state.in_flight.iter().position(|it| it == event)?);
        }
        let (events, cost) = match chosen {
            Move::Deliver(event) => (vec![event], 0),
            Move::TimeOut => (state.world.timeouts(), 0),
            Move::Lose(event) => (event.lost().into_iter().collect(), 1),
            Move::Duplicate(event) => (vec![event], 1),
            Move::Strike(events) => (events, 1),
        };
        state.budget -= cost;
        events.into_iter().for_each(|event| state.apply(event));
        Some(state.sorted())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISES, |_, state| state.broken.is_none()),
            Property::<Self>::always("it ends from every lull", |_, state| {
                !state.in_flight.is_empty() || state.broken.is_some() || ends(state.world.clone())
            }),
            Property::<Self>::sometimes("it halts, if there is a liar", |_, state| {
                state.world.liar.is_none() || matches!(state.world.ending, Some(Ending::Halted { .. }))
            }),
            Property::<Self>::sometimes("it finishes", |_, state| {
                state.world.ending == Some(Ending::Finished)
            }),
        ]
    }
}

/// Without any more faults. The search itself finds any promise that breaks on the way.
fn ends(mut world: Training) -> bool {
    const MOST_EVENTS: usize = 1_000;
    let mut in_flight = VecDeque::new();
    (0..MOST_EVENTS).any(|_| {
        let Some(event) = in_flight.pop_front() else {
            in_flight.extend(world.timeouts());
            return world.ending.is_some();
        };
        world.apply(event).map(|events| in_flight.extend(events)).is_err()
    })
}

const SMALLEST: Shape = Shape { members: 1, batches: 1, last_step: Step(1), commit_steps: 1 };

#[test]
fn two_members_with_two_batches_survive_any_fault() {
    assert_eq!(check(SmallRun::new(Shape { members: 2, batches: 2, ..SMALLEST }, 1)), [""; 0]);
}

#[test]
fn two_commits_survive_any_fault() {
    assert_eq!(check(SmallRun::new(Shape { last_step: Step(2), ..SMALLEST }, 1)), [""; 0]);
}

#[test]
fn a_recovery_survives_a_second_fault() {
    assert_eq!(check(SmallRun::new(SMALLEST, 2)), [""; 0]);
}

#[test]
fn a_liar_is_named_in_every_order() {
    let liar = Liar { member: MemberId(1), lie: Lie::OtherEmbeddingsOnRecompute, from: Step(0) };
    let shape = Shape { members: 2, last_step: Step(2), commit_steps: 2, ..SMALLEST };
    assert_eq!(check(SmallRun { world: Training::new(shape, Some(liar), None), faults: 1 }), [""; 0]);
}

#[test]
#[ignore = "takes minutes"]
fn two_members_with_two_commits_survive_any_fault() {
    assert_eq!(check(SmallRun::new(Shape { members: 2, last_step: Step(2), ..SMALLEST }, 1)), [""; 0]);
}

#[test]
fn the_search_finds_planted_flaws() {
    for flaw in [Flaw::EarlyAcknowledgement, Flaw::NoLeaderFence, Flaw::MistakenWrite] {
        let failed = check(SmallRun { world: Training::new(SMALLEST, None, Some(flaw)), faults: 1 });
        assert!(failed.contains(&PROMISES), "{flaw:?}");
    }
}
