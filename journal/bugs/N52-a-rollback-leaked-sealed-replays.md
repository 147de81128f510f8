# N52. A run after a rollback gave `replay` to customers whom no update had touched

**How it showed.** The audit, with seed 5401: 20 of 2.4 million full answers had a `replay` that the twin lacked, under a refresh that followed two old disks.
Orders and faults depend on timing, so a seed does not repeat a run. A shorter script did: it expelled the telecom, and then struck trainers and embedders for 200 s. That gave 111 such answers of 640,776, for the same two customers and others.

**Wrong guesses.** A crowd that one erased customer tipped over its limit, an older history in place of a lost one, and a run that faded the peaks twice.
We copied every stored history of the cluster and of its twin. What the seals alone gave was the same in both, in every run that we compared, which ruled all three out.
The stray alerts were those that the *other* of the two models raises, and the orders roll back and forth between those two.

**Cause.** [N48's](N48-a-rollback-without-a-member-ended-its-alerts.md) fix. If a member is behind when a run begins after a rollback, the run takes over the peaks of the versions that were replaced.
Those included the peak of every `replay` in such a version's seal, since its table may contain the update that leapt. But most of those rows had never been updated. Their peaks had faded less, or came from other towers, and so made leaps of falls that were just too small.
An embedder on an old disk is behind for a moment, which was enough. The same code is in 4.0.0.

**Fix.** The history notes which rows a member has ever updated, and a sealed `replay` is handed on only for those.

| other options | why not |
|---|---|
| Hand on no sealed `replay` | A member that misses a rollback would shed the alert on an update that its table has taken in. |
| Hand them on only if the replaced table contains more updates than the served one | That passes the audit, whose tables contain none, and leaves the bug wherever tables do. |
| Hand on the peaks that updates have set, which the history knew already | Once a table contains the risky update, the seal sets the same peak, and the history forgets who came first. |

**Test.** `intake::memory::a_refresh_before_the_member_has_returned_brings_back_no_alert_that_only_seals_raised` was seen to fail without the fix. It also has the row that must keep its alert.

**Cost.** One more bit for each member and customer, in a run and in each coordinator. It is stored only once the member has sent an update.
A history of 4.0.0 lacks the bit, so there it is set for the rows whose peaks an update had raised.

**Heirs.** Since 7.0.0 such an alert outlasts a rollback, by design: `a_refresh_before_the_member_has_returned_keeps_the_alerts_that_only_seals_raised`.
