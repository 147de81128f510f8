# R6. Revisions were used twice, and refusals named an older version

**How it showed.** Found by the review of 1.0.0. After the ledger and the bank's store were both put back, answers differed from earlier ones with the same version and revision. Where a version was lost too, refusals and `status` named the older one.
The case is `refusals_and_status_name_an_older_version.py`.

**The cause.** Only the leader's memory kept a revision from being used again, and a refusal for too few members named whatever version the ledger had.

**The fix.** [The floor](U5-a-restore-of-the-banks-site-forgot-erasures.md) holds the revision and every member's position, and [the leader goes on above it](U14-gateways-that-outlived-a-restore-took-no-updates.md).
Below its floor a gateway refuses before it has a version to name, and `status` shows none while a registered floor is above the ledger.

`status` still named the older version until a gateway had registered anew, which is [R13](R13-status-named-an-older-version.md).

**What is left.** A revision that a gateway applied in the last moment before its disk was lost, and that was never declared served, may be given out again.

**The tests** are those in `serving/floors.rs` that call `assert_refuses_below`, and `gateways_that_outlive_the_banks_restore_take_later_revisions_and_versions_by_themselves`.

**Attacked.** An independent review ran the case again, and the witness, in whose six restores of the ledger and stores no answer named an older version and no revision had two meanings.

**Cost.** `status` and each look of a waiting command list the gateways once more.
