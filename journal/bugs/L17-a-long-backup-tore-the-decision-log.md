# L17. A long backup could lack decisions from before it began

Read from the code by an independent tester.

**How it showed.** A copy listed a stream's small files, and reached them only after the mirrors had joined and deleted them, which takes ten minutes or more. The backup then had neither, and the restored log had a gap.

**Cause.** As in [U27](U27-a-backup-that-a-sweep-overtook.md), one pass cannot be sure to see a whole log.

**Fix.** The runbook's procedure now ends by copying `decisions` again until no file has vanished. A small file is deleted only after its joined one is stored, and that is never deleted.

**Test.** `a_backup_that_the_joining_overtakes_has_every_decision_from_before_it`, in `decisions`, takes that step from the runbook, and was seen to fail without it.

**Cost.** The bank's backup lists its decisions once more.
