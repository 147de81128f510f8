# A41. A peak outlived its customer's erasure in a version from 4.0.0

**Found by** the test of the upgrade, before [the alerts' rule](../what-the-alerts-remember.md) was released.

**How it showed.** After two rollbacks between versions that 4.0.0 had made, a customer who had been erased and had returned got a false `replay`.

**Cause.** A sealed row is now judged by the peaks that it is owed, unless they are from an earlier life. Such a version lists no lives, so every peak passed for the present one's.

**Fix.** The register and the position of the bank's table give the life.

**Test.** `what_release_4_stored_gives_the_same_answers`.

**Cost.** While such a version is served, a coordinator may keep a second list of the erased customers.
