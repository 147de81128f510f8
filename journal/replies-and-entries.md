# From a member's batch to a served row

In 6.0.0 a member was asked again only once its last reply was in the store, and that reply also had the next version's backlog. An entry then took four calls to the store in a row, and a slow one held up every row behind it.

The figures are for 1.5 million customers and 40 features, on a store whose calls take 10 to 140 ms, and one in a hundred 0.5 to 2 s. `bench/fresh.sh` has such a command. "Quiet" is 16 cores of a quiet machine, with a release build without link-time optimisation.

## What changed

| change | what it gained |
|---|---|
| A member is asked again at once, from where its reply ended. Up to 8 replies or 131,072 rows wait, and an entry may have several of one member's. | Not timed alone. The pause of up to 50 ms for the last entry's members has gone. |
| The next version's backlog has calls, and a lock at the embedder, of its own. While there are fresh rows, all backlogs together get about 32,768 rows of an entry. | Not timed alone. |
| A slow get or listing is repeated, and so is the put of an entry or of the ledger's copy. The delay follows the store, so that one call in 15 is. | An entry is stored in 0.1 s at the median. The slowest of each quiet run's 200 to 340 took 0.25 to 0.6 s. |
| Only SeaweedFS is listed after a put. | One call of three, on a server that is not known by name. |
| The alerts keep each member's memories apart, and their due rows in a vector. The leader does not verify its own entry again. | 9.5 µs a row on a busy machine, and 2.6 to 3.1 quiet. Those are different builds and loads, so they do not give the gain. |
| A version reads the day's facts while it loads. | That was done between two entries, and a rollback's first entry came 6.4 s after the gateways had loaded it, on the busy machine. Quiet, it now comes after 1.5 to 2.1 s. |
| Floors are cleared with the bank's embedder that writes its log. | The other has to read the store for each entry. Not timed alone. |

Seconds until a row was served, in three quiet runs with one writer at each member. The figures for 6.0.0 are from one earlier run.

| | 6.0.0, p99 | p50 | p99 | target |
|---|---|---|---|---|
| 5,000 rows a second | 5.3 | 0.57 | **1.20, 1.47, 1.18** | 1 |
| through a switch | 5.6 | 0.58 | **1.52, 1.41, 1.04** | 1 |
| a pay run of 60,000 a second | 9.8 | 0.74 | 1.16, 1.59, 1.64 | 2 |
| an embedder is killed | 6.1 | 0.58 | 1.66, 1.18, 1.48 | 5 |

A log of the store's calls then showed that the slowest submissions had each waited for a get of an absent note. A repeat's "absent" had counted as a failure, so the first get was waited out. That is mended, and has not been run on a quiet machine.
One run each of a development build, with 100,000 customers and a load of 60 to 70, then gave 1.36 s when calm and 1.43 s through a switch. In most seconds the slowest took 0.7 to 0.9 s. The few longer stalls were not traced.

## What was not built

- **One call for an entry.** The ledger's fenced announcement could stand in for the listing of claims. But a gateway that finishes a vote also makes claims, and a restored ledger gives a seat twice. That needs a new model, for about 50 ms.
- **Replies made side by side.** Each begins where the last ends, so the embedder would have to send several at once. This now limits a catch-up.

## A rollback after 1.4 million rows

The target of 10 s is missed. Two quiet runs took 13.0 and 13.3 s, and **both ended without payroll**, which had used up its 6 s. It was back, and its next row served, 21.7 and 22.4 s after the command began.

| seconds | |
|---|---|
| 3.7 | until the term begins. This was not traced. |
| 2.6 to 3.2 | signing, and the gateways' load |
| 1.5 to 2.1 | until the first entry |
| 13.3 | catching up, at 105,000 rows a second. Judging takes 4 s of that, and the rest is one reply after another. |

A trainer read the member's whole log before it signed, to see whether a repair lies around its table. That took so long that honest payroll was excused, and noted as not having signed.
The read is now skipped for a table that contains no update, as in these runs. **With any other table it remains.**

## Idle listings

An idle trial made 98 listings a second, and now makes 3.3, or $87 a month on Amazon where it was $1,295. About 20 of those that went were the coordinators', the gateways' and the trainers'.
Each now gets an object that it knows of, as often as it used to list, and lists once that has changed. Only a loss of entries that nobody reads is noticed later, after up to 30 s.

## Wrong guesses

- The simulator reported a lost update at one seed. A liar was behind in the served version, and ahead of its floor in another stream. The oracle took that for served, which no embedder does, so the oracle was changed.
- Rows waited 47 s at an embedder that did not write. It read the first byte of an empty object, the benchmark's store answered 206 where S3 answers 416, and the read was tried again for 45 s. Those reads now have no range.
