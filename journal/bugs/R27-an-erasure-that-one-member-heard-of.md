# R27. An erasure was reported when only one other member had heard of it

Found by a developer, who checked whether the stated limit of [R19](R19-the-first-reply-opened-the-intake.md) is one. Only a part of it is.

**How it showed.** Three members' embedders are down, and `erase` returns. The bank loses every disk, and its ledger and store are put back. The three return while the fourth is away, and the customer is scored.

**Cause.** After the restore, nothing that can be reached knows of the erasure. But that was avoidable beforehand: the report waited for the gateways, and not for the members to have written the declaration down.

**Fix.** A ping's reply says which position in the bank's log the declaration on that embedder's disk names. A gateway passes the second highest of the served version's other members on to the bank's embedders, which report nothing beyond it as served.
A restored site waits for all members but one, so it hears one of those two. The leader also signs a declaration for a head that was declared while no version was active, since a report now needs one.

**Tests.** `an_erasure_is_reported_only_once_two_members_have_it_and_so_outlasts_the_banks_site`, in `serving/floors.rs`, replaces the expected failure, whose `erase` now rightly never returns. The story `a_report_waits_for_two_members_but_never_for_any_one` has the rule.

**The limit.** If the version has only two members besides the bank, one is enough, and if it has only one that is not expelled, none is needed. To want more would let one member stop every report. A member that lies about its disk counts as one of the two.
The rest is the limit of R19.

**Cost.** The report of each of the bank's submissions, rows too, waits for a write to two members' disks and two more pings. Those writes are at least 200 ms apart. A tester's single updates at the bank took 0.2 to 0.5 s.
While fewer than two other members can be reached, the change is applied but not reported, and nothing is scored then anyway. With three members, one that withholds its record while the other is away holds the report back, although scoring goes on. A ping and its reply each have a new field.

**Attacked.** An independent tester restored the bank's whole site on real processes. The erased customer was scored before the fix, and not after it. A waiting `erase` named only the coordinator and the gateways, which is [R46](R46-a-waiting-erasure-did-not-name-the-members.md).
