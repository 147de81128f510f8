# E3b. A stale export could pass for one that had moved on

**Trigger.** A table states no position. One export has an update, and a later one comes from a stale replica, with a value that no table or update had shown. It was taken for a newer row, and the update was discarded.

**Cause.** [The rule for moving on](6-E3b-a-table-could-not-move-on.md) could only show that a value was unlike those that had been seen. A stale one and a new one leave the same bytes.

**Fix.** The rule is gone: a table that differs from an update states its position. With it went the notes of what each run had opened, the reader of earlier tables, the comparison by cells, and the mark on rows whose submission had no repeated customer, about 550 lines in all. Nothing reads `tables/opened` in a store of 6.0.0 any more. It holds nothing of any customer. Stored rows with that mark read as the others do.

**Cost.** A member with no `contains_updates`, whose rows change without updates, now halts the first time. In 6.0.0 it did so after its first halt, rollback, history or expired version.

**Test.** `intake::stale_exports::an_export_that_differs_from_an_update_must_state_its_position`, and the first test of `tables::tests`. They replace all the tests of moving on, each of whose stale exports differs from an update, and so halts by this one rule.
