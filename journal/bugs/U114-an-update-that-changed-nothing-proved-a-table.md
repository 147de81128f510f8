# U114. An update that changed nothing took an older table past a fork

This was a lead of [U29](U29-a-returning-journal-outranked-a-newer-table.md), which an independent tester showed on real processes.

**How it showed.** Payroll exported a table that stated no position. An embedder then acknowledged 20 rows and died before any gateway had heard of them, and the store was put back. The other embedder gave their position
to an update that repeated a customer's present row, and a `refresh` passed. When the journal came back, none of the 20 rows was served, and no loss was reported.

**Cause.** A table that has the latest updates was taken to have been exported after them, and so after all that came before. That does not follow if they repeat what it already had.

**Fix.** A table that is only compared with the log stops short of the last updates if they were accepted more than two seconds after its date. Its version then applies those, which gives the same rows, and it outranks no journal's entry from there on.
A date can only lower a position. It does not count unless it is later than the last table's and than the run that first read that one, and it holds no table back from a return or from an entry that makes up for a loss.

The tester proposed to count an update as proof only if its row differs from the last table's. But only that table's bins are kept, and an export may also have a changed row before its update is sent.

At first a date from before the last run counted too. A member whose exports were all dated an hour early then had a run halted, which `a_date_from_before_the_last_run_holds_no_table_back` now rules out,
but only if the runs are closer together than the dates are early. With nightly runs an early date still holds a table back, and that can halt the next night, which is [U127](U127-a-table-that-was-held-back-halted-the-next-night.md).

**Tests.** `updates_that_change_nothing_do_not_take_an_earlier_table_past_a_fork` and `a_date_holds_no_table_back_from_a_return_nor_counts_if_every_table_has_it`, in `positions` of `updates`.

**Cost.** A run that compares a table reads the log's indexes once more, and the list of the tables that were read has one more field, which may be absent. If the table is dated before the last updates, the next is compared with those too, and halts the run if it differs from them and states no position.
If the date is wrongly early, a journal that comes back after a fork outranks the table.

**What is left.** An older export that is copied into place after such an update, and so gets a later date, still passes for a newer one. That is among the README's limits, and stating the position avoids it.

**Heirs.** `a_row_that_turns_up_later_outranks_a_compared_table_but_not_one_that_states_a_later_position` is this history. No date counts any more.
