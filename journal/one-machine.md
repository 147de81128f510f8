# Ratios on one machine

## Release 5.0.0 beside 4.0.0

Release builds of `b74f6df2` and of 4.0.0 (`afbae697`) ran on a quiet virtual machine: an AMD EPYC with 32 cores, and neither AMX nor AVX-512 VNNI. Every run is listed, and there was no warm-up. Bold figures are misses, or worse than 4.0.0.

### Through a retrain and a gateway's loss

`RATE=150000 bench/number.sh`, with the builds taking turns. It has 2 million customers and 200 features, and kills one of two gateways 15 s into a load of 40 s. It counts full answers, and does not recompute them.

| three runs each | 4.0.0 | `b74f6df2` |
|---|---|---|
| on time a second, in the worst 10 s | 120,626; 110,211; 117,743 | 149,896 in each |
| late or lost, of 6 million | 532,473; 844,870; 647,669 | 0; **181**; 0 |
| p99, ms | 5,002 in each | **47.4; 31.7; 35.4** |
| p99 in the worst 10 s, ms | 5,002 in each | **84.1; 61.3; 43.4** |
| the surviving gateway's peak memory, MB | 745; 697; 696 | 647; 624; 637 |
| the first training, from files to a served version, s | 15.1; 15.8; 14.9 | **19.6; 20.1; 19.6** |

The new build's 149,896 is what was offered, so these runs do not find its capacity. In 4.0.0's second run the virtual cores waited 38 s for the host's, against 1 and 6 s in its others.
The targets for the wait, a p99 of 25 ms and none late, were set for 100,000 a second on four gateways.

**The first training takes 30% longer than in 4.0.0.** We did not record its stages, and have not found why.

### One gateway on two cores

Seven alternating turns, with 2 million customers and two mirrors. Single requests came from `wrk` on 1,024 connections, or `h2load` on 16 of 64 streams, and batches had 1,000 applicants. Each lasted 2 s, and the wait is from 3 s of `tribunal load`.

| | median | range | target |
|---|---|---|---|
| HTTP/1.1, over nginx with a constant reply | **0.58** | 0.46 to 0.67 | 1.0 |
| HTTP/2, likewise | **1.34** | 1.19 to 1.83 | 1.4 |
| applicants a second in batches, over 4.0.0 | **1.86** | 1.74 to 2.03 | 4 |
| applicants for each second of processor at the gateway and mirrors, likewise | **2.53** | 2.26 to 2.75 | 6 |
| 4.0.0's median wait at 30,000 a second, over ours | **2.03** | 1.85 to 2.26 | 3 |

