# X61. An upgrade from backups doubted every added customer

A tester, a model, found it in 7.0.0.

**Trigger.** 6.0.0's backups were restored on new machines. After the first `refresh`, each added customer had a `replay` on every member.

**Cause.** A restored ledger has no head of the updates until a leader finds it in the store. A coordinator converted the former release's entries before that, found none, and never looked again.

**Fix.** A conversion counts as done only once there is a head, and a coordinator that follows one converts what is left.

**It came back with X20's fix**, under which a restore of the ledger begins each overlay again. The conversion then saw only the new entries. It now goes back to the last stretch that has a former release's. The test had compared the alerts before and after the refresh, so it noticed only by a race, and it now requires that there are none.

**Cost.** None.

**Test.** `onboarding::former_release::an_upgrade_from_backups_converts_the_alerts_in_the_entries`.
