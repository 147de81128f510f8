# The number for release 8

## The questions

One machine cannot hold 250 million customers. Two rounds of fixes have come since [the last run at that size](the-number-for-release-7.md), and none was timed there. With the same 49 machines, 100,000 applications and 5,000 changed rows a second, before this release's work on speed:

1. Where does the time go now in a first night, in calm changed rows, in a retrain under load, at its switch and in a rollback?
2. Did a fix make anything slow, large or wrong at this size?
3. Which alerts make up the share referred? It rose from 0.1% to 4% as rows changed. Is that the load's rows, or a bug?

And on a smaller layout, since it has not been run for several releases:

4. Does the brief's own size hold: 40 million customers and 2,000 columns at 30,000 a second, through a retrain and a gateway's death?

After that work, with the same two layouts:

5. Which rows of the table below are met, and what stands in the way of the others?
6. Did that work make any answer wrong, or lose any from the log?

## The answer

**In its worst 10 s, a release build of `93afd407` gave 90,281 correct, full answers a second within 150 ms, and it referred 0.9%.** There was one run, of 41 minutes under load. `tribunal check` recomputed all 242,732,284 answers, and found none wrong and no version going back at any client. Each had its own decision among the log's 243,253,325, and the log had no gap.
Of the six targets, only the first night's is met. The answers' rows are worse than before, on hosts that were much busier, so this run cannot say whether the code meets them.

| | 7.0.0 | before the work on speed | after it | the limit | target |
|---|---|---|---|---|---|
| not on time through a retrain, its switch and each site's loss | 20,086 of 210 million | 15,431 of 192 million, a rollback included | **76,466** of 178 million | | none, but for those under way as a site falls |
| of those, in the minute after the switch | 17,711 | 1,358 | none | | |
| and as the sites fell | 115 and 499 | 0 and 328 | 291 and 407 | | |
| an answer's p99 at the worse site, ms | 27 | 19 | **51** | 3.7 typical | 15 |
| a changed row's p99 when calm, s | 2.7 | 1.9 | **3.3** | 0.13 | 1 |
| through a retrain and its switch | 63 to 71 | 10.6, and 24 after the switch | **8.3**, and 5.2 after the switch | | 5 |
| the longest until a change is reported as served, after each site's loss | 82 and 83 | 110 and 83 | **12.4 and 12.7** | | 10 |
| a rollback after 11 million changed rows, s | 381 | 164, but after 5.4 million | **265** | about 100 | 200 |
| a first night, s | 762 | 753 | 594 | 309 | 600 |

Later commits changed when a lost site's gateway is dismissed, which spare versions a gateway keeps, and some rules of the alerts. They have not run at this size.

## The machines and the method

