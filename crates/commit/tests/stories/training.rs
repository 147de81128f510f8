use charter::{MemberSet, Step};
use commit::training::Halt;

use crate::stage::{Consortium, INSURER, TELECOM};

#[test]
fn a_member_pauses_with_4000_batches_in_flight() {
    let new = || Consortium::new(2, 1, 2_000);
    let mut consortium = new();
    let mut term = consortium.new_term();

    term.paused = Some(TELECOM);
    term.run_until(|_| false).unwrap();
    assert_eq!(term.coordinator.batches_in_flight(), 4_000);
    assert_eq!(term.coordinator.waiting_for(), MemberSet::EMPTY.with(TELECOM));

    // Everyone repeats themselves, last batch first, and the coordinator holds no more than before.
    for (trainer, backlog) in term.trainers.iter().zip(&mut term.backlogs) {
        trainer.repeat().into_iter().for_each(|again| backlog.push_front(again));
    }
    term.run_until(|_| false).unwrap();
    assert_eq!((term.coordinator.step(), term.coordinator.batches_in_flight()), (Step(0), 4_000));

    term.paused = None;
    assert_eq!(term.finish(), new().finish());
}

#[test]
fn all_crash_with_the_bank_at_91200_and_the_telecom_at_91180() {
    let new = || Consortium::new(91_240, 20, 1);
    let mut consortium = new();
    consortium.new_term().run_until(|term| term.coordinator.step() == Step(91_200)).unwrap();
    let newest = |party: usize| consortium.stores[party].last().unwrap().0;
    assert_eq!((newest(3), newest(TELECOM.index())), (Step(91_200), Step(91_180)));

    let mut term = consortium.new_term();
    assert_eq!(term.coordinator.step(), Step(91_180));
    assert_eq!(term.finish(), new().finish());
}

#[test]
fn a_store_from_an_old_copy_is_recomputed_and_the_ledger_stands_still() {
    let new = || Consortium::new(100, 10, 2);
    let mut consortium = new();
    consortium.new_term().run_until(|term| term.coordinator.step() == Step(85)).unwrap();
    consortium.stores[TELECOM.index()].retain(|(step, _)| *step <= Step(60));
    let before = consortium.record.clone();

    let mut term = consortium.new_term();
    assert_eq!(term.coordinator.step(), Step(60));
    term.run_until(|term| term.coordinator.step() == Step(85)).unwrap();
    assert_eq!(term.consortium.record, before);
    assert_eq!(term.finish(), new().finish());
}

#[test]
fn a_lie_in_a_group_that_the_ledger_has_forgotten_is_blamed_on_the_liar_alone() {
    let mut consortium = Consortium::new(100, 10, 2);
    consortium.finish().unwrap();
    consortium.stores[TELECOM.index()].clear();
    consortium.liar = Some((INSURER, Step(15)));

    // The oldest commit left is at step 70, and by then the lie has changed what everyone sends.
    assert_eq!(consortium.finish(), Err(Halt::Diverged { step: Step(70), suspects: MemberSet::all(3) }));
    let (first_term, second_term) = consortium.transcripts.split_at(10);
    assert_eq!(first_term[1].first_to_differ(&second_term[1]), Some(MemberSet::EMPTY.with(INSURER)));

    // The two terms' transcripts of that last group must not be taken as proof against the honest.
    assert_eq!(first_term[6].first_to_differ(&second_term[6]), None);
}

#[test]
fn a_trainer_that_never_hears_of_commits_does_not_hoard_them() {
    let mut consortium = Consortium::new(100, 1, 1);
    let mut term = consortium.new_term();
    term.hears_no_news = Some(TELECOM);
    term.finish().unwrap();
    assert_eq!(term.trainers[TELECOM.index()].repeat().len(), 4);
}
