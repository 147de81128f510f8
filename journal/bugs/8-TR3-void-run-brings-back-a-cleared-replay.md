# TR3. `void-run` brings back a replay that was cleared (open)

A tester, a model, found it before 8.0.0 was released. The fix of X56 caused it.

**Trigger.** Payroll's update makes ten risky customers safe, and the bank clears the replays. That run seals the old table, and the update is served over it. The next table is broken. Roll back, mend it, and void that run. All ten have a `replay` again. They have none if the table was exported anew before the clearing.

**Cause, from reading.** `Recollection::without` lays the seals of the checkpoint's own run over its peaks, also those that an update overrode and that were never served.

**What to do.** In `Carried::take_in_own_seal`, count an updated customer's seal only if it was served, which a `Seen` fact that is no update proves. If entries of that version are lost, count it as now, or X56 comes back. Two shortcuts are unsound. Skipping every cleared customer forgets a risky table that was served after the clearing. Skipping those with a fact that `is_catching_up` does so too, since a new watch also marks later updates in that way. Until then, clear the alerts again.

**Test.** `alerts::open_bugs::voiding_a_run_brings_back_no_cleared_replay` is expected to panic. It takes the coordinator's steps by hand, so a fix there must be made in it too.
