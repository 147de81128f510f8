# Ceph's gateway as the store

The manual named two stores for a bank's own machines, and both have faults that we can only work around. [Garage 2.2](stores-that-cannot-be-believed.md) acknowledges what it may lose, and [one silent SeaweedFS machine](bugs/6-K18-a-frozen-seaweedfs-server.md) stalls writes for a minute and a half. Ceph acknowledges a write only once every copy that is up has synced it. So we tried it.

All runs on Ceph used `bench/ceph.sh`: Debian's Ceph 16.2.15, as three pretend machines on loopback, each with a monitor, an object daemon on a file, and a gateway. Tribunal was a development build, except under [Updates](#updates). The one real machine has 32 cores, and other work kept its load between 34 and 730, so no time here is a measure of speed.

## The stores' own tests

`an_outside_store_conforms` passed, in 28 s. On Garage 2.2 it passed in 38 s.

`an_outside_store_keeps_every_acknowledged_put` put one 10 KB object after another, while one machine was killed, a second paused, the third killed, and then all were killed at once.

| settings | puts | failed | median | the four longest | afterwards |
|---|---|---|---|---|---|
| shorter heartbeats only; kills of 15 s and a pause of 25 s | 1,623 | 0 | 71 ms | 13.9, 14.3, 23.7 and 27.6 s | We took Ceph down by mistake while the test was still reading back, so it failed, and shows nothing about loss. |
| also `mon lease` and `mon election timeout` of 2; kills of 30 s and a pause of 40 s | 1,934 | 0 | 76 ms | 7.7, 8.2, 14.7 and 24.5 s | Every object was listed, and matched its digest. |

In the first run a stall lasted about as long as its fault. Ceph's log showed why: the dead daemon was reported at once, but the monitors first had to notice that one of them had gone, and hold an election. Hence those two settings. The test does not say which stall was whose. We took the two short ones for the kills, and the longest for the restart of everything, [probably wrongly](#a-paused-machine-stalled-writes-for-32-s).

## A campaign

`tribunal-lab campaign --seed 1 --seconds 200 --rate 200 --deadline-ms 1000 --store ...` ran with all five stores on Ceph, and the decision log in a bucket with Object Lock. Ceph suffered the same four faults meanwhile, the last just as the load ended.

There were 140 faults of the nodes, two refreshes and a rollback. Every promise was kept: 34,635 answers equalled their recomputations, no version went back, and each run gave the model that it gives without faults. Only 38% of requests were answered in full and in time, with the load at 300 to 730 and a node struck about every 1.4 s. We have no control for that on folders.

The log's bucket held only the log's folders, and the other none of them. An export read 36,670 decisions. It stated some streams as `unclosed`, as is to be expected of a campaign that wipes gateways' and mirrors' disks. We did not trace each one.

## Updates

Our first attempt made no update: the table was too small for the feed, and then the real machine's disk all but filled. We came back once 7.0.0 had its new writer for the log, with a release build of `ea70382a`. One trial had 30,000 customers, 60 features, `--deadline-ms 1000`, and all five stores on Ceph. It trained in 7.4 s. Each run then had all of this at once:

- `tribunal-lab feed` sent 50 single rows a second for payroll, and `churn` 500 rows a second for the retailer.
- A one-off script on the Python client sent 7 submissions a second, each for a customer of its own: changed rows at three members, an addition and then the insurer's row for it, a withdrawal, and an erasure. It also kept asking the gateways about erased customers.
- `tribunal load` sent 100 requests a second, which `tribunal check` then recomputed.

The first fault came after 10 s. The waits are from when a submission was due until every gateway served it. The median is the feed's, and the longest is of all three senders. "The writers" are the embedders that held the highest claims at the bank, payroll and telecom.

