# Ratios on one machine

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
