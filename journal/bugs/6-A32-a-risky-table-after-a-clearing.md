# A32. After a clearing, a table's risky row set no peak

**Found by** a tester (a model) of the core.

**How it showed.** After a clearing, payroll sent the accepted row again, and that night's table had a newer, risky one. Its next replay had no alert.

**Cause.** A seal beside an accepted update was always taken for a file that lags.

**Fix.** It is so only if it is no riskier than the sealed row that the update replaced.

**Test.** `a_table_that_turns_risky_after_a_clearing_sets_a_peak`, seen to fail without the fix.

**Cost.** A lagging file whose row turns riskier brings a cleared alert back.

**The rest.** If the table kept the old risky row and only came to state the update's position, that row was served and still set no peak. A run cannot tell, since positions are the member's own word. But the version can: once the member has caught up without sending the update, its seal is served, and sets its peak then. See [the rule](../what-the-alerts-remember.md). `so_does_one_whose_risky_row_only_comes_to_outrank_the_cleared_update` was expected to fail, and now passes.
