//! `tribunal node`: from a configuration file to a running role.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use charter::Role;
use clap::Args;
use cluster::{
    Node,
    config::{NodeConfig, RoleConfig},
    ledger, net,
    store::{self, Store},
    work::{self, Kinds},
};
use local::PidFile;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{net::TcpListener, sync::oneshot, time::timeout};

use crate::common::enter_node;

/// Training, and embedding updates, give way to any scoring or pings on the same machine.
const LEARNING_NICENESS: i32 = 10;
/// The option for how many milliseconds the allocator keeps freed memory. Its bindings have no name for it.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;

/// How long a node that starts waits to hear whether its store has a later charter.
const STORE_AWAITED_FOR: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Run {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Exit when standard input closes
    #[arg(long, hide = true)]
    tethered: bool,
}

impl Run {
    pub fn run(self) -> anyhow::Result<()> {
        let config = enter_node(&self.config)?;
        // The lock must last until the process has gone. Whoever saw it free any sooner would start the node
        // again while its ports were still taken.
        std::mem::forget(config.pid_file.as_deref().map(PidFile::claim).transpose()?);
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).ok();
        if let RoleConfig::Gateway(gateway) = &config.role {
            make_room_for_descriptors(most.unwrap_or(u64::MAX).min(gateway.limits.max_connections as u64));
        }
        if self.tethered {
            std::thread::spawn(|| {
                io::copy(&mut io::stdin(), &mut io::sink()).ok();
                std::process::exit(0);
            });
        }

        let threads =
            config.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
        anyhow::ensure!(threads > 0, "`threads` in {} must be at least 1", self.config.display());
        let learns = matches!(
            config.role,
            RoleConfig::Trainer(_) | RoleConfig::Coordinator(_) | RoleConfig::Worker(_)
        );
        if learns || matches!(config.role, RoleConfig::Embedder(_)) {
            let give_way = |_| _ = rustix::process::nice(LEARNING_NICENESS);
            rayon::ThreadPoolBuilder::new().num_threads(threads).start_handler(give_way).build_global()?;
        }
        if matches!(config.role, RoleConfig::Gateway(_)) {
            keep_freed_memory();
        }
        #[cfg(target_os = "linux")]
        {
            use cluster::spare_cores::{Threads, keep_to_spare_cores};
            match config.role {
                RoleConfig::Trainer(_) | RoleConfig::Worker(_) => keep_to_spare_cores(Threads::All),
                RoleConfig::Coordinator(_) | RoleConfig::Gateway(_) => {
                    keep_to_spare_cores(Threads::ThoseThatGiveWay)
                }
                // Changed rows wait for an embedder's threads, even for those that give way.
                RoleConfig::Embedder(_) | RoleConfig::Ledger { .. } => {}
            }
        }
        crate::block_on(if learns { threads.min(2) } else { threads }, serve(config))
    }
}

/// Has the allocator keep freed memory for the next use, where answers pass through. It could only give all of it back
/// at once, such as a version's changed rows, or `load`'s copies of its trace. On a virtual machine that stalls answers
/// for tens of milliseconds, and so does taking the memory afresh. See `journal/freeing-a-version.md`.
#[expect(unsafe_code, reason = "the allocator has no safe way to set an option")]
pub fn keep_freed_memory() {
    // SAFETY: the option is a number that the allocator only reads, and no other thread has work yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, -1) }
}

/// Linux doubles its table of descriptors when that is full. Once a process has threads, it opens nothing meanwhile, for
/// up to 100 ms on a busy machine. That would come just when a slow disk has made clients dial more connections.
fn make_room_for_descriptors(count: u64) {
    let last = count.min(1 << 20) as i32 - 1;
    rustix::io::fcntl_dupfd_cloexec(io::stderr(), last).ok();
}

