# The number at the target

[The second visit](#the-second-visit) has the current figures.

## The question

Nothing in 5.0.0 had run above 8 million customers, and every figure for memory and disk at 250 million was a straight line from there. Nor had a build with two mirrors met a real loss of power, which drops unsynced writes.
One machine cannot answer this: the stores and caches of 250 million customers take over 300 GB, and a killed process keeps its page cache.

1. Does the brief's case still hold: the panels, 40 million customers and 30,000 applications a second, through a retrain, its switch and a gateway's loss of power?
2. What is the largest roster that machines of 8 cores and 32 GB train and serve, and what stops the next size?
3. At that size and 100,000 a second, is any answer late, wrong or missing from the log when a gateway, a mirror, an embedder or a site loses power?
4. Do four workers of 8 cores train a member of 40 million by 400 from Parquet within 180 s, and refit it within 100 s?

## The answer

**With 250 million customers and 100,000 applications a second, `371dfa0e` gave 95,562 correct, full answers a second within 150 ms in its worst 10 s, and referred 1.0%.**
No answer was wrong, degraded or missing from the log. The size and the memory meet their targets. The wait, freshness and workers miss theirs. Each run was made once.

| | target | measured |
|---|---|---|
| answers that are wrong, or that the log lacks | none | none of 209,875,605 |
| late or shed | none | **0.04%** through a retrain and three faults, and **0.14%** through the loss of each site |
| p99 | 25 ms | **64 and 73 ms** |
| referred | 5% | 0.8% and 1.0% |
| a changed row is served, at p99 | 1 s | **2.2 s** in the best half minute, **5.6 and 7.8 s** in the median one, and **65 to 80 s** after a gateway's loss |
| a gateway's own memory in a roll-out | 24 GB | 14.8 GB |
| any other process's | 16 GB | 9.4 GB, or 27 with its mapped files |
| a training and a refit with four workers | 180 and 100 s | **768 and 582 s** |

## The machines

There were 48 virtual AMD EPYC machines with 193 cores in all, and 4 GiB for each core. Every link had TLS. Members were 20 ms from the bank, whose sites were about 2 ms apart.

| at | machines, with their cores |
|---|---|
| each of the bank's two sites | two gateways (8), a coordinator (8), a trainer (8), an embedder that is also the mirror (4), etcd (1), four Garage servers (2) |
| its third site | etcd (1), four Garage servers (2) |
| each other member | a trainer (8), two embedders (3), two Garage servers (2) that keep one copy |
| the clients | two for `load` (8), each preferring one site, and one for `tribunal-lab churn` and the commands (6) |

- **The hosts were busy.** At 250 million they took 1 to 2 of each gateway's and client's 8 cores on average, and up to 4.7. Traffic also passes through a tunnel in user space.
- A fault first cut the machine off, and then cut its power, which drops unsynced writes on one disk of 8 GB. That disk held the decision log, the journals, etcd and Garage's metadata.
  Caches, the trainers' folders and four fifths of Garage's blocks were on another, which loses nothing.
- Rows were streamed from the generator. The tables of 250 million were narrow: 40 columns in all, and 20 million labels.
- Changed rows came in 25 submissions a second, of 200 rows each. Garage had blocks of 8 MB, but for the first run below and the workers' last three.

```sh
tribunal synth --out DATA --streamed --customers 250000000 --features 40 --absent 0.3 --absent-last 0.85 --unlabelled 0.92
python3 bench/machines.py plan FOLDER layout.toml tribunal --data DATA --seed 5 --set 'top_layer="anchored"' --set 'policy.flagged="offer"'
tribunal load --dir FOLDER/cluster --rate 50000 --seconds 1200 --near URL --near URL --history >(zstd -1 -o history.zst)    # on each client
tribunal-lab churn --dir FOLDER/cluster --world DATA/bank.world --rate 5000 --seconds 30                                    # every 30 s
```

[`bench/histories.py`](../bench/histories.py) then had `tribunal check` recompute every answer, and found a separate decision in the log for each. `decisions --check` found no gap.

## Every run under load

| | commit | a second | seconds | late or shed | worst 10 s, on time a second | p50, p99 in ms | referred |
|---|---|---|---|---|---|---|---|
| 40 million: a gateway lost, and half a retrain | `38859476`, a test build by mistake | 30,000 | 345 | 62 | about 29,800 | 7, 41 | 34% |
| 40 million: a gateway lost, and a retrain | `38859476` | 30,000 | 600 | 58 | 29,873 | 7, 40 | 33% |
| straight on, through its switch | | 30,000 | 150 | 0 | 29,870 | 6, 42 | 33% |
| 250 million, on one gateway of 5 cores at one site, with no fault | `38859476` | 50,000 | 60 | 0 | 49,853 | 8, 27 | |
| 250 million: three faults, a retrain and its switch | `371dfa0e` | 100,000 | 1,200 | 49,606 | 96,811 | 12, 64 | 0.8% |
| straight on: each site lost for five minutes | | 100,000 | 900 | 130,454 | 95,562 | 13, 73 | 1.0% |

The first run was stopped, and not recomputed. The fourth was recomputed, but only counted against the log. The 40 million had 2,000 features, the panels and `refer`. Their 58 late answers fell in one second of the roll-out, and took up to 173 ms.
The model of 250 million had an AUC of .754, against .758 unprotected and .719 for the bank alone. No submission of changed rows failed.

| where the requests were missed at 250 million | in its first 5 s | while it was away | as it returned |
|---|---|---|---|
| a gateway, for 40 s | 0 | 223 | 0 |
| a mirror, for 40 s | 12,510 | 68 | 0 |
| a member's embedder, for 40 s | 0 | 0 | 1 |
| the second of the switch | 29,945 | | |
| the rest of that run | | 6,859 | |
| before either site was lost | | 23,080 | |
| south | 1,667 | 26,330 | 202 |
| north, with the leader | 376 | 29,147 | 49,652 |

Misses fell in 98 of 2,100 seconds. **We cannot say how many are the hosts' doing**, since no bare ping ran beside the load. Several bursts came just as a gateway's or a client's host took over 4 of its cores, and so did the switch. These may be ours:

- **The switch waits for the store.** Each change to the ledger's record is copied to the store before the next, and a put took 20 to 300 ms here. About 0.3 s of requests were missed at both sites. At 40 million the switch missed none. [That guess proved wrong](a-slow-store.md#the-switch).
- **A silent mirror costs more than a whole site.** Groups wait 100 ms for the other site, which leaves little of 150 when the p99 is already 60.
- **A mirror that returns is dropped again and again**, about every 6 s for a minute or two, while it fetches a roster of 4 GB. Decisions are then on one site only, as `status` says.

A gateway was ready 10 to 30 s after its power returned. Its process used 1.2 cores at 25,000 a second, and at most 3.6.

## Nights, memory and disks

| seconds | ingest | training and refit | sealing | roll-out | all |
|---|---|---|---|---|---|
| 40 million by 2,000, the test build | 230 | 180 | 149 | 12 | 570 |
| `38859476` | 197 | 88 | 117 | 13 | 415 |
| the same under load | 236 | 75 | 186 | 86 | 583 |
| 250 million by 40, `38859476`, on 14 machines at one site | 549 | 18 | 298 | 52 | 917 |
| the same on the 48 | 430 | 35 | 215 | 48 | 729 |
| `371dfa0e` under load and faults | 594 | 35 | 273 | 190 | 1,091 |

Each size gave one digest. At 250 million, the members wait 150 to 200 s for the coordinator to read the IDs and labels. Under load the bank's trainer then took 185 s longer than any other, and we did not find out why.
Most of a roll-out under load is embedders working through the updates that the tables lack: 125 s for a million rows each, on little processor time.

| the peak in GB, through the retrain | 40 million, `38859476`: own, mapped | 250 million, `371dfa0e`: own, mapped | disk at 250 million |
|---|---|---|---|
| gateway | 4.2, 0 | 14.8, 0, and 8.1 afterwards | 13, and 2 for the log |
| leading coordinator | 3.3, 4.9 | 9.4, 20 | 21 for caches, and 7 more |
| standby | 1.3, 3.2 | 3.7, 16 | 17 for caches |
| trainer | 1.5, 20 | 2.2, 8 | 20 |
| embedder | 1.8, 1.3 | 2.2, 8 | 8, and 3 more at a mirror |

`38859476` filled a coordinator's 25 GB in its first night, so the retrain needed `b759f28f`, which keeps each object once. The bank's embedder had grown to 2.5 GB when its site was lost.

## Freshness

On one machine with folders a row is served in 0.2 s. Here the median was never under 1.1 s. The leader wrote an entry only every 0.5 s, since each takes about ten calls to the store, one after another, for its ballots.
A call took 10 to 140 ms, and longer while shards were moving. After a gateway's loss no row counts as served until its lease has run out, even if the same gateway is back sooner.

| tried | outcome |
|---|---|
| Not reusing the proxy's connections to Garage | The quickest small read fell from 43 to 18 ms. Kept. |
| Blocks of 8 MB in Garage, where the default is 1 | Files of 630 MB were put in 7 s instead of 10. Ranges were read no slower. With the change above, the median until served went from 1.3 to 1.2 s. Not kept. |

## Workers

One member had 40 million rows by 413, as 25 GB of Parquet in its store, beside two narrow members at the same site. The rows were a million from `synth`, repeated under new IDs. The store was 16 Garage servers of 2 cores.

| seconds | ingest | training and refit | sealing | all |
|---|---|---|---|---|
| `b759f28f`, four workers, blocks of 8 MB | stopped after 530 | | | |
| `371dfa0e`, four workers, a training | 671 | 42 | 45 | 768 |
| a refit | 524 | 2 | 47 | 582 |
| a refit with no workers | 375 | 1 | 64 | 449 |

**On this store, workers made the night longer.** Each used under 400 s of processor time in both runs together, while the busiest store servers were saturated. A training reads the file three times: for the sample, the digest and the bins.
Every later task then reads small ranges of each of 281 sorted runs, and a range of 1 KB took 0.35 s. We first blamed the large blocks, which was wrong. Fewer and longer runs, or fetching them from the workers' own disks, is what to try next.
One worker against eight was not run, since it would have measured the store.

## The second visit

The runs above found a switch that waited for the store, mirrors that were dropped, slow changed rows, and workers that were slower than none. Each has been redrawn since, and so have the mirrors' transport and files, and the way that entries are agreed.
All of that was tested on one machine, which can neither hold 250 million customers nor drop unsynced writes.

1. With the same layout and faults, is any answer wrong or missing from the log, now that mirrors have a new line and new files?
2. Do the switch, a silent mirror and a returning one still cost answers, and how soon is a changed row served on S3?
3. Which misses are the hosts'? [`bench/stalls.py`](../bench/stalls.py) runs beside the load, with no part of Tribunal in it.
4. Do four workers now train 40 million by 400 from Parquet within 180 s, and refit it within 100 s?
5. Does the brief's case still hold?
6. If the workers miss, is it the store? The same workers then get one on larger machines.

### What it found

**`99010c26` gave 99,547 correct, full answers a second within 150 ms in its worst 10 s, for 250 million customers.** All 242,396,792 answers of the three runs were recomputed, and each had its own decision in the log, which had no gap.
The p99, freshness and the refit still miss their targets. Each run under load was made once. Four fixes came later, and only the last has run here, in one trainer.

| | a second | seconds | late, shed or degraded | worst 10 s, on time a second | p50, p99 in ms | referred |
|---|---|---|---|---|---|---|
| 40 million: a gateway lost, a retrain and its switch | 30,000 | 1,080 | 117 | 29,807 | 6, 31 | 32% |
| 250 million: three faults, a retrain and its switch | 100,000 | 1,200 | 3,225 | 99,666 | 8, 36 | 0.4% |
| half a minute later: each site lost for five minutes | 100,000 | 900 | 3,678 | 99,547 | 8, 37 | 1.1% |

The layouts and faults were the same, but for `tribunal relay` before the bank's Garage servers. **The machines were others, and their speeds vary twofold**, so not every gain is the code's.
The three consortiums ran side by side on 125 machines, for 478 core-hours. At 250 million one client began 25 to 35 s after the other, and every fault fell while both were sending.

| where the requests were missed at 250 million | before | now |
|---|---|---|
| a gateway, for 40 s | 223 | 0 |
| a mirror, for 40 s | 12,578 | 0 |
| a member's embedder, for 40 s | 1 | 0 |
| the switch | 29,945 | 3,102 |
| south: as it fell, while away, and as it returned | 1,667, 26,330 and 202 | 1,556, 0 and 0 |
| north, with the leader | 376, 29,147 and 49,652 | 1,379, 743 and 0 |
| with no fault | 29,939 | 122 in one second, and one degraded answer |

No mirror was dropped again after its return. **The switch still costs answers.** The new version's first answer came 90 ms after the old one's last request was sent. At 40 million that was 79 ms, and 114 answers were up to 13 ms late, where none had been.

### Whose misses they are

The probe ran on the gateways', mirrors' and clients' machines. Clients pinged their gateways, and gateways both mirrors.

| seconds at 250 million in which | how many | missed | their median p99 in each run, ms |
|---|---|---|---|
| a timer stood still for 50 ms | 1 | 0 | 67 |
| else a ping took 50 ms | 60 | 608 | 44, 48 |
| else either took 20 ms | 543 | 1,636, of which 1,379 as north fell | 32, 39 |
| neither did | 1,557 | 4,659 | 20, 19 |

**So the hosts do not explain the misses at the switch, or as a site falls.** The 743 came while one site carried everything and pings took 39 to 69 ms. In the median calm second the p99 is within its target.
Pings share the load's tunnel, so a slow one may be our own traffic's doing. The probe does not see disks, the ledger or the members.

### Changed rows

| until served, in half minutes | the median one's p50, s | p99 in the best, the median and the worst |
|---|---|---|
| 40 million | 1.4 | 1.3, 5.1, 42 |
| 250 million with the retrain: before | 2.3 | 2.3, 7.8, 73 |
| now | 1.3 | 0.9, 5.5, 48 |
| losing sites: before | 1.5 | 2.2, 5.6, 80 |
| now | 0.8 | 1.0, 5.0, 70 |

No submission failed. The median has nearly halved, but the tail has hardly moved. Much of it comes before a row is durable: 1.6 s at p99 in the retrain, and 4.3 s in every half minute while north was away.
The worst figures follow the loss of a gateway or a site. This loss of power keeps the kernel, so a returning gateway ended its old lease. After a real reboot that would have to run out.

- **For two minutes after the switch, the p99 was 20 to 44 s**, where it had been 6 to 9. Three of the bank's 12 store servers were near their limit, and we did not find out why. We also released 20 other machines just then.
- The first version took no changed row for 70 s, while its roster was fetched.

### Nights and memory

| seconds | ingest | training and refit | sealing | roll-out | all | before |
|---|---|---|---|---|---|---|
| 40 million by 2,000 | 353 | 124 | 155 | 14 | **646** | 415 |
| under load | 471 | 110 | 171 | 104 | **855** | 583 |
| 250 million by 40 | 448 | 34 | 222 | 73 | 777 | 729 |
| under load and faults | 445 | 31 | 295 | 213 | 984 | 1,091 |

Each size gave one digest. The roll-out waited 85 s for the embedders to catch up, where it had waited 125, and the leader used 1.1 cores for most of that. But the part before it grew from 56 to 124 s.

**At 40 million the trainers filled their 26 GB**, and fetched shards again. A trainer without workers kept all its sorted rows until its last shard was made. `9adebbd0` frees them as it goes.
With that commit in the wide member's trainer below, the disk's use rose by 19 GB and it did not fill. The nights of 2,000 columns were not repeated.

| own memory at its peak, GB | gateway | leader | standby | trainer | embedder |
|---|---|---|---|---|---|
| 40 million | 4.1 | 1.7 | 1.0 | 1.3 | 0.6 |
| 250 million | 14.7, and 8 afterwards | 8.9, or 27 with mapped files | 3.3 | 2.2 | 1.1 |

Of one gateway's 7.0 GB, 6.9 were in huge pages. A gateway used 1.3 cores at 25,000 a second, and at most 3.8.

### Workers again

| seconds, in turn | trainings | refits | a refit with no workers |
|---|---|---|---|
| before | 768 | 582 | 449 |
| a store of 16 servers of 2 cores, as then | 188, 256, 257 | 216, 235, 257 | 335, with a full disk |
| 12 servers with 90 cores in all | 141, 142, 155 | 107, 108, 124 | 285, with `9adebbd0` |

All 14 gave one digest. The stores now had blocks of 8 MB and no compression. **On the small store both targets are missed, and on the large one only the refit's.**
One of the small store's machines was slow and saturated, while the others used under half their cores. Each worker then used about 150 s of processor time a run, 3 GB of memory and 10 GB of disk.
Of the quickest refit's 107 s, 27 passed before the coordinator had read its IDs, 75 until ingest ended, and 25 in sealing.

### Leads that nobody has followed

- With no fault under way, the bank's second embedder twice warned that the store lacked 0.2 s of updates, and put them back from its journal. We do not know whether they had been acknowledged.
- Two gateways refused 123 requests for too few members, at least 32 of them with no fault under way. The clients tried again, and none ended as a refusal.
- The bank's Garage servers logged 1,619 failed handshakes in half an hour, probably the relay's probes.
