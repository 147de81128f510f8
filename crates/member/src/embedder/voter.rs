//! What one of the bank's embedders tells its gateways of their leases: its [`votes`](commit::rollout::votes) in a
//! switch, and whose [`dismissal`](commit::rollout::dismissal) it has heard of.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use anyhow::Result;
use cluster::{FloorFile, Node, dismissals, retry, store::Store, wire};
use commit::rollout::{dismissal::CONDITION_HOLDS_FOR, votes::Booth};
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};
use tonic::Status;

use super::AWAITING_THE_STORE;
use crate::timers;

pub struct Voter {
    /// Names this process to the gateways. See [`commit::rollout::suspicion`].
    pub life: u64,
    booth: Mutex<Booth>,
    /// By the tag of its key, what each gateway has lately said of itself, and when.
    conditions: Mutex<BTreeMap<u64, (wire::Condition, Instant)>>,
    /// The tags of the dismissed keys, oldest first.
    dismissed: watch::Sender<Vec<u64>>,
    /// This disk's copy of `dismissed`. It outlasts a restore of the store, as the store's list outlasts this disk.
    file: Arc<tokio::sync::Mutex<FloorFile<Vec<u64>>>>,
}

impl Voter {
    /// Reads the dismissals, and waits for the store, since this disk may be empty or old. `None` except at the bank.
    pub async fn open(node: &Node, store: &Store) -> Result<Option<Arc<Self>>> {
        if node.identity.peer().member != node.charter.bank() {
            return Ok(None);
        }
        let file = FloorFile::of_dismissals(&node.data_dir, &node.charter);
        let mut dismissed = file.read();
        let read = || dismissals::read(store);
        for key in retry::until_ok_warning(AWAITING_THE_STORE, timers::START_RETRY, read).await {
            add(&mut dismissed, key);
        }
        let token =
            getrandom::u64().map_err(|error| anyhow::anyhow!("cannot get random numbers: {error}"))?;
        let (booth, dismissed) = (Booth::new(token).into(), watch::Sender::new(dismissed));
        let (conditions, file) = (Mutex::default(), Arc::new(file.into()));
        Ok(Some(Arc::new(Self { life: token, booth, conditions, dismissed, file })))
    }

    pub fn vote(&self, request: wire::VoteRequest) -> Result<wire::VoteReply, Status> {
        let begun = Some(&request.begun_json).filter(|it| !it.is_empty()).map(|it| wire::document(it));
        let vote = self.booth.lock().vote(request.token, begun.transpose()?);
        let begun_json = vote.begun.as_ref().map(wire::json).unwrap_or_default();
        let heard = self.conditions.lock().get(&request.key).copied();
        let condition = heard.filter(|(_, at)| at.elapsed() < CONDITION_HOLDS_FOR).map(|(it, _)| it);
        Ok(wire::VoteReply { token: vote.token, begun_json, condition })
    }

    pub fn note_ping(&self, key: u64, condition: Option<wire::Condition>) {
        let mut conditions = self.conditions.lock();
        conditions.retain(|_, (_, at)| at.elapsed() < CONDITION_HOLDS_FOR);
        conditions.extend(condition.map(|it| (key, (it, Instant::now()))));
    }

    /// Records a gateway's dismissal. Once this returns, no gateway has a decision acknowledged here without hearing of
    /// it. A disk that fails holds nothing up.
    pub async fn dismiss(&self, key: u64) {
        self.dismissed.send_modify(|dismissed| add(dismissed, key));
        let (file, dismissed) = (self.file.clone(), self.dismissed.subscribe());
        let write = tokio::spawn(async move {
            let file = file.lock().await;
            let latest = dismissed.borrow().clone();
            if let Err(error) = file.write(&latest).await {
                tracing::warn!("only the store will remember a gateway's dismissal: {error:#}");
            }
        });
        timeout(timers::DISMISSAL_WRITE_AWAITED_FOR, write).await.ok();
    }

    pub fn is_dismissed(&self, key: u64) -> bool {
        self.dismissed.borrow().contains(&key)
    }

    /// A function for one gateway's connection. It gives the dismissed keys at first, and then only when they have
    /// changed.
    pub fn news(&self) -> impl Fn() -> Vec<u64> + Clone + use<> {
        let mut dismissed = self.dismissed.subscribe();
        dismissed.mark_changed();
        let dismissed = Arc::new(Mutex::new(dismissed));
        move || {
            let mut dismissed = dismissed.lock();
            let latest = dismissed.borrow_and_update();
            if latest.has_changed() { latest.clone() } else { Vec::new() }
        }
    }
}

fn add(dismissed: &mut Vec<u64>, key: u64) {
    dismissed.retain(|&it| it != key);
    dismissed.push(key);
    dismissed.drain(..dismissed.len().saturating_sub(dismissals::KEPT));
}
