# R13. Just after the ledger and the bank's store were put back, `status` named an older version

**How it showed.** Found by an independent review, which polled `status` through eight restores, with seed 360003. Two polls of 1,104 named the version before the one that clients had seen. Each came within a quarter of a second of the restored ledger's start.

**Cause.** [R6](R6-revisions-were-used-twice-and-refusals-named-an-older-version.md) had `status` compare the record with the gateways' floors. But it read those from the ledger, where they are as old as the backup until a gateway registers anew. With the gateways down, that lasts for as long as they are.

**Fix.** The command names a version only once it has seen a running node vouch for the ledger, by a new write over the same connection (`control/src/ledger/vouching.rs`). Another connection might lead to a restored ledger, whose entries are new only to the reader.
A gateway vouches once the members have answered its pings since it started, or was last away. The leader vouches if it has seen such a write itself, and has been connected ever since, and its pulse says which version the gateways remembered.
If nobody vouches within 3 s, `status` names no version, says why, and sets `version_is_unconfirmed`. A timestamp in the registration would have spared the wait, but the promise may rest on no clock. Commands that only follow a run do not wait.

**What failed on the way.** Two earlier fixes took only a gateway's word. With every gateway down, `status` then took 3 s and gave a null version, which a script reads as "nothing has been published". One also trusted a new connection, and the other a gateway that had not heard the members.

**Test.** `status_names_the_version_while_gateways_are_down_but_none_from_the_banks_backups`, in `serving/floors.rs`. `restored_in_mid_run`, in `training/old_ledger.rs`, now expects no version from the command, since the bank's copy could be old too and no gateway registers with such a ledger.

**Attacked.** An independent tester found [R14](R14-the-console-named-an-older-version.md).

**Cost.** `status` takes up to a quarter of a second longer. If no gateway has registered since the ledger, or the last of the coordinators, was restarted, it takes 3 s and shows no version. Each coordinator reads the ledger eight more times a second.
