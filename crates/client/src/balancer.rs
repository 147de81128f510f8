//! Which gateway to ask, and how much to ask of it. This is a state machine with no sockets or clocks.
//!
//! - A call goes to the healthy gateway with the fewest requests in flight, for its limit ("least
//!   outstanding requests"). A slow gateway therefore gets less, and a silent one soon gets nothing.
//!   A gateway of another site is asked only when none of the caller's own is healthy and has room.
//! - A gateway can be ready and prompt, and yet give no full answer, as when its line to a member is slow or cut. It is
//!   then *ailing*, and is asked only when no other has room, or now and then as a check. One full answer ends that.
//! - Each gateway has a limit on requests in flight. It falls by a quarter or more when replies show a standing
//!   queue there, and grows back when they do not, much as TCP Vegas treats its window. The queue then
//!   stands in the client, where shedding a request costs no gateway anything.
//! - Slow replies need not mean a queue: the gateway's disks or its mirrors may be slow. A queue grows until it
//!   fills the limit or nears the deadline, and it shortens when the limit falls. A slow service does neither.
//! - Second attempts draw on a budget, as in Finagle and gRPC. There is enough for all that one gateway had
//!   in flight when it died, and after that for one call in ten.

use std::time::{Duration, Instant};

use crate::{Options, tally::Tally};

/// A stall cannot take the limit below this, so a client with little traffic never sheds any.
const LEAST_LIMIT: f64 = 32.0;
const DECREASE: f64 = 0.75;
/// Added for each prompt reply, which makes a quarter more in each round trip at full use.
const INCREASE: f64 = 0.25;
const CALLS_PER_RETRY: usize = 10;
/// How long a gateway that failed is left alone before it is asked whether it is ready.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A gateway ails after so many replies in a row with no full answer. Fewer could be due to their customers.
const AILING_AFTER: usize = 8;
/// An ailing gateway is checked once so many calls, and a [`PROBE_INTERVAL`], have passed it by. A check that goes badly
/// is retried, so they must be rarer than the budget for that allows.
const CALLS_PER_CHECK: usize = 2 * CALLS_PER_RETRY;

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Answered,
    Overloaded,
    /// The gateway said that it cannot score. That may hold for one customer alone.
    Refused,
    /// The connection failed.
    Failed,
    /// Nobody waited for the reply any longer.
    Abandoned,
}

pub struct Balancer {
    options: Options,
    gateways: Vec<Gateway>,
    /// Gateways that are equally good take turns.
    turn: usize,
    /// Each call earns one, and a retry or a hedge costs `CALLS_PER_RETRY`.
    credit: usize,
    calls: usize,
}

struct Gateway {
    state: State,
    /// It is down for more than a refusal: a connection has failed, or it has said that it is not ready.
    is_unfit: bool,
    in_flight: usize,
    limit: f64,
    last_decrease: Instant,
    slow: Option<SlowRun>,
    fastest_reply: Option<Duration>,
    /// What a reply now takes with no queue, if sending less has shown that to be more than the fastest.
    service_time: Duration,
    /// When it last replied, or when it was given work after having none, whichever is later.
    quiet_since: Instant,
    /// How many of its latest replies in a row had no full answer.
    shortfalls: usize,
    /// When it was last given work, and how many calls had then begun, unless that showed nothing.
    last_asked: Option<(Instant, usize)>,
}

/// An unbroken run of slow replies.
struct SlowRun {
    since: Instant,
    /// A call has had to wait for room meanwhile.
    has_filled_the_limit: bool,
    trial: Option<Trial>,
}

/// Whether sending less makes replies quicker.
struct Trial {
    began: Instant,
    /// How many were then in flight, and how long the last of those took.
    in_flight: usize,
    took: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Up,
    Down { probe_at: Instant },
    Probing,
}

impl Balancer {
    pub fn new(gateways: usize, options: Options, now: Instant) -> Self {
        let gateway = |_| Gateway {
            state: State::Up,
            is_unfit: false,
            in_flight: 0,
            limit: options.connections as f64,
            last_decrease: now,
            slow: None,
            fastest_reply: None,
            service_time: Duration::ZERO,
            quiet_since: now,
            shortfalls: 0,
            last_asked: None,
        };
        let credit = options.connections * CALLS_PER_RETRY;
        Self { options, gateways: (0..gateways).map(gateway).collect(), turn: 0, credit, calls: 0 }
    }

