# K17. Changed rows waited for the next version's backlog

**Found by** [our run at 250 million customers](../the-number-at-the-target.md), on Garage. Rows waited 44 s after a switch, and [with 7.0.0](../the-number-for-release-7.md#changed-rows) up to 87 s, and 73 s in a rollback.

**Causes.** There were several, and only the first is this file's.

- A backlog's rows cannot be judged until their member has sent its last, and the entry that brought the last judged them all. Every fresh row waited for it: four times 11 to 13 s with 7 million rows before 7.0.0, and 1.9 s with 5 million just before this fix. It grew with the backlog, without bound.
- The store was flooded by [our own races](8-X71-races-kept-up-an-overload.md), and the bank's embedders [deposed each other](../the-writers-role.md). Both were mended earlier.
- Small calls [queued behind shards](../bulk-gives-way.md).

**Fix.** An entry judges at most 262,144 such rows while there are fresh ones. Its summary names the members that have more as `unjudged`, and those count as behind until the entry that judges their last. [The journal](../a-changed-rows-waits.md#the-next-versions-backlog) has the options and the figures.

**Cost.** One more entry for each 262,144 rows. A summary has a new field while that lasts.

**What remains.** Two cases are still judged in one entry: the bank's own backlog in the active version, since nothing is answered meanwhile, and a backlog in the active version while a later one is rolling out.

**Tests.** `a_long_backlog_is_judged_in_shares_beside_fresh_rows_and_its_member_is_behind_until_the_last` and `only_an_entry_that_judges_a_members_last_rows_lets_it_be_served`, in `commit`. `a_backlog_that_is_judged_in_shares_gives_the_facts_and_alerts_of_one_that_is_judged_at_once`, in `model`.
