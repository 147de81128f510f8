//! Asks an embedder whose updates are kept waiting which customers they are for. See [`Backlog`].
//!
//! Like a ping, the call has nothing to do with who applies. It names only the customers whom the bank has added, of
//! whom the members are told anyway.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use anyhow::{Context, Result};
use bundle::Snapshot;
use charter::{MemberId, Role, Row, Version};
use cluster::{
    identity::Peer,
    net,
    wire::{BacklogRequest, MAX_ASKED_CUSTOMERS, embedder_client::EmbedderClient},
};
use commit::presence::{Applied, Backlog, Listing};
use tokio::{sync::watch, time::timeout};

use super::Members;
use crate::limits;

/// A version, and the position after which an update will soon be overdue, as a reply last gave them.
pub type Due = Option<(Version, u64)>;

pub fn applied(snapshot: &Snapshot, place: MemberId) -> Applied {
    let position = snapshot.positions[place.index()];
    Applied { position, rows: snapshot.rows(), numbering: snapshot.numbering() }
}

pub async fn keep_listing(
    members: &Members,
    member: MemberId,
    address: &str,
    due: &watch::Sender<Due>,
) -> Infallible {
    let (mut replies, mut failing) = (due.subscribe(), false);
    loop {
        replies.changed().await.ok();
        let Some((version, since)) = *replies.borrow_and_update() else { continue };
        if let Err(error) = extend(members, member, address, version, since).await.map(|()| failing = false)
            && !std::mem::replace(&mut failing, true)
        {
            let (member, error) = (members.node.charter.name(member), cluster::quote(format!("{error:#}")));
            tracing::warn!("cannot learn which customers the waiting updates of {member} are for: {error}");
        }
    }
}

async fn extend(
    members: &Members,
    member: MemberId,
    address: &str,
    version: Version,
    since: u64,
) -> Result<()> {
    // The member's other embedders wait, and may then find that the work is done.
    let mut turns = members.pools[member.index()].allowance.listings.lock().await;
    let Some(presence) = members.versions.lock().get(&version).cloned() else { return Ok(()) };
    let Some((place, snapshot)) = presence.place_of(member).zip(presence.applied.borrow().clone()) else {
        return Ok(());
    };
    let (applied, held) = (applied(&snapshot, place), &presence.backlogs[place.index()]);
    if held.lock().reach(applied) != since {
        return Ok(());
    }
    let channel = net::channel(&members.node.identity, address, Peer { member, role: Role::Embedder })?;
    let mut embedder =
        EmbedderClient::new(channel).max_decoding_message_size(limits::MAX_BACKLOG_REPLY_BYTES);
    // A claim to have listed updates that are yet to come would outlast the liar.
    let mut listing =
        Listing { through: members.logs[member.index()].head.load(SeqCst), ..Listing::default() };
    let sealed = snapshot.bundle.roster.len() as u32;
    let (mut page, mut has_others) = (sealed..sealed, false);
    // Asking about every one of very many added customers would take until the updates were overdue for everyone.
    let pages = members.timers.staleness.div_duration_f32(8 * limits::BACKLOG_SPACING).ceil() as u32;
    let last = applied.rows.min(sealed.saturating_add(pages * MAX_ASKED_CUSTOMERS as u32));
    loop {
        turns.tick().await;
        let added = page.clone().filter_map(|row| Some(snapshot.fingerprint(Row(row))?.stable())).collect();
        let version = Some((&presence.signed[place.index()]).into());
        let call = embedder.backlog(BacklogRequest { version, since, first_added: page.start, added });
        let reply = timeout(limits::BACKLOG_TIMEOUT, call).await.context("no reply")??.into_inner();
        listing.through = listing.through.min(reply.through);
        has_others |= reply.has_others;
        // Every reply repeats the sealed rows. Leaving those out bounds the listing.
        let is_new = |row: &u32| page.is_empty() || page.contains(row);
        listing.changed.extend(reply.changed.into_iter().filter(is_new));
        listing.erased.extend(reply.erased.into_iter().filter(is_new));
        page = page.end..last.min(page.end.saturating_add(MAX_ASKED_CUSTOMERS as u32));
        if !has_others || page.is_empty() {
            break;
        }
    }
    listing.unasked_from = has_others.then_some(last);
    // Requests go on reading the old list meanwhile.
    let before = held.lock().clone();
    let mut backlog = Backlog::clone(&before);
    backlog.extend(applied, &listing);
    *held.lock() = Arc::new(backlog);
    Ok(())
}
