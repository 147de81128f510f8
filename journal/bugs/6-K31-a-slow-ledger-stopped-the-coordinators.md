# K31. A slow ledger stopped the coordinators

**Found by** the audit's third round, which capped the disk of etcd's leader.

**How it showed.** Every call took over a second. Gateways kept their leases, but no coordinator got anything done until an operator moved etcd's leader.

**Cause.** Coordinators gave each call 1 s.

**Fix.** Once a call has timed out, a client gives its calls 3 s, as gateways do, until a write is quick again. We did not simply give all calls 3 s. A write to one frozen server would then hold up the leader's pulse for as long as a standby waits to depose it.

**Test.** `a_rollback_ends_though_each_of_the_coordinators_calls_to_the_ledger_takes_over_a_second`. It delays the lines to the embedded ledger. We did not repeat the audit's round on etcd.

**Cost.** While the whole ledger is silent, each try after the first takes 3 s to fail.

**Closed in 7.0.0** by [the mirrors' votes](../votes-of-the-mirrors.md), and both tests below now pass at each step of a switch. The rest of this page is as 6.0.0 left it.

**What was still open.** If the ledger crashes and the leader dies just after a decision, while one of the bank's embedders is down, gateways refuse for a lease. `a_crash_of_the_ledger_in_a_switch_costs_no_lease_while_one_of_the_banks_embedders_is_down` shows it. An election in etcd during a switch also still costs answers.

**The attempt at the crash.** We had the leader fence only the embedders that it can reach. That test's gateways then answered. But with that embedder running, and cut off together with a gateway that the ledger had forgotten, the pair answered from version 1 straight after another gateway had answered from version 2, in 558 of 558 tries. That was on real processes, under the anchored layer, with the other members' embedders down.
The leader sees a refused connection in both cases, so it must wait in both. Nor may the gateways go on with the old version, since such a pair may as well have served the new one.

The test of slow calls first had leases of 8 s. A reviewer (a model) thought that too short for a busy machine, so it has the usual ones. The delay of each call, which is the fault, is the same.

**The election** has a test that is expected to fail, `an_election_in_the_ledger_during_a_switch_costs_no_answer`. A gateway that has yielded and cannot read the ledger sees the same whether or not the activation was written just before the election, and served by another gateway. So it may answer from neither version. The test kills the coordinators and pins the switch, so that no lease can come back by luck. It counts only a refusal for doubt of the version, and sees that answers return with the ledger.

**The attempt at the election.** The store learns of a decision before any client sees the version. So we had a gateway without a lease go on while the store's newest copy shows none. That test's gateway then answered. We did not keep it:

- An election just after the decision was copied still had the gateway refuse, on real processes. So the test would have passed with the bug still there.
- A store that is put back to that moment would pass for a switch that is undecided, and only the floors would then keep the versions in order. They did in our one try.

No order of the writes closes that window. If a gateway may serve the new version on the ledger's word alone, and the old one on the store's alone, there is a moment between the two writes at which either both are served, or one of the two records must say "ask the other". Doing without either takes a quorum of three records, which is a second consensus beside the ledger.

**A feed with no gaps** waits from one step of a switch to the next, which `u140_a_feed_that_never_rests_waits_from_one_step_of_a_switch_to_the_next_and_no_longer` holds.
