# Runs at full scale

This page has [the runs on `0c02c93`](#the-final-runs), which are behind [the published figures](../docs/performance.md), and then the earlier ones.

## The final runs

Five later commits, up to `2d7792a`, change how an embedder treats lost updates and new customers, and when a KServe call is refused. They were not run at this size. We made each run once. They used [the usual machines](#the-machines), 46 with 153 cores,
with a standby coordinator and one embedder of 4 cores for each member. `tribunal-lab churn` handed in [the updates](updates-at-full-scale.md). No host took more than 1% of a machine's processor time
when we tested them, but they grew busy afterwards.

| at 30,000 a second | seconds | meanwhile | no full answer in time | p50 | p99 | p99 in the worst 10 s | a bare ping to each gateway, p99 |
|---|---|---|---|---|---|---|---|
| the main run | 630 | updates, ingest and training. A gateway lost power after 128 s, and the leader after 305 s. | 0 | 2.3 ms | 19.8 ms | 46.1 ms | 12 and 11 ms |
| run 1 | 200 | updates, sealing and the roll-out. A gateway lost power after 56 s. | 90,229 | 2.1 ms | shed | shed | 14 and 587 ms |
| run 2 | 200 | A gateway went silent after 28 s, and then lost power. | 0 | 3.3 ms | 41.0 ms | 59.3 ms | 15 and 6 ms |
| run 3 | 200 | A gateway lost power after 44 s. | 0 | 2.3 ms | 18.9 ms | 32.8 ms | 11 and 5 ms |

Each lost node was started again after about 35 s. Nothing was shed or late within 5 s of any loss, and `tribunal check` found no wrong answer in any run. No member was named for a quota.
The switch to the new version fell between runs 1 and 2, so **these runs have no switch under load**. The rehearsals below do. Three store machines, of three members, also vanished shortly before run 3's loss, with no effect on answers.

**Run 1 failed.** It had 70,646 requests shed, 10,597 late and 8,986 degraded, and 25,169 a second on time in its worst 10 s. The machine of the gateway that kept its power stopped sending five times, for 0.3 to 1.5 s.
Bare UDP pings stalled at the same moments, and in four of the five they had arrived on time and only the replies were held, so the cause was below Tribunal. Two stalls came while the other gateway was up, and cost 3,062 requests.
Three came while it served alone, and cost 78,181. The degraded answers all came from that gateway, within half a second, 3 s before the first stall. They lacked the bank. Pings from the client were on time then, and the roll-out had just begun. We do not know the cause.

**The p99 missed in every run.** A bare ping to the first gateway missed it too, and that gateway's host took 0.4 to 1.2 of its 4 cores. In run 2 it was the one left alone. The other gateway's host took none, and while that one served alone
in run 3, a typical second's p99 was 5 to 7 ms. That is no controlled test of [our changes to the tail](gateway-efficiency.md#what-the-slowest-requests-wait-for).

| seconds | ingest | training | refit | sealing | roll-out | all |
|---|---|---|---|---|---|---|
| the first night, with no load | 237 | 102 | 2 | 44 | 30 | 416 |
| the retrain, through the main run and run 1 | 458 | 161 | 3 | 62 | 200 | 884 |

The bank's trainer was the slowest in both. Its host took 1.6 of its 8 cores in the first night, and 4.5 in the retrain's reading, which then lasted over 320 s where the others took about 90. Both nights gave the same digest.
The AUC was .8129, with a standard error of .0018, and 67.3% of held-out customers were certified. With [the smaller steps](a-shorter-night.md#the-third-round) those were .8131 and 67.1%.
`tribunal disclosure` gave the four other members mean exposures of .07 to .10, and highest ones of .33 to .43.

All 23,250 submissions of updates were served. Their p99 was over 5 s in seven half minutes of 31: as the retrain began (6.6 s), at the gateway's loss (5.0), at the leader's (5.5), and four times in the roll-out (5.5 to 9.6).
The first half minute's was 1.5 s. Afterwards an erasure took 0.5 s. A new customer took 4.5 s, just as a gateway's machine vanished, and each other member's row for them took 0.4 to 0.8 s.

Gateways peaked at 6.4 GB of memory in the roll-out, which is more than the 4.8 GB that an earlier build held with no updates, and went back to 3.0 GB. The allocator's delay probably accounts for part of that. Coordinators peaked at 7.8 GB, and embedders at 2.6 GB.
`review members` put 9 to 96 s of pauses down to each member, though all were honest. In a rehearsal, such pauses were the wait for their updates to catch up with the new version.

**The rehearsals** came earlier the same day, each on other machines, with updates and a retrain. One gateway lost power in the first run of each pair, and the switch came in the second. Every answer was full and on time.

| | answers | p50 | p99 | p99 in the worst 10 s | recomputed |
|---|---|---|---|---|---|
| `4dc70e5` | 5.1 million | 2.7 ms | 11.3 ms | 19.6 ms | no |
| the same, while we experimented on a lone gateway | 10.8 million | 2.7 ms | 11.3 ms | 38.8 ms | yes |
| with [the changes to the night](a-shorter-night.md#the-third-round), and the allocator's delay | 6 million | 4.2 ms | 13.0 ms | 24.2 ms | no |
| the same | 7.2 million | 4.0 ms | 15.4 ms | 42.6 ms | yes |

## The earlier runs

Five of six runs at 30,000 requests a second gave every request a full and correct answer within 150 ms, though a gateway lost power in each. In the sixth, 255 of 6 million were late or shed.
The model had an AUC of .813, and certified 67% of its answers, with ε = 1. It predicted `approve` for 84%, though the default policy refers those that are flagged.

Every decision was synced before it was answered. `tribunal check` recomputed every answer of those runs, and found none wrong.
Ratios and trade-offs are in [one machine](one-machine.md), and [the journal](lookup-against-bundle.md) has the figures of the serving path that this one replaced.

| | target | measured | |
|---|---|---|---|
| requests shed or late within 5 s of a gateway's loss | none | none in six runs, but 255 about 11 s after one loss | met |
| p99 at 30,000 a second | 10 ms | 12 to 38 ms | missed |
| p99 in the worst 10 s | 25 ms | 17 to 73 ms | met in two runs of six |
| from raw data to a served version | 7 minutes | 413 and 446 s, and 434 and 466 s under load | met in one night of four |
| answers that a client got and the log lacks, after losses of power | none | none of 58.5 million | met |
| the switch to a new version | 1 s | about 0.1 s | met |
| degraded answers when one member has a bad link | 0.1% | none | met |
| answers are degraded once a member has gone | 250 ms | 200 to 230 ms | met |
| answers are full again once it is back | 1 s | 60 to 740 ms | met |
| scoring with no ledger | 45 s | all full and on time | met |
| scoring with no coordinator and no store | an hour | all full and on time for 22 minutes | not tried for longer |
| a member's processor time and traffic | independent of the load | 0.04 cores and 75 kB/s at any load | met |
| a gateway with an empty disk is ready | 60 s | 39 to 47 s, but 99 to 145 s for fourteen at once | met for one or two |
| a gateway's memory with two versions | 8 GB | 4.8 GB | met |
| by adding gateways | 1,000,000 a second | 1,017,000 for a minute, over HTTP/2 | met |
| from one gateway to eight, over HTTP/1.1 | 85% of linear | 89% if each client uses two, and 67% if it uses all | partly |
| on time at 1.5 and 3 times capacity | 70% of the best rate, and normal 1 s after | 70% or more with our client, and almost none with one that never sheds | partly |

The first four rows are from those six runs. The others date from `cb08128` and `8a2a239`, before admission was rewritten.

## The machines

We used virtual machines in five sites, with round trips of 20 ms and 2 ms of jitter between the bank and each other site. Those that we looked at were AMD
EPYC, with 4 GiB for each core. Their traffic goes through a tunnel in user space, which took about half a core at each gateway. They also share their hosts, so
the same test can differ by a fifth from one machine to the next.

| at | machines |
|---|---|
| the bank | two gateways of 4 cores, one or two coordinators of 8, three etcd servers of 1, and a client of 8 |
| each member, the bank included | a trainer of 8 cores, one or two embedders of 1 or 2, and five to eleven SeaweedFS servers of 1 or 2 |

Clients speak TLS, with HTTP/2 in the later runs and HTTP/1.1 in the first ones. The raw files would not fit these disks, so the generator was streamed through the real ingest path, and its
cost is part of the ingest times. [etcd and S3](../docs/etcd-and-s3.md) explains the set-up.

```sh
tribunal synth --out DATA --streamed --customers 40000000 --features 2000 --unlabelled 0.005
tribunal up --dir DIR --data DATA --machines machines.toml --ledger ledger.toml --seed 5    # then `tribunal start` on each
tribunal train --dir DIR                                                                    # and again during the load
tribunal load --dir DIR --rate 30000 --seconds 200 --keys unique --history history --json > report.json
tribunal check --dir DIR history
tribunal decisions --dir DIR --out decisions.parquet                                        # to join with the history
tribunal report --dir DIR --out report.html
python bench/plot_load.py report.json faults.png
```

## Scoring through a retrain

Each run lasted 200 s and had 6 million requests. In each, one of the two gateways lost power, which drops every write that was not synced. The second loss of each
three was silent, since we cut the gateway off first. A retrain ran during the first two. Build B is `e289172` with the changes of `0cdea1d` and `b73e18f`. The two builds ran on different machines.

| | late or shed | p50 | p99 | p99 in the worst 10 s |
|---|---|---|---|---|
| `7873169`, run 1 | 0 | 3.9 ms | 17.8 ms | 32.9 ms |
| run 2 | 0 | 4.7 ms | 16.1 ms | 25.6 ms |
| run 3 | 0 | 4.9 ms | 22.2 ms | 43.0 ms |
| build B, run 1 | 0 | 4.2 ms | 11.8 ms | 16.6 ms |
| run 2 | 0 | 4.0 ms | 13.6 ms | 22.7 ms |
| run 3 | 255 | 4.7 ms | 37.7 ms | 72.7 ms |

No answer was degraded or refused, and the decision log reported no gap. For build B we used the one of three client machines whose host took the least of its time. From the
worst of them, a run of 420 s through a retrain, with no fault, had every answer on time, a p99 of 20 ms, and 50 ms in the worst 10 s.

**We do not know why the last run fell short.** Its latency began to rise 5 s before the loss, and stayed high for as long as one gateway served alone. All 255 requests fell in one second,
about 11 s after the loss, and the client shed 242 of them unsent. That gateway alone had a p99 of 21 ms in a later test with no fault. So give a peak of 30,000 a third gateway.

**Much of the latency is the machines'.** A bare ping from the client to a gateway took 2 to 3 ms, and 3 to 7 ms at the 99th percentile. The sync is about 1.3 ms of the median.
HTTP/1.1 was no quicker than HTTP/2. [The journal](gateway-efficiency.md#the-tail-on-separate-machines) has the comparisons.

On other machines, `8a2a239` answered all of 34.2 million requests on time over HTTP/1.1, through a retrain and three losses of power. Its p50 was 2.3 ms and its p99 6 ms, or 23 ms in the worst 10 s.
The switch to the new version slowed requests for about a tenth of a second. The run before it, on `cb08128`, had 1,112 of 24.3 million late or unanswered, and a p99 of 12 ms.

## Faults

Each of these was run once, on `cb08128` at full size and 30,000 requests a second.

| fault | effect |
|---|---|
| One member's link has 30 ms of jitter, 1% loss, 5% duplicates and 10% reordering, for 75 s. | All 2.3 million answers were full and on time. |
| A member's embedders are paused for 2 s, twice. | Answers were degraded after 200 to 220 ms, and full again 100 to 130 ms after their return. |
| They are paused for 10 s. | Degraded after 220 ms, and full again after 740 ms. |
| They are cut off for 2 s, 7 s and 25 s. | Degraded after 210 to 230 ms, and full again after 60 to 120 ms. |
| The gateways and the coordinator are cut off from the ledger for 45 s. | All 1.4 million answers were full and on time. |
| No coordinator runs, and gateways and embedders are cut off from every store, for 22 minutes at 20,000 a second. | All 26.4 million answers were full and on time. Their records waited on the gateways' disks, in 554 MB, and both backlogs were sent within four minutes of the store's return. |

We timed a member's going and return with a separate probe, which each gateway's machine sent to the embedders' machines every 5 ms.

## Training

| seconds | ingest | training | refit | sealing, alerts and report | roll-out | all |
|---|---|---|---|---|---|---|
| `cb08128` | 404 | 90 | 1 | 72 | 45 | 612 |
| `7873169` | 271 | 107 | 2 | 73 | 37 | 490 |
| the same under load | | | | | | 514 |
| `ef536b1` | 290 | 108 | 2 | 76 | 37 | 513 |
| build A | 213 | 94 | 2 | 43 | 60 | 413 |
| the same under load | 227 | 99 | 2 | 55 | 51 | 434 |
| build B | 242 | 108 | 2 | 50 | 44 | 446 |
| the same under load | 250 | 121 | 2 | 56 | 37 | 466 |
| real Parquet, with 400 features in 26 GB of files, before build A | 119 | 109 | 2 | 85 | 35 | 350 |

Build A has the changes of `0cdea1d`, and not those of `b73e18f`. Its nights and build B's ran on the same machines, and all four gave the same digest. Steps that B did not change
were a seventh to a third slower in its nights, so the difference between the two is probably the machines'.

The slowest member reads and bins its rows in about 100 s, and then takes 110 to 140 s to put its table in the store, at 125 to 180 MB/s. **The store sets that pace**, so quicker stores are the way to a shorter night.
Part of the gain since `7873169` is only [a quicker generator](a-shorter-night.md#the-second-round), which real files do not need. Training is 2,308 steps of 16,384 rows, and each waits for a round trip.
A roll-out is the time that the slower gateway takes to load the bundle.

On held-out customers the AUC was .813, against .825 for the unprotected bench and .760 for the bank alone, each with a standard error of .002. The model certified 67.0% of them, and predicted
`approve` for 83.5%. That is `7873169`, in the default disclosure mode, `scores`.

## More gateways, and too many requests

These are gateways of 4 cores, on `cb08128` with 40 million customers. A rate counts if 99% of its requests were full and on time.

| requests a second | HTTP/1.1 | HTTP/2 |
|---|---|---|
| one gateway | 70,000 to 90,000 | 100,000 to 150,000 on all machines but one |
| eight, and each client uses all of them | 480,000 | |
| eight, and each client uses two | 640,000 | |
| fourteen, for 62 s, in one run | | 1,020,000, with a p99 under 100 ms |

We overloaded single gateways on `0606ac0`, which has today's admission, with 2 million customers. Each cell has one run on each of two machines.

| thousands a second | the best rate of each machine | on time at about 1.5 times that | at about 3 times | on time 1 s after the overload |
|---|---|---|---|---|
| HTTP/1.1 | 81 and 90 | 81 and 63 | 71 and 71 | 100% |
| HTTP/2 | 118 and 144 | 118 and 144 | 116 and 136 | 99.4% to 100% |

**Those figures depend on the client.** Ours sheds the requests that would be late. With an older client of ours, which queues requests for 5 s and sends the oldest first,
almost nothing was on time at the same rates, nor for 5 s afterwards. Up to 1% of the requests also got degraded answers, though every member was well.
So give your own clients a deadline, and have them drop what they cannot send in time.

[The journal](scaling.md) has every run.
