//! How much one member may make a node spend.
//!
//! Every node keeps an [`Account`] for each member of the charter. A connection is charged to the
//! member whose authority signed its certificate, so more certificates gain a member nothing, and no
//! member can use another's share. A member that exceeds a limit is refused or slowed down, and the
//! [`Breach`] is recorded under its name.
//!
//! This file holds the limits. [`account`] does the counting, and [`meter`] applies it to sockets
//! and messages. `docs/quotas.md` describes the same for operators.
//!
//! A cursor lists at most 16 streams, and the bank keeps at most 8 of one member's in any place, so a member that
//! makes some up is only missing itself.

mod account;
mod breaches;
pub(crate) mod meter;
mod rate;

use std::fmt;

pub use account::{Account, Accounts};
pub use breaches::{Breach, Breaches, Exceeded, Spender};
use charter::Role;
pub use rate::{Rate, TokenBucket};
use serde::{Deserialize, Serialize};

use crate::wire::{MAX_ASKED_CUSTOMERS, MAX_MESSAGE_BYTES};

/// The limits for one member at one node. Each is well above what honest nodes need at their worst,
/// which is when they all retry at once, or when a node that was paused reads its backlog.
#[derive(Clone, Copy)]
pub(crate) struct Quota {
    /// TLS handshakes that the member completes with this node.
    pub handshakes: Rate,
    pub connections: usize,
    /// Over all of the member's connections. A call counts from its first byte to its reply's last.
    pub calls_in_flight: usize,
    pub calls: Rate,
    /// The size of one message, as its sender announces it. This bounds half-sent messages too.
    pub message_bytes: usize,
    /// What one connection may have sent that no handler has read yet.
    pub window_bytes: u32,
    /// Everything that arrives on the member's connections, including frames that belong to no call.
    pub bytes: Rate,
    /// Everything that arrives on the connections that this node opens to the member, other than to its trainers.
    pub reply_bytes: Rate,
}

impl Quota {
    /// At most 32 nodes, each of which calls `Enlist` every 2 s, or 10 times a second while that fails.
    /// It also covers a member that has no business at a node, and may only probe it with a handshake.
    const ENLISTING: Self = Self {
        handshakes: Rate::per_second(25),
        connections: 128,
        calls_in_flight: 256,
        calls: Rate::per_second(400),
        message_bytes: commit::presence::Stays::MAX_BYTES + (2 << 10),
        window_bytes: 64 << 10,
        bytes: Rate::per_second(256 << 10),
        reply_bytes: Rate::per_second(256 << 10),
    };

    /// 64 workers at an employer, each of which calls twice a second.
    const OFFERING: Self = Self { handshakes: Rate::per_second(128), ..Self::ENLISTING };

    /// The bank at a trainer: a few coordinators, of which one makes a call at a time and pings.
    const TRAINING: Self = Self {
        handshakes: Rate::per_second(100),
        connections: 64,
        calls_in_flight: 64,
        calls: Rate::per_second(500),
        message_bytes: MAX_MESSAGE_BYTES,
        window_bytes: 16 << 20,
        bytes: Rate::UNLIMITED,
        ..Self::ENLISTING
    };

    /// The bank at an embedder: 64 gateways, each of which pings 40 times a second with up to 16 pings
    /// in flight, and dials again 5 times a second while that fails. Each may also ask about the backlog 4 times a second.
    const SERVING: Self = Self {
        handshakes: Rate::per_second(1000),
        connections: 512,
        calls_in_flight: 4096,
        calls: Rate::per_second(5000),
        message_bytes: 8 * MAX_ASKED_CUSTOMERS + (16 << 10),
        bytes: Rate::per_second(16 << 20),
        ..Self::ENLISTING
    };

    /// The bank at its own embedders, where gateways also send their decisions, on lines whose bytes are not charged.
    /// The mirror bounds its calls and its disk, and the tokens' quotas the rate.
    const MIRRORING: Self =
        Self { message_bytes: 128 << 10, window_bytes: 1 << 20, bytes: Rate::UNLIMITED, ..Self::SERVING };

