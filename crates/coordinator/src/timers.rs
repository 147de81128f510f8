//! Every timer of a coordinator. `runs::pace` has the rule for how much slower than the others a member may be.

use std::time::Duration;

use cluster::retry::Backoff;

/// How often the leader writes its pulse, and a standby reads it. A small call that has failed is tried again as often.
pub const BEAT: Duration = Duration::from_millis(200);

// Every coordinator.

/// How often the ledger is read with no news. It bounds the cost of a watch that hangs, and of a restore.
pub const LEDGER_REREAD: Duration = Duration::from_millis(500);
/// A leader that wakes may write once before it finds its connection broken. This is too short for another to have led.
pub const VOUCHES_FOR: Duration = Duration::from_secs(2);
pub const SHARE_FACTS_EVERY: Duration = Duration::from_secs(2);
/// How often facts are shared while the record and the updates stand still, and no other coordinator has put any back.
pub const SHARE_IDLE_FACTS_EVERY: Duration = Duration::from_secs(30);
pub const FILE_CHARTERS_EVERY: Duration = Duration::from_mins(1);
pub const READ_COPIES_EVERY: Duration = Duration::from_hours(1);
pub const LOAD_RETRY: Duration = Duration::from_secs(2);

// The directory.

/// A node that has not called for this long is taken to be down.
pub const ABSENCE: Duration = Duration::from_millis(3500);
/// Every trainer that is up enlists within this time.
pub const ROLL_CALL: Duration = Duration::from_millis(3500);
pub const ROLL_CALL_POLL: Duration = Duration::from_millis(20);
/// The least time between one writer's uses of the ledger.
pub const ENLISTMENT_SPACING: Duration = Duration::from_millis(50);
/// The bank's store is compared even with no news, since it may have been restored.
pub const STAYS_COMPARED_EVERY: Duration = Duration::from_secs(3);
/// The least time between those comparisons, whatever a member sends.
pub const STAYS_SPACING: Duration = Duration::from_millis(200);

// Who leads.

pub const TAKE_OVER_AFTER: Duration = Duration::from_secs(3);
/// The longest that a standby waits before it unseats a live leader. The wait doubles each time, and resets after a
/// calm spell, since a member could otherwise keep the lead changing by seeming cut off from whoever has it.
pub const LONGEST_UNSEATING_WAIT: Duration = Duration::from_mins(5);
/// How often a leader that has refused the ledger looks at the bank's copy again.
pub const RECORD_COMPARED_EVERY: Duration = Duration::from_secs(2);
pub const MEASURE_REACH_EVERY: Duration = Duration::from_millis(500);
pub const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A store that takes a small write within this time is not busy. On Garage that write is five calls.
pub const QUICK_WRITE: Duration = Duration::from_millis(500);
pub const LOOK_AT_STORE_EVERY: Duration = Duration::from_secs(2);
pub const LOOK_AT_DISK_EVERY: Duration = Duration::from_secs(1);
pub const DISK_HUNG_AFTER: Duration = Duration::from_secs(3);
/// How long a leader that lacks its table waits to be unseated, before it halts the run. A fit standby needs about 4 s.
pub const LEAD_OFFERED_FOR: Duration = Duration::from_secs(30);
/// After this long, a coordinator whose table has failed counts as fit to try again.
pub const TABLE_FAILURE_COUNTS: Duration = Duration::from_mins(5);

// The sequencer of updates.

/// The wait for an embedder that hangs. It doubles while too few members are heard.
pub const RECALL_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
/// It doubles for a slow embedder, and covers its 1 s wait for news.
pub const ASK_TIMEOUT: Backoff = Backoff::new(Duration::from_secs(3), LONGEST_ASK);
pub const LONGEST_ASK: Duration = Duration::from_secs(48);
/// The least time between two calls, however promptly the embedder says that it has nothing.
pub const ASK_SPACING: Duration = Duration::from_millis(25);
/// A member is asked only so long before the next entry may be written, or its reply would grow stale in the queue.
pub const ASK_AHEAD: Duration = Duration::from_millis(20);
/// Asking the embedder that takes a member's submissions saves two reads of its store. The wait doubles with each try,
/// since that embedder may be one that the bank cannot reach.
pub const TURN_TO_THE_FED_EMBEDDER: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_mins(5));
pub const ASK_RETRY: Duration = Duration::from_millis(250);
/// A member that has had more to send for this long is lagging.
pub const LAGGING_AFTER: Duration = Duration::from_secs(5);
/// How often the registers are compared while there is no version to ask a member about.
pub const IDLE_EXCHANGE: Duration = Duration::from_secs(1);
/// How often a member is asked for erasures under the bank's former keys, while no run waits for those.
pub const FORMER_ERASURES_EVERY: Duration = Duration::from_secs(3);
/// How long the bank's new erasures wait for the members to store them.
pub const ERASURES_AWAITED_FOR: Duration = Duration::from_secs(2);
/// How long a version's first entry waits for the facts on this disk. After that they count as lost.
pub const FACTS_ON_DISK_AWAITED_FOR: Duration = Duration::from_secs(20);
/// How long a run waits for a member that answers, and does not send again the rows whose facts are lost.
pub const LOST_ROWS_AWAITED_FOR: Duration = Duration::from_secs(300);
/// How long the alerts of a version from before 5.0.0 wait for the register of erasures, which may be empty.
pub const FORMER_LIVES_AWAITED_FOR: Duration = Duration::from_secs(10);
pub const HANDOVER_TIMEOUT: Duration = Duration::from_millis(500);
pub const ENTRY_RETRY: Duration = Duration::from_millis(500);
/// A leader that has waited this long for the bank's store may be the only one that cannot use it.
pub const STALLED_AFTER: Duration = Duration::from_secs(3);
pub const TIDY_EVERY: Duration = Duration::from_secs(5);

