//! Writers of one sequence, a reader and a tidier, as in `cluster::store::sequence`, in a store that honours no
//! condition. A client that dies is one that is never given another turn. Restores are not modelled.
//!
//! An object is *durable* from when a put of it succeeds until it is deleted. At any other time after it was first sent,
//! each listing and each read may find it or not. That covers a put that is under way or was cut short, a late put that
//! brings a deleted object back, and an object that is listed and then not found.
//!
//! With leases, a writer's listing is taken to happen at the moment when it begins, which is when its lease does. A wait
//! after a claim ends just the leases that began before that claim was durable. The seat passes from each writer to the next,
//! and one whose turn has yet to come can only finish votes, as a gateway does. Each race with leases breaks one of the two.

use std::collections::{BTreeMap, BTreeSet};

use commit::claim::{Call, Claim, Put};
use stateright::{Model, Property};

use super::{PROMISES, check};

/// The product keeps more of each, and so allows for slower listings.
const CLAIMS_KEPT: usize = 2;
const MARKS_KEPT: usize = 3;

#[derive(Clone, Copy)]
struct Race {
    writers: u8,
    numbers: u8,
    /// How often, between them, the writers may start again.
    retries: u8,
    /// Whether objects are deleted, listings take time, and a reader asks for the first number.
    tidies: bool,
    /// If there is one, the sequence has leases.
    fault: Option<Fault>,
    shortcut: Option<Shortcut>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    /// No lease ever runs out for its holder.
    ClocksStop,
    /// It tells every writer that it has the seat.
    LedgerGoesBack,
}

