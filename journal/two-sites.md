# Two sites and a third vote

**Problem.** The decision log could span two sites, but nothing else of the bank had been laid out so, or tried. The store was the hard part.
Our SeaweedFS recipe ignored sites, and takes no writes for 90 s after a server falls silent, which is longer than an update may wait.

## The store

| option | outcome |
|---|---|
| SeaweedFS with a copy on each of two sites, and only votes at the third | Not built. With a site away it must refuse writes, or something must switch it to one site and copy everything afterwards. The 90 s stay. |
| Our own replication over two stores, with the ledger as arbiter | Not built. It is a second consensus protocol, in every reader and writer. |
| **Garage 2.2, with a copy at each of three sites** | Chosen. A write needs any two, so what is saved in an outage is still on two sites. It has no masters and no etcd of its own. |

So the third site holds data, where the plan gave it only votes. Our ballots already did without `If-None-Match`.

Garage reads from its nearest peer, and turns to the other only after `rpc_timeout_msec`. With one server frozen and a timeout of 2 s, no call failed in 45 s:
those through one survivor took up to 0.23 s, and all through the other 2 s. A peer counts as down only after about a minute of pings.

- **A timeout of 1 s was a wrong guess.** On a busy machine it failed writes with no fault at all. It is now 5 s.
- **`tcp_retries2=5` shortens the minute.** The connection to a silent machine then closed after 14 s. That does not help with a frozen process.
- **It needs a disk that keeps up.** On one that was saturated, at a load of 300 to 700, Garage took no writes for two to five minutes, and recovered by itself. Nothing was lost. The test in CI cuts no power, so it turns Garage's syncs off.

An old or empty server answers at once, and a read that asks it and the one server that missed a write would miss that write. So the other two are brought level before it returns.
An old etcd server cannot be told from a sound one, so the trial's `start` always replaces one that joins two others.

## What the faults found in our code

| fault | fix |
|---|---|
| `decisions --check` failed whenever the first etcd server was down. It begins with a write, and a write is tried once. | A client that no server has answered reads first. |
| A slow reply from a live server moved a client on to the next, which was often the silent one. Gateways were still writing to it 54 s into a cut. | It moves to the server that has failed least since its last answer. |
| Losing the far mirror logged that no application was answered, although they only waited for the next stream. | That is logged when no stream is being begun either. |
| Two `micromamba`s at once spoiled their shared cache, in one of four copies of the test. | They take turns. |

## Results

`bench/sites.py`, one run each. In all of them its own record was clean, the log was whole, and `check` passed.
The first row is a release build on a quiet machine of 32 cores. The others are test builds with their disks in memory, on a machine at a load of 140 to 300.

| fault | a second | held, s | missed | of | longest erasure, s |
|---|---|---|---|---|---|
| north lost, back with old disks | 30,000 | 30 | 0 | 1,809,843 | 74 |
| the same | 1,000 | 50 | 124, in one second after its return | 81,458 | 65 |
| south lost, back with empty disks | 1,000 | 50 | 0 | 80,707 | 72 |
| the third lost, back with empty disks | 1,000 | 50 | 349 | 80,888 | 23 |
| the link cut both ways | 1,000 | 50 | 0 | 80,837 | 3 |
| from north to south | 1,000 | 50 | 0 | 80,824 | 13 |
| from south to north | 1,000 | 50 | 0 | 80,697 | 15 |
| north cut from both others, but not from clients | 1,000 | 50 | 0 | 80,597 | 51 |
| north lost, back with empty disks | 5,000 | 300 | 6.5%, where the stretch before it missed 68% | 1,656,196 | 66 |

A lost gateway costs an erasure its lease of 60 s, as it must.
Three earlier runs on the saturated disk were as clean, but missed requests before any fault. In two of them a cut held an erasure up for 70 s.
Those had a timeout of 1 s, or began just after a restart of everything, when old leases must be waited out. The script now waits for that first.

## Five minutes at 30,000 a second

`bench/sites.py` with its defaults, on a release build of `0ad0b2d4`, one run each. The traffic's seed is 0. Each trial had eight cores of an otherwise idle AMD EPYC with 32, four trials at a time, and its disks in memory.
In all of them its own record was clean, the log was whole, `check` passed, and the stretch before the fault missed nothing.

| fault | missed, of 9.9 million | longest erasure, s | a refresh meanwhile, s |
|---|---|---|---|
| north lost, back with old disks | **131**, all late, in one second of its return | 77 | 7.8 |
| north lost, back with empty disks | 0 | 77 | 7.6 |
| south lost, back with old disks | 0 | 67 | 7.2 |
| south lost, back with empty disks | 0 | 80 | 6.7 |
| the link cut both ways | 0 | 2.3 | 5.6 |
| from north to south | 0 | 1.6 | 9.7 |
| from south to north | 0 | 1.6 | 5.2 |

The 131 came from the surviving gateway, about when the returning nodes started on the same cores. We did not show that this was the cause.
The 6.5% above did not recur, so it very likely came from the load. The first fault also ran on a test build, with a high priority at a load of 300. Nothing was lost, and it missed 2 requests while north was away, and 21,298 in five seconds of its return.
Three more runs on that machine were stopped by hand. A cut of 6 s at 1,000 a second, to try the script, was clean.

## The release's check

The same on `99010c26`, with eight cores for each trial, on a machine at a load of 20 to 500. In all of them the record was clean, the log was whole, and `check` passed.

| fault | missed, of 9.9 million | in the stretch before it | longest erasure, s | a refresh meanwhile, s |
|---|---|---|---|---|
| the link cut both ways | 0 | 0 | 3.5 | 7.9 |
| from north to south | 0 | 0 | 3.3 | 6.7 |
| from south to north | **8,933**, within six seconds | 0 | 1.9 | 4.8 |
| north lost, back with old disks, on cores that the test suite was using too | **67%** | 88% | 71 | 16 |
| with empty disks, likewise | **67%** | 82% | 71 | 16 |
| with old disks, again, on cores of its own | 0 | 0 | 71 | 7.5 |
| south lost, back with empty disks | **610**, in one second, 28 s after its return began | 0 | 68 | 5.3 |

Nearly all of the 8,933 were sent late by the client. At about that time we moved two other trials onto its cores, which is the likely cause. It was not run again.
The 610 came mostly from the surviving gateway, and are unexplained. With the 131 above, that makes two returns of six that cost a second.
Two more runs were stopped as they began, and south did not return with old disks on this build.
