# UZ4. Deletions that a warehouse has appended are still dropped (open)

**Found** by a tester, a model, in the fixes for UR2 and UR4. 7.0.0 has it too. 100 of 100 deleted customers were served, with no warning, if:

- the inner events have only `__deleted`, in a feed of Snowflake's or Delta's;
- a nested deletion stands beside a `_CHANGE_TYPE` that has no timestamp;
- Snowflake wraps Delta, which wraps Debezium.

**What to try.** This is the third round of holes in one rule. State it once: a live row wins a tie only against the warehouse's own deletion, and any other tie between a deletion and a live row is refused.

It has no test yet.
