# R25. After a restore, the leader gave out revisions again before the gateways had registered

Found by the witness, on `all-stores` with seed 380013. **It is only partly fixed.**

**How it showed.** The ledger and every store went back from revision 608. The leader started a moment before the gateways, and collected the updates again under the same numbers. For half a second, 246 answers
named version 21 and revision 608, and differed from the earlier ones that did. Their rows were newer, and not stale.

**Cause.** After [R6](R6-revisions-were-used-twice-and-refusals-named-an-older-version.md), only the gateways' registered floors kept a number from being used again. A gateway that registers late accepts the new entry under its own last number, if that has every update that it knew.

**Fix.** Each coordinator keeps on its disk the highest revision that it has written or seen announced. A leader that finds the ledger and the store behind that begins the overlay again 1,000 above it, which allows for a standby's lag.

**Test.** `a_leader_that_starts_before_the_gateways_gives_out_no_revision_twice`, in `serving/floors.rs`.

**What is left.** If the coordinators' disks are lost too, the race is as it was. The same test with empty disks shows that, and is expected to fail. So it is if the new leader had been down since before the backup, or for over 1,000 revisions.
The fix to try is for the embedders, which keep the bank's signed declaration, to return it with their changes, so that the leader has it before it writes an entry.

**Cost.** Each coordinator writes a small file after each revision, in the background. Revisions jump by 1,000 after such a restore.

**Attacked.** An independent tester ran the witness on `all-stores` with another seed, and it was clean.
