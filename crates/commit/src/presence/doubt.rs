//! Whether an absence may be the gateway's own fault.
//!
//! A gateway that was paused has sent no pings. One whose link is congested has them wait in a queue behind
//! its answers, or loses them there. Either way a healthy member looks absent, and an answer that named it
//! would be false. A pause shows as a gap between ticks. Congestion shows in the *other* members, whose
//! pings share the queue: a member is excused while most of the others lag.
//!
//! Doubt only ever turns an answer that names a member into a refusal that names nobody. A member has no
//! say in its own case, and only one vote in another's, so none can bring that about alone.

use std::time::Duration;

use charter::MemberId;

use super::Timers;
use crate::Moment;

pub struct Doubt {
    timers: Timers,
    lines: Vec<Line>,
    last_tick: Moment,
    /// When the gateway last woke from a pause.
    woke: Moment,
}

/// How promptly one member's embedders answer, whatever they say.
#[derive(Clone, Default)]
struct Line {
    last_reply: Option<Moment>,
    /// When a reply last came that was much slower than usual.
    last_slow_reply: Option<Moment>,
    /// When the reply to the next ping will count as slow, even if it has not come.
    overdue_from: Moment,
    /// The moment until which its replies would keep it present, if they stood by the version.
    prompt_until: Moment,
    /// It was absent while the gateway was well. Later trouble does not excuse that.
    at_fault: bool,
}

impl Doubt {
    pub fn new(members: usize, timers: Timers) -> Self {
        Self {
            timers,
            lines: vec![Line::default(); members],
            last_tick: Moment::default(),
            woke: Moment::default(),
        }
    }

    pub fn on_reply(&mut self, member: MemberId, sent: Moment, round_trip: Duration, now: Moment) {
        // A reply that waited for the gateway to wake says nothing about the link.
        let waited = self.is_paused(now) || sent < self.woke;
        let line = &mut self.lines[member.index()];
        line.last_reply = Some(now);
        line.prompt_until = line.prompt_until.max(sent + self.timers.limit);
        line.at_fault &= now >= line.prompt_until;
        // A distant member must not always seem slow, and a near one must notice a queue before that has
        // made the distant one absent. So a reply is slow once it has used a quarter of its member's slack.
        let usual = round_trip.min(self.timers.limit * 3 / 5);
        let slow = usual + (self.timers.limit - usual) / 4;
        line.overdue_from = line.overdue_from.max(sent + self.timers.ping + slow);
        if !waited && now.since(sent) > slow {
            line.last_slow_reply = Some(now);
        }
    }

    pub fn tick(&mut self, now: Moment) {
        if self.is_paused(now) {
            self.woke = now;
        }
        self.last_tick = now;
        for member in (0..self.lines.len() as u8).map(MemberId) {
            let is_prompt = |line: &Line| now < line.prompt_until;
            if !is_prompt(&self.lines[member.index()])
                && self.most_others(member, is_prompt)
                && !self.excuses(member, now)
            {
                self.lines[member.index()].at_fault = true;
            }
        }
    }

    pub fn heard_until(&self, member: MemberId) -> Moment {
        self.lines[member.index()].prompt_until
    }

    pub fn excuses(&self, member: MemberId, now: Moment) -> bool {
        let line = &self.lines[member.index()];
        let was_paused = self.is_paused(now) || now.since(self.woke) < self.timers.silence;
        now >= line.prompt_until
            && !line.at_fault
            && (was_paused || self.most_others(member, |other| self.lags(other, now)))
    }

    /// A queue that has just formed holds every reply back, so one that is overdue counts too. A long silence
    /// does not. A gateway that hears nothing is cut off, and must say so, for its clients to go elsewhere.
    fn lags(&self, line: &Line, now: Moment) -> bool {
        let Timers { silence, recovery, .. } = self.timers;
        line.last_slow_reply.is_some_and(|slow| now.since(slow) < recovery)
            || line.last_reply.is_some_and(|last| now > line.overdue_from && now.since(last) < silence)
    }

    fn most_others(&self, member: MemberId, holds: impl Fn(&Line) -> bool) -> bool {
        let others = self.lines.iter().enumerate().filter(|&(other, _)| other != member.index());
        2 * others.filter(|(_, line)| holds(line)).count() > self.lines.len() - 1
    }

    fn is_paused(&self, now: Moment) -> bool {
        now.since(self.last_tick) > self.timers.limit / 2
    }
}
