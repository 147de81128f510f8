# D55. Dates and bare numbers could still stand in for each other

Found by an independent tester of the clients and connectors.

**How it showed.** A table had a column of pandas periods, which Parquet holds as bare numbers. When 1,000 unchanged rows came as CSV, with dates there, 554 risks changed. Much the same happened with timestamps under bins of bare numbers, and with bare numbers in Parquet under bins that were fitted to dates in CSV.

**Cause.** The guard of [D40](D40-bare-ticks-were-read-as-seconds.md) looked in one direction for times, and knew them only by Parquet's types.

**Fix.** Dates that are written as text count too when bins are fitted. Bins that were fitted to no date or time say so, and refuse one in either format.

**Test.** `misreadings::dates_and_bare_numbers_never_stand_in_for_each_other_in_a_table_of_either_format`, in `data`, was seen to fail without the fix.

**Cost.** A preprocessing has a new field for each column of numbers, and each CSV cell in one is looked at once more. Bins from before this fix do not have the field, and take dates as they did until the next training.
That training halts if the log still has dates that an earlier release acknowledged for a column of bare numbers, until the table contains those updates.
