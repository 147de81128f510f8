# D42. After an upgrade, an acknowledged update with a duration in seconds could not be read

Found by an independent tester of the fix of [D40](D40-bare-ticks-were-read-as-seconds.md).

**How it showed.** An earlier build acknowledged 500 rows in CSV, with a duration as seconds, and served them correctly. After the upgrade, `reasons` said that the member had been missing, and a refresh made all 500 `degraded`.
The tester also saw a training halt on a column of numbers, because one partition had only nulls there, typed as durations.

**Cause.** D40's fix held the rows that were already in the log to its new rule. The older check, for durations where the bins count bare numbers, did not spare nulls.

**Fix.** Bins that 2.0.0 fitted to durations read the log's rows as 2.0.0 did. They still refuse bare numbers in a table or a new update.
New bins are told from those by `has_times`, which is now set for durations too. They never guess, so a fresh training halts and names the column until such rows are handed in again or a table contains them. One check now covers both directions, and spares nulls.

**What remains.** Until the training that follows an upgrade, or after a rollback to a version from 2.0.0, a bare number that 2.0.0 logged counts as seconds, even if its writer meant another unit.
Nothing tells the two apart, so that is a limit. Numbers that were logged since are no longer read so ([D53](D53-a-rollback-read-new-numbers-as-seconds.md)).

**Tests.** `misreadings::bins_of_an_earlier_release_still_read_the_seconds_that_it_acknowledged` and `misreadings::nulls_that_are_typed_as_durations_fit_a_column_of_numbers`, in `data`, were seen to fail without the fix.

**Cost.** The stored bins of a column of durations have `has_times` too.
