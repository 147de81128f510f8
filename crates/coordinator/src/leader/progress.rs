//! What the leader is waiting for, so that a run never hangs without saying so.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use charter::{Charter, MemberId, MemberSet, Step};
use commit::{Moment, Record, Run};
use control::{
    clock,
    ledger::keys::{Pause, Pulse, Reach},
};
use parking_lot::Mutex;

use crate::timers;

#[derive(Clone)]
pub struct Progress {
    bank: MemberId,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    step: Step,
    working: MemberSet,
    resuming: bool,
    /// In the order they began.
    holds: BTreeMap<u64, Pause>,
    holds_begun: u64,
    /// The one that is [only shown](Hold::only_show).
    only_shown: Option<u64>,
    /// When each member's last answer stops showing that it is there. A leader that is new, between
    /// terms or just woken has noticed no silence, so having no hold does not make a run `running`.
    lapses: BTreeMap<MemberId, Lapse>,
    /// About the longest that each member's last ten pings have taken.
    round_trips: BTreeMap<MemberId, Duration>,
    /// The members that are being sent a large input, which their pings queue behind.
    supplied: BTreeSet<MemberId>,
    /// How many of each member's trainers have lost their seat in this run for making no headway.
    idlers: BTreeMap<MemberId, u32>,
    refusal: Option<String>,
}

#[derive(Clone, Copy)]
struct Lapse {
    at: Moment,
    at_unix_ms: u64,
}

impl Lapse {
    fn after(wait: Duration) -> Self {
        Self { at: clock::now() + wait, at_unix_ms: clock::unix_ms() + wait.as_millis() as u64 }
    }
}

/// The run counts as paused for as long as one of these exists.
pub struct Hold {
    progress: Progress,
    number: u64,
}

impl Progress {
    /// For a new leader, which has heard from nobody.
    pub fn new(charter: &Charter) -> Self {
        let lapses = charter.everyone().iter().map(|member| (member, Lapse::after(Duration::ZERO))).collect();
        Self { bank: charter.bank(), state: Arc::new(Mutex::new(State { lapses, ..State::default() })) }
    }

    /// A new run needs no member until it has read the labels.
    pub fn begin_run(&self) {
        let mut state = self.state.lock();
        (state.step, state.working, state.resuming) = (Step(0), MemberSet::EMPTY, false);
        state.lapses.clear();
        state.idlers.clear();
    }

    pub fn idlers_unseated(&self, member: MemberId) -> u32 {
        self.state.lock().idlers.get(&member).copied().unwrap_or_default()
    }

    pub fn count_unseated_idler(&self, member: MemberId) {
        *self.state.lock().idlers.entry(member).or_default() += 1;
    }

    /// An answer to `call` shows that the member was there when it was made, and no later.
    pub async fn hear<T, E>(
        &self,
        member: MemberId,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (lapse, began) = (Lapse::after(timers::HEARD_LATELY), clock::now());
        let answer = call.await?;
        let mut state = self.state.lock();
        state.lapses.insert(member, lapse);
        let round_trip = state.round_trips.entry(member).or_default();
        *round_trip = clock::now().since(began).max(round_trip.mul_f32(0.9));
        Ok(answer)
    }

    pub fn round_trip(&self, member: MemberId) -> Duration {
        self.state.lock().round_trips.get(&member).copied().unwrap_or_default()
    }

    /// Flow control lets a piece of an input go only as the member takes in earlier ones, so each shows that it is there.
    pub fn note_piece_sent(&self, member: MemberId) {
        let mut state = self.state.lock();
        state.lapses.insert(member, Lapse::after(timers::HEARD_LATELY));
        state.supplied.insert(member);
    }

    pub fn end_supply(&self, member: MemberId) {
        self.state.lock().supplied.remove(&member);
    }

    pub fn is_taking_an_input(&self, member: MemberId) -> bool {
        let state = self.state.lock();
        state.supplied.contains(&member)
            && state.lapses.get(&member).is_some_and(|lapse| lapse.at > clock::now())
    }

    pub fn has_heard_everyone(&self) -> bool {
        self.state.lock().unheard(self.bank).is_none()
    }

    /// Whom a commit that is due waits for: the members that have not been heard from lately, or else the bank.
    pub fn holding_up_commits(&self) -> MemberSet {
        self.state.lock().unheard(self.bank).map_or(MemberSet::only(self.bank), |pause| pause.members)
    }

    pub fn reach(&self, step: Step) {
        self.state.lock().step = step;
    }

    pub fn set_working(&self, members: MemberSet) {
        self.state.lock().working = members;
    }

    pub fn set_resuming(&self, resuming: bool) {
        self.state.lock().resuming = resuming;
    }

    pub fn hold(&self, members: MemberSet, reason: impl Into<String>) -> Hold {
        let mut state = self.state.lock();
        state.holds_begun += 1;
        let number = state.holds_begun;
        // One pause may pass from one hold to another, as from a term's failure to a trainer's.
        let ongoing = state.holds.values().find(|pause| pause.members == members);
        let since_unix_ms = ongoing.map_or_else(clock::unix_ms, |pause| pause.since_unix_ms);
        state.holds.insert(number, Pause { members, reason: reason.into(), since_unix_ms });
        Hold { progress: self.clone(), number }
    }

