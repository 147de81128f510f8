# V4. The documented recovery ended on a lower version

**How it showed.** Found by the review of 1.0.0. The bank's backups dated from the roll-out of version 2, and clients had seen version 4. After the steps in `docs/recovery.md`, `train` succeeded with version 2, and gateways certified from it.
The case is `recovery_steps_end_on_a_lower_version.py`.

**The cause.** A coordinator finishes an announced version without opening a term, so it never asked the members what they had signed since, and `train` attached to that run.

**The fix.** A roll-out halts if a registered [floor](V2-a-restore-of-everything-took-a-version-back.md) does not admit its version, and says to run `train` again, which is numbered above the floor.
A switch that has begun is first put off, since no run ends in a switch. One that was already decided must be finished. The gateways then refuse it, and the command fails and says why.

**The test** is `the_members_remember_a_later_version_than_a_backup_from_a_roll_out_would_end_on`, in `serving/floors.rs`.

**Attacked.** An independent review found that a roll-out could pass a floor with its own number, which [V2](V2-a-restore-of-everything-took-a-version-back.md) describes. The witness restored the ledger and stores six times, and no version went back.

**Cost.** After such a restore, `train` may have to be run twice.
