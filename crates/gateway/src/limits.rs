//! Every limit and timer of a gateway, in the order in which a request meets them.
//!
//! | layer | bounds | beyond it | in |
//! |---|---|---|---|
//! | connections | their number, and each one's streams and head | whoever holds the most loses some | `cluster::net` |
//! | strangers | the requests under way on a connection with no token | it is closed | `cluster::net` |
//! | floods | one address's connections that show no token | they get a thread of their own | `cluster::net` |
//! | the socket | one token's bytes that belong to no request | they are read slowly | `cluster::net` |
//! | the body | its size, its memory, and the time that it takes to come | 413, 429 or 503 | `edge::body` |
//! | workers | the cores that one token's large calls take | the call waits | `quota` |
//! | admission | the applications in progress, shared evenly among tokens | the call waits, and then 429 | `admission` |
//! | rates | one token's applications, log bytes, receipts and reports | 429 | `quota` |
//! | the reply | its memory, and the time that it takes to be read | 429, or the connection is closed | `edge::body` |
//! | overhead | one token's requests that bring no decision | their replies are held back | `edge::visit` |
//!
//! What an operator may set is in [`cluster::config::Limits`], and `docs/quotas.md` says the same for operators.

use std::time::Duration;

use cluster::{quota::Rate, retry::Backoff};

// The body.

pub const MAX_SINGLE_BYTES: usize = 2 << 10;
pub const MAX_BATCH_BYTES: usize = 512 << 10;
pub const MAX_BATCH_CUSTOMERS: usize = 10_000;
pub const MAX_APPLICATION_ID_CHARS: usize = 128;
/// The most application fields in a call by KServe's protocol. A client may send those of several charters at once.
pub const MAX_SENT_FIELDS: usize = 8 * charter::MAX_FIELDS;
/// How much of a body that is too large is read and thrown away.
pub const MAX_DISCARDED_BYTES: usize = 128 << 20;
pub const BODY_TIMEOUT: Duration = Duration::from_secs(5);
/// What one token's batch calls may hold: their bodies as they come, and their answers until they are sent.
/// Its receipts and reports count too.
pub const BUFFER_BYTES_PER_TOKEN: usize = 256 << 20;
/// What the batch calls of all tokens together may hold.
pub const BUFFER_BYTES: usize = 2 * BUFFER_BYTES_PER_TOKEN;

// Workers. A token has one for each of the gateway's threads.

/// A call of more applications than this is large. A worker scores it and writes its reply, so that the
/// threads that serve clients never work on one call for long. A worker also parses any body that is
/// larger than a single request's.
pub const SMALL_CALL_APPLICATIONS: usize = 64;
/// Small calls are decided together, until they have this many applications. That is about 0.3 ms of work.
pub const ROUND_APPLICATIONS: usize = 256;
/// An application that asks for an explanation counts as this many, here and in admission.
pub const EXPLANATION_WEIGHT: usize = 4;
/// Receipts have as many workers again. A request gets 502 once it has waited for this many deadlines for its
/// receipt, which is 5 s by default.
pub const RECEIPT_DEADLINES: u32 = 50;

// Admission.

/// A thread works on this many applications at a time for each millisecond of the deadline. It need not suit
/// the machine: any thread that answers 10,000 a second gets through them within the deadline, and they are
/// enough to keep a fast thread busy while most of them wait for the disk.
pub const PLACES_PER_MS: usize = 10;
/// An application in a large call costs a fraction of a single one, so there are more places for them.
pub const LARGE_CALL_PLACES_PER_MS: usize = 40;
/// While another token has used a thread within [`BUSY_FOR`], one token begins at most this many calls in each of its
/// passes. That is about a millisecond of work.
pub const CALLS_PER_PASS: usize = 64;
pub const BUSY_FOR: Duration = Duration::from_mins(10);
/// A call is refused once it has waited for this many deadlines, which is 10 s by default.
pub const MAX_WAIT_DEADLINES: u32 = 100;

// The rates of one token at one gateway. A token's `quota_factor` multiplies them.

/// An honest lender may send the consortium's peak of 30,000 a second all day, and score 40 million customers
/// again each night, as fast as the gateway can. A token that adds more to the log is named, but still answered.
pub const DECISIONS: Rate = Rate::per_second(40_000).with_burst(50_000_000);
/// Beyond this rate a token is refused, which holds the log's lasting growth to twice an honest lender's.
pub const APPLICATIONS: Rate = Rate::per_second(60_000).with_burst(400_000_000);
/// While this many decisions wait for the store, a burst would fill the disks of the gateway and its mirrors, which
/// stops every token. So each is then also held to the rate of an honest lender, for which those disks are sized.
pub const BACKLOG_DECISIONS: i64 = 10_000_000;
pub const APPLICATIONS_IN_A_BACKLOG: Rate = Rate::per_second(40_000);
/// The text that a client chooses and the decision log keeps: application IDs, and the IDs of unknown
/// customers. It is enough for 230,000 UUIDs a second.
pub const LOG_BYTES: Rate = Rate::per_second(8 << 20).with_burst(16 << 20);
pub const RECEIPTS: Rate = Rate::per_second(500);
pub const REPORTS: Rate = Rate::per_second(5);