The layout, the world and the probes were [the earlier ones](where-the-time-goes.md#the-machines-and-the-method), with Garage 2.2 and etcd 3.4.16. Each run was made once, and **each visit had other machines**, whose speeds differ up to twofold. So this is no alternating comparison.
Two pairs of clients took turns. Each client replayed 50,000 applications a second to one site, with keys by Zipf's law. `tribunal-lab churn --each` timed every submission of 200 rows. Every check ran after the last load.

## Before the work on speed

This was a release build of `ab2e9b51`. The visit took 260 core-hours, the brief's size included. `tribunal check` recomputed all 191,995,416 answers that named a version, and none was wrong. Each had its own decision in the log, which had no gap. None of 48,438 submissions failed.

| | seconds | an answer's p50, ms | p99: north, south | not on time | a row is served, s: p50, p99 | durable at the bank, p99 | at the others |
|---|---|---|---|---|---|---|---|
| just after the first night | 30 | 4.7 | 33, 34 | 0 | 1.1, 23 | 0.8 | 14 |
| calm | 120 | 4.8 | 10, 10 | 0 | 0.8, 1.9 | 0.8 | 1.3 |
| the retrain, until its roll-out | 732 | 5.4 | 14, 15 | 0 | 1.5, 8.0 | 3.5 | 7.4 |
| the roll-out | 134 | 6.8 | 15, 51 | 12,898 | 2.8, 14 | 5.4 | 15 |
| from the switch | 56 | 5.9 | 73, 25 | 1,358 | 4.3, 24 | 5.6 | 26 |
| a rollback after 5.4 million rows | 164 | 6.4 | 14, 24 | 0 | 3.5, 14 | 6.7 | 15 |
| from its switch | 30 | 5.3 | 41, 45 | 450 | 1.1, 2.4 | 1.0 | 1.4 |
| afterwards | 97 | 5.1 | 12, 10 | 0 | 1.3, 5.2 | 1.9 | 3.2 |
| north is away, with the leader | 120 | 5.8 | 15, 13 | 0 | 47, 105 | 70 | 2.1 |
| north returns | 193 | 5.1 | 13, 12 | 397 | 1.4, 6.4 | 3.8 | 1.9 |
| south is away, with the leader | 100 | 6.5 | 16, 20 | 328, as it fell | 30, 79 | 16 | 1.8 |
| south returns | 160 | 5.4 | 12, 26 | 0 | 1.2, 4.6 | 2.9 | 2.0 |

The nights took 753 and 866 s, and gave one digest. So the fixes had made nothing slower, and a retrain much gentler on changed rows: the writers no longer deposed each other, and races were rare. We found these things:

- **Half of a small call to Garage was a delayed acknowledgement.** [The relay now sends it at once](quick-acknowledgements.md).
- **Changed rows queued behind our own shards.** A trainer kept about 45 calls open. A small call to its store then took 70 to 440 ms on average, where it took 10 to 100 when calm, and a commit makes about eight in a row.
- **After a switch, every trainer fetched two rosters** of 4.5 GB, to turn its old table into a patch. Those 45 s were the worst for changed rows, but for the lost sites.
- **Freeing memory stalled the machines, as before.** Pings to the gateways took 70 to 200 ms, every 2 s, for about 20 s after each switch. The roll-out's misses, and probably the first switch's, were a client's own: it had just begun its turn, and only its pings were slow. In the south it had freed 3 GB just then.
  On an idle machine, freeing 32 MB a second delayed no ping by 20 ms, 128 MB a second delayed some by 34, and 3.5 GB at once by 60.
- **Garage waited 5 s on many calls to a silent site, for 80 s.** Neither this run nor the earlier ones had set `tcp_retries2`, as the manual says to. We set it to 5 before south's loss, and the stall lasted 14 s.
  Meanwhile north's successor made about 25 calls in a row before its first entry, and turned to the lost gateways' leases only after 48 s.
- **The decision log is read ten times over.** While gateways put 4.5 MB a second, the bank's embedders read 23 to 47 and put up to 16, and the gateways read 4 to 13.
- **At the brief's size, 1,172 answers were degraded**, 2 and 4 s after the switch. Both gateways lacked the same member, twice, for about 60 ms. Each member's only embedder, of two cores, was thinning its log just then.

### The share referred is the load's

It rose from 0.1% to 1.4% over 9.7 million changed rows. In the first 4.8 million, 98% of the alerts were `replay`: 43% at payroll, 30% at the retailer, and the rest spread over the other three. `churn` draws all of a row's eight columns afresh, and also sends rows for customers whom the member did not hold.
On one machine, with uniform keys and 6% of the customers changed:

| columns in all | every member holds everyone | members lack 30 to 85% |
|---|---|---|
| 400 | 0.6% | 0.6% |
| 40 | 0.9% | 1.3% |

The alerts are set to refer 0.6% of honest customers. Under Zipf's law the rest is luck: three customers were 40 to 60% of all referrals, and the busiest customer alone is 3.6% of the traffic. That would explain release 7's 4%, but we no longer have its histories. We found no bug.

## After the work on speed

The visit took 274 core-hours, the brief's size included. [The relay](quick-acknowledgements.md) now stood before every Garage server, and the bank's had `tcp_retries2=3`. Each turn began with 20 s at 100 a second, in which the client freed its trace.
During the first night's ingest we replaced two members' embedders' machines once, and a gateway's twice, since their hosts took about a core while they idled. Other hosts grew busy later. None of 61,291 submissions failed, and no answer was degraded or refused.

| | seconds | an answer's p50, ms | p99: north, south | not on time | a row is served, s: p50, p99 | durable at the bank, p99 | at the others |
|---|---|---|---|---|---|---|---|
| just after the first night | 45 | 8.1 | 29, 32 | 0 | 1.7, 42 | 1.7 | 7.9 |
| calm | 105 | 7.3 | 53, 25 | 3,553 | 1.2, 3.3 | 1.6 | 2.0 |
| the retrain, until its roll-out | 712 | 7.0 | 47, 14 | 6,322 | 2.2, 8.7 | 4.7 | 3.8 |
| the roll-out | 134 | 9.5 | 58, 36 | 51 | 2.3, 6.6 | 3.0 | 2.5 |
| from the switch | 56 | 7.6 | 49, 14 | 0 | 1.4, 5.2 | 1.9 | 2.6 |
| afterwards, while the old version is freed | 253 | 7.5 | 68, 16 | 7,845, all once it had been | 1.1, 4.1 | 1.5 | 3.2 |
| north is away, with the leader | 152 | 7.9 | 25, 27 | 291, as it fell | 1.2, 9.3 | 9.1 | 1.7 |
| north returns | 208 | 10.4 | 39, 102 | 59,893 | 1.1, 5.0 | 2.4 | 3.7 |
| south is away, with the leader | 152 | 9.5 | 27, 33 | 407, as it fell | 0.8, 9.1 | 4.8 | 2.2 |
| south returns | 118 | 7.8 | 40, 28 | 1,657 | 0.9, 2.8 | 1.4 | 1.4 |
| calm again | 240 | 8.6 | 44, 88 | 41,503 | 1.0, 5.1 | 1.7 | 3.5 |
| a rollback after 10.9 million rows | 266 | 11.1 | 56, unanswered | 245,878 | 2.9, 23 | 2.7 | 10 |
| from its switch, until the load ended | 10 | 12.0 | 82, 32 | 0 | 2.4, 7.2 | 7.3 | 1.2 |
| all | 2,452 | 8.4 | 51, 67 | 367,400 of 243 million | 1.5, 13 | 4.5 | 3.7 |

The share referred rose from nothing to 1.8%. Gateways that returned loaded in 18 to 34 s, with 7 and 9 million changed rows, where release 7's took 49 to 71.

### What stands in the way

- **Late answers: the clients' hosts.** Of the 367,400, 361,993 fell in seconds in which that client's host took over 4 of its 8 cores. Another 698 were under way as a site fell. The other 4,709 fell in seconds in which a host took over 2.5 cores from a gateway or a client.
  Most were never answered. The starved southern client also opened more connections than its token's quota allows, and we did not find out how many misses that added.
  The switch itself cost nothing: no ping took 60 ms in the 30 s after it, and the gateways' memory fell at 33 MB a second.
- **The p99: the hosts again.** Until the first switch, hosts took about 2 cores from one northern gateway and from the northern client. A bare ping between those two took 31 ms at p99, and one from that gateway to a mirror 28.
  The southern client, with pings of 10 ms, had a p99 of 14 ms through the retrain. On the first visit's quieter hosts it was 10 when calm and 15 in the retrain.
- **Calm rows: about ten calls in a row, and the deletions.** In the best calm minute, an entry took 182 ms to store, where it had taken 257, and a row 0.74 s at the median and 2.1 at p99. The tail is mostly the members' wait until durable.
  Once a minute both of a member's embedders delete the commits that have been packed, hundreds in a few seconds. In the two stalls that we traced, each of a commit's calls then took 100 to 400 ms. Pacing those deletions is what to try next.
  In the first calm stretch, hosts also took half of the cores of two store servers. **So the relay's gain does not show in the table.**
- **Rows in a retrain: the bank's store.** [Bulk now gives way](bulk-gives-way.md), and a member's trainer kept about 25 calls open where it had kept 45. The members' p99 until durable halved, from 7.4 to 3.8 s.
  But an entry took 0.34 s to store at the median and 3.2 at p99, and a row waits for the entry before as well as its own. That store also serves the reading of the decision log, about 58 MB a second, which does not give way.
- **A lost site: Garage.** The standby led after 2 and 4 s. Garage's last calls of over 2 s, at the third site, ended after 7 and 9 s, and the two lost gateways' leases were ended after 7 and 9 s too. Most waiting rows were served by 10 s, and the bank's own up to 2 s later.
- **The rollback: the backlog.** The leader read the bundle back for 22 s, and gateways had loaded their kept copies after 41. The leader needed until 98 s for the alerts' history, and served no row for the last 20 of them.
  The backlog of 12 million rows then took 168 s, or 73,000 a second, on 1.5 of 8 cores: an entry is judged (0.54 s) and then stored (0.70 s), and the two do not overlap. In the last 45 s the leader's host took over 3 cores.

### The nights

| phase | before, s | after | limit | who works | computing | sending | disk | store | others | cores of 8 |
|---|---|---|---|---|---|---|---|---|---|---|
| reading IDs and labels | 60 | 53 | 46 | leader | 97% | 0 | 3% | 0 | 0 | 4.4 |
| storing the roster and the IDs | 103 | 97 | 73 | leader | 56% | 0 | 0 | 43% | 0 | 1.1 |
| making the tables | 317 | 216 | 91 | trainers | 34% | 1% | 1% | 39% | 25% | 0.7 |
| training and refit | 32 | 32 | 20 | trainers | under 25% | | | | round trips | under 0.7 |
| the members' seals | 58 | 40 | 14 | trainers | 47% | 19% | 0 | 5% | 29% | 1.9 |
| bundling and alerts | 97 | 107 | 50 | leader | 62% | 0 | 0 | 38% | 0 | 3.1 |
| loading the version | 87 | 49 | 15 | gateways | 65% | 0 | 5% | 13% | 17% | 1.3 |

The shares are the later night's, and the limits are [the earlier ones](where-the-time-goes.md#the-night). [The head starts](head-starts.md) and the relay were not timed apart. With so few machines, the one before the last stands in for 90%.

| seconds into the phase | half | all but one | the last | why it was last |
|---|---|---|---|---|
| tables, before | 227 | 259 | 317: payroll | Its store was the slowest. |
| tables, after | 145 | 162 | 214: the bank | It has most rows and three copies, and it stored its roster only now, where the others had done so in the phase before. |
| seals, after | about 23 | 28 | 39: the bank | Its host took 1.8 cores. |
| gateways loaded, after | 25 | 26 | 28, and the leader 46 | The leader also needs the alerts' history. |

| seconds | ingest | training and refit | sealing | roll-out | all |
|---|---|---|---|---|---|
| the first night: before, after | 480, 366 | 32, 32 | 155, 147 | 87, 49 | 753, 594 |
| the retrain under load | 479, 445 | 37, 42 | 215, 225 | 135, 134 | 866, 846 |

All four gave one digest.

| the peak in GB: before, after | own memory | disk |
|---|---|---|
| gateway | 14.9, 16.0 | 13, 13, and 2.3 for the decision log |
| coordinator | 9.3, **13.7** | 23, 19 for caches, and 7.4, 8.1 more |
| trainer | 2.1, 2.2 | 20, 20 |
| a mirror | 1.2, 1.8 | 4, 8, and 4.2 for the decision log |

The leader's memory grew by half, at its peak as it bundled in the retrain. We did not find out why. Its working files then also came within 0.3 GB of filling their disk of 8.3.

## The brief's size

That is 40 million customers and 2,000 columns, under the default panels and policy, at 30,000 applications and 5,000 changed rows a second. There were 34 machines with 111 cores, beside the others.
The bank had one site: two gateways of 4 cores, a coordinator, two embedders of 2, three etcd servers and four Garage servers of 2 that kept one copy. Each other member had one embedder of 2 cores and three such servers. Trainers had 8 cores.
During the retrain one gateway was cut off, lost power and came back after 40 s. The first visit's first start was abandoned after a minute, because a store's machine lacked links.

| | `ab2e9b51` | `93afd407` |
|---|---|---|
| answers, all recomputed and found in the log | 32,400,000 | 24,002,000 |
| wrong | none | none |
| not on time | **1,172**, degraded after the switch | **22**, up to 2 ms late, in one second of the roll-out |
| of those, at the gateway's death | none | none |
| on time a second, in the worst 10 s | 29,822 | 29,891 |
| p50 and p99, ms | 5.5, **20** | 6.4, **33** |
| referred | 38% | 37% |
| a changed row's p99, s: calm, and in the retrain | 1.2, 8.0 | 1.9, 6.3 |
| the first night, and the retrain, s | 460, 531 | 463, 601 |

All four nights gave one digest. The degraded answers did not recur once the embedders' tidying had a thread of its own, but one run does not show that they are gone. Hosts took about 0.5 of each gateway's 4 cores, and no pings ran here, so we cannot say why the p99 rose.
