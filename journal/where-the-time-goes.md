# Where the time goes

## The questions

Release 7.0.0 has run on one machine only, which cannot hold 250 million customers, drop unsynced writes, or give each role its own processors and disk. So its figures there do not say what to speed up.

1. At 100,000 applications a second, what does an answer wait for, when all is calm, in a retrain, at a switch and in a fault? How far is that from the limit?
2. The same for a changed row, among 5,000 a second, with Garage for a store and the members 20 ms away.
3. In each phase of a night, which machines compute, send, wait for a disk or wait for others? Which are last, and why?
4. At what rate does scoring break, and what breaks?
5. Does a real loss of power at a gateway, a mirror, a member's writer or a site lose anything acknowledged, or make an answer wrong?

[The earlier layout](the-number-at-the-target.md#the-machines) is the smallest that holds this size. It gains an embedder at the bank's third site.

## The answer

With 250 million customers, 100,000 applications and 5,000 changed rows a second. Each run was made once.

| | measured | the limit | times the limit | what stands in the way |
|---|---|---|---|---|
| an answer, typical and slowest 1%, from the client with a quiet host | 4.8 and 20 ms | 3.7 ms | 1.3 | two round trips. The tail is the hosts' |
| the same from the other client | 14 ms, and **1.5% missed** | | | its host took 2 to 6 of its 8 cores |
| a changed row, when all is calm | **1.0 and 2.3 s** | 0.13 s | 8 | about a dozen calls to stores, one after another |
| the same in a roll-out | **4.9 and 40 s** | | 37 | bulk reads of the same store, and the backlog |
| a first night | **1,217 s**, where 5.0.0 took 777 | 309 s | 3.9 | one machine waiting for a store, while the rest wait for it |
| a retrain under load and faults | **1,416 s**, where 5.0.0 took 984 | 366 s | 3.9 | the same, and a backlog that moves at 36,000 rows a second |
| a rollback under load | **688 s** | about 100 s | 7 | that backlog, and fetching the old version again |

**Scoring is near its limit. Everything else mostly waits**, so it needs other coordination and not quicker code. [The last section](#after-the-changes) has the figures after the first changes.

## The machines and the method

There were 49 virtual AMD EPYC machines with 197 cores, as before but for that embedder, with Garage 2.2 and etcd 3.4.16. Their speeds differed twofold, and traffic passed through a tunnel in user space. The bank's sites were 1.5 ms apart, and the members 20 ms away.
The visit took 254 core-hours. The build was a release build of `b0e0df23`. After the first night, the bank's coordinators and trainers ran [the fix below](#a-fault-large-objects-were-sent-five-times) in the `quick` profile, **which overstates their processor time**.
The world and the commands were [the earlier ones](the-number-at-the-target.md#the-machines), with keys by Zipf's law. `churn` was patched to print each submission's times.

[`bench/sample.py`](../bench/sample.py) ran on every machine, and [`bench/stalls.py`](../bench/stalls.py) on those that answers pass through. The proxies listed every call to a store. [`bench/where.py`](../bench/where.py) turns those records into tables.

A node is *computing* if any of its threads can run, and on *disk* if one waits for that. It is looked at five times a second. Otherwise it waits for the *store* if it had a call open for half of that second, is *sending* if its link moved 5 MB, or else waits for *others*.
With changed rows under way a leader nearly always has a call open, so its share for the store is an upper bound.

## Answers

The limit is a bare ping to the gateway (1.8 ms at the median), one to the other site's mirror (1.5), a sync there (0.4), and 0.05 ms of a gateway's processors. All were measured beside the calm load.

| the mean of 5.2 ms, when calm | ms | how we know |
|---|---|---|
| waiting in the client to be sent | 0.3 | its history |
| sending, between client and gateway | 2.1 | what is left. A ping's mean was 2.3 |
| in the gateway | 2.8 | its histogram |
| of which computing | 0.05 | 1.2 cores for 25,000 a second |
| sending, to the mirror and back | about 1.7 | pings |
| the disk's sync | 0.5 | the system calls, traced |
| waiting for the group before | about 0.5 | what is left |

Each client sent 50,000 a second to its own site. A request with no answer counts as 5 s.

| | seconds | south: p50, p99 in ms | missed | north: p50, p99 | missed | in a gateway: mean, and share over 10 ms |
|---|---|---|---|---|---|---|
| calm | 85 | 4.5, 16 | 0 | 7.6, 32 | 2,029 | 2.8, 0.2% |
| the retrain, with the next three faults | 1,372 | 4.8, 21 | 12,932 | 14, unanswered | 1,076,979 | 4.1, 6% |
| a gateway in the north loses power | 62 | 5.4, 77 | 12,916 | 7.9, 19 | 0 | 3.4, 0.7% |
| the third site's mirror, which was the bank's writer | 67 | 5.9, 21 | 0 | 11, 137 | 28,823 | 3.4, 1.5% |
| a member's writer | 61 | 5.2, 20 | 0 | 8.4, 41 | 0 | 3.7, 3% |
| the rollback | 673 | 5.5, 25 | 0 | 18, unanswered | 1,480,562 | 3.7, 3% |
| its switch | 11 | 7.2, 43 | 0 | 19, 82 | 317 | 6.5, 11% |
| south falls, with the leader | 10 | 7.3, 44 | 187 | 6.9, 41 | 0 | 5.1, 7% |
| while it is away, those 10 s included | 141 | 9.8, 64 | 23,967 | 11, unanswered | 84,894 | 7.6, 19% |
| as it returns | 93 | 8.1, 32 | 0 | 8.7, 34 | 0 | 5.4, 9% |

The last three rows are from two other client machines, with uniform keys. The retrain's own switch fell between two loads, so only the rollback's was measured.

**The slowest were slow because of their hosts.** In the 1,599 seconds in which north's client lost under 4 of its 8 cores, it missed 17,188 requests. In the other 827 it missed 2.9 million.
South's 12,916 fell in two seconds, 17 s after a gateway that it did not use had lost power, and while its own host took 2 cores on average.
While south was away there were two bursts. In one the host took 4.5 of a client's cores. In the other it took 2.3 of the 4 of the third site's mirror, **which every answer then needs**, and a sync there took 28 ms at p99.

Syncs are what scoring costs: each gateway made 1,000 to 1,800 a second, and each mirror 2,900 to 4,600.

`tribunal check` recomputed 216,042,067 answers, and none was wrong. That is all of the retrain's and the lost site's, and south's of the rollback. North's 37.6 million of the rollback had not been done when our time ran out.
The three loads referred 0.6%, 1.2% and 2.2%, and no answer was degraded. The log had 306,757,151 decisions and no gap, and 5 million more were on their way to it.
Each of the 13,978,095 answers to the client of the site that lost power had its own decision there. We did not look for the other clients'.

### Until it breaks

Three clients replayed traces with uniform keys over all 250 million, in steps of 15 or 12 s. These answers were not recomputed. The waits are those of the median second.

| offered a second | four gateways: on time | p50, p99 in ms | one gateway: on time | p50 |
|---|---|---|---|---|
| 225,000 | all | 8.9, 50 | 164,000, while its host took 2.5 cores | 60 |
| 300,000 | all | 10, 46 | 240,000 | 64 |
| 400,000 | all | 11, 47 | 261,000 | 74 |
| 500,000 | all but 7 | 15, 63 | 269,000 | 102 |
| 600,000 | all | 16, 44 | 275,000 | shed |
| 225,000, nine in ten for one customer | all | 7.9, 26 | | |

We ran out of clients before four gateways broke. One breaks at its processors: it used 6.3 of 8 cores, tunnel included, and sent 200 MB a second. It then keeps its rate, and the clients shed the rest.

## Changed rows

The limit is one small put at the member (8 ms), 10 ms to the bank, judging (20), one small put there (35), two writes to the ledger (about 10), a gateway's read (30), and 20 ms to tell the member.

| the mean of 1.06 s, when calm | s | waiting for |
|---|---|---|
| until durable: 0.30 at the other members, and 0.61 at the bank | 0.36 | the commit before, and then six or seven calls to the store |
| until the entry before has been written | about 0.16 | half an entry. They follow each other with no pause, three a second |
| judging | 0.02 | computing |
| storing the entry | 0.29 | five calls to the store |
| a gateway reads it | 0.03 | one call |
| the rest | 0.20 | the ledger, the gateways' floors and pings. We did not split it |

A small call to the bank's store took 30 to 50 ms. **Before Garage 2.6, an object of 3 KB takes four calls:** to begin an upload (51 ms), send it (75), end it (51) and read it back (37). An embedder used a fifth of a core.

| seconds | served: p50, p99, longest | durable at the bank: p50, p99 | at the others |
|---|---|---|---|
| calm | 1.0, 2.3, 3.9 | 0.5, 2.4 | 0.2, 1.3 |
| the retrain, until its roll-out | 2.4, 10, 17 | 1.2, 6.8 | 0.3, 6.3 |
| the minute after a gateway's loss, within that | 1.6, 6.0, 7.4 | 0.9, 5.7 | 0.2, 1.2 |
| after the mirror's | 1.2, 5.1, 7.2 | 0.7, 4.8 | 0.2, 1.5 |
| after a member's writer's | 3.2, 8.6, 12 | 2.4, 7.8 | 0.9, 6.9 |
| the roll-out | 4.9, 40, 75 | 1.8, 51 | 0.3, 2.8 |
| the two minutes after the switch | 8.4, 32, 51 | 3.3, 33 | 0.7, 14 |
| the rollback | 2.8, 38, 42 | 1.0, 18 | 0.3, 1.7 |
| the 78 s after south fell | 41, 79, 83 | 1.2, 15 | 0.4, 1.3 |

None of 72,250 submissions failed. Why the slowest were slow:

- **Small calls queue behind shards.** Whenever a trainer or a coordinator streams through a store, rows take 3 to 5 s. After the switch the bank's trainer read rosters at 200 MB a second, and one entry took 20 s to store. Our clients were fetching the roster then too.
- **On a slow store the bank's three embedders depose each other.** A commit then takes longer than the 2 s after which a writer counts as silent. All three wrote in turn for 150 s, and rows took up to 75 s to be durable.
- **Just before the switch, four entries took 11 to 13 s each to judge**, in `model::alerts::Watch` on three cores, with 7 million rows in the overlay. Nothing else was served meanwhile.
- **Three of the twelve servers hold all of a bucket's names**, since Garage partitions objects by bucket. They used nearly twice the others' processor time and wrote 2.6 times as much. That probably explains the three that were near their limit at the last visit. More servers will not make small calls quicker.
- **A lost site's leases must run out**, as the manual says. Its gateways then took 62 and 106 s to serve again, most of it applying 14 million rows on one core.

## The night

Each phase's limit is the larger of two times: its processor time spread over 8 cores, and its bytes at the best rate that we saw. That was 460 MB a second on a link, 135 into the bank's store, and 66 into a member's.
So these are limits for the work that is done now, with no overlap, and less work would lower them.

| phase | first night, s | retrain, s | limit, and why | who works | computing | sending | disk | store | others | cores of 8 |
|---|---|---|---|---|---|---|---|---|---|---|
| reading IDs and labels | 70 | 94 | 46: processors | leader | 100% | 0 | 0 | 0 | 0 | 5.3 |
| storing the roster and the IDs | 289 | 132 | 73: 10 GB into the store | leader | 32% | 0 | 0 | 67% | 0 | 0.6 |
| making the tables | 386 | 427 | 91: 6 GB into a member's store | trainers | 35% | 8% | 1% | 34% | 22% | 0.7 |
| training and refit | 37 | 33 | 20: 1,001 round trips | trainers | 21% | 11% | 0 | 3% | 65% | 0.5 |
| the members' seals | 76 | 102 | 14: processors | trainers | 51% | 10% | 0 | 26% | 13% | 1.5 |
| bundling and alerts | 209 | 177 | 50: processors | leader | 51% | 0 | 0 | 49% | 0 | 1.9 |
| loading the version | 150 | 146 | 15: 7 GB over a link | gateways | 46% | 0 | 2% | 34% | 19% | 0.9 |
| the backlog of changed rows | | 306 | 57: processors | leader | 55% | 0 | 0 | 45% | 0 | 1.5 |

The shares are the first night's, but for the last row. The retrain's were much the same. In the second and sixth phases, and in the last two, the trainers waited for others 95 to 99% of the time.

With five trainers or four gateways, 90% have finished only when the last has. So the one before the last stands in for it.

| seconds into the phase | half | all but one | the last | why it was last |
|---|---|---|---|---|
| tables, first night | 271 | 342 | 386: telecom | Its store's hosts took 0.3 of their 2 cores, against 0.1 at the member that was first with more rows. |
| tables, retrain | 312 | 342 | 427: the bank | It has most rows, and its store keeps three copies and takes the decision log. |
| seals, first night | 71 | 74 | 76: telecom | There was no tail. |
| seals, retrain | 64 | 71 | 102: the bank | The same as for its table. |
| gateways loaded, first night | 85 | 116 | 122, and the leader 150 | Nine nodes fetch 4 to 9 GB each from one store, which gave 360 MB a second in all. The leader also needs the alerts' history. |
| gateways loaded, retrain | 91 | 117 | 121, and the leader 139 | The same. |

What to change, by the seconds at stake:

1. **The backlog.** One entry of 37,000 rows is judged (0.33 s, on one core) and then stored (0.7 s), and each member is asked only every 5 s. That is 36,000 rows a second, for 7 million rows. The rollback had 11 million, and its limit is their processor time over 8 cores, with the loading's 15 s.
2. **The tables.** Members have read their files after 80 s, and then idle until the leader has stored 10 GB. Each gets the roster in 40 to 70 s, spins in a lock of the kernel's for 15, and puts its own copy of 4.5 GB in its store for 75. Only then does it put its table, as 3,815 shards of 0.4 MB with four calls each. To seal, it reads both back.
3. **The leader alone.** A third of its processor time, while it reads IDs and while it bundles, is BLAKE3 on one short input at a time.
4. **A rollback fetches everything again.** The leader read the whole bundle back for 70 s to see that it was there, and the gateways had dropped their copies. The standby then unseated the leader as the run paused, with no fault under way, which cost about a minute.

A gateway's own memory peaked at 15.7 GB, a coordinator's at 8.5, the bank's trainer's at 2.0, and an embedder's at 1.2. Both nights gave one digest.

## A fault: large objects were sent five times

In the first night the leader put 46 GB to store 10. Some shards of 20 MB went to all twelve servers in turn. A call that has lasted 250 ms races its server against the others with a read of nothing, and moves on if that loses.
A server that is busy with our own puts loses to the best of eleven now and then. All its calls then moved to one other server, which lost in its turn, and no lane ever went back to its own server. The tests had at most three servers, and small objects.

| option | outcome |
|---|---|
| Race large calls only after some seconds | Not built. A busy store's puts take that long too. |
| Ask for more losses each time that a call has moved | Not built. When a site's four servers fall silent, a small call would take 5 s to pass them, and not 2. |
| **One more loss in a row for each 4 MB, up to five, and a race's winner gets its lane back** | Chosen. A large call leaves a frozen server after about 2.5 s, and a small one as soon as before. |

In the retrain, under load, 4 of the leader's 541 puts were dropped, and that phase took 132 s and not 289. The first night also stored a draw of labels, of about 0.6 GB. We did not measure the two changes apart.

## After the changes

The fix above, one put for an entry, the end of the writers' duel, a quicker backlog and a cheaper night were each measured on one machine, or not at all. So, with the same layout:

1. Which phases of a first night did they shorten?
2. What does a changed row wait for now?
3. Does a loss of power at the bank's writer, or at the leader, now lose a row or make an answer wrong?
4. How long does a backlog hold up a roll-out?

The layout, the world and the method were the same, with a release build of `e062d3a3`. Each run was made once, and the visit took 86 core-hours. **The hosts were a generation older**, and the leader's and four of the five trainers' hashed 12 to 40% more slowly, so this is no alternating comparison.
The clients replayed traces with keys by Zipf's law, and did not fetch the roster. The limits are the earlier ones.

| | before | after | the limit | times the limit |
|---|---|---|---|---|
| a first night | 1,217 s | **791 s**, with the same digest | 309 s | 2.6 |
| a calm answer in the south, p50 and p99 | 4.5, 16 ms | 7.5, 22 | 3.7, but pings now took 2.5 where they took 1.8 | 2 |
| the same in the north | 7.6, 32 | 11, 36 | pings took 4 to 5 | |
| a changed row, when all is calm | 1.0, 2.3 s | **1.2, 2.8: no gain** | 0.13 s | 9 |
| a backlog, in rows a second | 36,000, of 7 million | **about 90,000**, of 1.6 and of 2.7 million, the switch included | 120,000, for the work done then | 1.3 |
| a rollback under load | 688 s, after 11 million rows | 213 s, after 2.7 million | | |

Both rollbacks were to the served version's own contents, so they do not compare with the earlier one. The other took 128 s, with changed rows but no applications.

### The night, again

| phase | before, s | after | limit | who works | computing | sending | disk | store | others | cores of 8 |
|---|---|---|---|---|---|---|---|---|---|---|
| reading IDs and labels | 70 | 54 | 46 | leader | 97% | 0 | 2% | 0 | 0 | 4.4 |
| storing the roster and the IDs | 289 | 109 | 73 | leader | 51% | 0 | 0 | 49% | 0 | 1.0 |
| making the tables | 386 | 277 | 91 | trainers | 40% | 7% | 1% | 38% | 14% | 0.7 |
| training and refit | 37 | 41 | 20 | trainers | 18% | 10% | 0 | 5% | 67% | 0.4 |
| the members' seals | 76 | 59 | 14 | trainers | 58% | 8% | 0 | 29% | 6% | 1.7 |
| bundling and alerts | 209 | 132 | 50 | leader | 61% | 0 | 0 | 37% | 1% | 2.6 |
| loading the version | 150 | 119 | 15 | gateways | 57% | 0 | 2% | 27% | 14% | 1.1 |

The leader put 9.9 GB where it had put 46. The changes were not measured apart.

| seconds into the phase | half | all but one | the last | why it was last |
|---|---|---|---|---|
| tables | 258 (was 271) | 275 (342) | 277 (386): retailer | We did not find out. It has the fewest rows, and the bank was first at 176. |
| seals | 59 (71) | 59 (74) | 60 (76) | There was no tail. |
| gateways loaded | 78 to 81 (85) | the same (116) | 81 (122), and the leader 119 (150) | The leader also needs the alerts' history. |

### Changed rows and losses of power

| seconds | served: p50, p99, longest | durable at the bank: p50, p99 | at the others | served before |
|---|---|---|---|---|
| the first two minutes after the night | 1.3, **36, 43** | 0.6, 1.3 | 0.3, 39 | not measured |
| calm: the last 68 s of those | 1.2, 2.8, 3.9 | 0.5, 1.3 | 0.2, 1.1 | 1.0, 2.3, 3.9 |
| the 17 s without the bank's writer | 1.1, 2.5, 3.3 | 0.5, 2.3 | 0.2, 0.5 | 1.2, 5.1, 7.2, over a minute |
| the 16 s as it returns, which end as the leader loses power | 1.7, 10, 11 | 0.6, 1.3 | 0.2, 1.2 | |
| the 17 s without that coordinator | 2.1, 8.2, 8.9 | 0.8, 3.1 | 0.2, 1.3 | 41, 79, 83, with its site |
| as it returns | 4.7, 9.7, 9.9 | 1.9, 7.2 | 0.3, 5.5 | |
| the rollback with no applications, while the clients' check read the store | 3.1, 21, 26 | 1.1, 23 | 0.3, 2.0 | |
| the rollback under load | 8.5, **58, 60** | up to 30 | up to 7 | 2.8, 38, 42 |

None of 13,750 submissions failed. All 19 million applications of the calm minutes and the two losses were answered on time, the slowest in 90 ms. `tribunal check` recomputed them all, and none was wrong.
The same holds for the 20 million during the rollback, whose p99 was 28 ms in the south and 42 in the north.

### What still stands in the way

- **On Garage 2.2 one put is still four calls.** An entry took 0.36 s to store, against 0.29, and the calls were slower: 85 ms to begin or end an upload, 116 to send it and 48 to read it back.
- **Small calls still queue behind bulk reads.** In both rollbacks the bank's rows took over 20 s to be durable.
- **The standby still unseats a live leader.** It happened twice in the rollback under load, with no fault under way. After the second time, rows waited up to 60 s while the new leader loaded the versions. We did not find the cause.
- **Embedders that lose a load begin it again.** At the first switch, four of the eleven had most of the 4 GB roster, and then fetched all of it again. Their two members' rows waited up to 43 s. Probably the load is aborted with the request that began it.
- **A rollback fetches everything again**, even to the served contents. Of the 128 s, 38 went before the roll-out, and 72 on loading. A coordinator wrote 17 GB to its disk for the second.
- **The tables are the night's longest phase**, at three times their limit, on 0.7 of 8 cores.

Not run: a retrain, a refresh, a backlog of the earlier size, a switch while applications were coming, the loss of a gateway, a member's writer or a site, and the rates at which scoring breaks. We did not look for the answers in the decision log, or read the acknowledged rows back after the losses.
