# R30. Slopes that were exported just after a restore of the ledger lacked the latest returns

An independent tester read this from the code, and a test then showed it on real processes.

**How it showed.** A customer was erased, added again, and scored on the members' nulls. The ledger went back to before the return. Until a leader had announced the newer entries again, `reasons` explained that decision by the sealed row, even with its `--revision`.

**Cause.** The outline of a kept version was read only as far as the ledger announced.

**Fix.** It is read as far as the store's newest entry, if that is later and the bank has signed it, as the gateways do. In that case an outline that has been filed comes first, since the ledger may still want a version that has been replaced.

**Test.** `reasons_know_of_a_return_that_a_restored_ledger_has_yet_to_announce`, in `intake/memory.rs`, was seen to fail without the fix.

**Cost.** `export slopes` and `notice write` list the entries in the store. They fail while an entry beyond the announced one is damaged, until a leader has gone past it.
