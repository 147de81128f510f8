# V19. A gateway that outlived a restore stopped registering

**How it showed.** Found by the review of 1.0.0. The ledger and the bank's store went back to an earlier version while a gateway stayed up. It refused, rightly, but `train` then waited until somebody restarted it.

**The cause.** Its lease disbelieved the record, so it neither wrote its registration nor loaded what was announced.

**The fix.** The gateway starts afresh under a new key, as a restart would. [The floor](V2-a-restore-of-everything-took-a-version-back.md) now does the refusing.

**The test** is the second round of `gateways_that_outlive_the_banks_restore_take_later_revisions_and_versions_by_themselves`, in `serving/floors.rs`.

**Attacked.** An independent review read the fix and found nothing. The witness lost a version once under running gateways, and service came back.

**Cost.** None.