    /// The gateway for a call's first attempt, or `None` if the call must wait for room. Unhealthy
    /// gateways are asked only when there is no healthy one.
    pub fn begin(&mut self, now: Instant) -> Option<usize> {
        let chosen = self.best(&[], now)?;
        if self.gateways[chosen].is_full() || self.is_far(chosen) {
            let full = self.gateways.iter_mut().filter(|it| it.is_full());
            full.flat_map(|it| &mut it.slow).for_each(|slow| slow.has_filled_the_limit = true);
        }
        if self.gateways[chosen].is_full() {
            return None;
        }
        self.turn = chosen + 1;
        self.calls += 1;
        self.credit = (self.credit + 1).min(self.options.connections * CALLS_PER_RETRY);
        Some(self.occupy(chosen, now))
    }

    /// The gateway for another attempt, after those at the gateways in `tried` have failed.
    pub fn retry(&mut self, tried: &[usize], now: Instant) -> Option<usize> {
        let chosen = self.best(tried, now)?;
        self.credit = self.credit.checked_sub(CALLS_PER_RETRY)?;
        Some(self.occupy(chosen, now))
    }

    /// The gateway for another attempt, after an ailing one has replied with no full answer. If all are ailing, the
    /// fault is not theirs, and asking again would only add to their load.
    pub fn second_opinion(&mut self, tried: &[usize], now: Instant) -> Option<usize> {
        let is_well = |at| self.is_healthy(at, now) && !self.is_ailing(at) && !self.gateways[at].is_full();
        let chosen = self.best_of((0..self.gateways.len()).filter(|&at| is_well(at)), tried, now)?;
        self.credit = self.credit.checked_sub(CALLS_PER_RETRY)?;
        Some(self.occupy(chosen, now))
    }

    /// The gateway for another attempt beside one that is still waiting. A gateway that is merely slow is
    /// not hedged, since overload makes them all slow, and hedges would make that worse.
    pub fn hedge(&mut self, tried: &[usize], now: Instant) -> Option<usize> {
        let is_stranded = !tried.iter().any(|&gateway| self.is_healthy(gateway, now));
        let has_refuge = self.best(tried, now).is_some_and(|other| self.is_healthy(other, now));
        if is_stranded && has_refuge { self.retry(tried, now) } else { None }
    }

    /// Takes note of how the attempt that was `sent` to this gateway ended. It stays in flight until
    /// it is released.
    pub fn observe(&mut self, at: usize, ending: Ending, sent: Instant, now: Instant) {
        let (is_silent, options) = (self.silences(at, now) > 0, self.options);
        let gateway = &mut self.gateways[at];
        match ending {
            Ending::Abandoned if !is_silent => {}
            Ending::Abandoned | Ending::Failed => {
                gateway.is_unfit = true;
                gateway.mark_down(now);
            }
            Ending::Refused => {
                gateway.quiet_since = now;
                gateway.mark_down(now);
            }
            Ending::Overloaded => {
                gateway.quiet_since = now;
                gateway.decrease_limit(DECREASE, sent, now);
            }
            Ending::Answered => gateway.hear_answer(options, sent, now),
        }
    }

    /// Takes note of what a reply's answers show of their gateway.
    pub fn judge(&mut self, at: usize, tally: Tally) {
        let gateway = &mut self.gateways[at];
        if tally.full > 0 {
            gateway.shortfalls = 0;
        } else if tally.falls_short() {
            gateway.shortfalls = gateway.shortfalls.saturating_add(1);
        } else if tally.settled() > 0 {
            gateway.last_asked = None;
        }
    }

    pub fn is_ailing(&self, at: usize) -> bool {
        self.gateways[at].shortfalls >= AILING_AFTER
    }

    pub fn release(&mut self, gateway: usize) {
        self.gateways[gateway].in_flight -= 1;
    }

