# V2. A restore of every store took a version back

**How it showed.** Found by the review of 1.0.0. Every store was put back to a backup from version 1. Gateways that had served version 2 answered from version 1, and the next `train` gave the number 2 to another model.
The case is `everything_restored_reuses_a_version_number.py`.

**The cause.** Only the stores remembered which versions there had been.

**The fix** is the floor, in `commit/src/floor.rs`. A gateway syncs the active version and the digest of its contents to `floor.json` before any answer names it, and refuses anything lower or different.
It still renews its lease and loads what is announced, so any run that publishes brings it back. It registers the floor, and the leader numbers above every floor that it has seen,
by at most 100,000 at a time. `status` shows no version, and says `halted`, while a registered floor is above the ledger. A file that is damaged or another consortium's is ignored.

Each coordinator also keeps the highest registered version in `last-version.json`. The leader's pulse has it, and gateways raise their floors to that within a quarter of a second. So one disk of a gateway, an embedder or a coordinator is enough, or
[one member's store](V20-one-members-memory-was-not-believed.md). With all of those gone, no copy of the number is left. No flag was added to name it by hand.

**The tests** are `with_every_store_restored_the_gateways_disks_keep_a_version_from_going_back_or_being_used_twice` and `the_disks_of_the_coordinators_keep_a_version_from_going_back`, in `serving/floors.rs`, and the stories in `commit/tests/stories/floors.rs`.

**Attacked.** An independent review broke it on real processes. Every store was restored, the gateways' disks were lost, and `train` had taken the number 2 before a gateway started. The members remembered a version 2, but not its contents,
so their floor admitted another model under that number. A roll-out now halts if a floor has its number and no gateway has seen those contents (`Floor::forbidding`), and the next `train` took the number 3.
The test is the story `a_number_that_only_the_members_remember_goes_to_no_roll_out`. The witness found that the number of a *run* is still given out again after such a restore, so `status` can show that run at a lower step. That is [V28](V28-a-run-number-is-given-out-again.md).

**Cost.** After such a restore nothing is scored until a run publishes. The first requests after a switch wait for one small file to be synced, and a gateway whose disk refuses that file refuses the new version.
A gateway's disk has one more file, which is written again for each revision.
If the gateways' disks are lost too, `train` may have to be run twice.

If only the coordinators remember, a gateway could answer before it had heard from them, which was [V37](V37-a-gateway-answers-before-it-has-read-the-pulse.md).