| run | seconds | fault | median | longest | machine's load |
|---|---|---|---|---|---|
| 1 | 45 | none | 1.1 s | 5.0 s | 81 to 109 |
| 2 | 60 | machine 0 killed for 30 s | 0.8 s | 13.3 s | 60 to 92 |
| 3 | 70 | machine 1 paused for 40 s | **11.3 s** | **46.3 s** | 34 to 57 |
| 4 | 60 | all three killed, and started at once | 2.5 s | 25.5 s | 62 to 88 |
| 5 | 50 | the writers killed for 8 s, and then their successors | 1.6 s | 6.8 s | 84 to 121 |
| 6 | 50 | a refresh (18 s) and a rollback (12 s) | 2.8 s | 7.0 s | 104 to 116 |
| | | *Ceph restarted, with the two settings below* | | | |
| 7 | 55 | machine 0 paused for 40 s | 1.6 s | 22.2 s | 64 to 84 |
| 8 | 55 | machine 1 paused for 40 s | 1.4 s | 17.7 s | 43 to 68 |
| 9 | 60 | a refresh (31 s), with machine 2 killed for 30 s, and a rollback (10 s) | 2.5 s | 18.5 s | 46 to 55 |
| 10 | 50 | machine 2 paused for 25 s, and the writers killed meanwhile | 2.3 s | 28.2 s | 46 to 51 |
| control | 45 | none, in another trial on folders | 0.26 s | 1.6 s | 39 to 43 |

The control had less than half of run 1's load, so it does not say what Ceph costs.

**We found no loss and no wrong answer.** We checked after every run, and once more after killing all of Ceph and restarting it and every node.

| sent to the trial on Ceph | found |
|---|---|
| the script's 3,330 rows and withdrawals | All were acknowledged and served. The bank held the right embedding for each, but for 554 whose customers we had since erased. No other row of those members had changed. |
| 555 erasures | Both gateways called them all unknown, as did all 5,305 answers during the runs. |
| the feed's 27,750 rows | Each run ended with the right embedding for every customer. Two submissions were counted as failed, wrongly (below). |
| `churn`'s 277,500 rows | All were reported as served. `churn` does not check their values. |
| 55,500 requests | 55,469 answers were full, in time, and equal to their recomputations. The other 31 were for erased customers. |

Each time, both gateways' risks for the whole book also equalled those that `score --all` computes from the store. Members other than the bank have coarse embeddings, so about one lost row in 25 would have gone unseen.

Two added customers got 503 just after they were served, in runs 4 and 7, and full answers later. We did not keep the reason, and take it that the other members had not yet answered for them. The flagged share rose from 43% to 78%. Where we looked, the rise was in `replay` alerts, which random rows earn.

### A paused machine stalled writes for 32 s

The manual said 8 to 15 s. In run 3, Ceph's live gateways completed no request for 32 s. One object daemon reported the silent one after 9 s, but it takes two, and the other's report came after 30 s. That is how long a daemon by default waits on a silent monitor before it tries another. So our guess about the stores' own tests was probably wrong too, and their longest stall was the pause.

The recipe now has `mon client ping interval = 1` and `mon client ping timeout = 5`. In runs 7 and 8 we saw beforehand that a surviving object daemon was attached to the monitor that we paused. The second report came after 11 and 10 s, and the longest request at a live gateway took 13 s. In runs 9 and 10 it took 17 and 15 s.

In runs 3, 7 and 10, some updates waited 9 to 14 s longer than Ceph had stalled. We did not trace why.

### The feed's two false failures

`tribunal-lab feed` failed one submission in run 6 and one in run 10, each after 60 s. The decision log shows both to be the run's last probe, for the same customer. Each time, payroll's position in the answers rose within half a second, and the new row had the same embedding as the old. The probe then waits to hear that the position is served, but looks only at the latest reply to `/v1/served`. Replies can overtake each other, which would explain it. The probe now looks at every reply, and has not run on Ceph since.

## What we learned about the script

- Ceph 16's gateway insists on an encrypted link to the monitors, which needs keys. The trial has none, and so sets `ms mon client mode = crc`.
- Ceph 16 sends no `Server` header. Nodes know it by its requests' IDs, and then leave out the listing that guards against SeaweedFS.

## The choice

The manual now recommends Ceph on a bank's own machines. It needed no precaution in our code, lost nothing, and recovered by itself. Its price is operating it, and a longer stall than Garage's.

**Not tried:** separate machines, TLS, a real power cut, full disks, the replacement of a disk, two sites, and any release after 16, which is old. A killed process leaves the page cache as it was, so these runs do not prove that Ceph syncs. None of this runs in CI.
