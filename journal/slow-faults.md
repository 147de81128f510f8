# Slow faults, one at a time

**Problem.** Earlier figures for slow disks, links and restarts came from an overloaded machine, so nobody knew which misses were ours. And no trainer's disk, etcd server or S3 server had been made slow.

Each run has a fresh trial, open-loop load, updates from every member, and a quiet stretch as its control. A preloaded library slows or hangs one path or one node's link. The driver is not in this repository.
The charter's seed is 11 and the traffic's is 1. A request is missed unless a full answer comes within 150 ms. Every run is here, and in none was an answer wrong or missing from the log.
Unless a section says otherwise, they used test builds, with disks in memory, on 32 cores at a load of 100 to 380.

## A trainer whose disk hangs

It went on answering pings, and so kept its seat. A member's was excused from a rollback after 6 s, but the bank's never is.

| option | outcome |
|---|---|
| The trainer fails its pings | Not built. An ingest can keep a sound disk busy, and a trainer with no standby would never finish. |
| Time its disk as a gateway's is timed | Not built. `status` and the alerts could call a busy trainer slow every night. |
| **Its pings tell of its disk, and the coordinator seats a standby whose disk is prompt** | Chosen. That is after 2 s in a rollback, and after two minutes in other runs, which have work to lose. The latter has no test. |

| a rollback, in a hang of 20 s | before | after |
|---|---|---|
| the bank's trainer | 20.8 s | 4.2 s |
| a member's | 7.5 s | 4.7 s |

The first fix changed nothing (20.4 s, and 14.2 s in a hang of 14), since it read a probe that trainers did not run. Its test passed all the same, because its hang missed the call that a rollback makes.
The test now waits until the rollback is held up, and only then starts the standby.

## A frozen S3 server

Each process gave a silent server 10 s in each lane. Worse, a Garage server whose nearest peer is frozen takes 5 s over every read, which counted as no failure, and a rollback makes dozens in a row.

| option | outcome |
|---|---|
| A shorter timeout | Not built. It cannot tell a silent server from a large object or a busy store. |
| Send a slow call to a second server too | Not built. It doubles large transfers just when the store is busy. |
| **After 250 ms, race the servers to read an absent name, and leave one that loses by far** | Built in `7ea94fb3`, and then taken out. Calls share a race. Only a call's first round is raced, so a slow server that alone can answer still does. |

| frozen | a rollback | the slowest update that was served | not yet served at the end |
|---|---|---|---|
| before: north, south or the third, for 70 s | never, 79 s, never | 36, 34, 21 s | 172, 30, 1 |
| after: north, for 50 s | 5.0 s | 5.4 s | 341 |

The first three missed 103, 0 and 12 of 21,878 requests, and the last none. Another run after the change never finished its first training, on cores that it shared with four tests and an audit. We did not show that those were the cause.

**This is only half a cure.** 32 s into the last run the second survivor turned slow too, and updates then waited. No client can help it when both wait for the frozen peer.
A rollback now also reads its bundle eight pieces at a time. One by one, that took 2 s of its 6 on Garage. Its gain was not measured by itself.

## A gateway's drain

A gateway that is told to stop waits for a sign of another in the ledger. It once took its own renewal for that sign. Then it turned out to stop at once if one read failed or took a second.
Both came from reading silence by the wall clock, when the ledger may be the silent one.

| option | outcome |
|---|---|
| A longer timeout for the read | Not built. The other's writes are as slow, so it would still look dead. |
| Ask the other gateways directly | Not built. They do not know each other's addresses. |
| Always drain for 15 s | Not built. Every `down` would take that long. |
| **Count silence in the gateway's own renewals** | Chosen. They go the same way as the others', so a slow ledger stretches the wait by itself. A call that fails is tried for 5 s, and so is the leave. |

A gateway whose ledger is dead now takes 10 s to stop, and a trainer or embedder with no coordinator 2 s. The tests are in `view/drain.rs` and `races/leaving.rs`.

## Other rollbacks

These had 300 or 1,000 requests a second. A second figure is from after the coordinator got one follower of the ledger.

