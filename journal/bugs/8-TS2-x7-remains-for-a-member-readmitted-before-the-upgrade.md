# TS2. X7 remains for a member that was admitted again before the upgrade

**Open.** A tester, a model, found it while checking the fix for X7.

**Trigger.** A member is expelled and admitted again with an empty store under 7.0.0. After the upgrade it goes on backing up into the same folder, and then loses its store. `restore` refuses the newest snapshot, and advises one from the former membership first. After that and a refresh, 49 of 50 customers were scored on that membership's rows.

**Cause.** Only a run that admits a newcomer gives a log its identity (`coordinator/runs/own_logs.rs`). Both logs are therefore 0, and `require_furthest` (`backup/regress.rs`) takes them for one.

**What we would do.** File the identity at the upgrade: the first version of the member's present stay, which the bank's filed charters show. The snapshots alone cannot tell, since a trainer that kept its disk copies its earlier `signatures/` into the new store. Until then the runbook tells such a member to start a new folder.

**Test.** `the_backups_of_a_member_that_an_earlier_release_admitted_again_are_told_apart` is expected to fail.
