# Bugs

A review of `0014f4e`, which was release 1.0.0, found 99 bugs on real processes, and listed 49 smaller items. Each entry here says how a bug showed, what caused it, how it was fixed, which test shows it,
what an independent attempt to break the fix found, and what the fix cost. A *case* is the review's own script for a bug, and the *witness* is its checker, which records a cluster's answers while it injects faults. The README lists [the bugs that are still open](../../README.md#known-issues).

## What is left

These gaps remain behind a fix. Each has a test that is expected to fail, and a row in the README's known issues.

| bug | what is left |
|---|---|
| U28 | An embedder that is paused across a restore can leave an object inside a loss. If no journal has that position, the object is taken for the lost one. |
| U29 | A journal that returns after a repair outranks a newer table, if the log has no rows between the loss and that table's position. |
| U40 | A journal that returns after the sweep erases a returned customer, if the repair left that erasure out. |
| U26 | For a customer whom the bank adds under a version, a repair's row outranks a newer row in that version's table, until a later table or update replaces it. |

Testers read these leads from the code, and had no time to try them:

- Two updates for one returning customer in a single group are both noted as returns. Once the second is swept, the return may pass for one that an older table contains.
- For about 2 s after a failover, a standby embedder may answer an addition from a swept row that `reasons` no longer finds.
- A customer whom the bank's table drops and an update adds again gets a member's row or its nulls, by whether a sweep has run. A tester's own checker saw that twice.
- One unreadable cell withholds every row of its entry ([N24](N24-a-rollback-reads-a-lacking-column-as-null.md)), while `reasons` judges each row alone. `refresh --accept-data-change` may turn withheld rows into nulls.
- More than 16 writers may misorder a fork ([U39](U39-clocks-ordered-a-journals-entries.md)).
- The peaks that updates raised are lost if their entries are lost and the leader restarts too ([N10](N10-alerts-forgot-updates.md)).
- Both clients let a later batch that is wholly refused replace an earlier one that was mostly answered.
- A late put in S3 could overwrite the list of the tables that were read, or a version's outline.
- A forged file of decisions that names a later day may silence the warning of `explain` about itself.
- A long backup may tear the decision log, as it did the log of updates ([U27](U27-a-backup-that-a-sweep-overtook.md)).
- After an upgrade, the joining of old days may push recent files out of what the mirrors keep.
- A restored ledger whose record is two releases old may be refused by every coordinator.
- A second bare `rollback` probably returns to the version that the first one left.

## Updates and restores
- [U1](U1-forked-log.md). After a store was put back, the log forked, and a repair was silently lost.
- [U2](U2-sweep-of-an-emptied-store.md). A sweep deleted acknowledged updates when the store listed no manifest.
- [U3](U3-resent-erasure-dropped.md). A resent erasure was acknowledged from memory, although the store had lost it.
- [U4](U4-unserved-update-lost-in-silence.md). A restore silently lost an update that was durable but not yet served.
- [U5](U5-a-restore-of-the-banks-site-forgot-erasures.md). A restore of the bank's whole site forgot erasures.
- [U6](U6-repair-never-ends.md). If the bank could not give its changes under the served version, scoring never came back.
- [U7](U7-served-was-said-too-soon.md). "Served" was said too soon.
- [U8](U8-repair-overwrites-newer-rows.md). The repair brought erased customers back, and overwrote newer rows.
- [U9, U10 and R8](U9-U10-R8-what-a-repair-left-out.md). A repair gave up erasures, IDs and returns that only the store had held.
- [U11](U11-repair-hides-later-loss.md). Any repair hid every later loss of an older object.
- [U12](U12-large-repair-served-early.md). A large repair was served before its last rows.
- [U13](U13-added-customers-without-members-rows.md). Added customers were scored without members' rows, and nobody was named.
- [U14](U14-gateways-that-outlived-a-restore-took-no-updates.md). Gateways that outlived a restore took no more updates.
- [U17](U17-rows-from-before-an-erasure.md). A customer who was added again got the members' rows from before the erasure.
- [U23](U23-a-retry-while-its-journal-is-away.md). A retry is applied again while the only journal with its ID is away.
- [U41](U41-a-later-backup-undid-an-erasure.md). After a fork, a restore to a later backup let an older row undo an erasure.
- [U42](U42-an-erasure-put-back-below-a-table.md). An erasure that a journal put back below a version's table was not served.
- [U43](U43-a-plain-update-was-refused.md). A plain update was refused if the table's ID was `CUSTOMER_ID`.
- [U44](U44-a-mark-takes-a-position-that-was-heard.md). After two restores, a wrong clock can order two changes although a gateway heard of the first. It is open.
- [U45](U45-a-late-journal-dropped-a-return.md). A journal that came back after a sweep dropped a customer's return.
- [R3](R3-repair-without-files.md). The repair with no files freed versions that lacked the lost rows.
- [R4](R4-one-position-twice.md). After a restore, two embedders acknowledged one position.
- [R6](R6-revisions-were-used-twice-and-refusals-named-an-older-version.md). Revisions were used twice, and refusals named an older version.
- [R7](R7-restore-loses-updates.md). A store that was put back lost acknowledged updates, which someone had to hand in again.
- [R8](R8-a-returned-customer-stayed-erased.md). After the bank's repair, a customer who had returned stayed erased.
- [R11](R11-rollback-to-a-version-that-the-store-lost.md). A rollback to a version that a member's store had lost was served without that member's updates.

## Tables, updates and clocks
- [N1](N1-a-date-taken-as-proof.md). A table's date was taken as proof that it contained an update.
- [N2](N2-stale-updates-outrank-newer-tables.md). Stale updates outranked newer tables.
- [N3](N3-row-of-a-returning-customer.md). The log dropped the row of a customer who was erased and added again.
- [N4](N4-an-added-customers-replaced-row.md). An added customer was certified on a row that the member's table had replaced.
- [N5](N5-the-sweep-forgets-too-soon.md). The sweep forgot rows and submissions' IDs too soon.
- [N6](N6-going-back-to-an-older-table.md). Going back to an older table lost compacted updates in silence.
- [N7](N7-two-readings-of-the-banks-table.md). The bank's roster and its position came from two readings of its table.
- [N8](N8-too-many-new-customers.md). Too many new customers stopped every erasure, and then scoring.
- [N9](N9-updates-cut-by-the-wrong-charter.md). After a rollback across an amendment, an update was scored without one of its columns.
- [N12](N12-erased-cells-outlasted-explain-days.md). An erased customer's cells outlasted `explain_days`.
- [N13](N13-a-wide-update-served-in-parts.md). A wide CSV of under 8,192 rows was served in parts.
- [N14](N14-a-column-that-an-update-lacks.md). A column that a pending update lacked counted as null in silence.
- [N15](N15-retry-refused-after-a-new-column.md). A retry was refused although it had been applied.
- [N20](N20-a-new-format-under-an-old-name.md). An embedder of an earlier build misread the table's rows for new customers.

## Versions, training and the ledger
- [V1](V1-a-lost-ledger-passed-for-a-new-one.md). A lost ledger passed for a new one.
- [V2](V2-a-restore-of-everything-took-a-version-back.md). A restore of every store took a version back.
- [V3](V3-a-backup-from-a-roll-out-served-the-older-version.md). A backup from a roll-out served the older version.
- [V4](V4-the-recovery-ended-on-a-lower-version.md). The documented recovery ended on a lower version.
- [V5](V5-a-cached-file-goes-bad.md). A cached file that went bad changed the model, and dropped updates and erasures.
- [V6](V6-a-store-put-back-in-mid-run.md). A store that was put back in mid-run gave a version whose table existed nowhere.
- [V7](V7-ledger-restart-in-a-switch.md). A restart of the ledger in a switch stopped all scoring for a lease.
- [V8](V8-one-wrong-clock-deleted-tables.md). One trainer's wrong clock deleted the tables that reasons need.
- [V10](V10-a-rollback-to-a-lost-bundle.md). A rollback to a damaged bundle waited for ever.
- [V11](V11-a-candidate-was-served-under-anothers-number.md). A candidate was served under another model's number.
- [V12](V12-a-ledger-went-back-without-breaking-a-connection.md). A ledger went back without breaking a connection.
- [V13](V13-a-deposed-leader-on-a-restored-ledger.md). A deposed leader's write landed on a restored ledger.
- [V15](V15-a-leader-refused-for-ever.md). A leader refused for ever if the ledger was put back before the bank's store.
- [V16](V16-a-leader-with-a-broken-disk.md). A leader whose own disk was full or broken paused the run for ever.
- [V17](V17-a-damaged-patch-stopped-tidying.md). One damaged patch stopped all tidying of an archive.
- [V18](V18-train-attached-to-any-run.md). `train` attached to runs that were not trainings.
- [V19](V19-a-gateway-that-outlived-a-restore-stopped-registering.md). A gateway that outlived a restore stopped registering.
- [V28](V28-a-run-number-is-given-out-again.md). A run's number is given out again after a restore.

## The decision log
- [L1](L1-a-lost-disk-lost-answers.md). A gateway's lost disk lost answers that clients held.
- [L2](L2-a-restored-store-lost-decisions.md). A restore of the bank's store lost decisions, and `--check` might not notice.
- [L3](L3-the-check-passed-with-a-dead-disk.md). `--check` passed while a dead disk had lost decisions.
- [L4](L4-an-old-image-hid-its-loss.md). An old image of a gateway's disk hid its loss as `recovered`.
- [L5](L5-a-torn-write-failed-the-check-for-ever.md). A torn write made `--check` fail for ever.
- [L6](L6-explain-ignored-gaps.md). `explain` gave an earlier decision as the latest.
- [L7](L7-a-damaged-file-was-deleted.md). One bad bit made the gateway delete a whole file from its outbox.

## One dishonest member
- [M1 and M10](M1-one-reply-header.md). one reply header panicked its caller.
- [M2](M2-calls-that-are-never-read.md). a member that answered calls without reading them exhausted every gateway.
- [M3](M3-a-hostage-after-a-new-key.md). after an honest change of keys, one member could block training for good.
- [M4](M4-a-card-that-breaks-handshakes.md). one member's card broke every node's handshakes.
- [M5](M5-stolen-secret-raises-a-floor.md). A stolen secret held up every training, even after it was replaced.
- [M6](M6-a-store-past-its-quota.md). the bank could fill a member's store past its quota.
- [M7](M7-a-trainers-disk-and-memory.md). the bank could fill a trainer's disk and memory.
- [M8](M8-a-deadline-laid-on-an-honest-member.md). a missed deadline was laid on an honest member.
- [M15](M15-text-that-turns-round.md). a member's words could turn the text round.

## The gateway's edge
- [G1](G1-withdrawn-token.md). a withdrawn token kept working.
- [G2](G2-spliced-receipts.md). a spliced receipt hid an alert.
- [G3](G3-replayed-hello.md). one replayed hello locked every new client out.
- [G4](G4-strangers-on-http2.md). strangers on HTTP/2 starved honest clients.
- [G5](G5-receipts-hung-batches.md). a few receipts hung a token's batches while the store was silent.
- [G6](G6-unread-errors.md). unread errors filled a gateway's memory.
- [G7](G7-metrics-flood.md). a flood of requests for `/metrics` stalled a node.
- [G8](G8-late-body.md). a sound request that arrived late was called malformed.
- [G9](G9-repeated-key.md). a repeated key in a request was scored silently.
- [G12](G12-grace-for-a-member-that-is-behind.md). `review verify` accepted a grace that no gateway grants.
- [G13](G13-application-ids-as-floats.md). the Python client sent application IDs as floats.

## Data, labels and commands
- [D1](D1-stale-noisy-labels.md). As the loan book turned over, the nights replaced good towers with noise.
- [D2](D2-corrected-labels.md). After swapped labels were corrected, almost everyone was a certified approval.
- [D3](D3-field-in-another-unit.md). An application field in another unit turned certified declines into certified approvals.
- [D4](D4-same-row-as-csv.md). An unchanged row got another answer when it was handed in as CSV.
- [D5](D5-stray-quotes.md). Two stray quotes gave one customer another's cells.
- [D6](D6-files-skipped-in-silence.md). Files of a partitioned table were skipped in silence.
- [D7](D7-night-after-a-rollback.md). The night after a rollback published the broken table again.
- [D8](D8-history-without-the-roster.md). A history that matched none of the roster was published.
- [D9](D9-parquet-times.md). Spark's timestamps wrapped round, and durations lost their unit.
- [D10](D10-exposure-of-skewed-columns.md). `grade fit` understated exposure, and `--max-exposure` did not bound it.
- [D11](D11-up-deleted-keys.md). `up` deleted keys that it had not made.
- [D12](D12-commands-overwrote-data.md). `synth` and `monitor` overwrote the user's data.
- [D13](D13-a-ban-stops-updates.md). Banning a column stopped all of that member's updates.
- [D14](D14-empty-column-unnoticed.md). An empty column went unnoticed behind a grader, or beside a sound history.
- [D16](D16-null-as-a-group.md). `review fairness` took a CSV file's nulls for a group.
- [D17](D17-alerts-counted-twice.md). `review members` counted an answer once for each kind of alert.
- [D18](D18-small-partition.md). One small partition made a sound table unreadable.
- [D19](D19-few-rare-codes.md). `grade apply` refused a few sound rows.
- [D20](D20-labels-of-one-outcome.md). Labels that were all 0 were published.
- [D22](D22-unsynced-output.md). a loss of power could empty a grader.
- [D23](D23-readable-heads.md). everyone could read the file of heads.
- [D24](D24-up-dropped-tokens.md). a second `up` dropped the user's tokens.

## etcd and S3
- [S1](S1-two-puts-of-one-name.md). Two puts took one name.
- [S2](S2-a-second-server-crashes.md). The death of one store server crashed a second.
- [S4](S4-the-repair-only-simulated.md). The repair for a store's lost disk only simulated.
