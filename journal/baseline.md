# The baseline

Later versions are measured against commit `462aec2c2ab417c9c515f7bb95269b9eb8e71918`, tagged `baseline`: the first
that went from five members' files to certified answers, on real processes.

Its first figures, on one 32-core machine that ran all 25 nodes and the load, in plain HTTP on loopback:

| | |
|---|---|
| `tribunal demo`, 500,000 customers × 200 features, ε = 1 | 18 s in all; AUC .805, 65% certified at 83% approvals |
| files to a served version | 9.7 s: ingest 1.6, training 6.4, refit 0.4, sealing 0.4, roll-out 0.9 |
| 30,000 requests a second for 5 s | all on time; p50 2.5 ms, p99 5.5 ms |
| answers from one gateway core, under `wrk` | 29,600 a second ([gateway efficiency](gateway-efficiency.md)) |

The first three rows are one run, while the machine was also compiling.

## Quality, through a cluster

Measured later, with alerts and [leeway](frontier.md), by an HTTP client. Label privacy was off, a quarter of the labels were nulled and
held out, and the cut-off was set to approve 80%.

| | pooled LightGBM | served AUC | certified | of approvals | of declines | alerts |
|---|---|---|---|---|---|---|
| `synth`, 400,000 × 200, half shared, seed 11 | .811 | .805 | 63.1% | 69.7% | 36.7% | 0.3% |
| the same, seed 12 | .814 | .808 | 62.6% | 69.1% | 36.4% | 0.6% |
| Taiwan credit cards (UCI) | .778 | .765 | 80.0% | 83.9% | 64.5% | 0.7% |

The targets were a gap of at most .015 with 60% certified, and for Taiwan .735 with 75%. This LightGBM was stopped early and not tuned.
On other seeds, `bench/pooled.py` (in commit 4dc70e5) gave gaps of .008 to .010. At the baseline, without leeway, they were .012 to .015.

## The release against the baseline, and against `74d337d`

    RATE=30000 bench/number.sh PATH_TO_BINARY

One idle machine of 32 cores ran all the nodes and the load, with 2 million customers and 200 features. During 40 s of load a retrain ran and one of two gateways was killed. The builds took turns, and every run is here.
Each build used its own `tribunal load`, and the answers were not recomputed.

| | `baseline` | `0c02c93` | `74d337d` | `8375981` |
|---|---|---|---|---|
| **30,000 a second:** late or lost, of 1.2 million | 0, 0, 0 | 0, 0, **5** | 0, 0, 0 | 0, 0, 0 |
| p99, ms | 44, 14, 10 | 10, 12, 13 | 8, 34, 9 | 19, 13, 11 |
| p99 in the worst 10 s | 74, 40, 39 | 27, 50, 58 | 32, 55, 29 | 26, 31, 37 |
| the surviving gateway's peak, MB | 217, 180, 189 | 428, 456, 470 | 404, 381, 432 | 431, 460, 450 |
| **150,000 a second:** thousands on time a second, in the worst 10 s | 0, 0, 0 | 121, 121, 128 | 49, 90, 109 | 108, 128, 132 |
| the first night, s, in six runs | 11.3 to 12.6 | 14.6 to 15.2 | 12.3 to 16.8 | 13.1 to 15.5 |

`8375981` differs from `0c02c93` only in what an embedder does after `repair lost-updates`.

At the users' rate, on one machine, no build is clearly better than another. The baseline kept no decision log, and its members were not 20 ms away here. It collapses at five times that rate, where today's build answers four fifths on time.
The host was busy during the first two pairs against `74d337d`, so the third pair, 132 against 109, is the fairest. A small night takes about 30% longer than at the baseline, which had no report, gates or alerts.

## The size of the code

| lines in `crates/*/src` | `74d337d` | `4dc70e5` | `8375981` |
|---|---|---|---|
| all | 41,132 | 59,128 | 59,535 |
| without unit tests and the tests' servers | 38,114 | 54,739 | 55,072 |

We aimed for no growth, and missed by far. A last reading of all the crates and the lab removed about 300 production lines, and the audit's and the attackers' fixes added more than that. Little is dead or repeated.
The growth is features: live updates and erasure are the largest, at about 3,600 lines besides their parts in `bundle` and `gateway`.
