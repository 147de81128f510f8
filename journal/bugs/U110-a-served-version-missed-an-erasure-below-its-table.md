# U110. The served version missed an erasure that a late journal put back below its table

Found by an independent tester, in a random history on real processes.

**How it showed.** The bank erased 20 customers and lost that, with the journal away. A repair with `--in-table` and a refresh followed. The bank added the 20 again, and the journal came back.
Until the next version all 20 kept the members' rows from before the erasure, and 12 to 16 were certified.

**Cause.** The erasure went back to its own position, before the version's start. The version had taken the return for an ordinary update, and looks for such erasures only among customers who have no later row.

**Fix.** Before a journal puts an erasure back at a position that was left to a table, it appends the mark that renews a place ([U78](U78-a-repair-dropped-a-returned-customers-erasure.md)), for those of whom the log has something newer. Only versions whose tables are from before the return act on it.

**Test.** `an_erasure_that_is_put_back_below_a_table_renews_the_place_of_a_customer_who_has_returned`, in `updates`, was seen to fail without the fix.

**Cost.** The mark takes a position, so in that case the journal waits for a gateway's word before it puts anything back.

**Heirs.** `a_late_journal_gives_a_returned_customer_a_new_place_only_where_the_table_lacks_the_return` has the late journal, though the members hand the erasure back before it. Whenever an erasure arrives, it now changes the customer's life, and so unseals them: `an_erasure_that_a_late_journal_puts_back_below_the_table_is_served`.
