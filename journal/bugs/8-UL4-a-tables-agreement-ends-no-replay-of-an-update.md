# UL4. A table's agreement ends no `replay` of an updated row (open)

A tester, a model, found it before 8.0.0 was released. 7.0.0 refers more. It hides no lie.

**Trigger.** Two members make ten risky customers safe by update, and each gets a `replay`. A third does the same by its next table. (a) The two alerts stand, though they are borne out. (b) A rollback to a version with the very same rows shows the third's too.

**Cause, from reading.** (a) `Watch::judged` takes only rows that were sent for news, and a run records no ending for an updated row. (b) `Watch::is_an_old_leap` leaves a sealed `replay` to the facts only outside a rollback.

**What to try.** For (a), have the run mark the updated memories of a customer whose sealed view has fallen at another member, so that the watch takes that for news once. Every new seal will not do, since new towers alone would then end alerts. No fix has been tried. Until then, `clear-alerts` ends these alerts.

**Test.** `alerts::open_bugs::a_table_that_agrees_ends_the_replays_of_updated_rows` is expected to panic.
