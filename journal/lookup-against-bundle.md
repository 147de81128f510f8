# Looking embeddings up, against scoring from a bundle

**Problem.** The first serving path asked every member for its embedding of each applicant. [The second](the-bundle.md) keeps all the
embeddings in the gateway's memory, and asks the members only whether they are [present](presence.md). We expected it to be faster and less
exposed to a bad link. This entry records whether it is, and what it costs.

**Result.** The bundle is better at everything that a client sees. It costs a gateway more memory and a slower start, and an idle member a little more work.

## How we compared them

The lookup path is the tag `lookup-path`, which already syncs every decision before it answers. The bundle path is `cb08128`. They took turns on
the same virtual machines: two gateways of 4 cores, a client of 8, and two embedders of 2 cores at each member, 20 ms from the bank.
Both used etcd, S3 and TLS, and a world of 2 million customers and 200 features. Each was driven by the `tribunal load` of its own commit.

    tribunal load --dir DIR --rate 30000 --seconds 30 --keys uniform --history history --json
    tribunal load --dir DIR --rate 50000 --seconds 8 --keys uniform --http 2 --gateway URL --history history --json
    tribunal check --dir DIR history

Each figure below is one run, and we list every run.

| at 30,000 a second over HTTP/1.1 | lookup | bundle |
|---|---|---|
| p50, ms | 30, 31, 30 | 2.5, 2.9, 3.0, 2.2 |
| p99, ms | 55, 49, 49 | 9.7, 16.4, 11.9, 6.2 |
| both gateways' processor time, in cores | 1.7 to 1.8 | 1.5 |
| what both gateways receive | 33 MB/s | 9 MB/s |
| one member's embedders, in cores | 0.11 to 0.13 | 0.04 |
| that member's traffic, both ways together | 4.9 MB/s | 0.075 MB/s |
| the same two with no load | 0.01 cores, 0.014 MB/s | 0.04 cores, 0.075 MB/s |

| one member's link has 30 ms of jitter, 1% loss, 5% duplicates and 10% reordering, for 40 s | lookup | bundle |
|---|---|---|
| degraded answers, of 1,200,000 | 16% and 21% | none |
| p99, ms | 111 and 146 | 8.4 |

The bundle path also gave no degraded answer in 75 s of the same link [at full size](full-scale-runs.md#faults).

| one gateway, thousands a second | offered | lookup: on time | bundle: on time |
|---|---|---|---|
| HTTP/1.1 | 40 | 40.0, 35.5 | |
| | 50 | 33.5, 25.1 | 50.0, 50.0 |
| | 60 | 4.7, 1.9 | 59.7 |
| | 65 | | 64.4 |
| | 70 | | 70.0 |
| | 80 | | 67.8 |
| | 100 | | 77.7 |
| HTTP/2 | 50 | 50.0 | |
| | 65 | 64.7, 61.0 | |
| | 80 | 50.2, 11.3 | 79.9 |
| | 100 | 2.2 | 99.6, 98.6 |
| | 120 | | 115.8 |
| | 130 | | 115.0 |
| | 160 | | 132.6 |

So one gateway's capacity rose from about 40,000 to 70,000 a second over HTTP/1.1, and from 65,000 to 100,000 over HTTP/2.

`tribunal check` recomputed every answer of the bundle path, and those of the lookup path's last run of each kind, and found none wrong. We lost
the histories of the lookup path's earlier runs before they had been checked.

## What the tables do not show

- **That the new gateway cannot collapse.** Past capacity, the right-hand column holds up because the new client sheds what would be late. When we drove
  the new gateway with the old client, [almost nothing was on time](scaling.md#past-capacity).
- **The effect of the path alone.** Between the two commits we also changed admission, the client and the code that scores one customer.

## What the bundle costs

| at 40 million customers | lookup | bundle |
|---|---|---|
| a gateway's memory for each version | 0.8 GB, mapped | 2.2 GB, resident |
| an embedder's table for each version | 4.2 GB | none |
| the roll-out, with no fault | 21 to 37 s | 39 and 45 s |

The lookup path's figures are from [its own runs at that size](#the-lookup-path-at-full-size), on other machines.

## Wrong guesses

- We expected a large saving in the gateways' processor time at 30,000 a second, and it is about a seventh. At that rate each request mostly
  travels in its own packets and syncs are frequent, so the work that the bundle removed was never most of the cost.
- We expected the p99 to be under 10 ms in every run. A gateway itself had answered 99% of its requests within 5 ms of reading them, in the runs
  where we looked. The rest is outside it: an idle round trip between these machines has a p99 of 3.4 ms, and in the run with 16.4 ms the host took 0.6 of a core from the client.
- We expected a gateway to come back from a loss of power with its cache. It fetched the whole bundle again, in 42 to 47 s, because the last piece
  of each file had never been synced. These machines keep unsynced pages for ten minutes, where Linux's default is 30 s. With that piece synced, the restart took 8 s.

## The lookup path at full size

These are the runs on which the project's figures rested until the bundle replaced that path. They used 40 million customers and 2,000 features, five sites
20 ms apart, and 30,000 requests a second during a retrain. Answers did not yet wait for the decision log's sync. E and F are commit `78a28a9`, D is `db8c1d3`,
and the others are earlier. Each was made once, and `tribunal check` found every promise kept in all 128.1 million answers.

| run | requests | full and on time | degraded | p50 | p99 | worst 10 s p99 |
|---|---|---|---|---|---|---|
| A: six faults | 18,900,000 | 18,840,106 | 59,888 | 29 ms | 44 ms | 105 ms |
| B: bursts, a roll-out, 30 embedders joining | 19,200,000 | 19,199,865 | 127 | 30 ms | 50 ms | 93 ms |
| C: four faults, a roll-out | 27,000,000 | 26,936,728 | 63,272 | 28 ms | 42 ms | 106 ms |
| D: bursts, five faults, a roll-out | 32,400,000 | 32,334,920 | 62,391 | 29 ms | 46 ms | 118 ms |
| E: five faults, a roll-out | 27,000,000 | 26,938,243 | 61,757 | 27 ms | 42 ms | 102 ms |
| F: bursts, a gateway lost | 3,600,000 | 3,599,918 | 0 | 27 ms | 65 ms | 111 ms |
| an earlier build, which [collapsed when a gateway died](failover.md) | 2,100,000 | 1,611,079 | 68,587 | 25 ms | 3,205 ms | 3,430 ms |

In C, D and E, every degraded answer came while a whole member was paused for 2 s. E's other faults were losses of power at a gateway, an embedder, a trainer
and etcd's leader, and none of them cost an answer. We never explained B's degraded answers, nor most of the 2,689 late ones in D.

That model sent four values a tower. Its AUC was .815, and it certified 66% of answers. A retrain took from 590 to 862 s, of which sealing took 162 s or more.
The two runs in which a trainer lost power gave the digest of a run with no fault, and in one of them a standby with an empty disk took over in 60 s.

On one machine of 32 cores, with 4 million customers, `473fec1` and `78a28a9` were alike in three runs each: the p99 was 14 to 27 ms for the first, and 14 to 39 ms for the second.
There, a roll-out sometimes starved scoring for a second, while ten embedders loaded their tables on the same cores.

`git show lookup-path:docs/performance.md` has the full tables.
