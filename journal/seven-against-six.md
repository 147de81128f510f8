# Release 7.0.0 against 6.0.0

The manual still gave many of 5.0.0's figures, so we measured them again. Release builds ran on virtual AMD EPYC machines with 32 cores and neither AMX nor AVX-512 VNNI, which ran nothing else. Their hosts had other tenants. Release 6.0.0 is `80342ffe`. Every run is listed, and there was no warm-up.

## The methods

- **Scoring** is `RATE=100000 TLS=1 HISTORY=/dev/shm/history LOAD=NEW_BUILD bench/number.sh BUILD`, as root. So both builds get the same trace from the same generator, and `check` recomputes each answer.
- **Changed rows** come from a script outside this repository, which `bench/fresh.sh` and `bench/backlog.sh` resemble. Each part has a new trial of 1.5 million customers and 40 columns, on an S3 server in memory. Its calls take 10 to 140 ms, and one in a hundred 0.5 to 2 s. For 40 s the members send 25 submissions of 200 rows a second, timed from when they were due, and the event comes after 10 s. Payroll alone sends in the pay run, at 10 of 6,000 rows, and while its embedder is killed. The rollback follows 1.4 million of its rows. Three parts ran at once, on 10 to 12 cores each.
- **A switch's cost** is the longest wait in the 0.8 s around it, less the longest in the 0.8 s before. A run has eight rollbacks under 10,000 applications a second, with 200,000 customers, disks in memory, and a proxy that puts the ledger 20 ms from the gateways.
- **A refresh** is `taskset -c 0-13 bench/refresh.py BUILD --nights 1`, with the stores in memory.

## The release

`80342ffe` and `64983b29` took turns, three times each, on one machine. During the old build's turns the virtual cores waited 2, 7 and 7 s for the host's, and during the new one's 17, 9 and 52 s.

| | 6.0.0 | 7.0.0 | target |
|---|---|---|---|
| scoring: not on time, of 4 million | 0, 0, 0 | 0, 0, 0 | 0 |
| p99, ms | 9.7, 12.4, 12.6 | 9.1, **14.3, 14.0** | 10 |
| p99 in the worst 10 s | 18.8, 25.7, 23.1 | 14.8, **41.4, 23.4** | 20 |
| the worst second's p99 | 29, 35, 42 | 23, 59, 40 | |
| the surviving gateway's peak, MB | 480, 468, 441 | 412, 418, 513 | |
| the first night, s | 9.2, 9.3, 9.1 | 9.2, 9.2, 10.0 | |
| the retrain under load, s | not over in any | 12.8, 12.9, 13.9 | |
| changed rows, p99 in s: calm | 5.78, 5.31, 5.75 | 0.65, 0.71, 0.62 | 1 |
| through a switch | 5.22, 5.65, 5.77 | 0.69, 0.68, 0.64 | 1 |
| a pay run | 5.99, 6.11, 6.33 | 0.80, 0.84, 0.78 | 2 |
| an embedder is killed | 3.94, 4.11, 4.22 | 0.76, 0.88, 1.02 | 5 |
| a gateway is killed | 66.3, 65.9, 65.9 | 1.87, 1.79, 1.67 | 5 |
| their p50 when calm | 1.99, 2.03, 2.04 | 0.35, 0.35, 0.36 | |
| a rollback, s | 20.1, 29.7, 33.9 | 6.2, 6.3, 7.3 | 10 |
| a switch's median cost, ms | 72.0, 72.9, 73.3 | 0.4, 2.3, 1.2 | 10 |
| its worst | 74, 76, 75 | 4, 3, 6 | |
| a refresh, µs a customer | 11.11, 11.34, 11.75 | **8.05, 7.81, 8.41** | 4.5 |
| in seconds | 17.4, 17.7, 18.4 | 14.0, 13.7, 14.7 | |

All 24 million answers were recomputed, and none was wrong. Every run referred the same 33.1%, and 828 answers had an alert. No switch cost a request or took a version back. The changed rows were timed, and not read back.

**The answers' p99 shows no gain, and its median is worse than any run of 6.0.0.** [An earlier comparison](where-an-answer-waits.md#the-number) gave 9.4 to 10.5 ms against 13.5 to 15.6. It was with an earlier build of 7.0.0, and two of its three pairs recorded no answers. The work here is not the same on both sides: 6.0.0's roll-out waits for the dead gateway's lease, so it never switches under the load. The new build's worst second was near its switch in the second run, when a bare sync took 24 ms. In its other two it was second 9, when the members write their tables. After its switch the new build's seconds had a p99 of 3 to 5 ms, where the old one's had 6 to 17.

**A refresh's roll-out is slower**, at 1.2 to 1.3 s against 0.2 to 0.3. We did not look for the cause.

## Before the last fixes

These are of `7102d6f7`, on two machines. A first attempt lost its runs of `wrk` and `h2load`, which were not installed, and 6.0.0's of `bench/number.sh`: the new `load` asked the old ledger for the customers and was refused. It is now given a trace.

| one run each | 6.0.0 | `7102d6f7` |
|---|---|---|
| scoring: p99, and that of the worst 10 s, in ms | 11.9, 21.6 | 11.6, 23.1 |
| not on time, of 4 million | 0 | 0 |
| the same in the first attempt, with `load`'s own traffic | | p99 74.0 ms. **27,599 were not on time**, all in second 27 |
| changed rows, p50 and p99 in s: calm | 2.10, 5.99 | 0.35, 0.62 |
| through a switch | 2.27, 6.42 | 0.36, 0.66 |
| a pay run | 3.00, 5.11 | 0.53, 0.85 |
| an embedder is killed | 1.79, 6.08 | 0.40, 0.72 |
| a gateway is killed | 45.6, 65.4 | 0.38, 1.78 |
| a rollback, s | 23.1 | 6.8 |
| a switch's cost, median and worst, in ms | 72.3, 78 | 0.7, 6 |
| a refresh, in µs a customer and in s | 10.71, 17.1 | 8.35, 14.9 |

