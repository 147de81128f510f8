# UL4. A table's agreement ended no `replay` of an updated row

A tester, a model, found it before 8.0.0 was released. 7.0.0 refers more. It hid no lie.

**Trigger.** Two members make ten risky customers safe by update, and each gets a `replay`. A third does the same by its next table. (a) The two alerts stood, though they were borne out. (b) A rollback to a version with the very same rows showed the third's too.

**Cause.** A run cannot tell whether a member's update or its seal will be served, so it leaves such rows to the watch. (a) The watch took only updates for news. (b) A rollback held a sealed `replay` to the peak alone, and never asked what the others had seen.

**Fix.** (a) A served seal is news for the other members' alerts if it has fallen by more than its member's threshold. New towers alone seldom move a view so far. (b) A rollback holds a sealed `replay` to the rule for any leap, with the others' latest views, unless a riskier row has followed it. At first each half let a lie through: see [VL3](8-VL3-withdrawn-records-ended-a-replay.md) and [VL4](8-VL4-a-rollback-certified-a-retracted-leap.md).

**What is left.** A table whose fall is under its own threshold is no news, so a small leap that it bears out stands until the customer's next update.

**Cost.** None that we could measure.

**Tests.** In `alerts::lagging_tables`: `a_table_that_agrees_ends_the_replays_of_updated_rows`, `a_rollback_shows_no_sealed_replay_that_updates_bear_out_unless_a_riskier_row_has_followed` and `one_table_that_agrees_ends_no_replay`.
