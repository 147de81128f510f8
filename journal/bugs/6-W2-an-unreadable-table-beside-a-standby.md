# W2. One trainer's unreadable table halted every run

**Found by** a tester (a model) of training.

**How it showed.** With the first trainer's folder of data empty, every run halted, though its standby could read the table.

**Cause.** An absent or unreadable table counted as bad input, which no other trainer could do better with.

**Fix.** The trainer sends such an error as `NOT_FOUND`. The coordinator then gives each of the member's trainers one try before it halts the run.

**What failed.** The first try marked the error in the status's details, which our channels strip from every reply.

**Test.** `a_trainer_without_its_table_gives_way_and_the_run_halts_only_if_none_has_it`.

**The leading coordinator** halted the run in the same way. It now adds its name to a list in the run's record, and pauses while a coordinator that is not listed has a changing heartbeat (`runs/absent_table.rs`). Such a standby takes the lead at once, unless it reaches less of the rest. The usual wait doubles with each unseating, and would have made a table that is missing everywhere take minutes to report. The test is `a_leading_coordinator_without_its_table_gives_way_and_the_run_halts_only_if_none_has_it`.

**Cost.** A table that is missing everywhere halts the run a moment later, and the bank's about 4 s later, with a change of leader.
