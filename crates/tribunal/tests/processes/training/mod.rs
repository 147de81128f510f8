//! Training under faults. One oracle judges it all: a run ends with the model digest of a run without
//! faults, and its committed step never falls. [`trial::Trial`] checks both.

mod approval;
mod bad_caches;
mod crashes;
mod damage;
mod dated;
mod disks;
mod drift;
mod gates;
mod hangs;
mod hostages;
mod inputs;
mod labels;
mod lessons;
mod liars;
mod long_run;
mod mute_trainers;
mod nights;
mod old_ledger;
mod orders;
mod pauses;
mod put_back;
mod real_servers;
mod retention;
mod retries;
mod shards;
mod shares;
mod stale_labels;
mod stalls;
mod takeovers;
mod trap;
mod trial;
mod units;
mod unmounted;
mod workers;
