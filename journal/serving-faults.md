# Serving under faults

The serving code had never met a fault. It was read line by line, and then put under process tests
(`crates/tribunal/tests/processes/serving`) and random campaigns. No wrong answer and no version going
backwards was ever seen, before the fixes or after. Every bug was one of availability or of readiness.

## How it is checked

    tribunal load --dir DIR --rate 30000 --seconds 60 --history history.jsonl
    tribunal check --dir DIR history.jsonl
    tribunal-lab campaign --seed 2 --seconds 180 --rate 1000

- The checker reads the members' sealed pages from their stores, and has its own copy of the verdict rule. It shares
  the heads' arithmetic with the gateway, and takes alerts as recorded. On a busy shared machine it checked
  20.4 million lines in 36 s (one history of 600,000, named 34 times, on a million customers).
- Retention deletes what it needs. It then fails and says so. A campaign works out each version while it is served.
- The load steers round a gateway that is not ready, so it would hide a stale one. Tests and campaigns therefore add a
  *patrol*, which keeps asking every gateway, whatever state it is in.
- Cuts are made by a TCP relay, which needs no root. It does not reproduce TCP's back-off after a real cut, and it
  cannot cut one gateway from an embedder that another still reaches.

Seeds 2 to 4 (180 s, before the last fix below) and 5 to 7 (150 s) made 713 faults, 66 runs and 1.09 million requests,
and broke no promise. Their faults overlap freely, so a campaign says nothing about availability.

## Bugs

| bug | found by | fix |
|---|---|---|
| A gateway that slept through a roll-out reported ready on waking. It did refuse requests. | test | Readiness is worked out from the lease when asked for, and is not a flag. |
| An embedder with an empty disk reported ready, on the word of a gateway that knew no version. | test | A probe says whether its gateway has just read the ledger. Only such a probe counts. |
| The same probe, after 20 s without gateways, made an embedder drop the served seal and clear its disk. | reading | The same. |
| An embedder that drained, and came back while no coordinator ran, was not used again. | test | Gateways go on probing one that has left, for an hour. |
| A hostile embedder could make a gateway read 16 MB for each lookup and each probe. | test | A reply may be only as long as the request calls for. |
| During a switch, batches waited for the ledger's disk, since one loop wrote and then read. | reading | Reads and writes go on side by side. |
| A gateway whose writes landed while its reads failed would neither yield nor expire, and so hold a switch for ever. | reading | It writes only after a good read. |
| A batch pinned just before activation could find no embedder that owned up to its seal. | reading | Embedders list all that they have loaded. |
| One replica's error was held against another, and any good probe cleared a liar. | reading | Suspicion falls on the one that failed, and lasts a second. |
| A write abandoned at SIGTERM could land after the lease was given up, and delay a roll-out by 16 s. | reading | Leaving waits for it. |
| Every batch waited out the deadline for a paused member's first second, and for a slow member always. | measuring | See below. |

Those found by reading were given tests later, each of which fails with its fix undone. Two are races that real processes would have to
win within a timeout: the write abandoned at SIGTERM, and the blaming of the wrong replica. Their tests (`crates/gateway/src/races`)
run the gateway's parts with the clock stopped, against a ledger and embedders that reply when told to.

One failure was the test's own. It sent `SIGSTOP` to a member's embedders and at once expected refusals, but on a busy machine
one request was still answered, rightly. Pausing a node now waits until its threads have stopped.

## What clients see

    cargo build --release
    cargo run --release -p lab --example serving_faults -- target/release/tribunal 30000

Each row is 10 s at 30,000 requests a second, so 300,000 requests, with two gateways and the default deadline of 100 ms.
Every history passed the checker. **All of it ran on one shared machine of 32 cores, at a load average of 75 to 250**, and
`nice` gave little protection. Latency includes the load's own lag in sending.

| fault | degraded | refused | p99 ms | send lag p99 ms | full again after, s | p99 ms before the last fix |
|---|---|---|---|---|---|---|
| none | 0 | 0 | 48 | 27 | | 11 |
| one embedder killed | 0 | 0 | 52 | 27 | | 11 |
| one embedder paused | 0 | 0 | 27 | 10 | | 45 |
| one embedder cut off | 0 | 0 | 29 | 9 | | 54 |
| one embedder drained | 0 | 0 | 41 | 20 | | 34 |
| one member paused for 2 s | 60,417 | 0 | 45 | 6 | 0.02 | 242 |
| one member cut off for 4 s | 123,630 | 0 | 41 | 3 | 0.20 | 233 |
| one member 200 ms slow for 4 s | 118,877 | 0 | 58 | 6 | 0.00 | 132 |
| two members paused for 2 s | 1,514 | 61,052 | 184 | 80 | 0.11 | 368 |
| two members cut off for 4 s | 1,038 | 123,083 | 255 | 173 | 0.20 | 444 |
| one gateway drained | 0 | 0 | 65 | 38 | | 21 |
| one gateway killed | 0 | 15,659 | 138 | 97 | | 54 |
| the ledger paused for 5 s | 0 | 0 | 95 | 73 | | 21 |
| a roll-out | 0 | 932 | 320 | 291 | | 14 |

No request went unanswered. The last column is from a quieter moment, with two sending threads and not six.

- The targets for one embedder (under 0.1% degraded) and for a member's return (2 s) are met with room to spare.
- **Refusals for two members missed 150 ms at the client.** They are 503s, so the load asks the other gateway too, and it
  fell behind. This needs measuring again with the load on its own machine.
- **A killed gateway did not always cost only a retry.** Four runs had 0, 15,659, 762 and 0 refusals, beside 229 to 519
  retries. Three roll-outs had 0, 932 and 0. These refusals were not retried, so they were 429s: a gateway that is short
  of processor time sheds load.
- One more run of the members' rows, after the last fix and with two sending threads, gave p99s of 314 to 1,704 ms. That looked like
  the fix's doing. A repeat showed 600 ms of send lag before any fault, with no batch over 128 ms, hence the six threads.

### Again, on a quiet machine

One run of the same command, after the [changes to failover](failover.md), with nothing else running. The three misses above are gone.

| fault | degraded | refused | p99 ms | p99.9 ms | full again after, s |
|---|---|---|---|---|---|
| none, or the ledger paused for 5 s | 0 | 0 | 8 | 11 to 14 | |
| one embedder killed, paused, cut off, drained or slow | 0 | 0 | 8 | 10 to 13 | |
| one member paused for 2 s | 60,713 | 0 | 34 | 101 | 0.03 |
| one member cut off for 4 s | 121,499 | 0 | 34 | 101 | 0.06 |
| one member 200 ms slow for 4 s | 119,002 | 0 | 34 | 101 | 0.00 |
| two members paused for 2 s | 609 | 60,623 | 67 | 162 | 0.05 |
| two members cut off for 4 s | 4,321 | 121,097 | 67 | 163 | 0.19 |
| one gateway drained, or killed (7 and 630 retries) | 0 | 0 | 9 | 22 and 42 | |
| a roll-out | 0 | 0 | 14 | 31 | |

The slowest refusals still pass 150 ms at the client, which asks the second gateway after the first has refused.

## Not waiting for a member that is away

At 30,000 a second, a 100 ms wait holds 3,000 connections, and is past the 60 ms at which the load hedges. So once all of a
member's embedders have let a whole deadline pass, batches wait a quarter of it, or until they would hedge if that is
longer. One lookup or probe in time ends this. Not asking at all would be quicker still, but one hiccup would then cost
answers until the next probe.

The example `serving_faults` has since been deleted. Commit `74d337d` has it.