async fn serve(config: NodeConfig) -> anyhow::Result<()> {
    let (node, interruption) = (Node::new(&config)?, crate::interruption()?);
    // The bank's embedders are the mirrors, which every answer waits for.
    if matches!(config.role, RoleConfig::Embedder(_)) && node.identity.peer().member == node.charter.bank() {
        keep_freed_memory();
    }
    config.check_public_listener()?;
    super::logs::start(&node);
    config.check_log_dir()?;
    let data_dir = &config.data_dir;
    for folder in [data_dir, &node.log_dir] {
        std::fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    }
    data::Scratch::keep_in(data_dir.clone());
    let listener = net::listen(config.listen)?;
    let last_charter = cluster::LastCharter::of(&node);
    tokio::spawn(cluster::vital(async move { last_charter.keep().await }));
    tokio::spawn(cluster::vital(node.clone().serve_metrics(net::listen(config.metrics)?)));
    tokio::spawn(cluster::vital(node.clone().renew_certificates(config.clone())));
    tokio::spawn(cluster::delays::watch_processor());
    // Coordinators and trainers have probes of their own, and no answer waits for the other roles' disks.
    if matches!(config.role, RoleConfig::Gateway(_) | RoleConfig::Embedder(_)) {
        cluster::delays::watch_disk(node.log_dir.clone());
    }
    if let Some(bucket) = config.role.store().filter(|it| it.url.starts_with("s3:")) {
        tokio::spawn(store::remove_unfinished_uploads(Store::open(bucket)?));
    }
    let stopping = node.stopping.clone();
    tokio::spawn(async move {
        interruption.await;
        stopping.cancel();
    });

    if let Some(store) = config.role.store() {
        heed_filed_charters(&node, Store::open_even_if_away(store)?).await?;
    }
    tracing::info!(release = cluster::release::number(), address = %config.listen, "starting");
    let ended = play_role(node.clone(), config.role, listener).await;
    node.require_newest_charter().and(ended)
}

/// A node starts without its store if that is slow to answer, and then stops as soon as it finds a later charter there.
async fn heed_filed_charters(node: &Arc<Node>, store: Store) -> anyhow::Result<()> {
    let (own, (heeded, has_heeded)) = (node.clone(), oneshot::channel());
    tokio::spawn(cluster::vital(async move {
        // Starting a coordinator on an earlier charter is how the operator files a step that the store lacks.
        let file = async {
            if own.identity.peer().role == Role::Coordinator {
                control::charters::file(&store, &own.signed_charter).await.ok();
            }
        };
        tokio::join!(own.heed_filed_charters(&store), file);
        heeded.send(()).ok();
        // The bank's coordinators file its charter, and they are the last to be given an amendment.
        if own.identity.peer().member != own.charter.bank() {
            own.file_charter(&store).await;
        }
    }));
    timeout(STORE_AWAITED_FOR, has_heeded).await.ok();
    node.require_newest_charter()
}

async fn play_role(node: Arc<Node>, role: RoleConfig, listener: TcpListener) -> anyhow::Result<()> {
    match role {
        RoleConfig::Trainer(config) => member::run_trainer(node, config, listener).await,
        RoleConfig::Embedder(config) => member::run_embedder(node, config, listener).await,
        RoleConfig::Coordinator(config) => coordinator::run(node, config, listener).await,
        RoleConfig::Gateway(config) => gateway::run(node, config, listener).await,
        RoleConfig::Worker(config) => {
            let kinds = coordinator::tasks(member::tasks(Kinds::default()));
            work::run(node, config, listener, kinds, member::worker_routes).await
        }
        RoleConfig::Ledger { file } => {
            let own = node.clone();
            let on_use = move |worked| own.ready_while(move || worked);
            Ok(ledger::serve_embedded(
                listener,
                &node.identity,
                &file,
                &node.data_dir,
                on_use,
                node.stopping.clone(),
            )
            .await?)
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    #[expect(unsafe_code, reason = "the allocator has no safe way to read an option")]
    fn the_allocator_still_has_its_purge_delay_under_that_number() {
        // SAFETY: nothing in these tests sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY) }, 1000);
    }
}
