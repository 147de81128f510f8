# U41. After a fork, a restore to a later backup let an older row undo an erasure

Found by an independent tester who attacked the fix of [U39](U39-clocks-ordered-a-journals-entries.md).

**How it showed.** While no gateway heard, one embedder took a row, and Tuesday's backup had it. The store was put back to Monday's, and the other embedder took that customer's erasure at the same position.
The store was then put back to Tuesday's. The erasure's journal left it out, and the customer was scored again, although every clock was true.

**Cause.** An entry that stood in a fork, and that no journal had put there, counted as newer than all that was lost. But a restore can also bring the older branch back, and that leaves no mark.

**Fix.** Such an entry no longer outranks a lost one whose version vector names it, nor one that is dated later and knew that its position had been given out. Nor does it outrank an erasure that is dated later, if it did not know of that erasure.
A date counts for nothing if it is still in the future, or if the fork shows a restore before the entry.

**What failed.** The first try lacked that last condition. In one of about 4,000 random histories, wrong clocks then let a lost erasure undo a return. `no_date_counts_against_what_follows_the_mark_of_a_restore` is that history.

**What no fix removes.** Two entries at one position can know nothing of each other. Suppose that the store has A's, dated 12:30, and that only B's journal has B's, dated 13:00. Either B came first with a clock that was an hour ahead, and the
store was put back once. Or A came first, and the store was put back twice. If neither embedder runs again until 14:00, both histories leave the same bytes on every disk, and they need opposite results.
So if the lost entry is a row, the store's stands, which is right after one restore. If it is an erasure, it stands, since a refusal is the smaller harm.

**Tests.** In `forks` in `updates`, `a_row_that_a_later_backup_brings_back_does_not_undo_an_erasure` and `a_row_that_a_later_backup_brings_back_does_not_outrank_one_that_knew_of_it` fail without the fix.
`a_lost_entry_from_a_clock_that_was_ahead_undoes_nothing_that_a_fork_has_taken` guards the old rule.

**Cost.** In the first of those two histories, if B's entry is an erasure and A's adds that customer again, they now stay erased until the bank adds them once more.

**Heirs.** `no_row_from_another_branch_undoes_an_erasure_whatever_the_clocks_say` also goes back to the backup that has the row. `the_invariants_hold_in_every_schedule` restores any backup, in any order.