// The reply.

/// A client that has not taken a batch's answers by then loses its connection, and so its memory.
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

// Overhead.

/// The bytes of requests that bring no decision, such as malformed ones and the console's, and of their
/// replies. It is enough for 1,000 small requests a second, or 8 of the largest. Clients with no valid
/// token share one such quota.
pub const OVERHEAD_BYTES: Rate = Rate::per_second(4 << 20);
/// Reading and answering any request costs about as much as parsing this many bytes.
pub const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;
/// Bytes that are thrown away unparsed are this many times cheaper.
pub const DISCARDED_BYTES_DISCOUNT: usize = 16;
/// However small a piece of a body is, it counts as this many bytes.
pub const LEAST_CHUNK_BYTES: usize = 64;
/// A health check never waits for what other connections have spent, so a flood cannot make a gateway fail it.
/// During a flood, one connection's checks are held to this rate.
pub const HEALTH_CHECKS: Rate = Rate::per_second(2).with_burst(4);

// The rest runs in the background. First the lease, which `commit::rollout` says how often to renew.

/// An etcd leader with a slow disk takes seconds over a call, and a renewal that slow still leaves most of a lease.
pub const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);
/// A key that is watched is read again after this long in any case.
pub const LEDGER_REREAD: Duration = Duration::from_secs(1);
/// In a switch, reads of the ledger overlap while requests wait. They begin this far apart, up to so many at once.
pub const SWITCH_READ_SPACING: Duration = Duration::from_millis(3);
pub const MAX_SWITCH_READS: usize = 64;
/// Questions to a voter that has yet to answer begin this far apart, up to so many at once.
pub const VOTE_SPACING: Duration = Duration::from_millis(1);
pub const MAX_VOTES_IN_FLIGHT: usize = 36;
const _: () = assert!(
    MAX_VOTES_IN_FLIGHT + MAX_PINGS_IN_FLIGHT < cluster::quota::CALLS_AT_ONCE,
    "votes share a channel with the pings, and with one call to record a cursor"
);
/// How long a reply that names the version, and is not logged, waits for word from a mirror or the ledger.
pub const CONFIRMATION_AWAITED_FOR: Duration = Duration::from_secs(1);
/// How often a gateway looks for its dismissal in the store, while it hears neither the ledger nor another site's mirror.
pub const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A decided switch that has stood for this long is finished by a gateway. A standby coordinator takes over sooner.
pub const SWITCH_STRANDED_AFTER: Duration = Duration::from_secs(5);
/// Between reads of the leader's pulse, while requests are refused for want of a new one.
pub const PULSE_POLL: Duration = Duration::from_millis(25);

// Loading a version.

/// The gateway warns if the bank's store takes this long to give its copy of the ledger's record.
pub const SLOW_STORE_WARNING: Duration = Duration::from_secs(2);
pub const LOAD_RETRY: Duration = Duration::from_millis(500);
/// Between looks for an earlier charter that the store lacks. One that no node ever ran under is never filed.
pub const FORMER_CHARTER_RETRY: Backoff = Backoff::new(LOAD_RETRY, Duration::from_secs(10));
/// While the store keeps an entry waiting, the bank's embedders are asked for it this often. They hold it for 5 s.
pub const RECENT_ENTRIES_RETRY: Duration = Duration::from_millis(500);
/// While updates are collected anew, a load waits this long for the members, as the leader does.
pub const COLLECTION_TIMEOUT: Duration = Duration::from_secs(6);
/// Between tries at writing the floor to a disk that refuses it.
pub const FLOOR_RETRY: Duration = Duration::from_millis(200);

// Pings. How often they are sent follows from the charter, in `commit::presence`.

