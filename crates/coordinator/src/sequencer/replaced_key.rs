//! Taking back the erasures that the bank had lost when it replaced its key.
//!
//! The replaced key's erasures count for as long as the served version is one that it signed, and the next version is not
//! made until every member has handed them back. So none is lost, and from then on the key is worthless.
//!
//! Nothing tells a lost erasure from a thief's, and in doubt the customer is unknown. A thief gains only time by that:
//! until the amendment any member could hand its erasures in, and since then no honest member takes one.

use std::convert::Infallible;

use bundle::exchange;
use charter::{MemberId, MemberSet, PublicKey, Publication};
use cluster::{blocking, quota::Resource, wire};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::asker::embedder_in_turn;
use crate::{leader::Leader, overlay::Trouble, timers};

/// The served version, if the bank signed it with another key than it has now.
fn served_under_a_replaced_key(leader: &Leader) -> Option<Publication> {
    let (record, charter) = (leader.record(), leader.hub.charter());
    let served = record.serving.active.as_ref().filter(|it| it.manifest.contents.charter != charter.digest());
    served.filter(|it| !it.places_in(charter).contains(&Some(charter.bank()))).cloned()
}

/// Returns once the bank's log has every erasure that any member has under the replaced key.
pub async fn until_erasures_are_back(leader: &Leader) {
    let (charter, erasures, mut hold) = (leader.hub.charter(), &leader.hub.overlay.erasures, None);
    while served_under_a_replaced_key(leader).is_some() {
        let taken_back = *erasures.taken_back.lock();
        let is_awaited = |&member: &MemberId| {
            !taken_back.contains(member)
                || member == charter.bank() && erasures.are_lacked_by(&charter.label_holder)
        };
        let awaited: MemberSet = charter.everyone().iter().filter(is_awaited).collect();
        if awaited.is_empty() {
            return;
        }
        let reason = "an embedder must hand back any erasures under the bank's former key; start one with the new charter";
        leader.progress.keep_holding(&mut hold, awaited, reason.into());
        sleep(timers::BEAT).await;
    }
}

pub(super) async fn take_erasures_back(leader: &Leader) -> Infallible {
    let hub = &leader.hub;
    let keep_asking = async |member| {
        for turn in 0.. {
            if let Some(served) = served_under_a_replaced_key(leader)
                && let Ok(keys) =
                    control::charters::banks_replaced_keys(hub.store(), hub.charter(), &served).await
                && ask(leader, member, turn, keys).await.is_err_and(|trouble| trouble.is_lie())
            {
                hub.node.identity.accounts().of(member).breach(Resource::BadChanges);
            }
            sleep(timers::IDLE_EXCHANGE).await;
        }
    };
    join_all(hub.charter().everyone().iter().map(&keep_asking)).await;
    std::future::pending().await
}

/// Signs one page again. The member's [`Asker`](super::asker::Asker) hands that on, and the next reply has the next page.
async fn ask(leader: &Leader, member: MemberId, turn: usize, keys: Vec<PublicKey>) -> Result<(), Trouble> {
    let (hub, erasures) = (leader.hub.clone(), &leader.hub.overlay.erasures);
    let mut embedder = embedder_in_turn(&hub, member, turn).await.ok_or(Trouble::Silent)?;
    let call = embedder.exchange(exchange::ask_for_replaced(&keys));
    let reply = timeout(timers::LONGEST_ASK, call).await??.into_inner();
    // An earlier leader may have signed some again, which only this member has stored.
    if reply.under_replaced_keys.is_empty() && reply.register == wire::bytes(erasures.digest()) {
        let mut taken_back = erasures.taken_back.lock();
        *taken_back = taken_back.with(member);
    }
    blocking(move || {
        for erasure in exchange::under_replaced(&reply, &keys)? {
            hub.overlay.erasures.insert(erasure.signed_again(&hub.secret));
        }
        Ok(())
    })
    .await
}
