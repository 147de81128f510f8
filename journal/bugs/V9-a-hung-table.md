# V9. A node whose table hung was never replaced by its standby

**How it showed.** Found by the review of 1.0.0. One node's table never answered, as on a dead mount. After 120 s a trainer's run was still paused, and a leader's said `running`. The case is `hung_reader_is_never_replaced_by_its_standby.py`.

**Cause.** A seat ended only on an error or on silence. A node whose read never returned still answered pings, and a leader kept its pulse.

**Fix.** A node makes every call to its table on a pool of threads apart, and gives up on one that is unanswered for 20 s (`cluster/src/tables/watched.rs`). The reading then fails as it does when an S3 server
is away. A trainer loses its seat to its standby. A leader pauses the run, and reports a lesser reach for five minutes, so a standby takes over by the rule that already covers a broken store.

Only single calls are timed, so neither a table's size nor the work between reads counts. A call that is given up and ends after all gives the next ones twice its time, for an hour. So a slow table is read in the end,
while a mount that stays dead earns nothing, and costs each night the same 20 s. Doubling the wait at every failure would have lost a night within two weeks.
A watch over the whole reading was not used, because its stuck threads would have kept the trainer's turn, and in time all of rayon's pool.

**Tests.** `training::hangs::a_leader_and_a_trainer_whose_tables_hang_give_way_to_their_standbys`. In `cluster`, `tables::watched::tests` cover a table that hangs once it is open, and one whose every read is too slow.

**Cost.** Each read of a table passes between two threads. A call that never returns keeps its thread. After 512 of those the node reads no table until they end or it is restarted, though it does all its other work.
