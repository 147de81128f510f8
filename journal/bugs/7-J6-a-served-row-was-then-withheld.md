# J6 and E92. A row was reported as served, and then withheld

**Trigger.** The bank's erasure is acknowledged, and a member then sends a row for that customer before the erasure reaches it. The coordinator reads the erasure late, because the bank is handing in large files, or [its embedders are away](6-E92-an-update-succeeds-and-an-earlier-erasure-withholds-it.md). The sender was told that nothing was withheld.

**Cause.** A member judges a row by its own register of erasures, and a head was declared served whatever that register lacked.

**Fix.** `rollout/clearance.rs`. When a member's floor rises, the leader has one of the bank's embedders read its log, and takes any erasures that it lacks. That floor is cleared once the member has stored them, and no declaration gives the member a higher floor than its cleared one. The member's embedder reads its log again before it reports, since a peer may have stored them. Gateways get the rows at once, as before.

| option | why not |
|---|---|
| Hold back the whole declaration | A member that sent a row and then died or lied would stop every other's reports, and the bank's erasures' too. A timer for that would bring the bug back. |
| Use the bank's ordinary replies | They wait behind its large files, and say nothing of what a peer has just acknowledged. |
| Ask every embedder of the bank's, with no read | One dead embedder would stop all reports. |
| Tell members the register's size in the pings | Two registers of one size may differ. |

**Cost.** An entry with a member's rows costs one call and one look at the bank's log, while the gateways load it, and each report costs the member one more look. While none of the bank's embedders answers, `update` waits, although the row is durable. A frozen one holds reports up for 3 s.

**What remains.** An erasure that is acknowledged after the row may still withhold it after the report. That is an erasure of an earlier row, and the member is missing where it would have had no record.

**Test.** `an_update_fails_if_it_crosses_an_erasure_that_no_coordinator_has_yet_read`, and `a_member_that_lacks_an_erasure_keeps_its_declared_floor_and_holds_nobody_else_back`.
