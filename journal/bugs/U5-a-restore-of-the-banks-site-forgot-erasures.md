# U5. A restore of the bank's whole site forgot erasures

**How it showed.** Found by the review of 1.0.0. The ledger and the bank's store were both put back to before an erasure. The customer was certified again, and `status` showed nothing wrong.
The case is `ledger_and_store_restored_together_forget_an_erasure.py`.

**The cause.** How far each log had been served was kept only in the ledger and in the bank's store.

**The fix.** [The floor](V2-a-restore-of-everything-took-a-version-back.md) also holds the revision and every member's position. A gateway below the revision refuses. One below a position counts that member as missing,
or refuses if it is the bank. It pings each member with its position, so the usual mark of a loss and the usual repair follow. The leader begins the overlay again above any registered floor that its own head does not lead on from.

Members are told only what has been [declared served](U7-served-was-said-too-soon.md). If they were told what a gateway had applied, one gateway's progress would stop another that was cut off from the ledger within its lease.
A gateway that has just started names no version to any embedder until all have replied, or have had [a few seconds](R14-the-console-named-an-older-version.md) to, so that no new submission takes a lost position first.
A member's position is forgotten when a version lacks that member, since it may return with a new log.

**The test** is `the_members_remember_an_erasure_that_the_banks_whole_site_has_forgotten`, in `serving/floors.rs`, in which the gateways' disks are wiped too.

**Attacked.** An independent review broke it on real processes. With three members, the bank lost its whole site while one of the two others was down. The one that was up remembered the erasure, but one reply is not believed,
so the customer was scored, as `degraded`. The leader now signs what it declares served with the bank's key, and signs it again for each new version. The floor in a ping carries that *declaration*, and a gateway believes any one member that returns it.
The tests are `an_erasure_that_two_members_remember_holds_while_one_of_them_is_down`, and the story `one_member_raises_the_positions_in_a_floor_if_it_has_the_banks_declaration`.
A member that is expelled and admitted with a new log was not held to its old one. It was if embedders of two members slept through both changes, and would then have had to repair a loss that never was.
So an embedder that is told of a version more than one beyond its own now takes the gateway's positions in place of its own (`Floor::remember`).
The test is the story `an_embedder_that_slept_through_a_version_holds_no_member_to_what_may_be_a_former_log`.

**What failed on the way.** Before the signature, a member that alone remembered more made the gateway refuse until every other had replied. A second review showed that one liar beside a dead member could then stop the scoring,
and keep restarted embedders from taking submissions. That rule is gone, and the test is `a_false_floor_beside_a_dead_member_does_not_stop_a_restarted_embedder`.

That review also checked `no_old_disk_lost_store_or_forged_entry_makes_a_gateway_serve_what_it_should_not`, which now waits for the upper bound to rise and not the risk. That is as strict: only the update can move the bound, and no assertion changed.

**Cost.** After such a restore nothing is scored until the bank has repaired its log. Each member now learns from the pings how far the other members' logs have come, though nothing of what is in them.
Each ping is about 150 bytes longer with five members. The ledger's key `served` has another form.
