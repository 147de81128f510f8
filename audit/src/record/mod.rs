//! Everything that clients and the operator send and get back, timed by one clock that never jumps.

mod clients;
mod load;
mod orders;
mod updates;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use self::updates::Member;
pub use self::updates::Update;
pub use crate::answer::NOT_LOAD;
use crate::answer::{Answer, GARBLED, SILENCE, Written};
use crate::cast::{FIRST_NEWCOMER, LEAVERS, REGULARS};
use crate::files;
use crate::gateway::Gateway;
use crate::operator::{Operator, Order, Published, Status};
pub use crate::reply::Reply;
use crate::timing::{self, Clock};
use crate::verdict::OWN_CUTOFFS;
use crate::world::{MEMBERS, World, mix};

pub const ORDERS: &str = "orders.jsonl";
pub const POLLS: &str = "polls.jsonl";
pub const UPDATES: &str = "updates.jsonl";
/// Whoever expels the telecom makes this file, while the operator rests.
const EXPELLED: &str = "expelled";
/// This file exists while the operator rests, so that the members' files can be changed safely.
pub const RESTING: &str = "resting";
pub const SECOND_US: u64 = 1_000_000;
/// One call of `status` can take two seconds, which is too long between looks.
const POLLERS: usize = 3;
const MAX_UNWRITTEN_REPLIES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub operator: Operator,
    #[command(flatten)]
    pub world: World,
    /// A folder that `audit world` has written, for the retailer's grader
    #[arg(long)]
    pub data: PathBuf,
    /// Applications a second
    #[arg(long)]
    pub rate: u32,
    /// A file that says which night's data the members hold. While it is empty no orders are given, and OUT/resting exists
    #[arg(long)]
    pub night: PathBuf,
    /// Where to tell the time to the machines that are struck, over UDP
    #[arg(long, default_value = "0.0.0.0:7123")]
    pub clock: String,
    #[arg(long)]
    pub out: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ordered {
    pub sent_us: u64,
    pub received_us: u64,
    pub order: Order,
    pub outcome: Result<Published, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub sent_us: u64,
    pub received_us: u64,
    pub status: Status,
}

#[derive(Clone, Default)]
pub struct Record {
    pub replies: Vec<Reply>,
    pub orders: Vec<Ordered>,
    pub polls: Vec<Poll>,
    /// In the order in which they were sent.
    pub updates: Vec<Update>,
}

impl Record {
    pub fn read(folder: &Path) -> Result<Self> {
        Ok(Self {
            polls: files::read_lines(&folder.join(POLLS))?,
            replies: files::read_rows(&folder.join("replies"))?,
            orders: files::read_lines(&folder.join(ORDERS))?,
            updates: read_updates(folder)?,
        })
    }
}

pub fn read_updates(folder: &Path) -> Result<Vec<Update>> {
    let lines: Vec<Update> = files::read_lines(&folder.join(UPDATES))?;
    let last: BTreeMap<_, _> = lines.into_iter().map(|line| ((line.sent_us, line.member), line)).collect();
    Ok(last.into_values().collect())
}

struct Recorder {
    args: Args,
    clock: Clock,
    ending: AtomicBool,
    /// How many customers the bank has begun to add.
    newcomers: AtomicU32,
    members: Vec<Member>,
    replies: mpsc::SyncSender<Reply>,
}

impl Recorder {
    fn now_us(&self) -> u64 {
        self.clock.now_us()
    }

    async fn first_version(&self) -> Result<()> {
        while self.args.operator.status().await?.version.is_none() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
        Ok(())
    }

    /// One in twelve is a customer who changes, and of the rest one in a thousand is not on the roster.
    fn any_customer(&self, draw: u64) -> u32 {
        let (customers, newcomers) = (self.args.world.customers, self.newcomers.load(Relaxed));
        let among = match mix(!draw) % 96 {
            0..5 => REGULARS,
            5 => LEAVERS.start..LEAVERS.start + 64,
            6 => FIRST_NEWCOMER..FIRST_NEWCOMER + newcomers + 1,
            7 => FIRST_NEWCOMER + newcomers.saturating_sub(16)..FIRST_NEWCOMER + newcomers + 3,
            _ => 0..customers + customers / 1000,
        };
        among.start + (mix(draw) % among.len() as u64) as u32
    }

