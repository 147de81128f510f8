//! What the leader is waiting for, so that a run never hangs without saying so.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use charter::{MemberSet, RunId, Step};

use crate::{
    clock,
    ledger::keys::{Pause, Pulse, Reach},
};

/// A wait of this long, for something that should be quick, is reported as a pause.
pub const SLOW: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    step: Step,
    working: MemberSet,
    /// In the order they began.
    holds: BTreeMap<u64, Pause>,
    holds_begun: u64,
    /// Shown only while no hold gives a better reason.
    interruption: Option<Pause>,
    refusal: Option<String>,
}

/// The run counts as paused for as long as one of these exists.
pub struct Hold {
    progress: Progress,
    number: u64,
}

impl Progress {
    pub fn reach(&self, step: Step) {
        self.state().step = step;
    }

    pub fn set_working(&self, members: MemberSet) {
        self.state().working = members;
    }

    pub fn hold(&self, members: MemberSet, reason: impl Into<String>) -> Hold {
        let mut state = self.state();
        state.holds_begun += 1;
        let number = state.holds_begun;
        state.holds.insert(number, Pause { members, reason: reason.into(), since_unix_ms: clock::unix_ms() });
        Hold { progress: self.clone(), number }
    }

    /// Nobody watches the trainers between terms, so the run counts as paused until [`Self::resume`].
    pub fn interrupt(&self, members: MemberSet, reason: impl Into<String>) {
        let pause = Pause { members, reason: reason.into(), since_unix_ms: clock::unix_ms() };
        self.state().interruption = Some(pause);
    }

    pub fn resume(&self) {
        self.state().interruption = None;
    }

    pub fn refuse(&self, reason: &str) {
        self.state().refusal = Some(reason.to_owned());
    }

    pub fn pulse(&self, run: RunId, reach: Option<Reach>) -> Pulse {
        let state = self.state();
        let members = state.holds.values().flat_map(|pause| pause.members.iter()).collect();
        let pause = state.holds.values().next().map(|oldest| Pause { members, ..oldest.clone() });
        Pulse {
            at_unix_ms: clock::unix_ms(),
            run,
            step: state.step,
            working: state.working,
            pause: pause.or_else(|| state.interruption.clone()),
            reach,
            refusal: state.refusal.clone(),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Hold {
    /// The same pause goes on, for other members or another reason.
    pub fn revise(&self, members: MemberSet, reason: impl Into<String>) {
        if let Some(pause) = self.progress.state().holds.get_mut(&self.number) {
            (pause.members, pause.reason) = (members, reason.into());
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.progress.state().holds.remove(&self.number);
    }
}
