# V42. A restored record from two releases before was refused by everyone

Read from the code by an independent tester.

**How it showed.** A ledger was put back to a backup from before two upgrades. Every node refused its record, under the rule of [M16](M16-releases-that-meet-in-the-ledger.md), and so did `repair restore-ledger`.
If the bank's store was that old, the command put the refused record into an empty ledger itself.

**Cause.** The release in the record stood for a leader that is running, and only a leader could change it.

**Fix.** `restore-ledger` reads a record from any older release, and writes the newer of that and the bank's copy. If that one's release is too old, it leaves the release out, and the next leader puts in its own.
The nodes' refusal now names the command. The command itself refuses a copy from a release that is too new.

**What was not chosen.** A coordinator could take over such a record by itself. But one that had been upgraded too far by mistake would then shut out all the others.

**Test.** `onboarding::upgrades::a_ledger_or_a_store_from_several_releases_ago_can_be_restored` was seen to fail without the fix.

**Cost.** None.

**Attacked.** It held for an independent tester, with builds whose release number had been changed.
