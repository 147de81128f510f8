# A plainer coordinator

**Problem.** Eleven of the coordinator's files imported each other in a circle. Three of its loops each read the ledger's record, the leader polled for orders ten times a second, and six of its timers were called just `PATIENCE`.

**The parts.** Each now imports only those before it: `directory` and `overlay`, `hub`, `leader`, `sequencer`, `rollout`, `runs`, `election`.
The knot was that the hub held the sequencer's session, which held the leader, which held the hub. The session's state now belongs to the leader.
Nothing enforces the order. A crate for each part would, but is much ceremony for one role.

## Following the ledger

| option | verdict |
|---|---|
| Keep a copy of the keys from the watch's events, and read that | Not built. A watch can hang in silence, and a restore sends no event. |
| Let the watch wake a reader, and read seldom otherwise | Not built. A restore would be noticed later than it was. |
| Let the watch wake a reader, which also reads every 500 ms | Chosen. One task reads the record and the head of updates for the node's duties. Orders come the same way, so a watch that hangs delays one by up to 500 ms, where the poll took 100. |

A standby still polls the leader's pulse, since it looks for the absence of writes. Floors, vouching, the gateways' leases and the sequencer keep reads of their own, because they reason from when a read began.

`cluster::retry` has the shapes of a retry: a steady pause for ever or for a while, a wait that doubles, and a duty that logs only the first of its failures. About twenty loops had each spelt one of those out.
Still written out are duties that come round anyway, and protocols whose next try depends on how the last failed: the leader's write of the record, a run's terms, claims in the store, and failing over between servers. The clients do not link `cluster`, and have a budget of retries.

## The idle cluster

Two trials of 25 nodes and 5,000 customers ran side by side on release builds, on 32 cores at a load of about 150. These are thousandths of a core, from each thread's `schedstat`, in three stretches of 15 s.

| build | in all | 2 gateways | 10 embedders | 2 coordinators | the ledger | 10 trainers |
|---|---|---|---|---|---|---|
| `38859476` | 368 to 406 | 114 to 128 | 130 to 140 | 66 to 74 | 43 to 48 | 14 to 15 |
| `9889c1e8` | 349 to 373 | 114 to 126 | 125 to 132 | 59 to 63 | 40 to 42 | 10 |

That is only 5% to 8%. The builds differ in other work too, and the two changes were not timed apart, but the roles separate them:

- **Every node parsed its private key each second**, to see whether it had been renewed. It now compares digests first. Going by the trainers, that saves 0.5 a node, or about 12 in all.
- **Fewer reads of the ledger** save about as much, at the coordinators and the ledger.

Two thirds of the rest is at the gateways and embedders, and is [mostly pings](one-view.md#the-idle-cluster), whose rate a promise sets. The profile is flat: about a fifth is the kernel switching threads, and no function in the binary has 3%.
Running each node's main task on a worker thread should save some of those switches. We did not try it, since a slow disk would then hold up a thread that serves sockets.

**Cost.** About 300 more lines, mostly imports and the heads of new files. We had expected fewer. A search for repeated code found only short runs, nearly all alike in shape and not in logic.