| fault | rollback, s | slowest update, s | requests missed |
|---|---|---|---|
| the leader's disk hangs | 4.4, 3.9 | 2.2, 1.9 | 0, 0.2% |
| a gateway's | 1.9, then 3.0 and 1.3 | 0.6, then 1.4 and 0.5 | 0, then 3.2% and 0 |
| a standby coordinator's, or either standby trainer's | 1.1 to 1.2 | 0.7 | 0 |
| either embedder's, at the bank or a member | 1.1 to 1.3 | 2.1 to 7.4 | 0 |
| the leader, a gateway, a mirror or the bank's trainer syncs in 500 ms | 1.3, 2.8, 1.2, 2.9 | 1.3 | 0.3% in the last |
| the ledger syncs in 30 ms, with eight gateways | 3.5, 2.1 | 1.2, 0.9 | 0 |
| in 100 ms | 4.6, 4.4 | 2.4, 2.2 | 1.4%, 0 |
| **in 500 ms, for 20 s** | **20.2** | 11.2 | 0.4% |
| **a member's store hangs for 20 s** | **13.5** | 20.2 | 27%, all degraded |
| a gateway or the leader is 300 ms away | 5.2, 9.7 | 2.7, 4.3 | 0 |
| none, on etcd and Garage | 6.6 | 2.0 | 0 |
| etcd's servers restart in turn | 6.0 | 2.2 | 0 |
| each of them is frozen for 30 s | 7.0, 6.2, 5.8 | 4.2, 2.1, 2.2 | 0 |
| **Garage's restart in turn**, before the race | **13.6** | 3.7 | 0.9% |

With no rollback, a ledger that synced in 500 ms cost 0 and 0.3% of requests, and one at 100 ms with eight gateways none in either run.
Taking away a trial's only ledger, its only store, or both, for 75 s, cost 12% to 22% in six runs, nearly all after the 60 s that a lease or an update may last.

## Requests, on the busy machine

| fault | client | a second | missed | in the control |
|---|---|---|---|---|
| the bank's disks sync in 15 ms | ours | 15,000 | 97%, and 3.2% at a higher priority | 87%, 0 |
| in 20 ms | ours | 30,000 | 0 | 2.1% |
| both mirrors sync in 30 ms | ours | 15,000; 30,000 | 0.9%; 7.4% | 0; 0.02% |
| the only mirror is 40 ms away | ours | 15,000; 30,000 | 15%; 83% | 0; 51% |
| a gateway syncs in 100 ms | 4.0.0's nginx.conf | 15,000 | all | all |
| the same; its disk hangs; it is 100 or 300 ms away; gateways restart 1 s apart | `deploy/nginx.conf` | 2,000 | 0 | 0 |
| gateways restart twice over with no pause; all nodes restart, each once the last is ready | the same | 5,000 | 0 | 0 |
| all nodes restart, without waiting for any | the same | 5,000 | 0.15%, mostly degraded | 0 |

**Overload.** A release build's gateway had one core. Offered three times its best rate, our Rust client kept 82%, 74% and 96% of that over HTTP/1.1, and 100%, 85% and 79% over HTTP/2.
An earlier try gave 92% to 136%, because its search for the best rate stopped too soon. The Python client was not measured.

## The release, on an idle machine

A release build of `0ad0b2d4`, with its disks in memory, one run each. The first column had 20 cores. The second had 8, shared by all nodes, the client and one nginx worker, while three other trials ran on the rest of the machine.
What the control missed is in brackets, where it missed any.

| fault | client | a second | 20 cores | 8 cores |
|---|---|---|---|---|
| the bank's disks sync in 20 ms; both mirrors in 30 ms; the only mirror is 40 ms away | ours | 30,000 | 0; 0; 0 | |
| the same, with 15 ms for the first | ours | 15,000 | | 0; 0; 0 |
| a gateway syncs in 100 ms | `deploy/nginx.conf` | 15,000 | 0 | |
| it is 300 ms away | the same | | 0 (0.06%) | |
| it is 100 ms away | | | | **0.75%** (0.34%) |
| its disk hangs; it stutters; it freezes | | | | 0 (0.9%); 0; 0.02% |
| gateways restart 1 s apart | | | 0 | |
| twice over, with no pause | | | | **0.96%**, all late (0.36%) |
| all nodes restart, with pauses; each once the last is ready | | | | 0.005%; **0.76%**, all late |
| the bank's disks sync in 15 ms | | | **0.31%** | |
| both mirrors in 30 ms; the only mirror is 40 ms away | | | | **8.9%; 11.6%** |
| a gateway syncs in 100 ms; it is 300 ms away | 4.0.0's nginx.conf | 15,000 | | 0; 0.82% |
| the bank's disks sync in 15 ms; gateways restart 1 s apart | the same | | | 0.43% (2.3%); 0.06% (0.04%) |