In the five minutes that held the bad run, the virtual cores waited 327 s for the host's, where 2 to 11 s is usual. That may explain it, but we had not kept the probes' lines, so we do not know. No answer was wrong in any run.

### One gateway

| three runs each | 6.0.0 | `7102d6f7` | target |
|---|---|---|---|
| `bench/tls_cost.sh`, µs an answer: HTTP/1.1 | 35.2, 27.7, 31.7 | 26.2, 25.7, 26.7 | |
| HTTP/2 | 9.8, 11.0, 10.3 | **11.3, 10.1, 10.0** | 5 |
| batches | 2.75, 2.87, 3.00 | **2.62, 2.65, 2.49** | 1.7 |
| HTTP/2 at a steady 50,000 a second, with uneven keys and every answer checked | 31.4, 30.9, 30.0 | 27.5, 26.5, 27.7 | |
| `bench/handshakes.sh`, a second | 542, 570, 585 | **3,154, 3,333, 3,270** | 4,000 |

The handshakes took turns. Each build's runs of `bench/tls_cost.sh` were in a row, on one cluster. A gateway that is not saturated spends nearly three times as much on an answer, probably because its groups and reads are smaller.

Seven alternating turns without TLS, by [the earlier method](one-machine.md#one-gateway-on-two-cores):

| | median | range | target |
|---|---|---|---|
| HTTP/1.1, over nginx with a constant reply | **0.65** | 0.54 to 0.78 | 0.9 |
| HTTP/2, likewise | **1.47** | 1.08 to 1.79 | 2.5 |
| applicants a second in batches, over 6.0.0 | **0.97** | 0.93 to 1.01 | 1.6 |
| applicants for each second of processor at the gateway and mirrors, likewise | **0.99** | 0.95 to 1.01 | 1.5 |
| 6.0.0's median wait at 30,000 a second, over ours | 1.06 | 1.00 to 1.10 | 1 |

No work went into these. On another machine 6.0.0 had 0.76 and 1.78 beside nginx. We did not put it beside nginx here, but its processor time above was no lower than the new build's.

### Training and the log

These ran on the new build alone. The host was short of processors for 569 s during the log, the ingest and the first run of `bench/cores.sh`, and for 103 s during PyTorch and the workers.

| | runs |
|---|---|
| `bench/cores.sh 400000 1`, s on one core and on eight: a training | 69.7, 15.5; 58.5, 12.8; 64.1, 13.7 |
| a refit | 27.2, 5.8; 21.4, 3.7; 23.1, 4.7 |
| `bench/workers.py --workers 1 8`, with steps of 32,768 rows and two epochs, s: a training | 27.7, 10.2; 32.1, 9.9; 28.6, 10.8 |
| a refit | 17.7, 7.1; 17.0, 6.9; 17.1, 6.8 |
| `bench/training.sh`, thousand rows a second: ours | 232, 158, 247 |
| with no commits | 260, 205, 221 |
| PyTorch, with one thread a process | 151, 163, 117 |
| with two | 128, 124, 109 |

| `bench/ingest.py`, s of processor in three runs | pyarrow | ours | best over best |
|---|---|---|---|
| `wide` | 3.83 to 3.99 | 9.01 to 9.63 | 2.4 |
| `wide-csv` | 4.37 to 4.90 | 9.35 to 9.88 | 2.1 |
| `narrow` | 0.66 to 0.73 | 5.36 to 5.46 | **8.1** |
| `narrow-csv` | 1.07 to 1.26 | 5.52 to 5.60 | **5.2** |

`bench/decisions.py DIR --parts look-ups book` logged 100 million decisions, of 45.1 bytes and 6.0 more in indexes. Making the files took **1.08 µs** for each.

| | seconds |
|---|---|
| `decisions --decision` | 0.05, 0.05, 0.05 |
| `explain --decision` | 0.10, 0.08, 0.11 |
| `decisions --application-id` | 0.11, 0.14, 0.15 |
| `explain --application-id` | 0.19, 0.17, 0.16 |
| `decisions --customer` | 0.12, 0.14, 0.13 |
| `notice write` | 0.17, 0.18, 0.18 |
| `score --all`, of 10 million | 2.71, 2.61, 2.72 |

| `bench/memory.py BUILD 4000000 16000000`, anchored: peaks in MB | memory | disk |
|---|---|---|
| gateway | 228, 876 | 202, 827 |
| coordinator | 420, 697 | 395, 1,488 |
| trainer | 248, 275 | 207, 1,148 |
| embedder | 24, 38 | 129, 513 |

### Accuracy

`bench/layers.py`, on three folds and a busy machine. The first two worlds are within .001 of 5.0.0's AUCs. The manual's rows for the third were from an earlier build.

| | the bank alone | panels | anchored | pooled |
|---|---|---|---|---|
| `synth --customers 200000` | .7492 | .7896 | .7938 | .8150 |
| Taiwan | .7647 | .7534 | .7776 | .7845 |
| the first, with `--absent 0.3 --absent-last 0.85` | .7492 | .7515 | .7720 | .7798 |
