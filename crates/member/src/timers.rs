//! The timers of a member's trainers and embedders.

use std::time::Duration;

// Enlisting.

pub const ENLIST_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before enlisting again, for each kilobyte of the request, so that embedders stay within the member's
/// quota.
pub const ENLIST_RETRY: Duration = Duration::from_millis(100);
/// Enlisting is repeated this often, as a sign of life and so that a ledger that has lost the entry gets it back.
pub const ENLIST_EVERY: Duration = Duration::from_secs(2);

// A trainer.

/// How soon a trainer's disk learns of a note, and a restored store gets it back.
pub const LEVEL_NOTES_EVERY: Duration = Duration::from_secs(10);
/// While the store shows no new note, a trainer lists them only this often.
pub const LEVEL_IDLE_NOTES_EVERY: Duration = Duration::from_mins(2);
pub const READ_COLUMNS_EVERY: Duration = Duration::from_secs(5);
/// A run that has its table needs no file, so one that hangs holds it up for no longer than this.
pub const COLUMNS_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a trainer looks for an export that no run has read. A failed one is caught only by the updates since.
pub const LOOK_AT_TABLE_EVERY: Duration = Duration::from_mins(5);
/// How long a worker may take to load a shard or do half a step. A dead or paused one is noticed far sooner.
pub const WORKER_SILENCE: Duration = Duration::from_mins(1);
pub const REPEAT_AFTER: Duration = Duration::from_millis(500);

// An embedder and its store.

/// How soon an embedder learns that a trainer has withdrawn the consent to raw columns.
pub const READ_CONSENT_EVERY: Duration = Duration::from_secs(3);
/// How soon an embedder that is starting asks its store again.
pub const START_RETRY: Duration = Duration::from_secs(1);
/// How often the member's memory of the ledger is read from its store. It is longer than a gateway
/// takes to read the ledger again, so that the gateway catches up with each head.
pub const RECALL_EVERY: Duration = Duration::from_secs(3);
/// An embedder that has had no word from its store for this long may lack what the others have taken.
pub const FOLLOWED_WITHIN: Duration = Duration::from_secs(5);
/// How often a folder is listed for the writer's batches, unless a ping names one first. A store wakes nobody, so for
/// [`BUSY_FOR`] after a batch it is listed at [`BUSY_LOOK_EVERY`] instead.
pub const LOOK_FOR_BATCHES_EVERY: Duration = Duration::from_millis(200);
pub const BUSY_LOOK_EVERY: Duration = Duration::from_millis(20);
pub const BUSY_FOR: Duration = Duration::from_secs(1);
/// In a bucket, an idle embedder gets its newest batch this often in place of listing the log. It lists the packs at
/// [`IDLE_CHECK_EVERY`], and the folders of its other chores at [`IDLE_CHORES_EVERY`].
pub const IDLE_GET_EVERY: Duration = Duration::from_secs(1);
pub const IDLE_CHECK_EVERY: Duration = Duration::from_mins(3);
pub const IDLE_CHORES_EVERY: Duration = Duration::from_mins(2);
/// An embedder is taking the member's submissions if it has had one within this long.
pub const FED_WITHIN: Duration = Duration::from_secs(2);
pub const TEND_EVERY: Duration = Duration::from_secs(2);
/// How often an embedder makes sure that it could serve a rollback without its store.
pub const PREPARE_FALLBACK_EVERY: Duration = Duration::from_secs(5);
pub const TIDY_EVERY: Duration = Duration::from_secs(2);
/// A restart can add this much to a waiting update's age.
pub const KEEP_LOOKS_EVERY: Duration = Duration::from_secs(1);
pub const READ_STAYS_EVERY: Duration = Duration::from_secs(1);
/// How long an embedder that is stopping waits for its store to take its leave.
pub const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an embedder that is stopping tries to store the decisions that it holds.
pub const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

// What the bank asks of an embedder.

