# E3b. A table cannot move on from an update that it has once had (open)

**Found by** an older case, which [E3's fix](6-E3-a-stale-export-discarded-updates.md) broke.

**How it showed.** Payroll states no position. One export has an update's row, and a later one has a new row for that customer. Release 5.0.0 served it. The night now halts until payroll states its position.

**Cause.** Every changed table is compared with each customer's latest update, and a row that differs may be older or newer.

**Fix.** One was built in 9d1c3c90, 7162c38e and 4542a949, and undone. It let a row pass if its update had once been proved, and the row went back to none in an earlier table or update. The case then held, and so did those of E3 and T19. But a tester (a model) of the fixes had a stale export discard acknowledged rows in two ways, and each gave ten certified approvals:

- The export had an earlier line of the same NDJSON submission. Only the last line reaches the log.
- The update had stayed within one of the old table's bins, and another cell had moved.

A halt is better than that loss. To try again, halt if the update is binned like the former row, and have a batch say that it has dropped earlier lines. A stale row that no table or update ever showed would still pass, and that fix gave up once any version had expired.

**Test.** `a_table_may_move_on_from_an_update_that_an_earlier_one_had` is expected to fail.

**Cost.** None.
