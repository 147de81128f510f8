//! A trial's ports, which stay its own while its nodes are down.

use std::{
    env,
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::Context;

/// Below the ports that outgoing connections use, so that a dead node's stay free for its restart.
const FIRST: u16 = 10_240;
const BLOCK: u16 = 64;
const BLOCKS: u16 = 320;

/// A run of free ports. The first stays bound while this lives, which keeps off another user's `up`.
pub struct Ports {
    _claim: TcpListener,
    last: u16,
}

impl Ports {
    /// For the trial in `dir`. It starts from the block that holds `preferred`, if that is free. Other trials pass these
    /// ports over for as long as that folder exists, unless they can find no others.
    pub fn claim(dir: &Path, count: u16, preferred: Option<u16>) -> anyhow::Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let (dir, owners) = (dir.canonicalize()?, Owners::lock());
        let start = (getrandom::u32().unwrap_or_default() % u32::from(BLOCKS)) as u16;
        let all = (0..BLOCKS).map(|at| FIRST + (start + at) % BLOCKS * BLOCK);
        let firsts = preferred.map(|port| port / BLOCK * BLOCK).into_iter().chain(all);
        let blocks = |first: u16| (first..=first + count).step_by(BLOCK.into());
        let is_anothers = |block| owners.of(block).is_some_and(|owner| owner != dir);
        let claim = |first: u16| {
            let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
            let claim = bind(first)?;
            (1..=count).all(|at| bind(first + at).is_some()).then_some(Self { _claim: claim, last: first })
        };
        let ports =
            firsts.clone().filter(|&first| !blocks(first).any(is_anothers)).chain(firsts).find_map(claim);
        let ports = ports.with_context(|| format!("cannot find {count} free ports in a row on 127.0.0.1"))?;
        blocks(ports.last).for_each(|block| owners.give(block, &dir));
        Ok(ports)
    }

    pub fn take(&mut self) -> SocketAddr {
        self.last += 1;
        (Ipv4Addr::LOCALHOST, self.last).into()
    }
}

/// For each block, a link to the folder of the trial that has it. A trial can start without them, so errors are passed over.
struct Owners {
    folder: PathBuf,
    _lock: Option<File>,
}

impl Owners {
    fn lock() -> Self {
        let folder = env::temp_dir().join(format!("tribunal-ports-{}", rustix::process::getuid().as_raw()));
        fs::create_dir(&folder).ok();
        Self { _lock: File::open(&folder).ok().filter(|it| it.lock().is_ok()), folder }
    }

    fn of(&self, block: u16) -> Option<PathBuf> {
        self.folder.join(block.to_string()).canonicalize().ok()
    }

    fn give(&self, block: u16, dir: &Path) {
        let link = self.folder.join(block.to_string());
        fs::remove_file(&link).ok();
        symlink(dir, link).ok();
    }
}

#[test]
fn a_trial_whose_nodes_are_all_down_keeps_every_block_of_its_ports() {
    let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let first = |dir: &Path, preferred| Ports::claim(dir, BLOCK + 2, preferred).unwrap().take().port();
    let port = first(ours.path(), None);
    for wanted in [port, port + BLOCK] {
        assert!(first(theirs.path(), Some(wanted)).abs_diff(port) > BLOCK);
    }
    assert_eq!(first(ours.path(), Some(port)), port);
}