/// The least time between two writes of the floor to this node's disk, however often the bank raises it. The bank's
/// updates are not reported as served until these writes have ended.
pub const FLOOR_WRITE_SPACING: Duration = Duration::from_millis(25);
/// How long an entry stays in memory. A gateway that has not fetched it by then reads it from the store.
pub const RECENT_ENTRY_KEPT_FOR: Duration = Duration::from_secs(5);
/// How long the leader's call waits for a mirror's disk to take a gateway's dismissal, which the store has too.
pub const DISMISSAL_WRITE_AWAITED_FOR: Duration = Duration::from_millis(500);
/// The least time between two writes of the floor to the member's store, whether or not the first succeeded.
pub const STORE_WRITE_SPACING: Duration = Duration::from_secs(1);
/// How long a question waits for news, or for a look at the store.
pub const NEWS_AWAITED_FOR: Duration = Duration::from_secs(1);
/// How long a question waits for a version to load. The version that is served shares the reply, and must not wait.
pub const LOAD_AWAITED_FOR: Duration = Duration::from_millis(300);
/// How long a question about a backlog waits for its version to load. It holds up no other, but is given up after 3 s.
pub const BACKLOGS_LOAD_AWAITED_FOR: Duration = Duration::from_secs(2);
/// How long the bank's erasures wait for another embedder, which is the writer and answers its probes.
pub const ERASURES_HANDED_ON_FOR: Duration = commit::writer::role::STALL;
/// An embedder that has had no question for this long is not the one that the coordinator asks, or has no gateway.
pub const ASKED_WITHIN: Duration = Duration::from_secs(3);

// The intake of updates.

/// For this long after a token was found in the file, the file is not read again for that token.
pub const TOKEN_TRUSTED_FOR: Duration = Duration::from_millis(250);
/// A bucket's word that the table's TOML file is current stands for this long. It is renewed at
/// [`RENEW_APPROVAL_EVERY`], until [`APPROVAL_RENEWED_FOR`] after the last submission.
pub const APPROVAL_STANDS_FOR: Duration = Duration::from_secs(3);
pub const RENEW_APPROVAL_EVERY: Duration = Duration::from_secs(1);
pub const APPROVAL_RENEWED_FOR: Duration = Duration::from_mins(1);
/// How often the task that owns the writer's role takes a turn with no event. Its other timers are the
/// [machine's](commit::writer::role).
pub const ROLE_TICK: Duration = Duration::from_millis(100);
/// How long a call waits for this embedder to find the writer or to become it.
pub const ROLE_AWAITED_FOR: Duration = Duration::from_secs(30);
/// How long a body may stay silent.
pub const BODY_SILENCE: Duration = Duration::from_secs(10);
/// A group costs a few milliseconds of work however small it is, so groups begin at least this far apart.
pub const GROUP_SPACING: Duration = Duration::from_millis(15);
/// How long a refusal waits to hear of a newer version, and how often it looks.
pub const SWITCH_AWAITED_FOR: Duration = Duration::from_secs(2);
pub const SWITCH_POLL: Duration = Duration::from_millis(20);
/// How long an acknowledgement waits to say what has become of its rows, as while the roster is being loaded.
pub const OUTCOME_AWAITED_FOR: Duration = Duration::from_millis(100);
/// How long an erasure waits for the next ping, which says what was served before it.
pub const PING_AWAITED_FOR: Duration = Duration::from_secs(1);
/// How long an acknowledgement waits for the disks of gateways that are in touch.
pub const RECORD_AWAITED_FOR: Duration = Duration::from_secs(10);
/// How long one call waits for the gateways.
pub const GATEWAYS_AWAITED_FOR: Duration = Duration::from_secs(2);

/// How long an act waits for its note to reach the trainer's disk, before it goes on with the store's alone.
pub const WAIT_FOR_DISKS_NOTE: Duration = Duration::from_secs(5);
/// How long an embedder's answer for added customers waits for their note to reach its disk. It is due within a second.
pub const WAIT_FOR_DISKS_ADDITIONS: Duration = Duration::from_millis(250);
