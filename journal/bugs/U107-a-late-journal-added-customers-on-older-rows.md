# U107. A late journal added customers on rows that the bank's served table outranked

Found by an independent tester who followed a lead of [U80](U80-a-late-return-outranked-a-stated-table.md).

**How it showed.** The bank erased 20 customers, added them again, and exported a table with newer rows that stated that position. Its store lost the return, a repair left it out, and a refresh followed. A journal then came back.
Until the next version all 20 were scored on the journal's older rows, and 13 were certified.

**Cause.** They stood erased when the roster was made, so the table's rows for them were not kept. The moved entry added them on its own cells.

**Fix.** If the table states a position that contains the entry's old one, the bank still adds them, but withholds its row, as any other member does. `reasons` refuses for them. The next version has them on its roster, with the table's row.
To keep the table's rows for everyone who stands erased would give a full answer, but the bank would then store what it was told to erase.

**Test.** `a_late_journal_adds_no_customer_on_a_row_that_the_banks_table_outranks`, in `intake/returns.rs`, was seen to fail without the fix.

**Cost.** The bank is missing for those customers until the next version, or until it sends their rows again.
