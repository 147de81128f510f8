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
