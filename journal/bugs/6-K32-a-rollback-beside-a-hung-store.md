# K32. After a rollback, a member whose store hangs is missing

**Open.**

**Found by** the project's own runs of slow faults, in which 52% of one run's answers were degraded.

**How it shows.** A member has updates that the earlier version's table lacks, and its store hangs. A rollback does without that member, who is then missing until the store returns. No answer is wrong.

**Cause.** Its embedder must embed those rows under the earlier towers, and needs its store for three things: the version's towers and roster, the rows, and the marks that say whether the log has dropped rows which that version needs.

**What we considered**, by reading. Nothing was built.

| option | why not |
|---|---|
| Keep the kept versions on the embedders' disks | It supplies only the first of the three. |
| Answer from memory, which has the last three versions and 32 MB of rows | Another embedder may have dropped rows meanwhile. Without the marks, a row that an update replaced could be served. |
| Have the bank reuse the embeddings that it had under the earlier version | They lack every update since that version was replaced. |
| Make the member missing only for the updated customers, as in a backlog | The most promising. The embedder needs the version's roster to list them, and gateways would have to accept a list in place of updates that were reported as served. |

**Test.** `a_member_whose_store_hangs_is_present_after_a_rollback` is expected to fail.
