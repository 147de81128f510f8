# R45. A backup that the tidying overtook had no table of any earlier version

Found by an independent tester of the operator's tools.

**How it showed.** A member copied its store just after a version, as the runbook said. After a restore it could give no reasons under any earlier version, and `doctor` passed.

**Cause.** That is when the trainers replace the last version's table by a patch. The copy listed the folder before the patch was there, and reached the table after it had gone. Every older table leans on that one.
`doctor` read the patches that existed, and never asked whether they led to a whole table.

**Fix.** The runbook's procedure copies `sealed` again, and `chain` too, whose head is replaced in the same way. A table is deleted only once its patch is durable, so either the first pass has the whole table, or the second has its patch.
`doctor` follows each signed version's patches to a table whose listing and shards are all there.

**Test.** `a_backup_that_the_tidying_overtakes_has_every_table`, in `member`, takes that step from the runbook. It was seen to fail without the check, and then without the step.

**Cost.** A backup lists two more folders again. A copy in one pass can still be torn, and `doctor` then says so.
