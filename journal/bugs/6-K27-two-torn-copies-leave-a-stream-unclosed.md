# K27. A stream stays `unclosed` after two torn copies, although nothing is missing (a limit)

**Found by** the project's own model of the log's copies.

**How it shows.** A loss of power tears the last write on two of three disks. Every decision reaches the store, and `--check` fails for good.

**Cause.** With today's segments no reader can tell two histories apart. In one, the last entry was torn on both disks and no answer left. In the other, both synced it, the answer left, and both copies were then damaged. The bytes can be the same, the third copy lacks the entry in both, and the ledger's count can be a second old. To close the stream would make the second a silent loss.

**Why no reader can fix it.** `damage_that_looks_like_two_torn_writes_is_a_gap` builds the second history. Two answered decisions are gone, each of two disks ends in half an entry and then zeros, and the third has that entry whole. A loss of power in that entry's write leaves the same, with nothing lost. The check must give both one verdict, and a false alarm is the lesser harm.
No format helps, since a disk that drops its last writes holds what it held at some earlier moment, and the power might have failed at that moment.

Nor does a witness elsewhere. It tells the histories apart only if every answer waits for it, and an answer that waits for a third place is no longer released by any two. So no fix is possible while one copy may be slow or away.

| option | why not, by reasoning alone |
|---|---|
| Take a damaged last entry for a torn one | That is the silent loss. |
| Close it if the third copy has the very entry that the others tore | That test's third copy has. |
| Sync a mark after each entry, and only then answer | A torn entry has no mark, so it works unless the damage takes the mark too. Every answer would wait for two syncs in a row. |
| Write that mark without a sync | A loss of power drops it, so the last answers are in doubt as before. |

**Test.** `a_stream_that_has_lost_nothing_stays_unclosed_if_two_of_its_three_copies_are_torn`.

## An honest member was blamed for a staller's time (fixed)

**Found by** a reviewer (a model) of [M8](M8-a-deadline-laid-on-an-honest-member.md), by reading.

**How it showed.** One member stalls, and another then loses its checkpoints. The halt and the veto named the second alone.

**Cause.** The time of lost steps moves to whoever lost them. The bank sees the same if the first is on a long line and the second spoils its work, so neither can be accused.

**Fix.** The rule of the later stages now covers training. If a member's first loss changes who is named, the halt gives both names and notes no veto. One that loses steps again, or ends a term while the others catch up, is named alone.

**Test.** `a_member_that_loses_its_checkpoints_once_is_not_accused_of_a_stallers_time` in `commit`.

**Cost.** A member that spoils one training beside a slower member gets no veto for it. The stage clock has one more field, with a default.

## A returning gateway opens a second loss (no fix is possible)

The gateway holds the member's signed word for batches that no other survivor knew of, so the repair neither listed nor gave them up. They were acknowledged, and the log lacks them. The repair's files may have had their rows or not, and a cursor holds nothing from which to tell.
To let the first repair cover them would hide a true loss, which was [U11](U11-repair-hides-later-loss.md). To refuse a repair until every gateway is back would refuse it for good once one is destroyed. This is by reasoning alone.
