//! Taking back the erasures that the bank had lost when it replaced its key.
//!
//! That key's signature proves nothing, since a member may have stolen it. But an honest member takes only what comes under
//! the bank's present key, so a record that two members have is from before the amendment, and is signed again. One that a
//! single member has counts only for the customers whom [the bank says](control::former_erasures) that it erased.
//!
//! The next version is not made until every member has shown its records, and none is in doubt. Later versions wait
//! for nobody, since one member could then hold every run up. But the members are still asked, in case a restore has
//! brought a record back.

use std::{collections::BTreeSet, convert::Infallible};

use bundle::exchange;
use charter::{CustomerKey, Digest, Erasure, MemberId, MemberSet, PublicKey, Publication};
use cluster::{blocking, quota::Resource, wire};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::asker::embedder_in_turn;
use crate::{
    hub::Hub,
    leader::Leader,
    overlay::{Doubt, Trouble},
    timers,
};

/// So many of one member's records can be in doubt at once. Its others wait for a later pass.
const MOST_IN_DOUBT: usize = 1 << 18;

const NOT_SHOWN: &str =
    "an embedder must hand back any erasures under the bank's former key; start one with the new charter";
const IN_DOUBT: &str = "nobody else has some of its erasures under the bank's former key, so they may be a thief's; \
    the bank must name those whom it has erased, with `tribunal repair former-erasures`";

/// One reading of a member's records, in the order of their digests.
#[derive(Default)]
struct Pass {
    last: Option<Digest>,
    in_doubt: BTreeSet<Digest>,
}

/// The served version, if the bank signed it with another key than it has now.
fn served_under_a_replaced_key(leader: &Leader) -> Option<Publication> {
    let (record, charter) = (leader.record(), leader.hub.charter());
    record
        .serving
        .active
        .as_ref()
        .filter(|it| control::charters::is_under_a_replaced_key(it, charter))
        .cloned()
}

/// Returns once the bank's log has every erasure under the replaced key that counts.
pub async fn until_erasures_are_back(leader: &Leader) {
    let (charter, erasures, mut hold) = (leader.hub.charter(), &leader.hub.overlay.erasures, None);
    while served_under_a_replaced_key(leader).is_some() {
        let (shown_by, doubted): (_, MemberSet) = {
            let taken_back = erasures.taken_back.lock();
            let undecided = taken_back.in_doubt.values().filter(|it| !it.is_answered);
            (taken_back.shown_by, undecided.map(|it| it.shown_by).collect())
        };
        let is_awaited = |&member: &MemberId| {
            !shown_by.contains(member)
                || member == charter.bank() && erasures.are_lacked_by(&charter.label_holder)
        };
        let awaited: MemberSet = charter.everyone().iter().filter(is_awaited).collect();
        let (members, reason) = if awaited.is_empty() { (doubted, IN_DOUBT) } else { (awaited, NOT_SHOWN) };
        if members.is_empty() {
            return;
        }
        leader.progress.keep_holding(&mut hold, members, reason.into());
        sleep(timers::BEAT).await;
    }
}

pub(super) async fn take_erasures_back(leader: &Leader) -> Infallible {
    let (hub, charter) = (&leader.hub, leader.hub.charter());
    let keep_asking = async |member| {
        let (mut pass, mut keys, mut are_all_known) = (Pass::default(), Vec::new(), false);
        for turn in 0.. {
            if !are_all_known
                && let Ok(found) = control::charters::banks_former_keys(hub.store(), charter).await
            {
                (keys, are_all_known) = found;
            }
            let served = leader.record().serving.active.clone();
            let is_awaited = served_under_a_replaced_key(leader).is_some();
            if let Some(served) = served.filter(|_| is_awaited || !keys.is_empty())
                && let Ok(named) = control::former_erasures::named(hub.store(), charter, &served).await
                && ask(leader, member, turn, keys.clone(), named, &mut pass)
                    .await
                    .is_err_and(|it| it.is_lie())
            {
                hub.node.identity.accounts().of(member).breach(Resource::BadChanges);
            }
            let is_idle = !is_awaited && pass.last.is_none();
            sleep(if is_idle { timers::FORMER_ERASURES_EVERY } else { timers::IDLE_EXCHANGE }).await;
        }
    };
    join_all(charter.everyone().iter().map(&keep_asking)).await;
    std::future::pending().await
}

