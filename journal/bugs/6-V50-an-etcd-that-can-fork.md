# V50. An etcd that can fork was accepted in silence

**Found by** a tester (a model) of the core.

**How it showed.** Once, after a restart under load, one of three servers of etcd 3.5.1 lacked a write that the others had.

**Cause.** etcd's own notes say that 3.5.0 to 3.5.2 can do so when killed. Our tests pinned 3.5.1, and `doctor` asked for no release.

**Fix.** `doctor` asks each of the ledger's servers for its release, and warns of those three. The tests fetch 3.4.16, which is the newest that we could get from conda-forge, and is from before that bug. Nodes still run on any release, so that an upgrade of Tribunal stops no scoring.

**Test.** `doctor_warns_of_an_etcd_that_can_fork`.

**Cost.** Every test on etcd needs `micromamba`. `doctor` cannot see the etcd behind a SeaweedFS.
