# U73. A second late journal dropped erasures

Found by an independent tester of the fix of [U58](U58-a-late-journal-blanked-the-banks-history.md). The build before that fix has it too.

**How it showed.** One journal had a customer's return. Another had an update of that customer, and the erasure and return of 20 others. The log was put back while both were away, and a repair by table and a training followed.
When both had come back, a rollback scored all 20 on the members' rows from before their erasure, and certified 11 to 13 of them.

**Cause.** The first journal's copy of the return stands at the head, but is older than the second journal's update. So all of the second journal's entries are appended again, which keeps each customer only in their newest entry, and drops the erasures.

The wider cause is that the log took a later row to replace an erasure. It does not: a version whose table is from before the return must also give the customer a new place.
So one journal was enough, whenever its entries had to move, as after a repair with files or a fork. So was an erasure that a row in the log outranked.

**Fix.** A journal that appends entries again also appends a *mark* for each return among them, and for each erasure that it leaves out. The mark names the customers, and the first position at which a table contains their return.
A version with an earlier table erases those who still have their old place, and adds them again on their latest row, in one step. Any other version passes over the mark.
A mark is no row and no erasure, so it takes no part in ordering entries, and the earlier fixes are left as they were.

**What was not done.** To keep a copy from displacing entries would have mended only the history that was reported. To append the erasure itself would have erased the customer again in versions that had no need of it, which was [U52](U52-a-live-restore-erased-and-added-a-returned-customer.md).

**Tests.** `late::every_kept_version_comes_to_what_was_acknowledged_once_the_journals_are_back`, in `updates`, runs seeded histories against a list of what was acknowledged. Three journals come back in any order, among restores, repairs of each kind, tables and sweeps.
It then collects every kept version from its start, and explains earlier decisions. On real processes there are `intake::journals::a_late_journal_gives_a_returned_customer_a_new_place_only_where_the_table_lacks_the_return`, and the tester's script, `u73_a_second_late_journal_drops_erasures`.

**Cost.** The log has a new kind of mark, which earlier builds cannot read, and which keeps the hash of each of its IDs for good.
The histories also show a cost of [U45](U45-a-late-journal-dropped-a-return.md) and U46. If an erasure is in the log before its return is known there, a version whose table has the return may give the customer a new place too. They then have the alert `no_record` until the next table.

**Since 5.0.0** the log is made of [streams of batches](../streams-of-batches.md), and the test is `intake::late_journals::after_two_late_journals_a_rollback_scores_nobody_on_rows_from_before_their_erasure`.
