//! Answers a gateway's ping, from memory alone.

use std::time::Duration;

use charter::{CursorSet, Digest, LogCursor, SignedCursor};
use cluster::wire::{self, PresenceReply, PresenceRequest};
use tonic::Status;

use super::Home;

impl Home {
    pub fn ping(&self, request: PresenceRequest) -> Result<PresenceReply, Status> {
        let PresenceRequest {
            versions,
            cursors,
            gateway,
            shown,
            served,
            served_digest,
            listed,
            own,
            kept,
            stays_digest,
            stays_json,
            key,
            condition,
            charter,
            ..
        } = request;
        // A gateway that can load no version may still be the only node to remember a batch.
        for cursors in shown.iter().filter(|it| !it.is_empty()) {
            self.believe(&wire::cursor_set(cursors)?);
            self.gateways().has_word = true;
        }
        let own_floor = self.gateways().remembered();
        let is_the_same = served_digest == wire::bytes(own_floor.digest());
        let remembered = match served {
            Some(told) => self.gateways().hear(&told.parse(&self.node.charter), self.node.identity.name()),
            None if is_the_same => self.gateways().hear(&own_floor, self.node.identity.name()),
            None => Some(own_floor),
        };
        if self.is_bank {
            self.gateways().kept_by_others.merge(&wire::cursor_set(&kept)?);
        }
        if let Some(own) = own.filter(|_| self.is_bank && !gateway.is_empty()) {
            self.gateways().hear_own(own.parse(&self.node.charter));
        }
        let told = wire::stays(&stays_json)?;
        let stays_json = {
            let copy = &mut self.stay.lock().own.copy;
            if !stays_json.is_empty() {
                copy.merge(&told);
            }
            Some(wire::json(copy)).filter(|own| wire::bytes(Digest::of(own)) != stays_digest)
        };

        let [cursor, lost] = self.signed_cursors();
        let kept = self.gateways().kept();
        let mut reply = PresenceReply {
            served: remembered.as_ref().map(Into::into),
            head_json: wire::json(&*self.head.borrow()),
            cursor: cursor.to_bytes().into(),
            lost: lost.to_bytes().into(),
            kept: kept.0,
            unseen_ms: self.log_unseen_for().as_millis() as u64,
            stays_json: stays_json.unwrap_or_default(),
            ..PresenceReply::default()
        };
        if let Some(voter) = &self.voter {
            voter.note_ping(key, condition);
            (reply.is_dismissed, reply.life) = (voter.is_dismissed(key), voter.life);
        }
        if wire::digest(&charter).is_ok_and(|it| self.node.charter.amends.contains(&it)) {
            reply.charter_json = wire::json(&self.node.signed_charter);
        }
        if self.node.identity.peer().member == self.node.charter.bank() {
            reply.disk_ms = cluster::delays::disk().as_millis() as u64;
        }
        for (at, version) in versions.iter().enumerate() {
            let version = version.try_into()?;
            let applied = wire::log_cursor(cursors.get(at).map_or(&[], |it| it))?;
            let has_signed = self.has_signed(&version);
            if has_signed && at == 0 && !gateway.is_empty() {
                self.gateways().hear_of_version(version);
            } else if has_signed && at > 0 {
                self.gateways().next_version = Some(version);
            }
            let waited_ms = self.waited_ms(&applied);
            let mut unlisted_ms = waited_ms;
            if at == 0 && waited_ms > 0 {
                unlisted_ms = self.waited_ms(&applied.union(&wire::log_cursor(&listed)?));
                reply.unlisted_ms = unlisted_ms;
            }
            let is_fresh = Duration::from_millis(unlisted_ms) <= self.node.charter.serving.staleness();
            reply.stands_by.push(has_signed && is_fresh);
            reply.waited_ms.push(waited_ms);
        }
        self.pinged.notify_waiters();
        self.metrics.pings.inc();
        self.node.note_contact();
        Ok(reply)
    }

    /// The batches in those of these cursors that this member has signed have existed, whatever its store holds now.
    pub fn believe(&self, shown: &CursorSet) {
        for cursor in shown.iter() {
            // Nearly every cursor is known already, and checking a signature costs more than the rest of a ping.
            let is_known = self.log.index().has_named(cursor);
            if !is_known && cursor.is_believed_by(&self.key) {
                self.log.show(cursor);
            }
        }
    }

    /// What the reply vouches for, and its gaps. Each is signed again only once it has changed.
    pub fn signed_cursors(&self) -> [SignedCursor; 2] {
        let present = {
            let index = self.log.index();
            // A folder that is not mounted lacks all that the peers write, and a gateway never forgets a loss.
            let lost = if self.lack.lasted().is_some() { LogCursor::EMPTY } else { index.gap_cursor() };
            [&index.examined(), &lost].map(|it| index.shorten(it))
        };
        let mut signed = self.last_signed.lock();
        for (signed, present) in signed.iter_mut().zip(present) {
            if *signed.cursor() != present {
                *signed = SignedCursor::sign(present, &self.secret);
            }
        }
        signed.clone()
    }

    /// For how long the updates outside this cursor have waited. One whose age a restore or a reboot has hidden counts
    /// as overdue.
    fn waited_ms(&self, cursor: &LogCursor) -> u64 {
        match self.log.waited(cursor) {
            None => 0,
            Some(Duration::MAX) => self.overdue().as_millis() as u64,
            Some(waited) => waited.as_millis() as u64,
        }
    }
}
