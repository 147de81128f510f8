# K32. After a rollback, a member whose store hangs was missing

**Found by** the project's own runs of slow faults, in which 52% of one run's answers were degraded.

**How it shows.** A member has updates that the earlier version's table lacks, and its store hangs. A rollback does without that member, who is then missing until the store returns. No answer is wrong.

**Cause.** Its embedder must embed those rows under the earlier towers, and needs its store for three things: the version's towers and roster, the rows, and the marks that say whether the log has dropped rows which that version needs.

**Fix.** An embedder keeps the version before the served one loaded, and reads the marks for it every 5 s (`embedder/fallback.rs`). Once its store has been away for 5 s, it catches that version up from its journal. The last reading of the marks counts only if it is from just before the store went away, and the index has let go of no row since.

| option | why not |
|---|---|
| Keep the kept versions on the embedders' disks | It supplies only the first of the three. |
| Have the bank reuse the embeddings that it had under the earlier version | They lack every update since that version was replaced. |
| Make the member missing only for the updated customers, as in a backlog | We had thought it the most promising. But a receipt proves which members were behind, and `review verify` rejects an answer that counts one of them. A backlog is not signed. |

**Test.** `a_member_whose_store_hangs_is_present_after_a_rollback`, which also compares an updated customer's risk with the one that the store gives.

**Cost.** Two listings every 5 s, and one more roster on the disk of an embedder that has restarted.

**A limit.** Only the store has a version further back, rows that the journal has let go, and all that an embedder needs to start. The member is then missing until the store returns. It is also missing for customers whom the bank has added since the earlier version, since each must be noted in the store before the bank hears of them. `a_member_whose_store_hangs_is_missing_for_added_customers_after_a_rollback` shows that.

**The attempt.** We had the embedder, every 5 s, look up the served version's additions in the earlier table, note them there, and keep their rows in memory. The member was then present in that test, once it had had time to prepare. We did not keep it:

- The note of an addition is what lets the bank ask for reasons about that customer under that table (`rows_at`). Written in advance, it would open the earlier table to questions about people who were never added to it, with no rollback and no fault.
- Written afterwards, the note would be on one disk at most when the bank hears of the row, and a decision's reasons could be lost with that disk.
- It misses whoever was added in the last 5 s, and it would double every member's look-ups and notes for additions.

**Why no fix is whole.** The member cannot know beforehand whom the bank will add, nor to which kept version it will go back. To answer for anyone without its store, it needs every kept table, and somewhere durable to note what it gave. That is a second store. Until the first returns, it withholds.