All five miss. [The lean core](lean-core.md#what-stops-it) has the profile.

### Changed rows

`CUSTOMERS=200000 FEED="5000 5000 5000" bench/fresh.sh`, on the new build alone. No submission failed, and no run of the feed left the bank with a wrong embedding. Times are p50, p99 and the longest, in ms.

| 15 s each | until durable | until answers changed | until reported as served | cores: the member's, the hub's |
|---|---|---|---|---|
| 5,000 single rows a second | 28, 50, 147 | 89, 167, 189 | 127, 194, 256 | 1.73, 1.29 |
| again | 27, 41, 95 | 102, 155, 243 | 133, 191, 272 | 1.81, 1.06 |
| again | 27, 38, 45 | 115, 170, 246 | 136, 195, 253 | 1.74, 1.03 |
| 50,000 rows a second in bulk | 125, 347, 409 | | 305, 818, 822 | 2.10, 0.91 |

That meets [the target](fresh-rows.md) of 1 s at p99, and the single rows meet the aim of 250 ms.

### One core and eight

`bench/cores.sh 400000 1`, on the new build alone: one run each, with 1,000 features. Times are seconds. We kept the first seven digits of each model's digest, and all four agree.

| | cores | ingest | training | refit | sealing | roll-out | in all |
|---|---|---|---|---|---|---|---|
| `train` | 1 | 10.95 | 50.79 | 21.41 | 6.17 | 0.13 | 89.4 |
| | 8 | 1.59 | 11.09 | 7.09 | 1.03 | 0.07 | 20.9 |
| `refresh --refit` | 1 | 7.83 | | 8.87 | 6.88 | 0.13 | 23.7 |
| | 8 | 1.28 | | 1.54 | 1.38 | 0.07 | 4.3 |

Eight cores were to be 5 times as fast as one. A refit is 5.6 times, and a training **4.3**. Of its long stages the refit gains least, at 3.0 times.

### The decision log

`bench/decisions.py DIR --decisions 2000000 --customers 2000000 --parts look-ups scans book`, on the new build alone. A decision took 45.5 bytes, and 5.4 more in indexes. Making the files took **1.01 µs** for each, against a target of 0.4.

| three runs, on two cores | seconds | seconds of processor |
|---|---|---|
| `decisions --decision` | 0.07, 0.07, 0.07 | 0.04, 0.04, 0.04 |
| `explain --decision` | 0.10, 0.10, 0.10 | 0.05, 0.05, 0.05 |
| `decisions --application-id` | 0.09, 0.09, 0.09 | 0.09, 0.09, 0.09 |
| `explain --application-id` | 0.13, 0.13, 0.13 | 0.10, 0.11, 0.10 |
| `decisions --customer` | 0.10, 0.10, 0.10 | 0.12, 0.12, 0.12 |
| `notice write` | 0.13, 0.13, 0.13 | 0.10, 0.10, 0.10 |
| `decisions --check` | 0.15, 0.15, 0.15 | 0.15, 0.15, 0.15 |
| `decisions --out` | 0.42, 0.42, 0.45 | 0.52, 0.53, 0.56 |
| `monitor` | 1.51, 1.48, 1.49 | 1.61, 1.60, 1.58 |
| `score --all`, on eight cores | 0.55, 0.49, 0.51 | 2.64, 2.56, 2.54 |

**`monitor` may be slower than in 4.0.0**, which took 1.07 s of processor on a busy Xeon. Our run of 4.0.0 on this machine failed, because we looked for the script in a checkout that lacks it. So the two figures are from different machines.

## Release 1.0.0

The rest of this page is from that release, and builds before it.

| what | against | target | measured | |
|---|---|---|---|---|
| training rows/s on 8 cores | a PyTorch split network | 100% | 106% and 108%, in rounds of 83% to 122% | met, narrowly |
| training rows/s | no commits | 90% | 96% and 92% | met |
| training rows/s | the `baseline` tag | | about 140% | |
| single requests on two cores | nginx with a constant reply | 45% | a median of 45.5%, in nine runs of 37% to 58% | not reliably met |
| an applicant in a batch | `74d337d`, at 3.1 µs | half | 3.35 µs | missed, and 7% worse |
| the peak with offers and application fields | without them | 90% | 95%, give or take 3 | met |
| on time beside one token's 12,000 busy connections | 10,000 a second | all | 85.7%, 97.9% and 98.8% | [missed](token-quotas.md#one-token-on-12000-connections) |
| on time at 1.5 and 3 times capacity | the best rate | 70% | 79% to 101% with our client, and 4% to 9% at 1.5 times with one that sends its oldest request first | met for clients that shed load, and through nginx |
| on time through a retrain and a roll-out | 30,000 a second | all | all but 1 of 3,000,000 | one run |

Both machines are virtual, with 32 cores. The **quiet** one, an AMD EPYC, ran nothing else. On the **shared** one, a Xeon with AVX-512, each
measurement had cores of its own unless said, but compilers and other benchmarks ran on the rest. Every run is listed.

## Training

    PYTHON=python3 bench/training.sh                    # needs torch
    bench/training.sh 0-7 3 PATH_TO_BASELINE_BINARY

400,000 customers, 2,000 features, five epochs, steps of 4,096 rows, and mutual TLS. The programs took turns on the quiet machine.

| thousand rows a second | three rounds | median |
|---|---|---|
| PyTorch, one thread a process | 153, 173, 159 | 159 |
| PyTorch, two threads | 149, 148, 132 | 148 |
| **a commit every 32 steps** | **169, 173, 169** | **169** |
| no commits | 183, 177, 155 | 177 |
| before the [first layer was in integers](integer-towers.md), with commits | 130, 119, 122 | 122 |

On the Xeon, with nothing else on those cores, PyTorch did 212, 226 and 213, and we did **231, 274 and 178**, or 271, 251 and 233 with no commits.

The margin is no larger than the noise: in the earlier runs below, PyTorch reached 190 on a machine of the same kind. A row costs us 2.4 times
its multiplications, with 224 hidden units to its 128, and 551 inputs to its 400. Shortly before these runs, the first layer took 48% of the eight
cores, and 18% was idle.

In the same runs, sealing went from 2.8, 3.2 and 2.6 s to 2.6, 2.0 and 2.0 s. Ingest, which runs no tower, stayed at 3.3 to 3.9 s.
On all 32 cores the gain is smaller. In one run each of `bench/growth.sh 1000000x5`, training went from 13.4 to 12.3 s, sealing from 3.2 to 3.0 s,
and the whole run's processor time from 433 to 329 s.

**Earlier, in floats,** we were level with `baseline`, so the ratio to it is taken from the last row above. On the shared machine we were at 59%
of PyTorch.

| thousand rows a second | shared | quiet |
|---|---|---|
| PyTorch, one thread a process | 193, 178, 161 | 185, 190, 125 |
| PyTorch, two threads | 146, 144, 133 | 143, 136, 114 |
| a commit every 32 steps | 102, 106, 135 | cut off by our time limit |
| no commits | 109, 104, 138 | 112, 117, 94 |
| `baseline`, with commits | 105, 103, 126 | 132, 112, 109 |
| `baseline`, no commits | not run | 133, 114, 115 |

The shared machine's other load eased during the third round, after PyTorch's turn.

## What an answer costs

    export CUSTOMERS=300000 RUN_SECONDS=2
    bench/gateway.sh peak
    bench/gateway.sh turns & FIELDS=1 bench/gateway.sh turns       # PER_CALL=1000 CONNECTIONS=8 for batches

A gateway had two cores of the quiet machine, and synced every decision. The builds took turns, in runs of 1 or 2 s.

| | `74d337d` | now | now, with offers and fields |
|---|---|---|---|
| share of nginx, % | 48, 53, 41; 47, 46, 43; 51, 50, 50 | 45, 37, 48; 53, 40, 58; 45, 45, 49 | |
| batches in those rounds, µs an applicant | 4.4, 4.3, 3.3 | 6.0, 4.2, 4.6 | |
| thousand single requests a second, means of four turns | | 62, 60, 56 | 58, 57, 51 |
| *on a second, steadier machine:* | | | |
| thousand single requests a second, means of eight turns | 74, 74, 78 | 69, 74, 72 | 67, 67, 70 |
| the slowest and the fastest of those turns | 67 and 82 | 58 and 83 | 57 and 77 |
| batches, µs an applicant, means of four turns | 3.12, 3.20, 3.11 | 3.36, 3.35, 3.34 | |

Over 24 pairs of turns, the peak is 5% lower than it was, give or take 4 (at 95% confidence). Over 36 pairs, offers and fields cost 5%, give or take 3.
Since `74d337d` each token has quotas, and the log keeps the members' contributions. We have not measured which of these costs what. [The journal](gateway-efficiency.md) has the profiles.

## Overload

    CUSTOMERS=300000 RUN_SECONDS=4 bench/gateway.sh overload stock

One gateway had two cores of the quiet machine, and synced every decision. `tribunal load` offered half of the best rate throughout, and a second
one added a surge. `tribunal check` passed every answer. Rates are thousands on time a second. Only the first two rows are of the present code, and each build ran on a fresh virtual machine.

| HTTP | best | at 1.5 times | at 3 times | normal again after |
|---|---|---|---|---|
| **1.1** | 62 | 61 (99%) | 52 (84%) | 0.02 and 0.11 s |
| **2** | 82 | 79 (96%) | 74 (91%) | 0 and 0.12 s |
| 1.1, before the log synced large groups early | 71 | 62 (87%) | 57 (80%) | 0.07 and 0.14 s |
| 2, before the log synced large groups early | 92 | 93 (101%) and 87 (95%) | 76 (83%) and 73 (79%) | 0 to 0.16 s |
| 1.1, the earliest build | 71 | 67 (94%) | 59 (83%) | 0.08 and 0.13 s |
| 2, the earliest build | 118 | 112 (95%) | **69 (58%)** | 0.01 and **2.16 s** |

The earliest build had room for fewer connections of HTTP/2. Its best rate was higher, and we do not know how much of that was the machine. Shorter runs, while the machine's host was
busier, gave as little as 37 over HTTP/1.1 and 51 over HTTP/2, with no best rate measured beside them. They are in [the journal](overload.md).

**A stock tool.** `oha` sends at a fixed rate, and keeps what it cannot send in a queue, oldest first. Each figure is one run on the earliest build. Below capacity nothing was refused.

| HTTP | connections or streams | offered | on time from when sent | on time from when due | refused |
|---|---|---|---|---|---|
| 1.1 | 1,024 | 50 | 50 | 50 | 0 |
| 1.1 | 16,384 | 50 | 46 | 42 | 0 |
| 1.1 | 1,024 | 107 | 74 | **3** | 0 |
| 1.1 | 16,384 | 107 | 57 | **6** | 6 to 9 |
| 2 | 1,024 | 83 | 83 | 81 | 0 |
| 2 | 16,384 | 83 | 83 | 82 | 0 |
| 2 | 1,024 | 177 | 101 | **11** | 0 |
| 2 | 16,384 | 177 | 86 | **5** | 9 |

At an offered 200 over HTTP/1.1 and 330 over HTTP/2, on 16,384, it had 60 and 92 on time from when they were sent.

So the gateway keeps answering promptly, but **a client that queues its own excess is late with nearly everything**, and no server can prevent that.
Use [our clients](../docs/interfaces.md), give yours a deadline after which it drops a request unsent, or put [nginx](../deploy/nginx.conf) in front.

**Through nginx** (`bench/gateway.sh proxy`), `oha` offered 105 on 2,048 connections to a gateway whose best rate was 52. From when they were due, 46, 47 and 51 were on time in three runs, against 4 with no proxy.
nginx had ten workers on other cores, and spoke plain HTTP on both sides.

## A roll-out under load

    bench/rollout.sh 1

The whole cluster ran on the quiet machine, with 4 million customers and 2,000 features, at 30,000 requests a second. A retrain took 84 s, and one of the two gateways was killed
and restarted during it. Of 3,000,000 answers, 403,439 came from the new version. None was degraded or refused, one was late by 0.7 ms, and all passed `tribunal check`.
The p99 was 27 ms, and 127 ms in the worst second. This is one run. Roll-outs used to starve scoring in about one run of three, so it does not prove that they never do.

### Beside the old serving path

Commits `06e0beb` and `6730ea8` took turns on the quiet machine, with a million customers and 200 features. Each had 30,000 requests a second for 30 s, with a retrain from the start and a gateway killed after 10 s.

| three runs each | `06e0beb` | `6730ea8` |
|---|---|---|
| full and on time, of 900,000 | 895,848; all; all | all; all; all |
| median, ms | 5.3; 5.3; 5.2 | 1.1; 1.1; 1.1 |
| p99, ms | 57; 12; 11 | 6.3; 6.9; 6.9 |
| the new version was served | after 26 to 27 s | not within the run |

The work was not quite the same. The lease is now 60 s where it was 15, so the newer build's roll-out was still waiting for the killed gateway when the load ended. That build also syncs every decision, and its whole run took 8% more processor time.

## Growth

    bench/growth.sh 1000000x5 4200000x5 1000000x3 1000000x8
    SYNTH= bench/growth.sh 3500000x5                    # from Parquet

2,000 features, 5% of customers held out, ε = 1, default settings, all 32 cores, and one run each. Times are seconds. A streamed ingest
includes making the rows. The towers were still in floats. The gateway's time is at 10,000 requests a second, on four threads.

| customers | members | machine | ingest | training | refit | sealing | roll-out | processor | stores, MiB | gateway µs an answer | AUC | certified |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1M | 5 | quiet | 7.5 | 13.7 | 1.1 | 2.9 | 0.9 | 432 | 531 | 66 | .8132 | 69.0% |
| 4.2M | 5 | quiet | 30.5 | 17.6 | 1.2 | 10.2 | 1.1 | 1,129 | 2,205 | 64 | .8106 | 67.8% |
| 1M | 3 | quiet | 6.5 | 7.6 | 0.4 | 0.9 | 0.7 | 271 | 269 | 58 | .7857 | 70.6% |
| 1M | 3 | shared | 8.6 | 7.1 | 0.5 | 1.3 | 0.7 | 224 | 269 | 58 | .7857 | 70.6% |
| 1M | 5 | shared | 7.9 | 12.7 | 1.1 | 2.6 | 0.8 | 314 | 531 | 53 | .8132 | 69.0% |
| 1M | 8 | shared | 9.2 | 33.4 | 3.2 | 12.3 | 0.9 | 691 | 1,297 | 59 | .8200 | 69.9% |
| 3.5M, Parquet | 5 | shared | 17.5 | 16.0 | 1.4 | 9.3 | 0.9 | 523 | 1,838 | 56 | .8106 | 67.8% |

Ingest, sealing and the stores grow in step with customers, and an answer's cost does not. Training grows less, because a million
customers are read three times and 4.2 million once. Eight members on the quiet machine ran into our time limit. From 3 members to 8,
training and the stores grow nearly fivefold, and sealing ninefold.

The Parquet files took 10,461 MiB, and were ingested at 200,000 customers a second. They had just been written, so they were probably
read from the page cache. Files, tables and stores together peaked at 26,142 MiB.

The AUC at 4.2 million, **.8106** on 210,434 held-out customers, is the model "on a tenth of the rows" for 40 million. Each size holds out
other customers, and each number of members is another world. At 1M only 50,331 are held out, so its AUC is uncertain by about .004.

The journal has the trade-offs: [the bundle](the-bundle.md), [presence](presence.md) and [step size](step-size.md).

`bench/growth.sh` and `bench/rollout.sh` have since been deleted. Commit `4dc70e5` has them.
