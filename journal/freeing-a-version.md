# Freeing a version

**The problem.** At 250 million customers, [17,711 answers were late](the-number-for-release-7.md#the-switch-costs-answers-because-the-gateways-free-memory) in the 25 s after a switch. Every gateway freed 6.5 GB in the same second. The virtual machines report free pages to their host every 2 s, and their network stands still while the host takes them.

## What stalls, and for how long

A program that had nothing to do with Tribunal filled memory and freed it. Each case ran once or twice.

| machine | freed | the longest wait |
|---|---|---|
| 8 cores, as the gateways had, pinged every 20 ms | 6.5 GB at once | a ping took 72 to 143 ms |
| | 3.5 GB at once | 60 ms |
| | 128 MB a second | 26 to 34 ms, every 2 s |
| | **32 MB a second** | none over 20 ms, as when idle, or while it filled 6 GB |
| 32 cores, with reporting, and no link to ping over | 4 GB at once, of which 1.3 GB were reported every 2 s | a sync took 1 ms, and so did touching 128 kB |
| a quiet one with 32 cores, and no reporting | 6 GB at once, beside 100,000 answers a second | no second's p99 was over 6 ms |

We had expected syncs and fresh pages to stall too, and that one machine could show it. Only the network does. So `bench/switch.sh`, which sends over loopback, cannot tell the options apart, and the choice rests on the pings.

## The options

| option | outcome |
|---|---|
| Keep the old version's memory for the next | Not built. A gateway would hold two versions all day. What it would spare is the first touch, which stalled nothing. Rooms also differ in size from night to night. |
| Let gateways free at different times | Not built. Each would still stall for 100 ms, and so would all that passes through a mirror. |
| **Free 32 MB a second, or as fast as a new version is filled** | Chosen. 6.5 GB take 200 s. A load that begins meanwhile frees a shard's worth before it fills each shard, so the peak stays that of two versions. |

`cluster/freeing.rs` gets a room only when its last reader has dropped it, so no request can hold what is freed. It overwrites all of it first, since an erased customer's row would otherwise stay in the process for minutes. A room whose load failed is still freed at once.

## The same mistake elsewhere

| what was freed at once | now |
|---|---|
| A gateway's copies on disk: as much again in the page cache, and blocks to discard | They are deleted at the same pace, or as fast as new copies are written. |
| A mirror's roster, which is a nameless file of 4 GB | It is cut down at the same pace. So are other embedders' and the coordinators' versions. |
| The heap, 30 s after it was freed: a version's changed rows, the roster's index, and `load`'s copies of its trace | Gateways and `load` keep it for the next use. The changed rows are overwritten. The allocator cannot give memory back a little at a time. |
| A mirror's heap, after 1 s, so that it took fresh pages for each file of the log | It keeps that too. |

With the heap kept, in 26 s at 100,000 answers a second, a gateway's answering threads took 1 to 9 page faults instead of 70 to 153, its converter 450 instead of 3,400 to 6,800, and the mirrors' writers under 10 instead of 700 to 1,100. That did not show in the p99 of a machine without reporting.

## What it costs

Test builds, with 6 million customers and 1.5 million changed rows, through a refresh and five or nine rollbacks in a row:

| MB | before | after |
|---|---|---|
| a gateway's peak, with mapped files | 919, 924, 941, 953 | 950, 929, 904, 942 |
| a mirror's | 251, 260, 271, 290 | 340, 346, 329, 351 |
| a gateway's own memory, 45 s after the last switch, in the first run | 414 | 681 |

So a gateway's peak is the same, but its heap no longer shrinks, and a mirror holds about 100 MB more. In one run we recomputed the 150,638 answers whose versions were still kept, and all were right.
Up to 170 answers were degraded in one of the four runs before and in three of those after. Where we looked, payroll's only embedder had been silent for a moment, mostly just as a switch ended. The machine had a load of 60 to 100.

These changes were not timed one by one. [The figures at full size](../docs/performance.md) show them together.

**A cost that a tester measured.** A gateway keeps its peak. With 2.4 million changed rows an idle one held 504 MB where it had held 155, and 953 in place of 457 after a restart.
