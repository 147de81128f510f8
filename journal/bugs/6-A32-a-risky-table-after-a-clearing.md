# A32. After a clearing, a table's risky row set no peak (open in part)

**Found by** a tester (a model) of the core.

**How it showed.** After a clearing, payroll sent the accepted row again, and that night's table had a newer, risky one. Its next replay had no alert.

**Cause.** A seal beside an accepted update was always taken for a file that lags.

**Fix.** It is so only if it is no riskier than the sealed row that the update replaced.

**Test.** `a_table_that_turns_risky_after_a_clearing_sets_a_peak`, seen to fail without the fix.

**Cost.** A lagging file whose row turns riskier brings a cleared alert back.

**Open.** If the table keeps the old risky row and only comes to state the update's position, that row is served and still sets no peak. The member can then go back to the very view that the bank accepted. The run would need each update's position to tell, which has not been tried. `so_does_one_whose_risky_row_only_comes_to_outrank_the_cleared_update` is expected to fail.
