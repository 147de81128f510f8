# D40. Durations that had lost their type were read as seconds

Found by an independent tester of the clients and connectors.

**How it showed.** DuckDB writes a column of durations as bare microseconds, and so does pyarrow in CSV. When 1,000 unchanged rows came so, as an update or as one partition of a table, 454 risks changed and 73 declines became approvals.

**Cause.** [D9](D9-parquet-times.md)'s fix refused durations where the bins were fitted to bare numbers, but not the reverse.

**Fix.** Bins that were fitted to durations take nothing else but nulls. Bins that were fitted to dates or times in Parquet refuse a Parquet column of plain numbers, and still take text.
A fresh training is held to the same rule, so partitions that mix the two are refused.

**What remains.** A bare number in CSV for a column of dates or times is still taken for seconds since 1970. Bins from before this fix do not say that they were fitted to times.

**Test.** `misreadings::bare_numbers_are_refused_in_a_column_of_durations_or_times`, in `data`, was seen to fail without the fix.

**Cost.** A table with durations can be updated only in Parquet. A preprocessing has a new field, which is written only for a column of dates, times or durations ([D42](D42-an-upgrade-unread-acknowledged-seconds.md)).

**Attacked.** An independent tester found D42 and D43. Sound times in other units and encodings still pass.
