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