    /// A gateway that should now be asked whether it is ready. Report what it says to [`Self::probed`].
    pub fn take_probe(&mut self, now: Instant) -> Option<usize> {
        let is_due = |it: &Gateway| matches!(it.state, State::Down { probe_at } if probe_at <= now);
        let due = self.gateways.iter().position(is_due)?;
        self.gateways[due].state = State::Probing;
        Some(due)
    }

    pub fn probed(&mut self, at: usize, is_ready: bool, now: Instant) {
        let gateway = &mut self.gateways[at];
        // It may have come back on another machine, or by another route.
        (gateway.state, gateway.quiet_since, gateway.fastest_reply) = (State::Up, now, None);
        gateway.is_unfit = !is_ready;
        if !is_ready {
            gateway.mark_down(now);
        }
    }

    fn best(&self, tried: &[usize], now: Instant) -> Option<usize> {
        let count = self.gateways.len();
        self.best_of((self.turn..self.turn + count).map(|at| at % count), tried, now)
    }

    fn best_of(&self, gateways: impl Iterator<Item = usize>, tried: &[usize], now: Instant) -> Option<usize> {
        let untried = gateways.filter(|at| !tried.contains(at));
        // Floats that are not negative have the same order as their bits.
        let fullness = |gateway: &Gateway| (gateway.in_flight as f64 / gateway.limit).to_bits();
        // A survivor that stalls for a moment, or has refused someone, is a better hope than a gateway that has died.
        untried.min_by_key(|&at| {
            let gateway = &self.gateways[at];
            let health = (gateway.is_unfit, self.silences(at, now), gateway.state != State::Up);
            let was_just_checked =
                |(asked, calls)| now < asked + PROBE_INTERVAL || self.calls < calls + CALLS_PER_CHECK;
            let is_shunned =
                self.is_ailing(at) && (!tried.is_empty() || gateway.last_asked.is_some_and(was_just_checked));
            (health, gateway.is_full(), is_shunned, self.is_far(at), fullness(gateway))
        })
    }

    fn is_far(&self, at: usize) -> bool {
        (1..=at).contains(&self.options.near)
    }

    fn occupy(&mut self, at: usize, now: Instant) -> usize {
        let gateway = &mut self.gateways[at];
        if gateway.in_flight == 0 {
            gateway.quiet_since = now;
        }
        gateway.in_flight += 1;
        gateway.last_asked = Some((now, self.calls));
        at
    }

    pub fn is_healthy(&self, at: usize, now: Instant) -> bool {
        self.gateways[at].state == State::Up && self.silences(at, now) == 0
    }

    /// How many times over a gateway has been quiet for long enough to count as silent. The time that even its
    /// fastest reply takes does not count, or a distant gateway would often seem silent.
    fn silences(&self, at: usize, now: Instant) -> u32 {
        let gateway = &self.gateways[at];
        let reply_due = gateway.quiet_since + gateway.fastest_reply.unwrap_or_default();
        let overdue =
            if gateway.in_flight > 0 { now.saturating_duration_since(reply_due) } else { Duration::ZERO };
        overdue.div_duration_f64(self.options.silence()) as u32
    }
}

impl Gateway {
    fn is_full(&self) -> bool {
        self.in_flight as f64 >= self.limit
    }

    fn hear_answer(&mut self, options: Options, sent: Instant, now: Instant) {
        let (took, most_of_deadline) = (now.saturating_duration_since(sent), options.deadline * 2 / 3);
        let fastest = self.fastest_reply.map_or(took, |fastest| fastest.min(took));
        (self.quiet_since, self.fastest_reply) = (now, Some(fastest));
        self.service_time = self.service_time.min(took);
        let prompt = fastest.max(self.service_time) + options.deadline / 5;
        if took <= prompt {
            self.slow = None;
            // A queue shows only a round trip later, and a long round trip leaves less of the deadline for it.
            let increase = INCREASE.min((options.deadline / 10).div_duration_f64(took));
            self.limit = (self.limit + increase).min(options.connections as f64);
            return;
        }
        let slow = self.slow.get_or_insert(SlowRun { since: now, has_filled_the_limit: false, trial: None });
        if let Some(trial) = slow.trial.as_mut().filter(|trial| sent < trial.began) {
            trial.took = took;
        }
        // As in CoDel, only a queue that stands is overload. A burst or a stall clears by itself.
        let stands = now >= slow.since + most_of_deadline && sent >= self.last_decrease;
        if !stands || !(slow.has_filled_the_limit || took > most_of_deadline) {
            return;
        }
        // If it has helped, what is left may be more of the queue or may not, so that is tried afresh.
        slow.trial.take_if(|trial| took < trial.took * 2 / 3);
        let trial = slow.trial.get_or_insert(Trial { began: now, in_flight: self.in_flight, took });
        if self.limit <= trial.in_flight as f64 / 2.0 {
            self.service_time = took.min(most_of_deadline);
        }
        if took > self.service_time + options.deadline / 5 {
            // By Little's law, this share of the requests in flight would make replies prompt.
            self.decrease_limit(prompt.div_duration_f64(took).min(DECREASE), sent, now);
        }
    }

