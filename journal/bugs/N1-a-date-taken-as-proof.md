# N1. A table's date was taken as proof that it contained an update

Found by the review of 1.0.0.

**How it showed.** A bad row was acknowledged, and after one `refresh` the row that it had replaced was a certified approval. A `cp` of the table was enough
(`copying_an_unchanged_table_discards_updates.py`). So were an update during the export, `grade apply`, and a wrong clock at either end (`update_during_an_export_is_lost.py`,
`grading_an_export_discards_later_updates.py`, `table_dated_in_the_future_discards_updates.py`, `slow_embedder_clock_loses_an_update.py`).

**Cause.** A table was taken to contain every update that the embedders' clock put before its modification time.

**Fix.** `updates::position` uses no time. A table's position is the one that it states, or the one that its bytes had in an earlier run, or the log's head if it has every customer's
latest update since the last signed table. Otherwise the run halts and names the line to add. A stated position beyond the head halts too, and so does a stated time.

- `data::Comparison` compares parsed values in the columns that the update and the table share. Numbers below 2^24 are compared as `f32`, so that a CSV update equals its row in a Parquet table.
- An absent row counts as nulls, except at the bank. A bank's row makes a customer even if it has no value, so there an absent row always differs.
- There is no proof across an open loss, whose rows cannot be compared.
- Two things remain the member's word, and draw a warning: a changed table that repeats its position and differs from later updates, and an earlier table that is put back under a later position.
- A table that no run has read, and whose date has fallen, halts the run unless it was compared with every update. That was a warning at first, and an older export then lost the updates that its predecessor had contained.
  A date can so cause a halt, but never gives a position. The test is `a_table_that_is_dated_earlier_than_the_last_must_state_its_position`, which replaces the one that expected the warning.
- A time is refused by the run and not by the parser, since the intake reads the same description, and updates must go on.

The first comparison began its walk at the last table's position. That failed when the position lay within one group of submissions, so it now walks from the start.

Deciding for each customer would be unsound. A row that has not changed since an update may have missed it, or have gone back.

**What no fix removes.** Suppose that an update set a debt to 7, a table then contained it, and tonight's table says 1 and has a fresh date. The debt may have been paid down to 1, or this may be a copy of an export from before the update.
The bytes, the date and the log are the same in both cases, and the right answers differ. To halt on both would halt every night on which a customer who was once updated has changed. For the same reason nothing can contradict a stated position.

**Tests.** `intake::nights::no_date_decides_which_updates_a_table_contains`, and the rules one by one in `updates`' `tests::positions`. Those replace
`files_contain_the_entries_that_were_accepted_before_they_were_written`, which pinned the old rule. The story in `intake::stories` now expects the halt, and states the position that the date used to give.
The audit already stated its positions. The tables of `bench/nights.py` either equal their updates or never change.

**Attacked.** An independent review broke it twice on real processes, and found one needless halt. All three are fixed.

- Payroll's store was put back, and its trainer read a newer table before its embedders had put the log back. The table got position 0, for good, and an old update outranked it in silence. The bank now sends each
  member's floor with `Prepare` and `Ingest`. A table that no run has read halts the run if the log ends before that, or has an open loss among the updates to compare, where the proof used to stop before the loss. So does a known table whose
  position is beyond such a log's end. The tests are `intake::nights::a_table_that_is_read_before_lost_updates_are_put_back_is_not_outranked_by_them`, and `a_log_that_ends_before_what_was_served_gives_no_table_too_low_a_position` in `updates`.
  That costs a field in two messages, which is 0 if absent, and those halts. If the bank has lost its floors too, and no embedder has started, nothing tells the trainer.
- An export that followed a table which was put back, but never signed, passed for a newer one. See [N6](N6-going-back-to-an-older-table.md).
- An `f32` above 2^24 in a Parquet table seldom equalled its own digits in a CSV update, so each night with such an update halted. The table's row is now also compared as it would be read back from text (`a_large_f32_equals_the_digits_that_it_is_written_with` in `data`).

Seven nights with a graded member, a history, a steady feed, erasures, returns, new customers and rollbacks ran without a halt or a wrong row. So did a member that was expelled and admitted again, and a partitioned table with dates, times,
decimals and codes. A table in S3 was not tried.

Those fixes changed two tests, `only_a_statement_takes_a_table_past_lost_updates` and `a_table_from_before_the_rows_that_were_dropped_is_refused`. Each expected a position that was a guess, and now expects
the exact halt, and that a stated position ends it. A second review found both as strict as before, and added to the first that a proof takes a table no further while the loss is open.

**Cost.** Every run reads each table once more to hash it, which for a table in S3 is a second download, and once more again if the table has changed while updates are pending.
A run now halts where it used to guess, so a member whose updates never pause must state a position with each export. `contains_updates` no longer takes a time.
A member's store has one new object, `tables-read`, with the last 4,096 tables' digests. The first run after an upgrade knows no digest, and may halt once.
