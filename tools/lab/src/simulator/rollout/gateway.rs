//! What a gateway does around its lease.

use std::time::Duration;

use charter::Version;
use commit::{
    Moment, Record,
    rollout::{Disbelief, Lease, Reading, StoredCopy},
};

use super::{Clock, Event, Process, Read};
use crate::simulator::{Broken, Flaw, promise::require};

/// Shorter than the default, so that more leases run out within a schedule.
pub const LEASE: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Gateway {
    pub process: Process,
    clock: Clock,
    flaw: Option<Flaw>,
    lease: Lease,
    /// The bank's copy of the record, if this gateway has asked for it since it last believed the ledger.
    copy: Option<StoredCopy>,
    /// When the last read began that it believed. Only a flawed gateway keeps this.
    believed: Option<Moment>,
    /// It has refused a restored ledger, and so writes nothing to it.
    refusing: bool,
    loading: Option<Version>,
    ready: Option<Version>,
    waiting: Vec<Request>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Request {
    arrived: Moment,
    /// For the check alone: the newest version that any client could have seen by then.
    active: Option<Version>,
}

impl Gateway {
    pub fn new(process: Process, clock: Clock, flaw: Option<Flaw>, copy: &Record, now: Duration) -> Self {
        Self {
            process,
            clock,
            flaw,
            lease: Lease::new(LEASE),
            // As after the first read, which always sends a new gateway to the store.
            copy: Some(StoredCopy { record: copy.clone(), asked: clock.read(now) }),
            believed: None,
            refusing: false,
            loading: None,
            ready: None,
            waiting: Vec::new(),
        }
    }

    pub fn holds_lease(&self, now: Duration) -> bool {
        self.lease.covers(self.clock.read(now))
    }

    /// A request may arrive at any instant, so this holds at all of them, paused or not.
    pub fn check_lease(&self, now: Duration, active: Option<Version>) -> Result<(), Broken> {
        if self.holds_lease(now) { check_answer(self.lease.version(), active) } else { Ok(()) }
    }

    pub fn apply(
        &mut self,
        event: Event,
        now: Duration,
        active: Option<Version>,
        copy: &Record,
    ) -> Result<Vec<Event>, Broken> {
        let (by, now) = (self.process, self.clock.read(now));
        let mut events = Vec::new();
        match event {
            Event::Renew(to) if to == by && self.refusing => {
                events.push(Event::Read(Read { by, read_at: now, renewed_at: None, in_loop: true }));
            }
            Event::Renew(to) if to == by => {
                let sent = if self.flaw == Some(Flaw::RenewalsAlike) { Moment::default() } else { now };
                let registration = self.lease.registration(self.ready).sent_at(sent);
                events.push(Event::Put { by, registration, began: Some(now) });
            }
            Event::PutReturned { to, began } if to == by => {
                let renewed_at = match self.flaw {
                    Some(Flaw::LeaseFromReply) => began.map(|_| now),
                    Some(Flaw::LeaseWithoutRegistration) => began.or(Some(now)),
                    _ => began,
                };
                events.push(Event::Read(Read { by, read_at: now, renewed_at, in_loop: true }));
            }
            Event::ReadReturned(read, record) if read.by == by => {
                if let Some((record, restored)) = record {
                    let observed = self.observe(&record.0, read, self.clock.read(restored));
                    self.refusing = observed.is_err() && !restored.is_zero();
                    match observed {
                        Ok(()) => events.extend(self.load(&record.0)),
                        Err(Disbelief::NeedsCopy) => {
                            self.copy = Some(StoredCopy { record: copy.clone(), asked: now });
                        }
                        // A read that another has overtaken is refused too, and there is nothing to do about it.
                        Err(_) => {}
                    }
                }
                events.extend(read.in_loop.then_some(Event::Renew(by)));
            }
            Event::Loaded(to, version) if to == by => self.ready = self.ready.max(Some(version)),
            Event::Request(_) => {
                self.waiting.push(Request { arrived: now, active });
                let read = Read { by, read_at: now, renewed_at: None, in_loop: false };
                events.extend((!self.lease.covers(now)).then_some(Event::Read(read)));
            }
            // It was meant for a process that has crashed.
            _ => {}
        }
        let mut answered = self.waiting.extract_if(.., |request| self.lease.covers(request.arrived));
        answered.try_for_each(|request| check_answer(self.lease.version(), request.active))?;
        Ok(events)
    }

    fn observe(&mut self, record: &Record, read: Read, restored: Moment) -> Result<(), Disbelief> {
        let is_trusting = self.believed.is_some_and(|believed| read.read_at.since(believed) < LEASE);
        let unbroken_since = if is_trusting { Moment::default() } else { restored };
        let reading = Reading { began: read.read_at, unbroken_since, renewed_at: read.renewed_at };
        self.lease.observe(record, reading, self.copy.take().as_ref())?;
        self.believed = (self.flaw == Some(Flaw::ForgottenSwitch)).then_some(read.read_at);
        Ok(())
    }

    fn load(&mut self, record: &Record) -> Option<Event> {
        let newest = record.serving.wanted().last()?.version;
        (self.loading.replace(newest) != Some(newest)).then_some(Event::Loaded(self.process, newest))
    }
}

/// Stricter than the promise: once a version is active, some client could have seen it.
pub fn check_answer(answered: Option<Version>, active: Option<Version>) -> Result<(), Broken> {
    require(answered >= active, Broken::WentBackwards { answered, active })
}
