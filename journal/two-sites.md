# Two sites and a third vote

**Problem.** The decision log could span two sites, but nothing else of the bank had been laid out so, or tried. The store was the hard part.
Our SeaweedFS recipe ignored sites, and takes no writes for 90 s after a server falls silent, which is longer than an update may wait.

## The store

| option | outcome |
|---|---|
| SeaweedFS with a copy on each of two sites, and only votes at the third | Not built. With a site away it must refuse writes, or something must switch it to one site and copy everything afterwards. The 90 s stay. |
| Our own replication over two stores, with the ledger as arbiter | Not built. It is a second consensus protocol, in every reader and writer. |
| **Garage 2.2, with a copy at each of three sites** | Chosen. A write needs any two, so what is saved in an outage is still on two sites. It has no masters and no etcd of its own. |

So the third site holds data, where the plan gave it only votes. [Our ballots](../crates/commit/src/ballot.rs) already do without `If-None-Match`.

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

**Five minutes at 30,000 a second has not been run.** A lost gateway costs an erasure its lease of 60 s, as it must.
Three earlier runs on the saturated disk were as clean, but missed requests before any fault. In two of them a cut held an erasure up for 70 s.
Those had a timeout of 1 s, or began just after a restart of everything, when old leases must be waited out. The script now waits for that first.
