//! Where the members' nodes enlist. They do so every two seconds, so it also learns which trainers
//! are alive, standbys too, without asking them.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use charter::{MemberId, Role};
use cluster::{
    identity::Peer,
    wire::{self, directory_server},
};
use control::ledger::{
    directory::{Directory, Listing, MAX_ENTRIES},
    heartbeat::Attendance,
};
use tonic::{Request, Response, Status};

const ABSENCE: Duration = Duration::from_millis(3500);
const MAX_NAME_CHARS: usize = 64;

pub struct Desk {
    directory: Directory,
    opened: Instant,
    /// When each trainer last called, by member and address.
    heard: Mutex<BTreeMap<(MemberId, String), Instant>>,
}

impl Desk {
    pub fn new(directory: Directory) -> Self {
        Self { directory, opened: Instant::now(), heard: Mutex::default() }
    }

    pub fn attendance(&self) -> Attendance {
        let mut heard = self.heard();
        heard.retain(|_, last| last.elapsed() < ABSENCE);
        let named =
            |(member, address): &(_, String)| (self.directory.charter.name(*member).into(), address.clone());
        Attendance { trainers: heard.keys().map(named).collect(), complete: self.opened.elapsed() > ABSENCE }
    }

    fn hear(&self, member: MemberId, address: &str) {
        let (mut heard, trainer) = (self.heard(), (member, address.to_owned()));
        if heard.contains_key(&trainer)
            || heard.keys().filter(|(its, _)| *its == member).count() < MAX_ENTRIES
        {
            heard.insert(trainer, Instant::now());
        }
    }

    fn heard(&self) -> MutexGuard<'_, BTreeMap<(MemberId, String), Instant>> {
        self.heard.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[tonic::async_trait]
impl directory_server::Directory for Desk {
    async fn enlist(&self, request: Request<wire::EnlistRequest>) -> Result<Response<wire::Empty>, Status> {
        let (peer, wire::EnlistRequest { address, leaving, name }) =
            (Peer::of(&request)?, request.into_inner());
        let plain = address.len() <= 255
            && address.bytes().all(|c| c.is_ascii_alphanumeric() || b".-_:[]".contains(&c));
        if !plain || address.rsplit_once(':').is_none_or(|(_, port)| port.parse::<u16>().is_err()) {
            return Err(Status::invalid_argument("`enlist.advertise` must be host:port"));
        }
        if peer.role == Role::Trainer {
            self.hear(peer.member, &address);
        }
        let name = name.chars().take(MAX_NAME_CHARS).collect();
        let noted = if leaving {
            self.directory.strike_off(peer, &address).await
        } else {
            self.directory.enter(Listing { peer, address, name }).await
        };
        noted.map_err(|_| Status::unavailable("the ledger is unavailable"))?;
        Ok(Response::new(wire::Empty {}))
    }
}