With slow mirrors, many of the misses were 429s. Our guess is `limit_conn tokens 1024`, which 15,000 a second fill once replies take 68 ms, with the second tries that begin at 80 ms. [It was right, among other causes](slow-or-overloaded.md).

### The frozen Garage server again

Each of the three servers was frozen for 70 s, on four cores for each trial. With the three earlier runs, that makes six for each build.

| | a rollback, s | the slowest update until durable, s | runs that degraded or refused answers after 60 s |
|---|---|---|---|
| without the race | 75, 79, and four that had not ended | 4, 5, 7, 9, 23, 72 | 1, with 5.9% of its requests |
| with it | 3.4, 4.3, 4.8, 73, and two that had not ended | 0.6, 38, 66, 68, 72, 72 | 4, with 3.4% to 5.8% |

**So the race may be a trade, and not only a gain.** Six runs each cannot settle that. Our guess is that all calls go to the quick survivor, whose pings then slow down, until it too takes the frozen peer for its nearest.
We took it out, since scoring matters more than a quick rollback. It came back once [a relay](a-frozen-s3-server.md) made Garage count a frozen peer as down sooner.

## The release's check

A release build of `99010c26`, with its disks in memory, on eight cores of a machine at a load of 100 to 460. Each ran once, and every answer was in the log.

| missed, of 104,900 to 404,886 | client | a second | |
|---|---|---|---|
| the bank's disks sync in 20 ms; both mirrors in 30 ms; the only mirror is 40 ms away | ours | 30,000 | 0; 0; 0 |
| the same, with 15 ms for the first | ours | 15,000 | 0; 0; 0 |
| the same | `deploy/nginx.conf`, with four workers and no TLS | 15,000 | 0; 0; 0 |
| a gateway syncs in 100 ms; its disk hangs; it is 100 ms away; 300 ms | the same | | 0; 0; 0; 0 |
| gateways restart 1 s apart; twice over with no pause; all nodes, each once the last is ready | the same | | 0; 0; 0 |
| a gateway syncs in 100 ms; it is 300 ms away; the bank's disks sync in 15 ms; gateways restart 1 s apart | 4.0.0's nginx.conf, with one worker | 15,000 | 0; **26%**; **2.7%**; 0 |

The last row's controls missed 0.8%, 29%, 1.6% and 0.3%, since [one worker is too few](slow-or-overloaded.md). The other controls missed nothing.

The next had 1,000 requests a second, three trials at a time.

| fault | rollback, s | slowest update, s | requests missed |
|---|---|---|---|
| the disk hangs at the leader; a standby; a gateway | 3.8; 1.1; 2.1 | 2.5; 0.5; 0.9 | 1; 0; 0 |
| at the bank's trainer; a member's; a mirror; a member's embedder | 4.8; 5.0; 2.5; 1.0 | 0.5; 0.4; 2.2; 2.2 | 0 |
| the leader syncs in 500 ms; it is 300 ms away; a gateway is | 1.4; 7.0; 4.5 | 0.7; 5.1; 2.6 | 0 |
| the ledger syncs in 30 ms with eight gateways; in 100 ms; in 500 ms | 1.9; 2.2; 8.9 | 1.4; 1.5; 6.6 | 0 |
| in 100 ms with eight gateways; in 500 ms for 75 s | none | 1.3; 3.4 | 0 |
| a member's only store hangs for 20 s | 7.7 | 20.0 | **52%**, all degraded, from the switch until the store returned |
| the only ledger, the only store, or both, are away for 75 s | none | over 75 | 20%; 12%; 20%, all after 60 s |

Before that, a test build met these behind `deploy/nginx.conf`, at 3,000 or 5,000 a second:

- **Gateways restarted with no pause, on a ledger that synced in 500 ms, or was restarting too.** None was missed, on `0ad0b2d4` either. But there the lost leaves kept 410 updates unserved, where the slowest now took 1.7 s.
- **Gateways restarted twice over.** None was missed.
- **Every node restarted, without waiting for any.** 146 of 135,134 were late, at one moment. Embedders do not wait for each other as gateways do.
