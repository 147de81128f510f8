# U5. A restore of the bank's whole site forgot erasures

**How it showed.** The ledger and the bank's store were both put back to before an erasure. The customer was certified again, and `status` showed nothing wrong.
The case is `ledger_and_store_restored_together_forget_an_erasure.py`.

**The cause.** How far each log had been served was kept only in the ledger and in the bank's store.

**The fix.** [The floor](V2-a-restore-of-everything-took-a-version-back.md) also holds the revision and every member's position. A gateway below the revision refuses. One below a position counts that member as missing,
or refuses if it is the bank. It pings each member with its position, so the usual mark of a loss and the usual repair follow. The leader begins the overlay again above any registered floor that its own head does not lead on from.

Members are told only what has been [declared served](U7-served-was-said-too-soon.md). If they were told what a gateway had applied, one gateway's progress would stop another that was cut off from the ledger within its lease.
A gateway that has just started names no version to any embedder until all members but one have replied, or for 5 s, so that no new submission takes a lost position first.
A member's position is forgotten when a version lacks that member, since it may return with a new log.

**The test** is `the_members_remember_an_erasure_that_the_banks_whole_site_has_forgotten`, in `serving/floors.rs`, in which the gateways' disks are wiped too.

**Attacked.** An independent review broke it on real processes. With three members, the bank lost its whole site while one of the two others was down. The one that was up remembered the erasure, but one reply is not believed,
so the customer was scored, as `degraded`. Now a member that alone remembers more counts as missing until every other has replied once (`Floors::objectors`). The gateway refuses with no version, names both,
and tells no embedder a version, so that no submission takes the lost position. The test is `an_erasure_that_two_members_remember_holds_while_one_of_them_is_down`, which was seen to fail without that.
A member that is expelled and admitted with a new log was not held to its old one. It was if embedders of two members slept through both changes, and would then have had to repair a loss that never was.
So an embedder that is told of a version more than one beyond its own now takes the gateway's positions in place of its own (`Floor::remember`).
The test is the story `an_embedder_that_slept_through_a_version_holds_no_member_to_what_may_be_a_former_log`.

**Attacked again.** A second review ran `Floors::objectors` and `Floor::forbidding` on real processes, with one member dead since before the gateways started, a steady feed from two others, and three rollbacks.
No answer of 29,600 was refused, and no update or rollback failed. A liar beside that dead member did make the gateways refuse, and the bank's restarted embedders report no erasure, as the cost below says.
One false reply is enough, and that lasts until the dead member replies, which ended it.

It also checked `no_old_disk_lost_store_or_forged_entry_makes_a_gateway_serve_what_it_should_not`, which now waits for the upper bound to rise and not the risk. That is as strict: only the update can move the bound, and no assertion changed.

**Cost.** After such a restore nothing is scored until the bank has repaired its log. Each member now learns from the pings how far the other members' logs have come, though nothing of what is in them.
While one member has been away since a gateway started, a liar can make that gateway refuse, as it could by staying away, and is named. If that is so at every gateway, an embedder that restarts meanwhile takes no submissions.
That is still open, and `a_false_floor_beside_a_dead_member_does_not_stop_a_restarted_embedder` is expected to fail. The gateway cannot tell the liar from the one honest member that remembers an erasure,
and a submission would then take the lost position. It could if the bank signed the positions in a floor, as it does [the version](V20-one-members-memory-was-not-believed.md).
