//! Keeps the threads of a night's run to the cores that nothing else wants, for as long as there are any.
//!
//! A low priority is not enough. Linux takes a core with such a thread for busy, so it wakes the threads that answer
//! clients on each other's cores, where they queue. A core that runs only *idle* threads counts as free, and is given up
//! at once. But on a full machine an idle thread would get almost nothing, and a night would never end. So a thread of
//! ordinary priority watches them, and gives them their ordinary share back when one starves.
//!
//! Threads that only sleep get their share back too, since nothing would show that the machine has filled. That matters
//! when the process dies: the watcher dies too, and the last thread must free all memory before ports are let go.

use std::{
    collections::BTreeMap,
    fs, thread,
    time::{Duration, Instant},
};

use libc::{SCHED_IDLE, SCHED_OTHER};

use crate::core_time;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The threads keep their ordinary share until none has starved for this long.
const RESPITE: Duration = Duration::from_secs(5);
/// A thread starves if it waits this many times as long as it runs.
const STARVING_RATIO: u32 = 4;

/// Which of a process's threads are the night's.
#[derive(Clone, Copy, PartialEq)]
pub enum Threads {
    All,
    /// Those of a lower priority than the caller's.
    ThoseThatGiveWay,
}

/// What the kernel says of one thread.
#[derive(Clone, Copy, Default)]
struct Sample {
    policy: i32,
    nice: i32,
    is_runnable: bool,
    ran: Duration,
    /// How long it has waited for a core. A wait is counted only once it has ended.
    waited: Duration,
}

/// What has been seen of the night's threads.
struct Watch {
    samples: BTreeMap<i32, Sample>,
    last_starved: Instant,
    last_ran: Instant,
}

/// Starts the thread that watches these threads. It does nothing unless the process may make an idle thread ordinary
/// again, which takes `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20. Nor does it overrule a policy that it was started with.
pub fn keep_to_spare_cores(which: Threads) {
    let keep = move || {
        let own_id = rustix::thread::gettid().as_raw_nonzero().get();
        let own = Sample::of(own_id).filter(|own| own.policy == SCHED_OTHER && can_come_back())?;
        let mut watch = Watch::new(Instant::now());
        loop {
            let is_the_nights = |id: &i32| {
                let nice = || rustix::process::getpriority_process(rustix::process::Pid::from_raw(*id));
                *id != own_id && (which == Threads::All || nice().is_ok_and(|nice| nice > own.nice))
            };
            let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
            let ids = threads.filter_map(|it| it.file_name().to_str()?.parse().ok()).filter(is_the_nights);
            let samples = ids.filter_map(|id| Some((id, Sample::of(id)?))).collect();
            let policy = watch.policy_after(samples, Instant::now());
            for (&id, _) in watch.samples.iter().filter(|(_, sample)| sample.policy != policy) {
                set_policy(id, policy);
            }
            thread::sleep(LOOK_EVERY);
        }
    };
    thread::Builder::new().name("spare-cores".into()).spawn::<_, Option<()>>(keep).ok();
}

/// Whether an idle thread may be made ordinary again. It is tried on a thread that nobody will miss.
fn can_come_back() -> bool {
    let attempt = || set_policy(0, SCHED_IDLE) && set_policy(0, SCHED_OTHER);
    thread::Builder::new().spawn(attempt).is_ok_and(|attempt| attempt.join().unwrap_or(false))
}

/// Sets a thread's scheduling policy, and leaves its niceness. The ID 0 means the calling thread.
#[expect(unsafe_code, reason = "no library that we use wraps this call, and musl's own refuses it")]
fn set_policy(thread: i32, policy: i32) -> bool {
    let priority: libc::c_int = 0;
    // SAFETY: the kernel only reads its `sched_param`, which is this one number.
    unsafe { libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &raw const priority) == 0 }
}

impl Watch {
    fn new(now: Instant) -> Self {
        Self { samples: BTreeMap::new(), last_starved: now, last_ran: now }
    }

    fn policy_after(&mut self, samples: BTreeMap<i32, Sample>, now: Instant) -> i32 {
        for (id, sample) in &samples {
            let before = self.samples.get(id);
            if before.is_some_and(|before| sample.has_starved_since(before)) {
                self.last_starved = now;
            }
            if before.is_none_or(|before| sample.ran > before.ran) {
                self.last_ran = now;
            }
        }
        self.samples = samples;
        let is_recent = |moment| now - moment < RESPITE;
        if is_recent(self.last_ran) && !is_recent(self.last_starved) { SCHED_IDLE } else { SCHED_OTHER }
    }
}

impl Sample {
    fn of(thread: i32) -> Option<Self> {
        let read = |name| fs::read_to_string(format!("/proc/self/task/{thread}/{name}")).ok();
        let stat = read("stat")?;
        // The fields are counted as in proc(5). The second is the thread's name, which may hold anything.
        let field = |number: usize| stat.rsplit_once(") ")?.1.split(' ').nth(number - 3);
        let [ran, waited] = core_time(&read("schedstat")?)?;
        let (nice, policy) = (field(19)?.parse().ok()?, field(41)?.parse().ok()?);
        Some(Self { policy, nice, is_runnable: field(3)? == "R", ran, waited })
    }

