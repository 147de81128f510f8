# K31. A slow ledger stopped the coordinators

**Found by** the audit's third round, which capped the disk of etcd's leader.

**How it showed.** Every call took over a second. Gateways kept their leases, but no coordinator got anything done until an operator moved etcd's leader.

**Cause.** Coordinators gave each call 1 s.

**Fix.** Once a call has timed out, a client gives its calls 3 s, as gateways do, until a write is quick again. We did not simply give all calls 3 s. A write to one frozen server would then hold up the leader's pulse for as long as a standby waits to depose it.

**Test.** `a_rollback_ends_though_each_of_the_coordinators_calls_to_the_ledger_takes_over_a_second`. It delays the lines to the embedded ledger. We did not repeat the audit's round on etcd.

**Cost.** While the whole ledger is silent, each try after the first takes 3 s to fail.

**Still open.** If the ledger crashes and the leader dies just after a decision, while one of the bank's embedders is down, gateways refuse for a lease. `a_crash_of_the_ledger_in_a_switch_costs_no_lease_while_one_of_the_banks_embedders_is_down` shows it. We looked for a shorter wait beside K8, and built none: that embedder may be cut off together with a gateway that the ledger has forgotten, and that pair would go on serving the old version. V7 describes a third record of the activation, which would close it. An election in etcd during a switch also still costs answers.

The test of slow calls first had leases of 8 s. A reviewer (a model) thought that too short for a busy machine, so it has the usual ones. The delay of each call, which is the fault, is the same.

**The election** has a test that is expected to fail, `an_election_in_the_ledger_during_a_switch_costs_no_answer`. A gateway that has yielded and cannot read the ledger sees the same whether or not the activation was written just before the election, and served by another gateway. So it may answer from neither version. Only a second channel between the gateways could tell the two apart, and none was built.

**A feed with no gaps** waits from one step of a switch to the next, which `u140_a_feed_that_never_rests_waits_from_one_step_of_a_switch_to_the_next_and_no_longer` holds.
