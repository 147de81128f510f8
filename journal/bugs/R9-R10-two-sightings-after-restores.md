# R9 and R10. After restores, positions were acknowledged twice, and a rollback left a member missing

Both were found by the review of 1.0.0, each in one run of its witness, and neither needed a fix of its own.

**R9.** After every store was put back, 180 positions were acknowledged twice, and `status` named the bank for `bad_changes`. The likely cause was that positions were given out again, which [U4](U4-unserved-update-lost-in-silence.md) and [U5](U5-a-restore-of-the-banks-site-forgot-erasures.md) fixed.
The same seed, 9042, is now clean: none of 1,335 positions was acknowledged twice, and no poll showed a breach. The machine was busy, so that run had only one restore of every store, and one of the ledger.

**R10.** After a repair with no files, a rollback to a version that the member's store had lost left that member missing. Journals now spare that repair ([R7](R7-restore-loses-updates.md)). Where it is still needed, `degraded` is the honest answer, and
`a_repair_with_no_files_frees_no_version_that_lacks_the_rows` covers it. A second run with seed 69105 did not reach a rollback, so it says nothing more.