    /// The bank's coordinators at an embedder. They have an account apart from the gateways', so that
    /// relaying many roster changes slows no ping.
    const ASKING: Self =
        Self { connections: 16, calls_in_flight: 9, bytes: Rate::per_second(64 << 20), ..Self::TRAINING };

    /// A member's own nodes at its workers, at its embedders or at the embedded ledger. Refusing them would protect nobody.
    const OWN: Self = Self {
        handshakes: Rate::UNLIMITED,
        connections: 4096,
        calls_in_flight: 65_536,
        calls: Rate::UNLIMITED,
        ..Self::TRAINING
    };

    /// What a node of this role allows the bank, or any other member.
    fn at(role: Role, for_the_bank: bool, for_its_own: bool) -> Self {
        match role {
            // This is a million changed rows a second under `rich`, which is more than a version can catch up by.
            Role::Coordinator => Self { reply_bytes: Rate::per_second(32 << 20), ..Self::ENLISTING },
            Role::Trainer if for_the_bank => Self::TRAINING,
            // A mirror replies once for each sync.
            Role::Gateway if for_the_bank => {
                Self { reply_bytes: Rate::per_second(32 << 20), ..Self::ENLISTING }
            }
            // Each reply to its 160 pings a second may hold every member's cursor.
            Role::Gateway => Self { reply_bytes: Rate::per_second(4 << 20), ..Self::ENLISTING },
            Role::Embedder if for_the_bank && for_its_own => Self::MIRRORING,
            Role::Embedder if for_the_bank => Self::SERVING,
            Role::Ledger | Role::Worker if for_its_own => Self::OWN,
            _ => Self::ENLISTING,
        }
    }
}

/// The addresses that one member may have in the directory, for each of its two roles.
pub const MAX_ADDRESSES: usize = 16;

/// Additions to the directory and removals from it. The burst lets every node restart twice in a row.
const ADDRESS_CHANGES: Rate = Rate::per_second(4).with_burst(8 * MAX_ADDRESSES as u64);

/// The milliseconds for which training may wait for one member alone, beyond what each step allows it.
const OVERRUN_MS: Rate = Rate::per_second(100).with_burst(8000);

/// What a member's trainers may send beyond the embeddings that a run asks for, which come as fast as the line allows.
/// Those are refunded only once they are decoded, so the burst must cover what flow control lets through before that.
const TRAINER_REPLY_BYTES: Rate = Rate::per_second(4 << 20).with_burst(256 << 20);

/// The changed rows that a coordinator takes from one member, other than to catch a version up. The burst
/// takes what a busy member has collected while no coordinator led for some minutes.
pub const CHANGED_ROWS: Rate = Rate::per_second(100_000).with_burst(2_000_000);

/// One member may change as many rows under one version as there are customers, and at least this many. Gateways
/// read them all when they start. [`commit::overlay::RowCounts`] says which rows count.
pub const CHANGED_ROWS_PER_VERSION: u64 = 10_000_000;

/// Beyond that it gets this many a second, so that its data stays fresh under a version that cannot be replaced.
pub const CHANGED_ROWS_TRICKLE: u32 = 200;

/// The roster changes that a coordinator sends to one member, at [their cost](cost_of_relaying).
pub const RELAYED_CHANGES: Rate = Rate::per_second(50_000).with_burst(10_000_000);

/// Each new version, and each embedder that restarts, needs a whole list of roster changes. However long that is, it
/// costs at most this. So a member may have twenty lists at once, and then one every 10 s.
const COST_OF_A_LIST: usize = 500_000;

/// The cost of sending so many `changes` out of a version's `list`.
pub fn cost_of_relaying(changes: usize, list: usize) -> usize {
    (changes * COST_OF_A_LIST).div_ceil(list.max(COST_OF_A_LIST))
}

/// The bytes of the register of erasures that cross between a coordinator and one member, both ways. The burst covers
/// a whole register of 1.5 million single erasures, or of 15 million customers in long lists.
pub const EXCHANGED_BYTES: Rate = Rate::per_second(2 << 20).with_burst(1 << 30);

