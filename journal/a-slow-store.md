# Updates and switches on a slow store

[The run at 250 million](the-number-at-the-target.md) served a changed row in 2 to 14 s, missed 0.3 s of requests in its switch, and took 125 s to catch a version up. Two [slow faults](slow-faults.md) also held a rollback for over 10 s.

Unless it says otherwise, each figure here is from one run on eight cores of a busy machine, without link-time optimisation. The stores were on [`bench/slow_s3.py`](../bench/slow_s3.py).
Its calls took 10 to 140 ms, as Garage's usually did in that run, or 20 to 300 ms, as they did while shards moved. The means are about 50 and 100 ms.

## An entry in two calls

An entry took nine calls in a row, and the leader then read it back.

| option | calls | outcome |
|---|---|---|
| Delete the ballots in the background | 8 | Not built. |
| A name for each leader, and the ledger says which counts | 1 | Not built. A gateway that starts must believe the store, since the ledger may have been restored. It could not tell a deposed leader's late put from an entry that was served. |
| A new leader skips the revision in doubt | 1 | Not built. A gateway could serve the skipped entry, and its answers could never be explained. |
| **A leader claims once. For each entry it puts a vote under its claim, and lists the claims** | 2 | Chosen, as [`commit::claim`](../crates/commit/src/claim.rs). The store alone still gives a revision its meaning. |

Ballots and conditional puts are gone. Folders now take the same path as buckets, so every test on real processes runs it. A gateway or leader that finds an unannounced entry puts it again before it believes it, so it then needs a store with room.

The model check passed at once, and missed two faults that it does not model:

- A restore took a frozen leader's claim away. Its successor claimed a lower round, and the old leader's one last vote then outranked a chosen entry. A claim now ranks by the revision at which it was made, too. A test found this.
- [A vote that was cut short](bugs/S18-an-object-that-was-seen-was-not-durable.md) can be listed and not found. A writer took its number for free, although a chosen vote lay below. Readers now go down to the highest that they can read. A review found this.

The [model](../tools/lab/src/simulator/exhaustive/claims.rs) now has the second, with tidying and a reader. Any object that was sent and is not durable, deleted ones too, may be found or not by each call. It has 1.3 million states, takes about 10 s, and catches ten planted flaws.
It has no restores, and assumes that a listing misses fewer new claims or marks than are kept. Extending it showed two more faults, each with a test that failed before its fix:

- Two marks were kept. If the older had been cut short, a listing that overlapped one tidying could show none, and a reader then believed a loser's vote. Now 32 are kept. Putting the older again would not help a listing that had already begun. The model shows this with two marks, and passes with three.
- A member whose newest list of tables was listed and not found took it for empty, and forgot every table that it had read. It now goes down to the newest that it can read. This was found by reading, since the model has no such lists.

These are from `tribunal-lab churn --rate 5000 --seconds 15`. Each is the time until served, as p50 and p99 in ms. Three or four trials shared the cores.

| | 10 to 140 ms | 20 to 300 ms |
|---|---|---|
| before | 1,749 and 3,012 | 3,405 and 4,705 |
| a somewhat earlier build, alone on the cores | 1,384 and 2,084 | 3,334 and 5,411 |
| 1. claims | 623 and 927 | 1,391 and 2,178 |
| 2. a submission looks at the log while the commit before it is being put | 560 and 880 | 1,189 and 1,831 |
| 3. the leader turns to the embedder that takes the submissions | 540 and 866 | 1,134 and 1,837 |
| all three, alone on the cores | 556 and 860 | 1,108 and 2,503 |

The first includes three small changes that were not timed apart. The leader no longer reads its entry back, it waits up to 50 ms for the members of the last entry to reply again, and embedders write their floors twice as often.
We expected the third to save two calls. It saved half of one at the median and nothing at p99, and we did not find out why.

With 5,000 single rows a second at one member (`FEED=5000 FEATURES=200 STORE_MS="10 140" bench/fresh.sh`), p50 and p99 were 660 and 1,072 ms.
**So the target of 1 s is about met on the quicker store, and missed on the slower.** Five calls in a row remain: the member's listing and put, the leader's put and listing, and the gateway's read. Three of them also wait for the one before.

## The switch

We had blamed the copy of the ledger's record in the store. That was wrong: between the steps of a switch, requests wait only for reads of the ledger. With the slower store alone, three switches missed nothing, and the longest wait was 78 ms.
Three other things happen at the activation.

| a request waits for | now | before | after |
|---|---|---|---|
| the system to unmap the old bundle, during which no thread can change the process's maps | It is freed 16 MB at a time. | 571 ms for 3 GB, or 16 with huge pages | 2 ms |
| the gateway's disk to take the new floor, behind a write that is under way | The disk takes the *decided* version ahead, and the leader gives that 500 ms. | 468 to 1,114 missed in each of four switches | none in five, and 23 ms at most |
| the store to give an entry that was announced a moment before | Entries pause from the switch's start to its end. | in the row above | |

The first row is a small program that maps memory in one thread while another frees. The second had 3,000 requests a second, and gateways whose syncs took 100 ms. We do not know which of these struck at 250 million.

A gateway that restarts with a decided version on its disk may have served it. While the ledger still says `decided`, it refuses and tells nobody, since a raised floor would stop every gateway for as long as the store was away. On any other record, that version becomes its floor.
A restarted gateway already refused while the store's copy said `decided`, until some coordinator activated. The wait for the disks makes that state last up to 500 ms longer.

## A gateway that comes back

| option | outcome |
|---|---|
| The same name, or a key on the same disk, ends the old lease | Not built. A disk can be copied or detached while its process is only cut off. |
| The bank's embedders refuse the old process's pings | Not built. One that came back with an empty disk would forget that, and no ping has a part in the rule for what is served. |
| **A lock on its folder, under the same kernel** | Chosen. With a gateway dead for 5 s, the slowest update took 5.4 s, against 64.2. |

After a reboot, or on another machine, the lease must still run out.

## Catching a version up

A rollback had to apply 200,000 rows for each of five members, on the slower store. One with few rows took 11 to 14 s, nearly all before its version was announced.

| | the rollback, s |
|---|---|
| before | 34.1 |
| now | 22.0 |
| now, but with `updates/fetch.rs` reading one object at a time, and not eight | 24.1 |

In another run, 300,000 rows each took 16 s, which is 53 s for a million. The embedders used a sixth of a core, so they were mostly waiting to be asked. **The leader is now the limit**, at 7 µs a row, most of it on one thread.
A fifth of that is look-ups in `Watch::marks`. It also bisected the whole roster for each row, and now uses the buckets. That was 3% at a million customers, and was not timed on a roster that outgrows the caches.

## Rollbacks

These were on folders, at 300 requests a second.

| fault | before, s | after, s | why |
|---|---|---|---|
| a member's store hangs | 13.5, 13.9 | 7.9 | It was given 6 s to sign, and 6 more to catch up. Once excused, it now has 1 s to begin. |
| the ledger syncs in 500 ms | 20.2 in a fault of 20 s, and 28.7 in a longer one | 11.6 | Each of about 13 writes waited for the pulse's, and then just missed the next sync. Writes of other keys no longer hold up the record, and a slow ledger rests for a tenth of each sync. |
| | | 8.9, 9.4 | A version loads during an announcement, the nomination begins the term, and the leader does not wait for registrations that cannot come in time. |
| the leader's disk hangs; a gateway's | 3.9; 1.3 to 3.0 | 4.0; 1.9 | |

With the slow ledger, the slowest update took 6.6 s, against 12.2.
