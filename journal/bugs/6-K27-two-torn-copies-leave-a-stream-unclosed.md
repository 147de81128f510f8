# K27. A stream stays `unclosed` after two torn copies, although nothing is missing (open)

**Found by** the project's own model of the log's copies.

**How it shows.** A loss of power tears the last write on two of three disks. Every decision reaches the store, and `--check` fails for good.

**Cause.** With today's segments no reader can tell two histories apart. In one, the last entry was torn on both disks and no answer left. In the other, both synced it, the answer left, and both copies were then damaged. The bytes can be the same, the third copy lacks the entry in both, and the ledger's count can be a second old. To close the stream would make the second a silent loss.

**Why it is open.** It takes another format, and none has been built.

| option | why not, by reasoning alone |
|---|---|
| Take a damaged last entry for a torn one | That is the silent loss. |
| Sync a mark after each entry, and only then answer | A torn entry has no mark, so it works unless the damage takes the mark too. Every answer would wait for two syncs in a row. |
| Write that mark without a sync | A loss of power drops it, so the last answers are in doubt as before. |

**Test.** `a_stream_that_has_lost_nothing_is_closed_although_two_of_its_three_copies_are_torn` is expected to fail.