    fn has_starved_since(&self, before: &Self) -> bool {
        let (ran, waited) = (self.ran.saturating_sub(before.ran), self.waited.saturating_sub(before.waited));
        let is_still_waiting = before.is_runnable && self.is_runnable && ran.is_zero();
        is_still_waiting || waited > (ran * STARVING_RATIO).max(LOOK_EVERY / 2)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    };

    use rustix::thread::CpuSet;

    use super::*;

    #[test]
    fn a_thread_starves_if_it_mostly_waits_and_not_if_it_sleeps_or_shares_a_core() {
        let sample = |is_runnable, ran, waited| Sample {
            is_runnable,
            ran: Duration::from_millis(ran),
            waited: Duration::from_millis(waited),
            ..Sample::default()
        };
        for (was_runnable, now, has_starved) in [
            (true, sample(true, 0, 0), true),
            (true, sample(false, 3, 90), true),
            (true, sample(true, 30, 70), false),
            (true, sample(true, 1, 8), false),
            (false, sample(true, 0, 0), false),
            (false, sample(false, 0, 0), false),
        ] {
            assert_eq!(now.has_starved_since(&sample(was_runnable, 0, 0)), has_starved, "{:?}", now.waited);
        }
    }

    #[test]
    fn threads_are_idle_only_while_they_have_lately_run_and_not_starved() {
        let began = Instant::now();
        let mut watch = Watch::new(began);
        for (second, ran, waited, policy) in [
            (1, 1, 0, SCHED_OTHER),
            (5, 2, 0, SCHED_IDLE),
            (9, 2, 0, SCHED_IDLE),
            (10, 2, 0, SCHED_OTHER),
            (99, 3, 0, SCHED_IDLE),
            (100, 4, 90, SCHED_OTHER),
            (105, 4, 90, SCHED_OTHER),
            (106, 5, 90, SCHED_IDLE),
        ] {
            let [ran, waited] = [ran, waited].map(Duration::from_millis);
            let samples = BTreeMap::from([(1, Sample { ran, waited, ..Sample::default() })]);
            assert_eq!(watch.policy_after(samples, began + Duration::from_secs(second)), policy, "{second}");
        }
    }

    #[test]
    fn a_thread_that_gives_way_is_made_idle_and_gets_its_share_back_once_it_starves() {
        let own_id = || rustix::thread::gettid().as_raw_nonzero().get();
        let policy = |id| Sample::of(id).unwrap().policy;
        if !can_come_back()
            || Sample::of(own_id()).is_none_or(|own| own.nice == 19 || own.policy != SCHED_OTHER)
        {
            return eprintln!("skipped: this process may not change its threads' policies");
        }
        keep_to_spare_cores(Threads::ThoseThatGiveWay);
        let mut one_core = CpuSet::new();
        one_core.set(rustix::thread::sched_getcpu());
        let ((begin, began), (tell, id)) = (mpsc::channel(), mpsc::channel());
        let ended = &AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(move || {
                rustix::process::nice(1).unwrap();
                tell.send(own_id()).unwrap();
                // It wakes so seldom that it has calm spells even on a full machine.
                while began.recv_timeout(RESPITE * 4 / 5).is_err() {}
                while !ended.load(Relaxed) {
                    std::hint::spin_loop();
                }
            });
            let (id, deadline) = (id.recv().unwrap(), Instant::now() + Duration::from_secs(300));
            let comes_to = |wanted, pause| {
                let mut looks = (0..).take_while(|_| Instant::now() < deadline);
                looks.any(|_: u64| {
                    thread::sleep(pause);
                    policy(id) == wanted
                })
            };
            let calm = (comes_to(SCHED_IDLE, LOOK_EVERY), policy(own_id()));
            for thread in [rustix::process::Pid::from_raw(id), None] {
                rustix::thread::sched_setaffinity(thread, &one_core).unwrap();
            }
            begin.send(()).unwrap();
            let crowded = comes_to(SCHED_OTHER, Duration::ZERO);
            ended.store(true, Relaxed);
            assert_eq!((calm, crowded), ((true, SCHED_OTHER), true));
        });
    }

    #[test]
    fn a_threads_policy_and_niceness_are_read_whatever_its_name() {
        let lowered = || {
            let nice = rustix::process::getpriority_process(None).unwrap();
            let policy = if set_policy(0, SCHED_IDLE) { SCHED_IDLE } else { SCHED_OTHER };
            let own = Sample::of(rustix::thread::gettid().as_raw_nonzero().get()).unwrap();
            assert_eq!((own.policy, own.nice, own.is_runnable), (policy, nice, true));
        };
        thread::Builder::new().name("a) S b".into()).spawn(lowered).unwrap().join().unwrap();
    }
}