/// Reads one page of a member's records. The [`Asker`](super::asker::Asker)s hand on whatever is signed again.
async fn ask(
    leader: &Leader,
    member: MemberId,
    turn: usize,
    keys: Vec<PublicKey>,
    named: Option<BTreeSet<CustomerKey>>,
    pass: &mut Pass,
) -> Result<(), Trouble> {
    let (hub, erasures) = (leader.hub.clone(), &leader.hub.overlay.erasures);
    let mut embedder = embedder_in_turn(&hub, member, turn).await.ok_or(Trouble::Silent)?;
    let call = embedder.exchange(exchange::ask_for_replaced(&keys, pass.last));
    let reply = timeout(timers::LONGEST_ASK, call).await??.into_inner();
    erasures.note_under_old_keys(member, reply.under_old_keys);
    if reply.under_replaced_keys.is_empty() {
        let in_doubt = std::mem::take(pass).in_doubt;
        // An earlier leader may have signed some again, which only this member has stored.
        if reply.register == wire::bytes(erasures.digest())
            && (in_doubt.len() < MOST_IN_DOUBT || named.is_some())
        {
            let mut taken_back = erasures.taken_back.lock();
            taken_back.in_doubt.retain(|digest, it| it.shown_by != member || in_doubt.contains(digest));
            taken_back.shown_by = taken_back.shown_by.with(member);
        }
        return Ok(());
    }
    let page = blocking(move || {
        let records = exchange::under_replaced(&reply, &keys)?;
        let own = hub
            .overlay
            .erasures
            .taken_back
            .lock()
            .in_doubt
            .values()
            .filter(|it| it.shown_by == member)
            .count();
        let mut page = Pass { last: records.last().map(Erasure::digest), ..Pass::default() };
        for erasure in records {
            let digest = erasure.digest();
            if !settle(&hub, member, erasure, named.as_ref()) {
                page.in_doubt.insert(digest);
                let in_doubt = &mut hub.overlay.erasures.taken_back.lock().in_doubt;
                if own < MOST_IN_DOUBT || in_doubt.contains_key(&digest) {
                    let doubt =
                        in_doubt.entry(digest).or_insert(Doubt { shown_by: member, is_answered: false });
                    doubt.is_answered = named.is_some();
                }
            }
        }
        Ok::<_, Trouble>(page)
    });
    let Pass { last, in_doubt } = page.await?;
    pass.in_doubt.extend(in_doubt.into_iter().take(MOST_IN_DOUBT - pass.in_doubt.len()));
    pass.last = last;
    Ok(())
}

/// Signs as much of a record again as counts. Returns `false` unless all of it is certain, since another member may yet
/// show what the bank has not named.
fn settle(hub: &Hub, member: MemberId, mut erasure: Erasure, named: Option<&BTreeSet<CustomerKey>>) -> bool {
    let (erasures, digest, whole) =
        (&hub.overlay.erasures, erasure.digest(), erasure.signed_again(&hub.secret));
    let has_a_witness =
        erasures.taken_back.lock().in_doubt.get(&digest).is_some_and(|it| it.shown_by != member);
    if has_a_witness || member == hub.charter().bank() || erasures.has(&whole) {
        erasures.insert(whole);
        erasures.taken_back.lock().in_doubt.remove(&digest);
        return true;
    }
    erasure.customers.retain(|customer| named.is_some_and(|it| it.contains(customer)));
    if !erasure.customers.is_empty() {
        erasures.insert(erasure.signed_again(&hub.secret));
    }
    false
}
