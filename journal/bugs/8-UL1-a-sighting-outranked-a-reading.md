# UL1. After the upgrade, a sighting outranked 7.0.0's reading

A tester, a model, found it. The fix for TM2 had caused it.

**Trigger.** 7.0.0 published Monday's table, and payroll sent 200 rows. After the upgrade its export failed, its script stated the new position, and a run halted on the bank's file. The next `refresh` was published, and 190 answers went back.

**Cause.** A reading counted only if the bytes had no sighting, and the halted run had made the first, at the new position.

**Fix.** The lower of the two counts.

**Cost.** None.

**Test.** `a_sighting_does_not_outrank_the_reading_of_a_release_that_kept_none`.
