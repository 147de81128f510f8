//! Finds the members' embedders, and has [`pings`] keep a connection to each.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use charter::MemberId;
use cluster::{RememberedStays, StaysReader};
use control::{
    clock,
    ledger::{directory::Directory, keys},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Views,
    pings::{self, ticks},
};
use crate::limits;

impl Views {
    /// The addresses at which this member's embedders are pinged.
    pub fn embedders(&self, member: MemberId) -> Vec<String> {
        self.viewer.lock().pinged(member).to_vec()
    }

    /// Whether this embedder is answering, or `None` if the gateway has yet to hear of it.
    pub fn is_up(&self, member: MemberId, address: &str) -> Option<bool> {
        let viewer = self.viewer.lock();
        let is_known = viewer.pinged(member).iter().any(|it| it == address);
        is_known.then(|| viewer.presence().replied_within(member, address, self.timers.silence, clock::now()))
    }

    pub(super) async fn follow_the_members(self: &Arc<Self>) -> Infallible {
        let remembered = RememberedStays::of(&self.node);
        tokio::join!(self.follow_the_directory(&remembered), self.follow_stored_stays(), remembered.keep()).0
    }

    /// While the ledger is away, the embedders that were last seen there are kept.
    async fn follow_the_directory(self: &Arc<Self>, remembered: &RememberedStays) -> Infallible {
        let directory = Directory { ledger: self.ledger.clone(), charter: self.node.charter.clone() };
        let mut changes = self.ledger.changes(&[keys::NODES]);
        let mut pinging = BTreeMap::<(MemberId, String), AbortOnDropHandle<()>>::new();
        loop {
            let listed = directory.embedders().await;
            let mut wanted = Vec::new();
            self.tell(|viewer, now| {
                for member in self.node.charter.everyone().iter() {
                    if let Ok(listed) = &listed {
                        let (addresses, stays) = &listed[member.index()];
                        viewer.on_directory(member, addresses, stays, now);
                    }
                    let all =
                        remembered.merge(self.node.charter.name(member), viewer.presence().stays(member));
                    viewer.on_stays(member, &all, now);
                    wanted.extend(viewer.pinged(member).iter().map(|address| (member, address.clone())));
                }
            });
            // A task ends only if it panics, and is then replaced.
            pinging.retain(|embedder, task| wanted.contains(embedder) && !task.is_finished());
            for embedder in wanted {
                pinging.entry(embedder).or_insert_with_key(|(member, address)| {
                    AbortOnDropHandle::new(tokio::spawn(pings::keep_pinging(
                        self.clone(),
                        *member,
                        address.clone(),
                    )))
                });
            }
            changes.wait_or_retry(listed.is_ok(), limits::LEDGER_REREAD).await;
        }
    }

    /// Takes in the stays that the bank's store has, since the ledger may have lost some.
    async fn follow_stored_stays(&self) -> Infallible {
        let mut ticks = ticks(limits::STORED_STAYS_REFRESH);
        let mut readers =
            Vec::from_iter(self.node.charter.everyone().iter().map(|it| (it, StaysReader::default())));
        loop {
            ticks.tick().await;
            for &mut (member, ref mut reader) in &mut readers {
                if let Ok(stored) = reader.read(&self.store, self.node.charter.name(member)).await {
                    self.tell(|viewer, now| viewer.on_stored_stays(member, &stored.stays, now));
                }
            }
        }
    }
}