    fn mark_down(&mut self, now: Instant) {
        if self.state == State::Up {
            self.state = State::Down { probe_at: now + PROBE_INTERVAL };
        }
    }

    /// Only a request that was sent under the present limit says anything about it.
    fn decrease_limit(&mut self, factor: f64, sent: Instant, now: Instant) {
        let in_use = self.limit.min(self.in_flight as f64);
        if sent >= self.last_decrease && in_use > LEAST_LIMIT {
            (self.limit, self.last_decrease) = ((in_use * factor).max(LEAST_LIMIT), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Gateways that serve their queues in order, each at its own pace, a millisecond at a time.
    struct Simulation {
        balancer: Balancer,
        now: Instant,
        queues: Vec<VecDeque<Instant>>,
        /// How long a reply then waits for the disks, which takes none of a gateway's capacity.
        delay: Duration,
        /// Those replies: when each is due, its gateway, and when its request was sent.
        delayed: VecDeque<(Instant, usize, Instant)>,
    }

    impl Simulation {
        fn new(gateways: usize) -> Self {
            let (options, now) =
                (Options { deadline: 150 * MS, connections: 4096, ..Options::default() }, Instant::now());
            Self {
                balancer: Balancer::new(gateways, options, now),
                now,
                queues: vec![VecDeque::new(); gateways],
                delay: Duration::ZERO,
                delayed: VecDeque::new(),
            }
        }

        fn run(&mut self, offered: usize, capacities: &[usize]) -> Vec<Duration> {
            self.run_for(1000, offered, capacities)
        }

        /// The rates are per millisecond. Returns the latency of each call that was answered.
        fn run_for(&mut self, ms: usize, offered: usize, capacities: &[usize]) -> Vec<Duration> {
            let mut latencies = Vec::new();
            for _ in 0..ms {
                for _ in 0..offered {
                    if let Some(gateway) = self.balancer.begin(self.now) {
                        self.queues[gateway].push_back(self.now);
                    }
                }
                self.now += MS;
                for (gateway, (queue, &capacity)) in self.queues.iter_mut().zip(capacities).enumerate() {
                    let served = queue.drain(..capacity.min(queue.len()));
                    self.delayed.extend(served.map(|sent| (self.now + self.delay, gateway, sent)));
                }
                while let Some((_, gateway, sent)) = self.delayed.pop_front_if(|reply| reply.0 <= self.now) {
                    self.balancer.observe(gateway, Ending::Answered, sent, self.now);
                    self.balancer.release(gateway);
                    latencies.push(self.now - sent);
                }
            }
            latencies
        }
    }

    fn within(latencies: &[Duration], limit: Duration) -> usize {
        latencies.iter().filter(|&&latency| latency <= limit).count()
    }

    #[test]
    fn overload_leaves_the_gateways_busy_and_on_time_and_ends_when_the_traffic_does() {
        let mut simulation = Simulation::new(2);
        simulation.run(60, &[10, 10]);
        assert_eq!(within(&simulation.run(60, &[10, 10]), 150 * MS), 20_000);
        simulation.run(10, &[10, 10]);
        assert_eq!(within(&simulation.run(10, &[10, 10]), MS), 10_000);
    }

    #[test]
    fn a_service_that_turns_slow_is_sent_everything_and_can_still_be_overloaded() {
        for delay in [40, 60, 90] {
            let mut simulation = Simulation::new(2);
            simulation.run(30, &[20, 20]);
            simulation.delay = delay * MS;
            let latencies = [simulation.run(30, &[20, 20]), simulation.run(0, &[20, 20])].concat();
            assert_eq!(within(&latencies, 150 * MS), 30_000);
            simulation.run(120, &[20, 20]);
            for _ in 0..10 {
                assert!(within(&simulation.run(120, &[20, 20]), 150 * MS) >= 36_000, "{delay}");
            }
        }
    }

    #[test]
    fn a_service_that_takes_most_of_the_deadline_is_sent_everything_once_less_has_not_helped() {
        let mut simulation = Simulation::new(2);
        simulation.run(30, &[20, 20]);
        simulation.delay = 120 * MS;
        simulation.run_for(2000, 30, &[20, 20]);
        assert_eq!(within(&simulation.run(30, &[20, 20]), 150 * MS), 30_000);
    }

    #[test]
    fn stalls_that_the_gateways_catch_up_from_shed_nothing() {
        let (mut simulation, mut answered) = (Simulation::new(2), 0);
        for _ in 0..10 {
            answered +=
                simulation.run_for(60, 30, &[0, 0]).len() + simulation.run_for(100, 30, &[30, 30]).len();
        }
        assert_eq!(answered, 10 * 160 * 30);
    }

    #[test]
    fn gateways_of_unequal_speed_are_all_used_in_full() {
        let latencies = Simulation::new(4).run(95, &[5, 15, 30, 50]);
        assert!(within(&latencies, 25 * MS) > 94_000);
    }

    #[test]
    fn a_silent_gateway_strands_few_calls_and_only_those_are_hedged() {
        let mut simulation = Simulation::new(2);
        simulation.run(30, &[40, 40]);
        assert!(within(&simulation.run(30, &[0, 40]), MS) > 29_900);
        let Simulation { mut balancer, now, .. } = simulation;
        assert_eq!((balancer.hedge(&[0], now), balancer.hedge(&[1], now)), (Some(1), None));
    }

    #[test]
    fn the_other_site_is_asked_only_when_the_callers_own_is_silent_or_full() {
        let simulation = || {
            let mut simulation = Simulation::new(3);
            simulation.balancer.options.near = 2;
            simulation
        };
        let mut well = simulation();
        assert_eq!(within(&well.run(30, &[20, 20, 0]), MS), 30_000);
        assert!(well.queues[2].is_empty());

        well.run(30, &[0, 0, 40]);
        assert_eq!(within(&well.run(30, &[0, 0, 40]), MS), 30_000);
        assert_eq!(well.balancer.hedge(&[0], well.now), Some(2));

        let mut overloaded = simulation();
        let settling = overloaded.run_for(3000, 30, &[10, 10, 20]);
        let settled = [overloaded.run(30, &[10, 10, 20]), overloaded.run(0, &[10, 10, 20])].concat();
        assert_eq!(settling.len() + within(&settled, 150 * MS), 120_000);
    }

    #[test]
    fn a_stall_of_the_survivor_sends_nothing_to_the_gateway_that_died() {
        let mut simulation = Simulation::new(2);
        simulation.run(30, &[40, 40]);
        simulation.run(30, &[0, 40]);
        let stranded = simulation.queues[0].len();
        simulation.run_for(80, 30, &[0, 0]);
        assert_eq!(simulation.queues[0].len(), stranded);
    }

    #[test]
    fn when_every_attempt_fails_one_call_in_ten_is_retried() {
        let (now, options) = (Instant::now(), Options::default());
        let (mut balancer, mut retries) = (Balancer::new(3, options, now), 0);
        for _ in 0..100_000 {
            let (mut tried, mut next) = (Vec::new(), balancer.begin(now));
            while let Some(gateway) = next {
                balancer.observe(gateway, Ending::Failed, now, now);
                balancer.release(gateway);
                tried.push(gateway);
                next = balancer.retry(&tried, now);
            }
            retries += tried.len() - 1;
        }
        assert!((10_000..=10_000 + options.connections).contains(&retries), "{retries}");
    }
}
