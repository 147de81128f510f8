# E9. A damaged mark let an old table lose an update

**Found by** a reviewer (a model) of the design.

**How it showed.** With the marks under `updates/dropped` cut short, a refresh took a table from before an update that the log had let go of, and the replaced row was served again.

**Cause.** `Store::get_json` gave the same for a damaged object as for an absent one, and the mark was not held to the digest in its name.

**Fix.** It is checked against its name. A damaged one stands for "everything up to the position in its name", which bars every table that the real one did. The next tidying with the same tables writes it again.
`Store::read_json` tells damaged from absent, and the notes of a table's description and of expired updates are now read with it.

**Test.** `a_damaged_mark_still_bars_an_older_table_and_is_written_again`, and `a_damaged_note_is_not_taken_for_a_plain_table_and_the_next_run_mends_it`.

**Cost.** While a mark is damaged, a table must state its position, even if it was compared before. While a note of the description is, the member takes no updates that depend on it, until the next run or a restore.

**Elsewhere.** A tester (a model) of the operator's tools flipped one bit in the list of tables that were read. The next refresh took an unchanged table to contain later updates, and 41 of 59 customers got their replaced rows. Each reading now has a digest, and a table whose reading fails it is compared with the log again. The test is `a_reading_with_a_wrong_digit_is_not_believed`. Readings by earlier releases have none.