// Runs.

/// A night must last this long, with no run active, to count. So a clock's flicker starts nothing,
/// and an operator gets a word in even if runs take longer than the period.
pub const NIGHT_STEADY_FOR: Duration = Duration::from_secs(1);
pub const RUN_POLL: Duration = Duration::from_millis(100);
/// A stage's time reaches the ledger at least this often.
pub const LONGEST_TICK: Duration = Duration::from_mins(1);
pub const PROBE_STORE_EVERY: Duration = Duration::from_secs(5);
/// A small write that takes this long has hung. It may rightly have to queue behind a run's large ones.
pub const STORE_HUNG_AFTER: Duration = Duration::from_secs(10);
/// A wait of this long, for something that should be quick, is reported as a pause.
pub const SLOW: Duration = Duration::from_secs(2);
/// A run is `running`, and commits, only if every member has answered a call made within this long.
pub const HEARD_LATELY: Duration = Duration::from_secs(3);
pub const FIRST_PING_TIMEOUT: Duration = Duration::from_millis(1500);
pub const PING_EVERY: Duration = Duration::from_millis(200);
/// After this long without an answer, the run is reported as paused.
pub const TRAINER_SILENT_AFTER: Duration = Duration::from_millis(400);
/// After this much longer, the term ends so that a standby can take the seat.
pub const TRAINER_GONE_AFTER: Duration = Duration::from_secs(4);
/// A trainer whose disk takes this long over a sync gives up its seat, if a standby's disk is prompt. Only a rollback
/// has no work to lose by that, and none that could keep a sound disk so busy.
pub const HUNG_DISK: Duration = Duration::from_secs(120);
pub const HUNG_DISK_IN_A_ROLLBACK: Duration = Duration::from_secs(2);
pub const PROMPT_DISK: Duration = Duration::from_millis(500);
/// Long enough for a standby trainer to take a failed one's place.
pub const EXCUSED_AFTER: Duration = Duration::from_secs(6);
/// A run that makes no step in this long is reported as paused.
pub const STEP_STALLED_AFTER: Duration = Duration::from_secs(1);
pub const STEP_POLL: Duration = Duration::from_millis(50);
/// How long a halt waits for the members to note the tables that the run has not read. They go on afterwards.
pub const SIGHTING_AWAITED_FOR: Duration = Duration::from_secs(2);
/// While a backup puts it off.
pub const RETIRE_AGAIN_AFTER: Duration = Duration::from_secs(10);
pub const RETIRE_TIMEOUT: Duration = Duration::from_secs(600);

// Roll-outs.

pub const DECIDE_EVERY: Duration = Duration::from_millis(25);
pub const DECLARE_EVERY: Duration = Duration::from_millis(40);
/// The bank's other embedders are asked for its erasures too, if the one that was quickest takes this long.
pub const CLEARANCE_HEAD_START: Duration = Duration::from_millis(150);
pub const GAP_AWAITED_FOR: Duration = Duration::from_millis(400);
pub const LULL_AWAITED_FOR: Duration = Duration::from_secs(1);
pub const LONGEST_LULL: Duration = Duration::from_secs(3);
/// How long a decided switch waits for the gateways' disks, and for their reads of the last entry.
pub const PREPARATION_AWAITED_FOR: Duration = Duration::from_millis(500);
pub const ACTIVATION_HEARD_WITHIN: Duration = Duration::from_millis(50);
/// A roll-out that waits longer, for anything but loading, is reported as paused.
pub const USUAL_ROLLOUT: Duration = Duration::from_secs(3);
/// The least time between two dismissals of a gateway, or tries at one. [`cluster::dismissals::KEPT`] rests on it.
pub const DISMISSAL_SPACING: Duration = Duration::from_secs(1);
