# R13. Just after the ledger and the bank's store were put back, `status` named an older version

**How it showed.** An independent review polled `status` through eight restores, with seed 360003. Two polls of 1,104 named the version before the one that clients had seen. Each came within a quarter of a second of the restored ledger's start.

**Cause.** [R6](R6-revisions-were-used-twice-and-refusals-named-an-older-version.md) had `status` compare the record with the gateways' floors. But it read those from the ledger, where they are as old as the backup until a gateway registers anew. With the gateways down, that lasts for as long as they are.

**Fix.** Before the command names a version, it waits to see a gateway register, over the same connection to the ledger. If that floor is higher, it looks again. If no gateway registers within 3 s, it names no version, says why, and sets `version_is_unconfirmed`.
A timestamp in the registration would have spared the wait, but the promise may rest on no clock. Commands that only follow a run do not wait.

**Test.** `status_names_no_version_from_the_banks_backups_before_a_gateway_has_registered`, which failed without the fix. The tests of an old ledger now expect no version from the command, since the bank's copy could be old too and no gateway registers with such a ledger.

**What is left.** One gateway's word is taken. If the first to register has lost its disk, or has been frozen since before the forgotten version, `status` can name the older one until that gateway has heard the members or another has registered.

**Cost.** `status` takes up to a quarter of a second longer. While no gateway registers, it takes 3 s and shows no version.
