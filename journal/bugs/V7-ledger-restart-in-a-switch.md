# V7. A restart of the ledger in a switch stopped all scoring for a lease

**How it showed.** Found by the review of 1.0.0. The ledger was killed as the bank's store took the record that said `decided`, and came straight back with its own file. No gateway answered for a whole lease.
The case is `a_ledger_restart_in_a_switch_stops_scoring_for_a_lease.py`.

**The cause.** The gateways had given up their leases, found `decided` in the store's copy, and refused until the version was activated. The leader first waited out any lease that the ledger might have forgotten.

**The fix.** `Rollout` remembers a decision that this leader wrote itself, over the same connection on which it saw every gateway yield. No lease is then left to forget, so it activates at once.
The activation is fenced by the record's value, so it cannot land on an earlier backup. The roll-out simulator drives the same call.

**What still waits.** A leader that inherits the decision waits, and so does one whose connection broke before the ledger had acknowledged it. Either may be looking at a backup, after which another
leader put the switch off and leases were given again. Nothing that they can read rules that out.

**Why a shorter wait would be wrong.** Take two histories. In the first, the ledger restarts just after the decision. In the second, the ledger and the bank's store are backed up just after the decision, and are put back to before it.
A leader then puts the switch off, a gateway takes a lease on the old version and is cut off, and the backups are restored. Every node that can be reached may hold the same in both, but in the second that gateway
answers from the old version until its lease ends. So whoever activates sooner in the first lets a version go backwards in the second. Nor may the gateways go on with the old version, since in a third history the activation
was written, served and lost. Tribunal puts the order of versions before availability, so they refuse for one lease. A shorter `lease_seconds` shortens that.

**That is still open, and is no limit.** The third history exists only because a gateway serves a version as soon as the ledger has its activation. If it waited until the bank's store had that too, a copy that says `decided` would prove that nobody
has seen the new version, and gateways could go on with the old one while the leader waits. But an outage of the store that began in that same moment would then stop the scoring for as long as it lasted, which is worse.
Avoiding both takes a third record of the activation, such as the members' stores, and a quorum of the three. That has not been built. `scoring_goes_on_if_the_ledger_and_the_leader_restart_just_after_the_decision` shows the wait, and is expected to fail.

Another way has not been tried either. A gateway scores only while all members but one answer its pings, and those replies carry the floor. So a leader that had put the new version in the floor of every embedder of two members
would have stopped any forgotten gateway, and could activate at once. It would still wait if one of those embedders were away, and it must rule out embedders that the ledger has forgotten too.

**The test** is `only_the_leader_that_saw_every_yield_and_wrote_the_decision_activates_straight_after_a_restart`, in `crates/commit/tests/stories/rollout.rs`.

**Attacked.** An independent review killed the ledger at the decision on real processes: alone, twice, with a gateway paused, with a gateway killed, and with the coordinators killed. None of 14,494 answers went back a version.
Scoring stopped for 0.4 s, except that it stopped for a lease when the coordinators died too, as said above. A backup from that moment was not tried.

**Cost.** None.

**The witness's limit for an order.** On `no-coordinator`, with seed 380001, the witness ended two orders after 75 s, in which the coordinators had never been up for 5 s in a row. The same wait for forgotten leases takes 8.5 s there,
and an independent check found that release 1.0.0 does no better. So the check was wrong. P8 sets no time limit, and a second independent check agreed.
[A copy](V7-witness.diff) keeps the 75 s, but under that family alone it counts only the time in which the coordinators are up. Once 75 s have passed by the clock, it also ends an order whose run has come no further while they were up for 12.5 s in a row.
An earlier copy allowed more time only for a roll-out, and ended sound trainings. An independent reviewer then saw it catch a hang before the roll-out and one in it, but miss a command that stalled for 150 s. The rule about progress is that reviewer's remedy.
A second reviewer modelled it, and found that it still misses 662 of 1,500 such stalls, since the coordinators are seldom up for so long. So the copy is not yet as strict as it could be. It should also end an order that no `status` has shown within 75 s.

**Since 5.0.0** the second way is built, with the bank's embedders in place of two members', since the anchored layer scores without the others. No gateway names a version unless one of the bank's embedders has answered a ping within the presence limit.
So a leader that cannot vouch for a decision has each of them sync the new version into its floor, waits out that limit, and activates (`coordinator/src/fence.rs`). It takes the list of them from the ledger, the store, its own disk and their replies.
The story above passes. `a_leader_that_inherits_a_decision_from_a_restarted_ledger_stops_a_forgotten_gateway_and_activates` shows it on real processes, with a gateway that holds a lease which the ledger lacks. The simulator has no fence, and still waits.

We also considered trusting a store whose copy says `decided` and shows no fork. That needs no embedder, but is wrong in the second history above.

**The limit.** While one of the bank's embedders cannot be reached, the leader waits for it or for the lease. A dead embedder cannot be told from one that is cut off together with a forgotten gateway, and that pair goes on answering from the old version.
It also waits if the switch replaces the bank's key, since such a gateway would not believe the new one.

**Heirs.** [The mirrors' votes](../votes-of-the-mirrors.md) replaced the fence: `scoring_goes_on_if_the_ledger_and_the_leader_restart_at_any_step_of_a_switch`, `only_the_leader_that_saw_every_yield_and_wrote_that_down_decides_straight_after_a_restart` and `a_leader_that_finds_the_yields_in_a_restarted_ledger_waits_for_a_forgotten_lease_while_scoring_goes_on`.