    fn note_single(&self, asked: Reply, heard: Result<(u16, Bytes)>) -> Reply {
        let Ok((http, body)) = heard else {
            return self.note(Reply { answer: Answer::bare(SILENCE), ..asked });
        };
        let read =
            |written: Written| (written.about(asked.customer, asked.application), written.decision_id());
        let (answer, decision_id) = serde_json::from_slice(&body).map_or((Answer::bare(GARBLED), 0), read);
        if answer.status == GARBLED {
            eprintln!("at {} µs, HTTP {http}: {}", self.now_us(), String::from_utf8_lossy(&body));
        }
        self.note(Reply { http, answer, decision_id, ..asked })
    }

    fn note(&self, reply: Reply) -> Reply {
        let reply = Reply { received_us: self.now_us(), ..reply };
        // Only a writer that has failed is gone, and that ends the recording with its error.
        let _ = self.replies.send(reply);
        reply
    }
}

/// Half of all requests name their own.
fn any_cutoff(draw: u64) -> f64 {
    let choices = 2 * OWN_CUTOFFS.len() as u64;
    OWN_CUTOFFS.get((mix(draw.rotate_left(32)) % choices) as usize).copied().unwrap_or_default()
}

pub async fn run(args: Args, clock: Clock, end: impl Future<Output = ()>) -> Result<()> {
    std::fs::create_dir(&args.out).context("--out must be a new folder")?;
    let gateways = Gateway::all(&args.operator.dir)?;
    let mut file = BufWriter::new(File::create(args.out.join("replies"))?);
    let (replies, unwritten) = mpsc::sync_channel(MAX_UNWRITTEN_REPLIES);
    let socket = timing::listen(&args.clock)?;
    std::thread::spawn(move || clock.tell(socket));
    let members = (0..MEMBERS.len()).map(|index| Member::new(&args.operator.dir, index));
    let members = members.collect::<Result<_>>()?;
    let recorder =
        Arc::new(Recorder { args, clock, ending: false.into(), newcomers: 0.into(), members, replies });

    let mut tasks = JoinSet::new();
    tasks.spawn_blocking(move || {
        unwritten.iter().try_for_each(|reply: Reply| file.write_all(bytemuck::bytes_of(&reply)))?;
        Ok(file.flush()?)
    });
    tasks.spawn(orders::order(recorder.clone()));
    for member in 0..MEMBERS.len() {
        tasks.spawn(updates::hand_in(recorder.clone(), member));
        tasks.spawn(updates::follow(recorder.clone(), member));
    }
    for _ in 0..POLLERS {
        tasks.spawn(orders::poll(recorder.clone()));
    }
    tasks.spawn(load::send(recorder.clone(), gateways.clone()));
    for (index, gateway) in (0..).zip(gateways.clone()) {
        tasks.spawn(clients::persist(recorder.clone(), gateway.clone(), index));
        tasks.spawn(clients::take_turns(recorder.clone(), gateway, index));
    }
    let ended = tokio::select! {
        failed = tasks.join_next() => failed,
        () = end => {
            for (index, gateway) in (0..).zip(&gateways) {
                clients::sweep(&recorder, gateway, index).await?;
            }
            // The order under way must return first, or its version would be nobody's.
            recorder.ending.store(true, Relaxed);
            tasks.join_next().await
        }
    };
    // A batch that is under way still gets its reply.
    tokio::time::sleep(Duration::from_secs(2)).await;
    tasks.abort_all();
    // The writer ends once the single tries that are under way have had theirs.
    drop(recorder);
    while let Some(task) = tasks.join_next().await {
        task.unwrap_or(Ok(()))?;
    }
    ended.context("nothing was recorded")??
}
