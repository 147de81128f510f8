# T18. A history in another unit was published

**Found by** a tester (a model) of suspected losses.

**How it showed.** Payroll's history was exported again with its numbers times 100, and today's table was not. `train` warned and published, and today's rows were scored with the other unit's bins.

**Cause.** A shift in the file that new bins are fitted to only drew a warning. That is sound only if the same file is scored. Today's table seemed unchanged, since its old and new cells fell into the same few bins.

**Fix.** A run halts when a column of the history and of today's table part. They are apart if nine tenths of today's values lie where under a tenth of the history's do, which needs no common customers and so covers a first history. They are also apart if the history has shifted, and is then still far from today's table. A column that was nearly apart in the served version passes, so a difference is accepted once, and slow drift halts no night.

**Test.** `training/units.rs`.

**Cost.** A column that a year moves wholly, such as a date of last login, halts the first run with a history until it is accepted. A first history whose unit is within a small factor of today's only warns.

**A regression.** A developer (a model) found that a table which repeats eight of its history's rows halted the first run. Its values lay in eight scattered bins, which together had under a tenth of the history's. They must now lie in one range, which may wrap round from the highest bin to the lowest. Where a table has under 32 distinct rows and most of its columns agree with the history, a column's commonest value is also no longer left out. The test is `a_few_of_the_historys_rows_many_times_over_are_in_no_other_unit`.

**A standing difference excused a new one.** A tester (a model) of members' files found that a column which was nearly apart could then change its unit in the history, and `train` published. A history whose amounts have moved in this run is no longer excused. The test is `a_difference_that_was_accepted_does_not_let_the_history_change_its_unit_again`, seen to fail without the fix. A new history in which such a column has honestly moved must be accepted again.

**Why a near unit has no fix.** A first history in a currency worth 0.8 of today's has the same bytes as a sound one from before amounts rose by a quarter, and there is no earlier history to hold it to. `so_does_a_first_history_in_another_unit_but_not_one_that_a_year_has_moved` requires the sound one to pass, and to draw the warning.

No smaller bound on the factor would be safe. A sum for the year to date is twelve times as large in December as in a sound history from January, and a history of monthly amounts beside a table of yearly ones has the same bytes. Neither file nor description names a unit. So the line is drawn where the towers could not score today's values anyway, and a widely spread column can differ by a large factor within it.
