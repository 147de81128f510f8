# U46. Two late journals left a returned customer erased

Found by an independent tester of the fix of U42, which caused it.

**How it showed.** One journal had a customer's erasure, and another their return. The store was put back while both were away, and a repair and a training followed. When both had come back, the customer was unknown until a refresh, although nothing stayed lost.

**Cause.** A version acts on an erasure that is put back below its start, but not on a return.

**Fix.** If a repair has left a return's position to the table, the journal also appends a copy of it at the head, where every version reads it. The copy records that a table at its old position has the row, so it outranks no such table.

The first fix moved all the journal's entries to the head. That showed [U48](U48-a-late-journal-forgot-a-return.md), and caused [U58](U58-a-late-journal-blanked-the-banks-history.md).

**Tests.** `returns::a_return_that_a_journal_brings_back_below_a_table_is_appended_where_its_version_reads_it`, in `updates`, and on real processes `u46_two_late_journals_leave_a_customer_erased`, in `known_issues`.

**Cost.** As after [U45](U45-a-late-journal-dropped-a-return.md), a customer whom the version had erased is scored like anyone whom the bank adds, on the journal's row, until the next table or update.

**Attacked.** An independent tester found that the fix had caused U58, which is fixed.

**Since 5.0.0** the log is made of [streams of batches](../streams-of-batches.md), and the test is `intake::late_journals::two_late_journals_leave_no_customer_erased_who_had_returned`.
