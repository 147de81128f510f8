# What stops a gateway

**The problem.** [Five ratios missed their targets](one-machine.md#one-gateway-on-two-cores), and nobody had timed scoring since [the bundle was packed](the-bundle-in-shards.md). **They all still miss.**

## The release

Release builds of `a64ba490`, 4.0.0 and the baseline took turns on a virtual AMD EPYC of 32 cores that ran nothing else. Its host was not quiet: *waited* is how long the virtual cores waited for the host's.
The first five rows are seven turns with 2 million customers. They and the baseline's first run waited 221 s, hence the wide ranges. The rest are three turns of `bench/edge.py` with 500,000, which waited 3 s.

| one gateway on two cores | median | range, or thousands a second | `0ad0b2d4` | target |
|---|---|---|---|---|
| HTTP/1.1, over nginx | **0.60** | 0.44 to 0.79 | 0.63 | 1.0 |
| HTTP/2, over nginx | **1.27** | 0.65 to 1.84 | 1.11 | 1.4 |
| batches, over 4.0.0 | **2.36** | 2.02 to 2.65 | 1.87 | 4 |
| applicants for each second of processor, likewise | **3.50** | 2.81 to 3.99 | 2.47 | 6 |
| 4.0.0's median wait, over ours | **2.60** | 0.33 to 5.65 | 2.12 | 3 |
| KServe batches, over 4.0.0 | **1.86** | 541, 640, 684 against 300, 344, 354 | 1.71 | 3.6 |
| HTTP/1.1 on hyper alone, over nginx | **0.62** | 69, 74, 78 against 113, 118, 127. Release 4.0.0 had 51, 55, 57 | | 0.7 |
| HTTP/1.1 with TLS, over nginx with TLS | 0.66 | 46, 47, 50 against 62, 71, 74 | 0.68 | |
| HTTP/2, likewise | 2.08 | 157, 181, 181 against 73, 87, 102 | 1.60 | |

Every target is still missed. [Batches](columns-and-lanes.md) and [HTTP/2](plain-path.md#http2-without-hyper) have their own entries.

| `bench/number.sh`, three runs each | the baseline `462aec2c`, which kept no log | `a64ba490` | `a64ba490`, with `HISTORY` |
|---|---|---|---|
| `RATE`, and `CUSTOMERS` | 30,000; 1 million | the same | 150,000; 2 million |
| late or unanswered | 2,479; 0; 0 | 0; 0; 0 | **14,125**; 0; **208** |
| unanswered | | | 11,934; 0; 194 |
| p99, ms | 65.8; 6.9; 6.8 | 50.6; 9.7; 13.3 | **74.8; 35.5; 52.6** |
| the same in the worst 10 s | 139.4; 16.7; 15.7 | 62.6; 22.3; 27.6 | 141.3; 51.6; 76.2 |
| on time a second, in the worst 10 s | 29,678; 29,926; 29,926 | 29,926 in each | 148,653; 149,896; 149,895 |
| the first night, s | 13.3; 8.6; 8.6 | 16.4; 7.9; 8.6 | 9.6; 9.8; 14.2 |
| the surviving gateway's peak, MB | 196; 139; 139 | 332; 306; 296 | 527; 531; 518 |
| waited, s | 221; 3; 3 | 385; 59; 150, with the next column | |

`check` recomputed all 17,987,872 answers of the last column, bit for bit. No run reached the new version. In its two calm runs **the baseline had the shorter tail, and half the memory**.

## An earlier build beside 4.0.0

Release builds of `0ad0b2d4` and `afbae697` took turns on a virtual AMD EPYC of 32 cores that ran nothing else. A gateway had two cores.
The first five rows are five turns with 2 million customers, in a run whose virtual cores waited 157 s for the host's. The rest are three turns of `bench/edge.py` with 500,000.

| | median | range | target |
|---|---|---|---|
| HTTP/1.1, over nginx | **0.63** | 0.53 to 0.78 | 1.0 |
| HTTP/2, over nginx | **1.11** | 1.06 to 1.43 | 1.4 |
| batches, over 4.0.0 | **1.87** | 1.62 to 1.95 | 4 |
| applicants for each second of processor, likewise | **2.47** | 2.10 to 2.83 | 6 |
| 4.0.0's median wait, over ours | **2.12** | 1.60 to 2.58 | 3 |
| KServe batches, over 4.0.0 | **1.71** | | 3.6 |
| HTTP/1.1 with TLS, over nginx with TLS | 0.68 | | |
| HTTP/2, likewise | 1.60 | | |

We did not time hyper alone again. It was 0.36 of nginx, against a target of 0.7.

| `RATE=150000 bench/number.sh`, three runs each | 4.0.0 | `0ad0b2d4`, with `HISTORY` |
|---|---|---|
| late or unanswered, of 6 million | 1,153,201; 387,455; 622,810 | **13,651; 4,652; 131,818** |
| unanswered | | 10,491; 778; 112,259 |
| p99, ms | 5,002 in each | **72; 48; 5,002** |
| on time a second, in the worst 10 s | 105,920; 126,532; 118,265 | 148,665; 149,436; 136,736 |
| the first night, s | 19.7; 13.8; 15.1 | 13.1; 12.7; 12.5 |

`check` recomputed all 17.9 million answers, bit for bit. No run reached the new version.
**These are worse than the 0, 181 and 0 late of `b74f6df2`.** Only these runs wrote a history, and the retrain is now quicker and so denser. So we ran both builds in turns with no history, on the machine that builds them, while it did nothing else. That shows no regression.

| | `38859476` | `0ad0b2d4` |
|---|---|---|
| late or unanswered, of 6 million | 632; 0; 106 | 0; 0; 64 |
| p99, ms | 33; 33; 30 | 36; 49; 23 |
| the first night, s | 18.8; 13.6; 14.7 | 8.9; 10.7; 9.6 |

## Taking the layers away

[A patch](serving-limits.patch) adds the switches and `bench/ladder.py`. These are three turns each on another such machine, with a million customers and a second's warm-up. Each row after the third changes one thing in the third.

| | HTTP/1.1, thousands a second | batches, likewise | median wait at 30,000 a second, ms |
|---|---|---|---|
| nginx | 129, 125, 138 | | |
| `38859476` | 92, 95, 90 | 606, 608, 585 | 1.80, 1.89, 1.94 |
| **with fewer copies, as shipped** | 98, 104, 99 | 603, 714, 713 | 1.84, 1.89, 2.00 |
| a constant reply, after the token and the parsing | 163, 135, 139 | | |
| no decision log | 117, 113, 110 | 949, 1,290, 1,076 | 0.55, 0.56, 0.60 |
| Parquet only once the load has ended | | 820, 873, 764 | |
| the mirrors' calls on a thread of their own | 92, 89, 79 | 746, 634, 612 | 1.83, 1.83, 1.84 |
| the same on a thread that serves clients | 92, 86, 83 | | 1.76, 1.80, 1.75 |
| time slices of 0.1 ms for the log's threads | 97, 95, 90 | | 1.84, 1.93, 1.97 |
| rounds of 128 | 91, 98, 82 | | |
| no `ENTRY_SPACING` | | | 1.84, 1.64, 1.79 |
| batches scored on the threads that serve clients | | 784, 774, 735 | |

Over HTTP/2 the first three rows had medians of 119, 179 and 179. That is 1.5 times nginx, and HTTP/1.1 is 0.77. So the ratios differ more between machines and methods than between builds, and the release's own run shows no gain.

**Fewer copies** is several small changes, which we did not time apart. Decisions are lent where they were moved, records reserve their room, a compressed page keeps only its own bytes, and a row of four-bit codes is read with no loop.
Unpacking was 2.3% of a profile of batches before that, so packing had cost little.

We kept none of the switches. Without `ENTRY_SPACING` the mirrors cost 40% more, and a batch on a client's thread holds up single requests.

## The limits

- **HTTP/1.1.** The edge alone is 1.08 of nginx. Scoring, admission and the JSON take it to 0.88, and the log to 0.77. The kernel has 64% of the client threads' time, and no function of ours over 4%. To reach 1.0, scoring and logging together could cost 1 µs, and they cost 5.
- **HTTP/2** is [mostly `h2` and hyper](lean-core.md#what-stops-it). We changed nothing there.
- **Batches, and KServe's.** The target needs 2.1 times today's rate, and with no log at all we get 1.5 times. The profile is flat: zstd 6%, `memmove` 5%, fresh pages 5%, finding rows 4%, hashing IDs 2%.
- **Processor time.** The target allows about 1.6 µs of that machine for the gateway and both mirrors. The gateway takes that with no log.
- **The wait.** The log is 1.3 ms of 1.9. A bare sync took 0.34 to 0.43 ms on a like disk when that was calm, and no less with `O_DIRECT` and `O_DSYNC`. An answer waits for one and a half. The rest is probably the way through gRPC and several threads at each end.
  A plain TLS socket, read by the thread that syncs, is what the prototype had, and we have not built it.
- **The tail at 150,000 a second** seems to be the one disk that all the nodes and the retrain share. With no history, in one run each:

| | late | p99, ms |
|---|---|---|
| `38859476`, on a busy host | 10,586 | 74 |
| short time slices | 1,898 | 54 |
| each copy writes up to 2 MB of zeros ahead, at its own moments, and the mirrors' calls have a thread | 0 | 29 |
| every node's folder in memory | 0 | 15 |

One run was too little to adopt the third.

## A customer's decisions

A look-up decompressed every customer ID of each file that it opened. The index had already narrowed those to a few thousand rows, so now only they are decoded, and Parquet's offset index lets the reader pass over the other pages.
Each log below has 50 decisions a customer, as [the one of 100 million](look-ups-in-the-log.md) had, so a look-up opens about as many files.

| on two cores | decisions | seconds of processor |
|---|---|---|
| before, on a busy machine | 12 million | 0.78, 0.88, 0.85 |
| passing over pages, likewise | 12 million | 2.42, 2.36, 0.35 |
| and holding 8 large files at once, where it held 32, on a calmer machine | 20 million | 0.27, 0.21, 0.21 |

We took the second row's slow runs for the cost of fresh memory, with no profile. The last took 0.15 to 0.18 s in all. **We have no figure at 100 million**: that run passed the 220 s that we gave it, filling included, and printed nothing.

## Memory had not been seen to level off

[The cause was idle threads](idle-threads.md), and is mended.

Each gateway had 5,000 requests a second on a very busy machine. These are MB of anonymous memory, and in brackets the pages that were not all zeros.

| minutes | 1 | 10 | 20 | 30 | 40 | 50 | 53 |
|---|---|---|---|---|---|---|---|
| as shipped | 176 | 306 | 449 | 517 (164) | 599 (194) | 672 (224) | 663 (221) |
| `MIMALLOC_ALLOW_THP=0` | 54 (44) | 98 (87) | 146 (132) | 167 (155) | | | |

Two thirds is empty room in transparent huge pages. But the rest also grew by 2 to 4 MB a minute, and was flat only for the last six. That may be buffers that keep their size after each stall, or a leak. We have not timed a gateway without huge pages.

## That earlier build beside the baseline

`RATE=30000 CUSTOMERS=1000000 bench/number.sh`, in turns, with the whole cluster and its load on eight cores. A test suite ran on the other cores and the same disk, at a load of 44 to 202, so these say little.

| | `462aec2c`, which kept no log | `0ad0b2d4` |
|---|---|---|
| late or unanswered, of 1.2 million | 41,249; 312,999; 70,909 | 13,242; 1,247; 50,499 |
| p99, ms | 286; 642; 531 | 5,002; 75; 5,002 |
| on time a second, in the worst 10 s | 25,971; 14,008; 23,034 | 28,756; 29,858; 26,024 |
| the first night, s | 13.6; 15.8; 14.3 | 19.5; 18.8; 18.1 |
