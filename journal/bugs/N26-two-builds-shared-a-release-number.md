# N26. Two builds shared a release number, and the older took a withheld row for data

Found by an independent tester of the fix of [N24](N24-a-rollback-reads-a-lacking-column-as-null.md). Another had found [N20](N20-a-new-format-under-an-old-name.md) in the same way.

**How it showed.** After a rollback, two members withheld a customer's row, and new gateways refused that customer. A gateway of the earlier build took the same entries, and certified an approval.

**Cause.** N24's fix gave one value of an embedding a new meaning, and the release was still called 2.0.0. So the handshake let the two builds talk.

**Fix.** The release is 3.0.0, which nodes of 2.0.0 cannot call or be called by. Each says which release the other runs.

**Test.** `a_release_that_would_take_a_withheld_row_for_data_is_refused`, in `cluster`. `onboarding::upgrades` shows on real processes what such a refusal does.

**Cost.** There is no rolling upgrade from 2.0.0. Every node stops first, as for 1.0.0.

**It happened again.** An independent tester upgraded a cluster node by node from 3.0.0 to a later build of the same number. The older embedders called the newer log damaged, and a `refresh` hung. That build is now 4.0.0.
Two testers then found that the changelog's steps lacked `repair restore-ledger`, without which the new nodes refuse the old ledger, and say so. The steps now have it.
