//! A client that never backs off. It sends again at once whatever it is told, and gives up on what is slow.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use tokio::time::{sleep, timeout};

use crate::gateway::{Gateway, PATIENCE, hear};
use crate::record::{NOT_LOAD, Reply};

/// The name of its token, which should have a small quota.
pub const NAME: &str = "flood";
const CONNECTIONS_PER_GATEWAY: usize = 16;
const CALLS_PER_CONNECTION: u32 = 64;
const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    token: String,
    #[arg(long)]
    seconds: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let calls = Arc::new(AtomicU64::new(0));
    for gateway in Gateway::all(&args.dir)? {
        for _ in 0..CONNECTIONS_PER_GATEWAY {
            tokio::spawn(storm(gateway.with_token(&args.token), calls.clone()));
        }
    }
    sleep(Duration::from_secs(args.seconds)).await;
    eprintln!("The flood made {} calls.", calls.load(Relaxed));
    Ok(())
}

async fn storm(gateway: Gateway, calls: Arc<AtomicU64>) -> Result<()> {
    loop {
        let Ok(sender) = gateway.http2(PATIENCE).await else { continue };
        let call = async |place: u32| {
            // One call in eight is a batch.
            let request = || match place % 8 {
                0 => gateway.batch(&Vec::from_iter(0..100), false, 0.0),
                _ => gateway.single(&Reply { application: NOT_LOAD, customer: place, ..Reply::default() }),
            };
            while !sender.is_closed() {
                calls.fetch_add(1, Relaxed);
                let reply = hear(sender.clone().send_request(request()?));
                let _ = timeout(RETRY_AFTER, reply).await;
                tokio::task::yield_now().await;
            }
            anyhow::Ok(())
        };
        futures::future::try_join_all((0..CALLS_PER_CONNECTION).map(call)).await?;
    }
}
