# U80. A late journal's return outranked a table that stated its position

Found by an independent tester, in a random history on real processes.

**How it showed.** The bank erased 20 customers and added them again. It then exported a table with newer rows for them, which stated that position. Its store was put back while the journals were away, a repair left the file out, and a journal came back.
After a refresh all 20 were scored on the journal's older rows, and 11 were certified.

**Cause.** The rule of U29, that such a table outranks a late journal, was missing from `position::erased_for`, which knew only the table's position and not that it was stated.
So the customers stood erased for that table, were taken off its roster, and were added again on the moved entry's row.

**Fix.** `erased_for` takes the table's `Reach`, and judges a return by the same rule as any other row.

**Test.** `returns::a_table_that_states_its_position_contains_a_return_that_a_late_journal_appends_again`, in `updates`, was seen to fail without the fix.

**Cost.** None is known.

**Heirs.** `a_late_journal_adds_no_customer_on_a_row_that_the_banks_table_outranks` is this history, on real processes.