/// A step that is left out, to show that each is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    LookAfterTheClaim,
    ListingAfterTheVote,
    PuttingAFoundVoteAgain,
    ReadingBelowAnUnfoundVote,
    LeavingAMark,
    PuttingAListedMarkAgain,
    WriterReadingTheMarkLast,
    ReaderReadingTheMarkLast,
    KeepingASecondClaim,
    KeepingAThirdMark,
    OutwaitingLeases,
    OutwaitingBeforeTheLook,
    SeeingTheClaimHighest,
    VotingWithinTheLease,
    SeatAfterTheClaim,
    SeatAfterTheVote,
    ListingAfterTheFirstVote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Vote {
    number: u8,
    claim: Claim,
    bytes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Object {
    Claim(Claim),
    Mark(u8),
    Vote(Vote),
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Bucket {
    /// `None` once it has lost, or is done.
    clients: Vec<Option<Client>>,
    sent: BTreeSet<Object>,
    durable: BTreeSet<Object>,
    deleted_through: u8,
    /// Each number and bytes that any client has taken to be chosen.
    chosen: BTreeSet<(u8, u8)>,
    retries: u8,
    /// By writer.
    leases: BTreeMap<usize, Lease>,
    /// The writer that has it.
    seat: usize,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Lease {
    claim: Claim,
    /// The writers whose claims have become durable since it began.
    outwaited_by: BTreeSet<usize>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Client {
    task: Task,
    step: Step,
    /// What its listing must show, having been durable ever since the client's last turn.
    throughout: Vec<Object>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Task {
    /// A writer reads the newest vote, which it finishes before it goes on with bytes of its own.
    Join,
    Write {
        put: Put,
        number: u8,
        bytes: u8,
    },
    /// `Sequence::chosen`.
    Read {
        number: u8,
    },
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Step {
    Put(Object),
    ListClaims,
    ListVotes,
    /// The listed votes for one number that have not been tried, lowest first.
    Get(Vec<Vote>),
    /// The reader tries the vote under the highest claim, without a listing or a look at the mark.
    Guess(Claim),
    /// These bytes stand unless their number is marked.
    ListMarks(u8),
    Pause,
    Outwait,
    /// After a vote within a lease.
    AskForTheSeat,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    /// The bits say which of the [doubtful](Bucket::doubtful) objects the client finds.
    Turn(usize, u32),
    /// A writer that is voting lists the claims, and finds none that it need not.
    Renew(usize),
    PassTheSeat,
    /// A tidying's put of its mark is under way, or was cut short.
    SendMark(u8),
    /// `Sequence::delete_through`. It deletes all at once, which loses no case, as what is deleted may still be found.
    Tidy(u8),
}

impl Race {
    fn skips(&self, step: Shortcut) -> bool {
        self.shortcut == Some(step)
    }

    fn reads_the_mark_first(&self, task: Task) -> bool {
        match task {
            Task::Read { .. } => self.skips(Shortcut::ReaderReadingTheMarkLast),
            Task::Join | Task::Write { .. } => self.skips(Shortcut::WriterReadingTheMarkLast),
        }
    }
}

impl Object {
    fn vote(&self) -> Option<Vote> {
        if let Self::Vote(vote) = *self { Some(vote) } else { None }
    }

    fn claim(&self) -> Option<Claim> {
        if let Self::Claim(claim) = *self { Some(claim) } else { None }
    }

    fn mark(&self) -> Option<u8> {
        if let Self::Mark(mark) = *self { Some(mark) } else { None }
    }
}

impl Client {
    fn asks_for(&self, object: &Object) -> bool {
        match (&self.step, object) {
            (Step::ListClaims, Object::Claim(_)) | (Step::ListMarks(_), Object::Mark(_)) => true,
            (_, Object::Vote(vote)) if matches!(self.task, Task::Read { number } if number != vote.number) => {
                false
            }
            (Step::ListVotes, Object::Vote(_)) => true,
            (Step::Get(votes), Object::Vote(vote)) => votes.last() == Some(vote),
            (Step::Guess(claim), Object::Vote(vote)) => vote.claim == *claim,
            _ => false,
        }
    }

    fn lists(&self) -> bool {
        matches!(self.step, Step::ListClaims | Step::ListVotes | Step::ListMarks(_))
    }

    fn begin_listing(&mut self, durable: &BTreeSet<Object>) {
        self.throughout = durable.iter().copied().filter(|it| self.asks_for(it)).collect();
    }
}

impl Bucket {
    /// What the client's call may find or not.
    fn doubtful(&self, client: &Client, race: &Race) -> impl Iterator<Item = &Object> {
        let is_certain = |object| match race.tidies && client.lists() {
            true => client.throughout.contains(object),
            false => self.durable.contains(object),
        };
        self.sent.iter().filter(move |it| client.asks_for(it) && !is_certain(it))
    }

    fn begin(&mut self, (task, step): (Task, Step), race: &Race) -> Option<Client> {
        if let (Task::Write { number, .. } | Task::Read { number }, Step::ListVotes) = (task, &step)
            && race.reads_the_mark_first(task)
            && self.durable.iter().rev().find_map(Object::mark) >= Some(number)
        {
            return None;
        }
        let mut client = Client { task, step, throughout: Vec::new() };
        if let Step::Put(object) = client.step {
            self.sent.insert(object);
        } else if race.tidies && client.lists() {
            client.begin_listing(&self.durable);
        }
        Some(client)
    }

    /// Ends the client's call, and returns its next.
    fn turn(&mut self, at: usize, shown: u32, race: &Race) -> Option<(Task, Step)> {
        let (client, own) = (self.clients[at].take()?, at as u8);
        let missed = self.doubtful(&client, race).enumerate().filter(|(bit, _)| shown >> bit & 1 == 0);
        let missed = Vec::from_iter(missed.map(|(_, it)| *it));
        let found = Vec::from_iter(
            self.sent.iter().copied().filter(|it| client.asks_for(it) && !missed.contains(it)),
        );
        let newest = found.last().and_then(Object::vote);
        let mut highest = found.last().and_then(Object::claim);
        let is_seated = self.seat == at || race.fault != Some(Fault::ClocksStop);
        let (mut put, number, bytes) = match (client.task, client.step, newest) {
            (Task::Write { number, .. }, Step::ListVotes, Some(vote)) if vote.number > number => return None,
            (task, Step::ListVotes, Some(vote)) if !matches!(task, Task::Write { number, .. } if number > vote.number) =>
            {
                let votes = found.iter().filter_map(Object::vote).filter(|it| it.number == vote.number);
                return Some((task, Step::Get(votes.collect())));
            }
            (task, Step::Get(mut votes), None)
                if votes.len() > 1 && !race.skips(Shortcut::ReadingBelowAnUnfoundVote) =>
            {
                votes.pop();
                return Some((task, Step::Get(votes)));
            }
            (Task::Write { number, .. } | Task::Read { number }, Step::ListMarks(_), _)
                if !race.reads_the_mark_first(client.task)
                    && found.last().and_then(Object::mark) >= Some(number) =>
            {
                return None;
            }

            (Task::Read { number }, Step::Guess(_), Some(Vote { bytes, .. }))
            | (Task::Read { number }, Step::ListMarks(bytes), _) => {
                self.chosen.insert((number, bytes));
                return None;
            }
            (task @ Task::Read { .. }, Step::ListClaims | Step::Guess(_), _) => {
                return Some((task, highest.map_or(Step::ListVotes, Step::Guess)));
            }
            (task @ Task::Read { .. }, _, vote) => return Some((task, Step::ListMarks(vote?.bytes))),

            (Task::Join, _, Some(Vote { number, claim, bytes })) => {
                let mut put = unclaimed(own).under(claim);
                if race.skips(Shortcut::PuttingAFoundVoteAgain) {
                    put.done(None);
                }
                return self.next_call((put, number, bytes), own, race);
            }
            // A number that is listed counts as used, even if nothing can be read.
            (Task::Join, Step::Get(votes), None) => {
                return self.next_call((unclaimed(own), votes[0].number + 1, own), own, race);
            }
            (Task::Join, _, None) => return self.next_call((unclaimed(own), 1, own), own, race),

            (Task::Write { bytes, .. }, Step::Get(_), Some(vote)) if vote.bytes != bytes => return None,
            (task @ Task::Write { bytes, .. }, Step::ListVotes | Step::Get(_), _) if race.tidies => {
                return Some((task, Step::ListMarks(bytes)));
            }
            (Task::Write { bytes, .. }, Step::Outwait, _)
                if bytes == own && !is_seated && !race.skips(Shortcut::SeatAfterTheClaim) =>
            {
                return None;
            }
            (Task::Write { mut put, number, bytes }, Step::AskForTheSeat, _) => {
                match is_seated || race.skips(Shortcut::SeatAfterTheVote) {
                    true => put.voted_under_lease(),
                    false => put.done(None),
                }
                return self.next_call((put, number, bytes), own, race);
            }
            (Task::Write { put, number, bytes }, step, _) => {
                match step {
                    Step::Put(object) => _ = self.durable.insert(object),
                    Step::Outwait if !race.skips(Shortcut::OutwaitingLeases) => self.outwait(at, race),
                    _ => {}
                }
                (put, number, bytes)
            }
        };
        if let Call::Claim(_) = put.call() {
            self.leases.remove(&at);
            self.leases.values_mut().for_each(|lease| _ = lease.outwaited_by.insert(at));
        }
        if matches!(put.call(), Call::Vote(_)) && race.skips(Shortcut::OutwaitingBeforeTheLook) {
            self.leases.retain(|_, lease| !lease.outwaited_by.contains(&at));
        }
        match put.call() {
            Call::Outwait if race.skips(Shortcut::LookAfterTheClaim) => put.done(None),
            Call::Vote(claim)
                if self.leases.get(&at).is_some_and(|lease| lease.claim == claim)
                    && bytes == own
                    && (self.chosen.contains(&(number - 1, own))
                        || race.skips(Shortcut::ListingAfterTheFirstVote)) =>
            {
                return Some((Task::Write { put, number, bytes }, Step::AskForTheSeat));
            }
            Call::Vote(claim) if race.skips(Shortcut::ListingAfterTheVote) => {
                put.done(None);
                highest = Some(claim);
            }
            Call::Pause => self.retries = self.retries.checked_sub(1)?,
            _ => {}
        }
        put.done(highest);
        self.next_call((put, number, bytes), own, race)
    }

    fn outwait(&mut self, at: usize, race: &Race) {
        if race.fault == Some(Fault::ClocksStop) || race.skips(Shortcut::OutwaitingBeforeTheLook) {
            return;
        }
        // With this shortcut, a vote counts if its put began within the lease.
        let is_spared = |holder: usize| {
            let step = self.clients[holder].as_ref().map(|it| &it.step);
            race.skips(Shortcut::VotingWithinTheLease) && matches!(step, Some(Step::Put(Object::Vote(_))))
        };
        self.leases.retain(|&holder, lease| !lease.outwaited_by.contains(&at) || is_spared(holder));
    }

    fn renew(&mut self, at: usize, race: &Race) -> Option<()> {
        let Step::Put(Object::Vote(Vote { claim, .. })) = self.clients[at].as_ref()?.step else {
            return None;
        };
        let highest = self.durable.iter().rev().find_map(Object::claim);
        (highest <= Some(claim) || race.skips(Shortcut::SeeingTheClaimHighest)).then_some(())?;
        self.leases.insert(at, Lease { claim, outwaited_by: BTreeSet::new() });
        Some(())
    }

    fn next_call(
        &mut self,
        (mut put, number, bytes): (Put, u8, u8),
        own: u8,
        race: &Race,
    ) -> Option<(Task, Step)> {
        let step = match put.call() {
            _ if number > race.numbers => return None,
            Call::Look => Step::ListVotes,
            Call::ListClaims => Step::ListClaims,
            Call::Claim(claim) => Step::Put(Object::Claim(claim)),
            Call::Vote(claim) => Step::Put(Object::Vote(Vote { number, claim, bytes })),
            Call::Pause if self.retries == 0 => return None,
            Call::Pause => Step::Pause,
            Call::Outwait if race.fault.is_some() || race.skips(Shortcut::LookAfterTheClaim) => Step::Outwait,
            Call::Outwait => {
                put.done(None);
                Step::ListVotes
            }
            Call::Chosen(claim) => {
                if self.chosen.insert((number, bytes)) && number == 1 && race.tidies {
                    let reader = self.begin((Task::Read { number }, Step::ListClaims), race);
                    self.clients.push(reader);
                }
                let put = if bytes == own { unclaimed(own).under(claim) } else { unclaimed(own) };
                return self.next_call((put, number + 1, own), own, race);
            }
        };
        Some((Task::Write { put, number, bytes }, step))
    }

    /// How many of the highest claims some listing, under way or begun now, need not show.
    fn claims_that_may_be_missed(&self) -> usize {
        let listings = self.clients.iter().flatten().filter(|it| it.step == Step::ListClaims);
        let certain = listings.map(|it| it.throughout.last().and_then(Object::claim));
        let certain = certain.fold(self.durable.iter().rev().find_map(Object::claim), Ord::min);
        self.sent.iter().filter(|it| it.claim() > certain).count()
    }

    /// Like the product, this assumes that a listing misses fewer new claims, or new marks, than are kept.
    fn tidy(&mut self, number: u8, race: &Race) {
        // A listing of the marks overlaps at most one tidying, and one mark that was cut short.
        for client in self.clients.iter_mut().flatten().filter(|it| matches!(it.step, Step::ListMarks(_))) {
            client.begin_listing(&self.durable);
        }
        if !race.skips(Shortcut::LeavingAMark)
            && (self.sent.insert(Object::Mark(number)) || !race.skips(Shortcut::PuttingAListedMarkAgain))
        {
            self.durable.insert(Object::Mark(number));
        }
        let deletes_claims = self.claims_that_may_be_missed() < CLAIMS_KEPT;
        let claims = self.sent.iter().rev().filter(|it| deletes_claims && it.claim().is_some());
        let claims = claims.skip(CLAIMS_KEPT - usize::from(race.skips(Shortcut::KeepingASecondClaim)));
        let marks = self.sent.range(Object::Mark(0)..=Object::Mark(u8::MAX)).rev();
        let marks = marks.skip(MARKS_KEPT - usize::from(race.skips(Shortcut::KeepingAThirdMark)));
        let votes = self.sent.iter().filter(|it| it.vote().is_some_and(|vote| vote.number <= number));
        for object in claims.chain(marks).chain(votes) {
            self.durable.remove(object);
        }
        for client in self.clients.iter_mut().flatten() {
            client.throughout.retain(|it| self.durable.contains(it));
        }
        self.deleted_through = self.deleted_through.max(number);
    }

    /// No number has two meanings. Until it is deleted, a chosen object is its number's highest vote in any listing.
    fn keeps_what_is_chosen(&self) -> bool {
        self.chosen.iter().all(|&(number, bytes)| {
            let mut votes = self.sent.iter().rev().filter_map(Object::vote).filter(|it| it.number == number);
            let decisive = votes.find(|&it| it.bytes != bytes || self.durable.contains(&Object::Vote(it)));
            self.chosen.iter().all(|it| it.0 != number || it.1 == bytes)
                && (number <= self.deleted_through || decisive.is_some_and(|it| it.bytes == bytes))
        })
    }
}

fn unclaimed(writer: u8) -> Put {
    Put::new(0, writer.into())
}

impl Model for Race {
    type State = Bucket;
    type Action = Move;

    fn init_states(&self) -> Vec<Bucket> {
        let writer = Client { task: Task::Join, step: Step::ListVotes, throughout: Vec::new() };
        let clients = vec![Some(writer); self.writers.into()];
        vec![Bucket { clients, retries: self.retries, ..Bucket::default() }]
    }

    fn actions(&self, state: &Bucket, moves: &mut Vec<Move>) {
        for (at, client) in state.clients.iter().enumerate() {
            let outcomes = client.as_ref().map_or(0, |it| 1 << state.doubtful(it, self).count());
            moves.extend((0..outcomes).map(|shown| Move::Turn(at, shown)));
            moves.extend(self.fault.map(|_| Move::Renew(at)));
        }
        if self.fault == Some(Fault::ClocksStop) && state.seat + 1 < self.writers.into() {
            moves.push(Move::PassTheSeat);
        }
        if let Some(&(newest, _)) = state.chosen.last().filter(|_| self.tidies) {
            moves.extend((1..newest).map(Move::Tidy));
            // One mark at a time is in doubt.
            if state.sent.iter().filter_map(Object::mark).all(|it| it <= state.deleted_through) {
                moves.extend((state.deleted_through + 1..newest).map(Move::SendMark));
            }
        }
    }

    fn next_state(&self, state: &Bucket, chosen: Move) -> Option<Bucket> {
        let mut state = state.clone();
        match chosen {
            Move::Turn(at, shown) => {
                state.clients[at] = state.turn(at, shown, self).and_then(|next| state.begin(next, self));
                state.leases.retain(|&holder, _| state.clients[holder].is_some());
            }
            Move::Renew(at) => state.renew(at, self)?,
            Move::PassTheSeat => state.seat += 1,
            Move::SendMark(number) => state.sent.extend([Object::Mark(number)]),
            Move::Tidy(number) => state.tidy(number, self),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES, |_, state: &Bucket| state.keeps_what_is_chosen()),
            Property::sometimes("one writer follows another", |race: &Race, state: &Bucket| {
                state.chosen.iter().eq(&[(1, 0), (2, 1)]) && race.tidies == (state.deleted_through == 1)
            }),
        ]
    }
}

fn untidied(writers: u8, retries: u8) -> Race {
    Race { writers, numbers: 2, retries, tidies: false, fault: None, shortcut: None }
}

fn tidied(writers: u8, retries: u8) -> Race {
    Race { tidies: true, ..untidied(writers, retries) }
}

fn leased(fault: Fault, race: Race) -> Race {
    Race { fault: Some(fault), ..race }
}

/// Has enough numbers for a mark to be deleted.
fn long() -> Race {
    Race { numbers: MARKS_KEPT as u8 + 2, ..tidied(2, 0) }
}

#[test]
fn a_chosen_object_is_never_outranked_by_other_bytes() {
    assert_eq!(check(untidied(2, 3)), [""; 0]);
    assert_eq!(check(untidied(3, 1)), [""; 0]);
}

#[test]
fn tidying_gives_no_number_a_second_meaning() {
    assert_eq!(check(tidied(2, 3)), [""; 0]);
    assert_eq!(check(long()), [""; 0]);
    assert_eq!(check(tidied(3, 0)), [""; 0]);
}

#[test]
fn the_listing_after_a_vote_can_be_skipped_even_if_clocks_stop_or_the_ledger_goes_back() {
    for race in [untidied(2, 3), untidied(3, 1), tidied(2, 1), Race { numbers: 3, ..untidied(2, 1) }] {
        assert_eq!(check(leased(Fault::ClocksStop, race)), [""; 0]);
        assert_eq!(check(leased(Fault::LedgerGoesBack, race)), [""; 0]);
    }
}

#[test]
fn no_step_can_be_left_out() {
    use Fault::*;
    use Shortcut::*;
    for (shortcut, race) in [
        (LookAfterTheClaim, untidied(2, 0)),
        (ListingAfterTheVote, untidied(2, 0)),
        (PuttingAFoundVoteAgain, untidied(2, 0)),
        (ReadingBelowAnUnfoundVote, untidied(3, 1)),
        (LeavingAMark, tidied(2, 0)),
        (PuttingAListedMarkAgain, tidied(2, 0)),
        (WriterReadingTheMarkLast, tidied(2, 1)),
        (ReaderReadingTheMarkLast, tidied(2, 1)),
        (KeepingAThirdMark, long()),
        (KeepingASecondClaim, tidied(3, 0)),
        (OutwaitingLeases, leased(LedgerGoesBack, untidied(2, 0))),
        (OutwaitingBeforeTheLook, leased(LedgerGoesBack, untidied(2, 0))),
        (SeeingTheClaimHighest, leased(LedgerGoesBack, untidied(2, 0))),
        (VotingWithinTheLease, leased(LedgerGoesBack, untidied(2, 0))),
        (SeatAfterTheClaim, leased(ClocksStop, untidied(2, 1))),
        (SeatAfterTheVote, leased(ClocksStop, untidied(2, 0))),
        (ListingAfterTheFirstVote, leased(ClocksStop, untidied(3, 1))),
    ] {
        assert!(check(Race { shortcut: Some(shortcut), ..race }).contains(&PROMISES), "{shortcut:?}");
    }
}