/// The TLS handshakes that this node begins with one member's addresses, whatever those turn out to be.
/// Exceeding it is no breach, because a proxy in front of an honest member's dead nodes has the same effect.
const DIALS: Rate = Rate::per_second(100).with_burst(256);

/// The requests on one channel that its server has yet to read. Further calls wait.
pub(crate) const UNREAD_CALLS: usize = 64;

/// The calls that a channel queues while it connects. They count as unread until the attempt ends, even if their callers
/// have given up.
pub(crate) const QUEUED_CALLS: usize = 8;

/// A caller that has more calls than this under way on one channel may get an honest server named for unread calls.
pub const CALLS_AT_ONCE: usize = UNREAD_CALLS - QUEUED_CALLS;

/// A request counts as one call more for each of these that it holds.
pub(crate) const UNREAD_CALL_BYTES: usize = 2 << 20;

/// A server may send a channel on to a new connection, and keep the old one open with a call that it never finishes.
/// An honest one does so only as it stops.
pub(crate) const CONNECTIONS_PER_CHANNEL: usize = 4;

/// The host names of one member that this node may be looking up at once. A look-up holds a thread until
/// the member's name server answers. Waiting for a turn is no breach, since the resolver may be to blame.
const NAME_LOOKUPS: usize = MAX_ADDRESSES;

/// Something of which each member, or each of a gateway's tokens, has a limited share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Handshakes,
    Connections,
    CallsInFlight,
    CallsPerSecond,
    MessageBytes,
    BytesPerSecond,
    ReplyBytesPerSecond,
    /// This node's requests that the member has left unread.
    UnreadCalls,
    Addresses,
    AddressChanges,
    /// Messages in a training stream beyond those that its steps and its retries account for.
    TrainingMessages,
    /// What the bank's calls make a trainer keep in its member's store.
    StoreSpace,
    /// How long a run waits for one member after all the others have answered.
    Time,
    /// The rows that a member's updates add to the overlay, by the second or under one version, and the roster
    /// changes that it has the coordinator send it.
    ChangedRows,
    /// Changes that are forged, malformed, replayed or ambiguous, of which a member may send none.
    BadChanges,
    Applications,
    /// The decisions that a token adds to the log.
    Decisions,
    LogBytes,
    /// A token's share of the disks on which decisions wait for the store.
    LogRoom,
    Receipts,
    Reports,
    BufferBytes,
    /// Requests to a gateway that bring no decision.
    Overhead,
}

impl Resource {
    const OF_TOKENS: [Self; 10] = [
        Self::Connections,
        Self::BytesPerSecond,
        Self::Applications,
        Self::Decisions,
        Self::LogBytes,
        Self::LogRoom,
        Self::Receipts,
        Self::Reports,
        Self::BufferBytes,
        Self::Overhead,
    ];
    const OF_MEMBERS: [Self; 15] = [
        Self::Handshakes,
        Self::Connections,
        Self::CallsInFlight,
        Self::CallsPerSecond,
        Self::MessageBytes,
        Self::BytesPerSecond,
        Self::ReplyBytesPerSecond,
        Self::UnreadCalls,
        Self::Addresses,
        Self::AddressChanges,
        Self::TrainingMessages,
        Self::StoreSpace,
        Self::Time,
        Self::ChangedRows,
        Self::BadChanges,
    ];

    /// The name that it has in JSON, in metrics and in the log.
    pub fn label(self) -> String {
        serde_json::to_value(self).ok().and_then(|name| name.as_str().map(str::to_owned)).unwrap_or_default()
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.label().replace('_', " "))
    }
}

#[test]
fn a_dozen_restarts_with_the_longest_list_are_no_breach_but_endless_ones_are() {
    let (mut relays, list) = (TokenBucket::new(RELAYED_CHANGES), 4 << 20);
    let mut is_within_quota =
        || (0..128).all(|_| relays.charge(cost_of_relaying(list / 128, list)).is_none());
    assert!((0..12).all(|_| is_within_quota()));
    assert!(!(0..1000).all(|_| is_within_quota()));
    assert_eq!(cost_of_relaying(100, 100), 100);
}
