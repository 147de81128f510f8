# Amounts became dates, and a slow change of unit passed (K26)

**Found by** the project's own list of limits.

**How it showed.** A column of small amounts with `9999-12-31` in 70% of its cells was read as dates. A column that grew by a quarter each night was served after a week, though the same table halts a run if it comes at once.

**Cause.** A column's kind went by most of its cells. Each table was compared only with the last.

**Fix.** One or two dates beside many different numbers no longer make a column of dates, so it is refused by its row, as it is with fewer of them. A profile carries the one from the last training or accepted change, and a `refresh` warns if its amounts have moved far from that. A swap of day and month that leaves valid dates has the bytes of a sound file, and cannot be told.

**Test.** `amounts_are_not_read_as_dates_because_most_cells_say_never`, and `a_change_of_unit_that_halts_one_refresh_draws_a_warning_when_it_is_spread_over_a_week`.

**Cost.** A slow change of unit is still served. We first had it halt the run, and a tester (a model) of the fixes found that a sum for the year to date then stopped every night from the sixth on. The two have the same bytes. A stored profile is up to twice as large.

**Why no fix is possible.** A fixed daily amount, summed for the year to date, is multiplied by (n + 1) / n on night n, for every customer. A unit that changes by those steps gives the very same files, night after night. So any rule that halts the one halts the other, and only the member can say which it is.
 The second test above pins what remains: the table is served, with the warning.

So it is with a change that touches few values. A table in which one customer in twenty has a salary in another unit, or none, has the bytes of one in which they have had a bonus, or lost their job. Any threshold leaves such a pair just below it.
