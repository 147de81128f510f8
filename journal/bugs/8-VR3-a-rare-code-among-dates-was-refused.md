# VR3. A rare code among dates was refused in the table's own rows

**Found** by a tester, a model, in the fix for UR9, which caused it. `update` and `grade apply` refused a code that one row in 180,000 had.

**Cause.** The small codes were noted only in the sampled rows.

**Fix.** Among times they are noted in every row that fitting reads, as bare numbers are.

**Cost.** One more look at each cell of a column of dates while fitting.

**Test.** `misreadings::a_rare_code_among_dates_is_taken_in_an_update_though_the_sample_missed_it`.
