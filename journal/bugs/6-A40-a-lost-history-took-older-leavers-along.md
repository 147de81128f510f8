# A40. A run that passed over a lost version forgot absent customers

**Found by** a tester (a model) of the fixes of [A30](6-A30-a-lie-across-a-gap.md) and [A36](6-A36-a-rollback-from-a-lost-version.md).

**How it showed.** The bank's store went back one version, and the bank trained afresh. Thirty customers whom that roster lacked later returned with safe rows, and were certified approvals. The backup had all their peaks, and a `replay` on ten.

**Cause.** A run went back to an older history only for the rows of its own roster. It listed leavers, and their sealed alerts, from the served version alone.

**Fix.** It lists them from every kept version back to the latest that has a history, each with their highest peak. That history's lists of alerts go on too.

**Test.** `intake::absences::leavers_keep_the_peaks_that_the_version_before_a_lost_history_has`, seen to fail without the fix.

**Cost.** Only a run that finds the served history lost pays: it reads the older versions once more. The lost versions do not count towards a leaver's lifetime, and what they had cleared can return.

**Leads**, from reading. A history that has its index but has lost a shard is not passed over for leavers. A leaver who is added by update under the version whose history is lost, and is in the next table, does not take the older peak.
