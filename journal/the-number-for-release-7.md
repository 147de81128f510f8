# The number for release 7

## The questions

One machine cannot hold 250 million customers. [The last two visits](where-the-time-goes.md) ran earlier builds, and the second had no retrain, no switch under load and no lost site. With the same 49 machines, 100,000 applications and 5,000 changed rows a second:

1. Is the p99 under 25 ms?
2. Is any answer late through a retrain, its switch, and the loss of each site?
3. Is a changed row served within 1 s?
4. Is every answer right, and in the decision log? What share is referred?
5. Do the last visit's three faults recur? A standby unseated a healthy leader, embedders fetched the roster twice, and a returning gateway applied the overlay on one core.

## The answer

**In its worst 10 s, a release build of `4df5859c` gave 98,125 correct, full answers a second within 150 ms, and it referred 2.8%.** There was one run, of 48 minutes under load. It ended with a rollback, which the questions do not ask about.

| | target | through the retrain, its switch and both sites' losses | with the rollback |
|---|---|---|---|
| applications | | 210 million | 288 million |
| wrong, or missing from the log | none | none | none |
| not on time | none | **20,086**, of which 17,711 in the 25 s after the switch | **53,523** |
| p99 | 25 ms | 24 ms: **27** in the north and 21 in the south | **36 ms** |
| referred | 5% | 2.4% | 2.8% |
| a changed row is served, at p99 | 1 s | **2.7 s** when calm, and **73 s** overall | **70 s** |
| submissions that failed | none | **112** of 54,650 | **112** of 73,500 |

So the p99 is just met, and the other two targets are missed. `tribunal check` recomputed all 287,971,810 answers that named a version, and found no version going back at any client. Each answer had its own decision among the log's 288,544,338, and the log had no gap.

## The machines and the method

