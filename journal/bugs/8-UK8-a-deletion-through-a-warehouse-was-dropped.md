# UK8. Debezium's deletion was dropped if it came through a warehouse's feed

**Found** by a tester, a model. 7.0.0 has it too. Flattened events were appended to a Delta or Snowflake table, whose own feed was sent. 200 of 200 deleted customers were scored on the row before.

**Cause.** Only the first tool's order counted. The update and the deletion tied in one commit, and among net changes a live row wins.

**Fix.** If the warehouse has only inserted a customer's rows, its table is the inner tool's log, whose order then counts too.

**Cost.** Such a file is read twice more if it repeats a customer.

**Test.** `feed_order::events_that_a_warehouse_has_only_appended_go_by_their_own_tools_order`.