    /// Begins a pause, or goes on with the one in `held`, for other members or another reason.
    pub fn keep_holding(&self, held: &mut Option<Hold>, members: MemberSet, reason: String) {
        let hold = held.get_or_insert_with(|| self.hold(members, &reason));
        let mut state = self.state.lock();
        state.only_shown.take_if(|it| *it == hold.number);
        if let Some(pause) = state.holds.get_mut(&hold.number) {
            (pause.members, pause.reason) = (members, reason);
        }
    }

    /// Whom the run is paused for.
    pub fn held_for(&self) -> MemberSet {
        self.state.lock().held().map_or(MemberSet::EMPTY, |pause| pause.members)
    }

    pub fn working(&self) -> MemberSet {
        self.state.lock().working
    }

    pub fn refuse(&self, reason: &str) {
        self.state.lock().refusal = Some(reason.to_owned());
    }

    pub fn pulse(&self, charter: &Charter, record: &Record, reach: Option<Reach>) -> Pulse {
        let state = self.state.lock();
        let needs_trainers = record.active_run().is_some() && record.serving.next.is_none();
        Pulse {
            at_unix_ms: clock::unix_ms(),
            members: charter.member_names(),
            run: record.last_run(),
            step: state.step,
            working: state.working,
            resuming_at: record.active_run().filter(|_| state.resuming).map(Run::committed_step),
            pause: state.shown().or_else(|| state.unheard(self.bank).filter(|_| needs_trainers)),
            reach,
            refusal: state.refusal.clone(),
            ..Pulse::default()
        }
    }
}

impl State {
    fn held(&self) -> Option<Pause> {
        let mut holds = self.holds.iter().filter(|it| Some(*it.0) != self.only_shown).map(|it| it.1);
        let members = holds.clone().flat_map(|pause| pause.members.iter()).collect();
        holds.next().map(|oldest| Pause { members, ..oldest.clone() })
    }

    fn shown(&self) -> Option<Pause> {
        self.held().or_else(|| self.holds.get(&self.only_shown?).cloned())
    }

    fn unheard(&self, bank: MemberId) -> Option<Pause> {
        let now = clock::now();
        let lapsed = self.lapses.iter().filter(|(_, lapse)| lapse.at <= now);
        let since_unix_ms = lapsed.clone().map(|(_, lapse)| lapse.at_unix_ms).min()?;
        let unheard: MemberSet = lapsed.map(|(&member, _)| member).collect();
        // If it has heard from nobody, it is the coordinator that was away.
        let members = if unheard.len() == self.lapses.len() { MemberSet::only(bank) } else { unheard };
        let reason = "the coordinator has not heard from every member lately".into();
        Some(Pause { members, reason, since_unix_ms })
    }
}

impl Hold {
    /// Until it is [held again](Progress::keep_holding), it counts against nobody, and any other pause is shown instead.
    pub fn only_show(&self) {
        self.progress.state.lock().only_shown = Some(self.number);
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.progress.state.lock().holds.remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whom a pause names, if members' answers count for so many more hours. The bank is the first.
    fn named(hours: &[u64]) -> Option<MemberSet> {
        let lapses = hours.iter().map(|&hours| Lapse::after(Duration::from_hours(hours)));
        let state = State { lapses: (0..).map(MemberId).zip(lapses).collect(), ..State::default() };
        state.unheard(MemberId(0)).map(|pause| pause.members)
    }

    #[test]
    fn a_pause_that_is_only_shown_blames_nobody_and_hides_no_other() {
        let progress = Progress { bank: MemberId(0), state: Arc::default() };
        let [full, silent] = [1, 2].map(|it| MemberSet::only(MemberId(it)));
        let seen = || (progress.held_for(), progress.state.lock().shown().map(|it| it.members));
        let mut pause = Some(progress.hold(full, "full"));
        pause.iter().for_each(Hold::only_show);
        assert_eq!(seen(), (MemberSet::EMPTY, Some(full)));
        let other = progress.hold(silent, "silent");
        assert_eq!(seen(), (silent, Some(silent)));
        drop(other);
        progress.keep_holding(&mut pause, full, "still full".into());
        assert_eq!(seen(), (full, Some(full)));
        pause.take().iter().for_each(Hold::only_show);
        assert_eq!(seen(), (MemberSet::EMPTY, None));
    }

    #[test]
    fn the_unheard_are_named_unless_that_is_everyone() {
        assert_eq!(named(&[]), None);
        assert_eq!(named(&[1, 1, 1]), None);
        assert_eq!(named(&[1, 1, 0]), Some(MemberSet::only(MemberId(2))));
        assert_eq!(named(&[0, 0, 0]), Some(MemberSet::only(MemberId(0))));
    }
}
