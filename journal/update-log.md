# A member's log of updates

This is the log up to release 4.0.0. [Streams of batches](streams-of-batches.md) replaced it.

A member must be able to hand in a changed row at any of its embedders, and never lose it, repeat it or reorder it. Members cannot reach the ledger, and we write no consensus.

## Ordering two embedders
The order is decided by the member's store: each group commit is the object `updates/log/N`, written with put-if-absent. The loser reads the winner's object and tries the next number.
A submission's ID is in the same object, so finding a repeat and appending are one atomic step. Hashing the body in place of an ID was rejected, because A, B, A is three submissions.

Packing deletes old objects, which frees their names. An embedder that slept through a packing then wins a name that nobody will read again. So a write counts only if a mark, read *afterwards*,
says that the packs do not reach it. That costs one listing of a tiny folder for each commit. A test has a sleeper do just this.

A store that is restored from a backup has the opposite fault: it would give out positions that the gateways already report as served, and `update` would return at once for a row that
is never asked for. Pings say how far the bank has come, so the log skips ahead. One skip is at most 2³², since it is the bank that names the distance.

## A store that has lost entries
At first the skip was all that happened, with a line in the embedder's log. The next version then passed over the hole as if it were empty. It certified answers on rows that had been replaced, and at the bank it scored customers who had been erased.

| option | why not, or why |
|---|---|
| Members keep the erasures that they are told of, and hand them back. | Each would hold a list of erased customers for good, and the bank's signature would have to be checked on it. It would bring back no row. |
| The ledger keeps the erasures. | Every list in the ledger has a bound, and this one has none. It would bring back no row either. |
| **The log keeps a mark in the place of the lost entries, which no version passes until the operator has handed them in again.** | Chosen. A version that stops at the mark is below its member's floor, and the overlay already keeps such a version from being served. |

The outside audit then found a second way past the mark. A version that is already beyond it looks back in the log for the row of each customer whom the bank adds, and gave nulls for a row that was lost.
Such a version now answers for no new customer until the repair.

The price is that a restore now needs an operator, and that nothing checks the list of erasures that the operator gives. A bank that lies about a floor can make a member see a loss, but it can already leave that member out.

An embedder that is cut off from its store cannot see what its peers have accepted. Making it absent after 60 s would have turned any long outage of a store into degraded answers. But an update is accepted by some embedder,
and that one knows. So a gateway counts such an embedder only together with all the others, and only for as long as the oldest of their replies lasts.

## Raw rows, in Arrow
Each version bins with its own preprocessing, so the log holds raw cells. They keep their Arrow types, and CSV stays text, so that an update passes through the same code as a file and gives the same
bytes as a seal. Parquet was the first plan. It was not measured, but dropped because it has a footer entry and a page for each of 400 columns in every submission, however small.
Each submission is compressed once as it arrives, and packing only joins them. A pack's index is also stored by itself, so an embedder that starts reads 32 bytes a row.

**Packs that overlap.** Two embedders that pack at once can leave packs of 1 to 2 and of 2 to 3. A running embedder that then looked for a loose segment replaced its note of the first pack with the second,
and passed over entry 1 in silence: an acknowledged update that it would never send. The test of concurrent packing had always allowed for this, but it took a machine at five times its load to show it.
A pack now replaces only the objects that it wholly covers, a look-up takes an object that really holds the position, and a second test builds the overlap by hand.

**One mark for each loss.** At first an embedder marked every further position that the bank named, and gave those marks a quota. But a thief of the member's key who kept signing later positions used that quota up,
and the honest bank was named. A loss that is marked already needs a repair, so now it is not marked again, and the quota is gone.

## Roster changes without a history
The first design had the bank's embedder derive "the k-th roster change" from its log. Compaction changes the log, and so would have renumbered them. Now the coordinator relays the
committed changes to the bank's embedder as to any other, and that one proposes only the difference. An erasure travels as the hash of the ID, so its own record does not keep the ID.

One race remained. The bank adds a customer, and a member sends their row a moment later, while a question from before the addition is still waiting at its embedder. The embedder would pass over
the stranger and move its cursor, and `update` would return before the row was served. So an entry with a stranger in it is held back for one more question.

## The row as of a position
An audit saw a rollback serve nulls, certified, for a new customer whose row had been acknowledged. To answer for an addition, the embedder looked up the customer's *latest* row. If that lay beyond the
reply's cursor it sent nulls, and so passed over the row before it. Sending the later row early would have split a submission, and given reasons a row that the cursor does not name. Waiting for the cursor
to reach it could starve a customer who changes all the time. So the index also remembers the last million replacements, and can give the row as of any position since. A version that is further behind
than that takes entries first. The bank's embedder had the same fault: it left out the row of a customer who is erased later in the log, though a reply can end before the erasure.

## What may be dropped
Keeping only each customer's latest row would make a member unable to explain last week's decision. Keeping everything for `explain_days` would make an embedder read 90 days of keys as it starts.
So there are two tiers, and a row is in one of them: the log has what some kept version still needs, and the archive has the rest, filed under the version that was served when it was dropped.

Dropping a row because its customer is off the served roster was rejected. A bank whose export was cut short would then destroy members' rows, just when it needed a rollback.
A row goes early only for an erasure that was relayed, and otherwise when no kept version has its customer and it is 30 days old.

An erasure used to drop every row that was in the log when the embedder heard of it. But an embedder hears of it again after a restart or a rollback, and then dropped rows that had been sent for the customer's return.
The member's log and the bank's have no common order. So the coordinator now notes the members' floors as it writes an erasure that is new, and only rows up to those are dropped. With no such note, the row waits its 30 days.

## What it costs
On one shared machine, in the tests' build, with 100,000 customers and about 400 columns a member, `tribunal-lab churn` gave:

| | until durable, p99 | until every gateway served it, p50 and p99 | one member's embedders, each |
|---|---|---|---|
| single rows | 78 ms | 0.24 s and 0.40 s | |
| 2,000 rows a second for each member | 164 ms | 0.94 s and 1.34 s | 0.12 of a core |
| 10,000 rows a second for each member | 109 ms | 1.01 s and 1.40 s | 0.22 of a core |
| the same, through a refresh and a rollback | 149 ms | 0.94 s and 1.74 s | 0.8 of a core and 640 MB, for the one that did all the work |

In the last run none of 80,000 answers was degraded, at the default `presence_ms`. A row took about 550 bytes of the store. [Later runs](updates-at-full-scale.md) had 40 million customers.

## Not done
A row whose rounded values have not changed is still sent. Leaving it out needs the member to hold its whole seal, and the overlay, in memory.
