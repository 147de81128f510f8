# V49. A leader whose store was not mounted stopped all scoring

Found by an independent tester.

**How it showed.** One of two coordinators started on an empty mount point, as after a reboot, and led. Both gateways refused every application for as long as it ran, although the store and the standby were sound. No answer was wrong.

**Cause.** The leader took the empty folder for a store that had lost its entries. It collected them anew into that folder, and announced revisions that no gateway could read. The folder took every write, so the standby seemed to reach no more.

**Fix.** Each coordinator looks every 2 s whether its store has anything of the served version. If the leader's has not, its pulse says so, and the coordinators compare what they reach, as in [V48](V48-an-idle-leader-that-is-cut-off.md). Having that version now counts before all else but a store that takes writes.
A store that is really lost is alike for all of them, and one that does not answer is not taken to lack the version.

**Test.** `a_leader_on_an_empty_folder_gives_way_to_a_standby_that_has_the_store`, in `intake/unmounted.rs`. With the fix, the tester's script has none of its 20 answers refused.

**What failed.** At first it counted before that too. An independent tester showed that a standby with no store at all then unseated a sound leader whose store had lost the version, so that `train` hung. A unit test in `reach.rs` now holds the order.

**Limits.** Gateways may refuse for the seconds until the takeover. With no sound standby they refuse as before, and only that node's `doctor --config` names the cause.

**Cost.** Each coordinator reads the record and lists one folder of the bank's store every 2 s, and the pulse has a new field. While the store really lacks the served version, each calls every trainer and embedder up to twice a second.