/// How soon the disk learns how far the members' logs have come, if no embedder is waiting for that.
pub const HEARD_WRITTEN_WITHIN: Duration = Duration::from_millis(500);
/// However many are, those writes begin this far apart.
pub const HEARD_WRITE_SPACING: Duration = Duration::from_millis(30);
/// Between the calls that tell one member's embedders of them.
pub const RECORDING_SPACING: Duration = Duration::from_millis(5);
/// Between reads of the embedders' stays in the bank's store.
pub const STORED_STAYS_REFRESH: Duration = Duration::from_secs(3);
/// However many embedders a member lists, together they get the pings of this many, and one dial in
/// each [`DIAL_SPACING`]. That is the most that a member can make a gateway spend.
pub const FULLY_PINGED_EMBEDDERS: u32 = 4;
pub const DIAL_SPACING: Duration = Duration::from_millis(40);
/// Between dials of an address that refuses them.
pub const REDIAL_AFTER: Duration = Duration::from_millis(200);
pub const MAX_DIALS_IN_FLIGHT: usize = 4;
pub const MAX_PINGS_IN_FLIGHT: usize = 16;
/// A member may be hostile, so no longer reply is read. It fits four cursors of each of the most members, and the stays.
pub const MAX_PING_REPLY_BYTES: usize = (64 << 10) + commit::presence::Stays::MAX_BYTES;
/// Between questions about one member's backlog. With the size of a reply, it keeps to the member's quota of bytes.
pub const BACKLOG_SPACING: Duration = Duration::from_millis(250);
pub const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);
pub const MAX_BACKLOG_REPLY_BYTES: usize = 50 << 10;

// Stopping.

/// A gateway that is told to stop goes on answering for at most this long, while another is starting.
pub const LONGEST_DRAIN: Duration = Duration::from_secs(15);
/// It waits this long for a sign of one.
pub const DRAIN_SILENCE: Duration = Duration::from_secs(1);
/// And this long if one last said that it was starting, since loading may delay its renewals.
pub const STARTING_SILENCE: Duration = Duration::from_secs(5);
pub const DRAIN_POLL: Duration = Duration::from_millis(25);
/// The ledger may be restarting too. It gets this long to show the others, and as long to take this gateway's leave.
pub const LEDGER_AWAITED_FOR: Duration = Duration::from_secs(5);

// The decision log.

/// How often the mirrors are matched with the bank's embedders.
pub const MIRRORS_REFRESH: Duration = Duration::from_millis(50);
/// `status` tells of answers that waited for the store for this long, so that it misses no short spell.
pub const ONE_SITE_REMEMBERED: Duration = Duration::from_secs(60);
/// A mirror that keeps failing is dialled ever less often, until a call to it has lasted this long.
pub const MIRROR_TRUSTED_AFTER: Duration = Duration::from_secs(60);
pub const MIRROR_RETRY: Backoff = Backoff::new(REDIAL_AFTER, Duration::from_secs(4));
/// How often the log's stream is announced in the ledger and the store, and how soon after a failure.
pub const ANNOUNCE_EVERY: Duration = Duration::from_secs(60);
pub const ANNOUNCE_RETRY: Duration = Duration::from_secs(1);
/// How often the store is searched for streams that nobody announced, over as many days as the nodes may send again.
pub const SURVEY_EVERY: Duration = Duration::from_mins(10);
pub const SURVEYED_DAYS: usize = 36;
/// How long an announcement waits for this disk's copy of the streams' names.
pub const KEPT_STREAMS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a gateway that is stopping tries to store its last decisions.
pub const LOG_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
/// And how long it then tries to tell the ledger how many there were.
pub const LAST_ANNOUNCE_TIMEOUT: Duration = Duration::from_millis(250);

// The file of tokens, and the console.

pub const TOKENS_REFRESH: Duration = Duration::from_secs(1);
/// A file that is empty or faulty is read again after this long, before it is believed.
pub const TOKENS_SECOND_LOOK: Duration = Duration::from_millis(250);
/// A file that takes this long to read counts as unreadable.
pub const TOKENS_TIMEOUT: Duration = Duration::from_secs(5);
pub const OVERVIEW_REFRESH: Duration = Duration::from_secs(1);
/// An overview is handed out for this long. A reader that finds an older one waits for the next.
pub const OVERVIEW_MAX_AGE: Duration = Duration::from_millis(1500);
/// Whatever has not answered by then is left out of an overview, so that nothing can hang the page.
pub const OVERVIEW_TIMEOUT: Duration = Duration::from_millis(1500);
/// A heartbeat waits this long for a version to answer from, and then says that applications are refused.
pub const HEARTBEAT_PIN_TIMEOUT: Duration = Duration::from_millis(400);
/// A node that has given no sign of life for this long is shown as down.
pub const NODE_DOWN_AFTER: Duration = Duration::from_secs(3);
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// A report that was lost may be restored, so the store is asked for its headline again, ever less often.
pub const HEADLINES_RETRY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(600));

/// How often a gateway that lacks a member reads the others' heartbeats, and the age at which one no longer counts.
pub const SIBLINGS_EVERY: Duration = Duration::from_millis(500);
pub const SIBLINGS_SILENCE: Duration = Duration::from_secs(5);
/// A crash gives a token back what it has used in this long.
pub const ALLOWANCES_WRITTEN_EVERY: Duration = Duration::from_secs(1);