The layout, the world and the probes were [the earlier ones](where-the-time-goes.md#the-machines-and-the-method), with Garage 2.2 and etcd 3.4.16. The visit took 276 core-hours. Before the start we replaced one embedder's machine, whose host took 1.3 of its 3 cores.

Three pairs of clients took turns, so there were 53 machines and not 49. Each client replayed 50,000 applications a second to one site, with keys by Zipf's law. A client's side paused for 2 to 8 s between turns. Every check ran after the last load.
A site was cut off, lost power, and came back 150 s later. Each time it held the leader. `churn` was patched to print each submission's times, and a failed submission is in no percentile.

Until the rollback, hosts took 0.1 to 0.7 of a gateway's or a client's 8 cores on average. During it, one southern gateway's host took 3.4.

## Answers

| | seconds | p50, ms | p99: both, north, south | not on time | referred |
|---|---|---|---|---|---|
| calm, as the clients start | 112 | 7.2 | 52, 55, 48 | 974 | 0.1% |
| the retrain, until its roll-out | 1,063 | 6.6 | 20, 23, 14 | 0 | 2.0% |
| the roll-out | 221 | 7.0 | 24, 19, 28 | 545 | 3.0% |
| from the switch | 30 | 6.6 | 100, 85, 119 | 17,711 | 3.0% |
| afterwards | 76 | 6.6 | 18, 13, 20 | 0 | 3.1% |
| south is away | 150 | 6.4 | 13, 12, 14 | 115, all as it fell | 3.1% |
| south returns | 165 | 7.6 | 32, 33, 32 | 0 | 3.2% |
| north is away | 151 | 7.2 | 19, 19, 19 | 499, all as it fell | 3.3% |
| north returns | 137 | 7.8 | 30, 39, 21 | 242 | 3.5% |
| the third pair of clients starts | 51 | 8.4 | 87, 67, 106 | 6,278 | 3.7% |
| the rollback | 381 | 7.0 | 51, 16, 60 | 85 | 3.8% |
| from its switch | 30 | 6.5 | 70, 50, 80 | 2,104 | 3.9% |
| afterwards | 326 | 7.5 | 61, 18, 79 | 24,970 | 4.0% |

Of those not on time, 27,352 were shed by a client, 838 were refused for overload and 28 were degraded. The rest were late. Nearly all of the last row's fell while the southern client's host took 4 to 5 of its cores.
The share referred rose all the while, as the changed rows grew to 15 million. We did not look at which alerts those answers had.

### The switch costs answers because the gateways free memory

We first suspected the vote on the switch, but no answer was late in its own second. The misses began 2 s later, and came about every 2 s. In those seconds bare pings from all four gateways took 70 to 270 ms, while their timers ran on time and their hosts took almost nothing. One mirror's host took a core throughout, before the switch too.

Each gateway had just freed the old version's 6.5 GB. These virtual machines report free pages to their host. So on an idle machine, with no part of Tribunal involved, we filled 6.5 GB and freed it, twice.
Both times pings then took 72 to 143 ms, three times and 2 s apart, and at no other time over 32 ms. The same pattern followed the rollback's switch, and the moments at which a client freed its trace, about 30 s into each load.

**So the misses after a switch are very likely this kind of virtual machine's, and ours to provoke.** All gateways free their memory in the same second, so a client has nowhere to turn. Freeing it slowly, or at different times, is what to try. We built neither, and did not try a machine without that reporting.

## Changed rows

| seconds | served: p50, p99, longest | durable at the bank: p50, p99 | at the others |
|---|---|---|---|
| the first 81 s after the first night | 3.2, 47, 51 | 0.4, 1.5 | 3.7, 36 |
| calm | 1.2, 2.7, 5 | 0.5, 2.4 | 0.2, 1.1 |
| the retrain | 3.2, 63, 89 | 1.8, 79 | 0.2, 12 |
| the roll-out | 5.3, 36, 47 | 1.4, 24 | 0.3, 37 |
| the 30 s from the switch | 9.1, 71, 87 | 28, 83 | 2.9, 22 |
| south is away | 5.1, 77, 82 | 1.0, 21 | 0.2, 12 |
| north is away | 4.6, 78, 83 | 0.7, 21 | 0.2, 1.5 |
| the rollback | 6.1, 38, 73 | 1.6, 62 | 0.2, 7.2 |
| afterwards | 2.0, 7.7, 15 | 0.8, 3.1 | 0.2, 6.3 |

**The retrain is much worse for changed rows than [at the first visit](where-the-time-goes.md#changed-rows)**, where the p99 was 10 s. The machines differ, so we cannot say that the code is to blame. The stores' logs show four things:

- **Most calls to a busy store are our own races.** A call that has lasted 250 ms races its server against the other eleven, by reading an absent object. While the bank's trainer put its table, about 700 of the store's 1,000 calls a second were such reads, and a small call took over 0.2 s. We did not measure how much of that wait the races cause.
- **The bank's three embedders then take the writer's role from each other.** For six minutes all three wrote in turn, and together made 14 to 31 puts to the log in each half minute, where one writer makes 100 when calm. The 112 failed submissions got no answer from any of the three. None had been acknowledged.
- **A returning embedder can become the writer before it can write.** South's claimed the role 40 s after it started, and then nobody wrote for 46 s, until it had fetched two rosters.
- **After a site's loss, no row is served for 80 s.** Its gateways' leases must run out, as the manual says, since one of their mirrors cannot be told to end them.

## The three earlier faults

| fault | now |
|---|---|
| A standby unseats a healthy leader | **Gone.** The lead moved only with the two sites, although runs paused many times for a slow store. |
| Embedders fetch the roster twice | **Still there.** No load was dropped, but all eight of the other members' embedders read the whole 4 GB twice for the first version, and two did for the second. The second reading lies between calls that the compaction of the log makes. That loads a table afresh if the first load has not ended. |
| A returning gateway applies the overlay on one core | **A little better.** Gateways loaded in 49 and 57 s with 9 million changed rows, and in 68 and 71 s with 10 million, where 14 million had taken 62 and 106 s. For each row that is no clear gain. After the first 12 to 20 s they used about two cores or fewer, tunnel included. |

## Nights, memory and disks

| seconds | ingest | training and refit | sealing | roll-out | all | before |
|---|---|---|---|---|---|---|
| the first night | 435 | 30 | 187 | 110 | 762 | 791 |
| the retrain under load | 674 | 37 | 351 | 221 | 1,284 | 1,416, with faults |
| the rollback to version 1, after 11 million changed rows | 34 | | | 348 | 381 | 688 |

Both nights gave one digest.

| the peak, in GB | own memory | disk |
|---|---|---|
| gateway | 14.8, and 15.7 in the rollback | 13, and 2.4 for the decision log |
| coordinator | 9.2 | 23 for caches, and 7.4 more |
| trainer | 2.1 | 20 |
| embedder | 1.4 | 12, or at a mirror 8 and 4.2 for the decision log |
