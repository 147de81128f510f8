# W34. A run waited for good for a standby that would never lead

**Found by** reading [W2](6-W2-an-unreadable-table-beside-a-standby.md)'s fix. A developer (a model) then showed it on real processes.

**How it showed.** The leader lacked its table, and the standby's store was not mounted. `refresh` neither ended nor halted.

**Cause.** The leader paused for any live standby, but a standby takes the lead only if it reaches more.

**Fix.** The leader waits 30 s to be unseated, and then halts the run, naming the table. We did not have it predict the standby's choice from a heartbeat, which would state the election's rule twice.

**Test.** `a_run_without_the_leaders_table_halts_if_the_standby_is_unfit_to_lead`.

**Cost.** A standby that becomes fit later finds the run halted.
