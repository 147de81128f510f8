# Figures by release

The manual has only current figures. These are the summaries that it used to have, with their targets. The entries that they link to have each run.

## Release 1.0.0, at 40 million customers

**On commit `0c02c93`, with 40 million customers and 2,000 features, Tribunal gave 29,779 correct, full answers a second within 150 ms in its worst 10 s.** That was every request of a load of 30,000 a second,
whose arrivals are random. A retrain and 10,000 [changed rows](../docs/updates.md) a second ran meanwhile, and a gateway and the leading coordinator lost power. All 18.9 million answers were on time, and `tribunal check` recomputed each.
The run ended before the retrain did, so it has no switch of versions.

| that model, with ε = 1 | | beside |
|---|---|---|
| AUC | .813 | .825 unprotected, and .761 for the bank alone |
| certified | 67.3% | |
| profit for each 100 asked for | 4.02 under `refer`, and 4.48 under `offer` | 3.97 for the bank alone |
| leak after one training: the mean and highest [exposure](../docs/disclosure.md) of members' columns | .08 and .43 | |

![Latency and answers through that run](faults.png)

**Three more runs each cut a gateway's power, and in one of them 1.5% of requests got no full answer in time.** There the other gateway's machine stopped sending packets five times, for up to 1.5 s.
Three of those came while it served alone, so give such a peak a third gateway.

### On separate machines

These were virtual machines on busy hosts, in five sites 20 ms apart, with etcd, SeaweedFS and two gateways of 4 cores. Every decision was synced. The synthetic rows were streamed into the ingest, and not read from files.
[The journal](full-scale-runs.md) has the commands and each run. Bold figures miss their targets.

| on `0c02c93` | target | the run above, and the three others |
|---|---|---|
| requests shed or late within 5 s of a gateway's loss | none | none in all four |
| requests with no full answer in time, at any moment | | none, **90,229 of 6 million**, none, none |
| p99 at 30,000 a second | 10 ms | **20 ms, over 150 ms, 41 ms, 19 ms** |
| p99 in the worst 10 s | 25 ms | **46 ms, over 150 ms, 59 ms, 33 ms** |
| from raw data to a served version | 7 minutes | 416 s |
| the same through the load and faults, on a trainer that had under half of its processor time | 7 minutes | **884 s** |
| a change reaches every gateway, at p99 in each half minute | 5 s | 1.5 to 4.7 s in 24, and **5.0 to 9.6 s** in 7 |
| the slowest change through a coordinator's failover | 20 s | 5.9 s |

On quieter hosts, a slightly earlier build had a p99 of 13 to 15 ms, and retrained in 417 s under the same load and updates. These were measured only on earlier builds:

| | target | measured |
|---|---|---|
| a restarted gateway is ready, once a tenth of all rows have changed | 90 s | 34 s, or 52 s if it must fetch its bundle |
| its memory has then grown by | 1 GB | 0.7 to 0.9 GB, but **1.08 GB** while it loads |
| *Before admission was rewritten:* | | |
| answers missing from the log after losses of power | none | none of 58.5 million |
| the switch to a new version | 1 s | about 0.1 s |
| degraded answers when one member has a bad link | 0.1% | none |
| a member's going shows in answers, and its return | 250 ms, 1 s | 200 to 230 ms, 60 to 740 ms |
| scoring with no ledger | 45 s | all full and on time |
| scoring with no coordinator and no store | an hour | all full and on time for 22 minutes, and not tried for longer |
| a gateway with an empty disk is ready | 60 s | 39 to 47 s, but **99 to 145 s** for fourteen at once |
| by adding gateways | 1,000,000 a second | 1,017,000 for a minute, with fourteen, over HTTP/2 |
| from one gateway to eight, over HTTP/1.1 | 85% of linear | 89% if each client uses two, and **67%** if it uses all |
| *With today's admission, and 2 million customers:* | | |
| on time at 1.5 and 3 times capacity | 70% of the best rate | 70% or more with our client, and **almost none** with one that never sheds |

### On one machine

| what | against | target | measured |
|---|---|---|---|
| training on 8 cores, 400,000 customers × 2,000 features | no commits | 90% | 96% and 92% |
| on time beside one token's 12,000 busy connections | 10,000 a second | all | **85.7% to 98.8%** |

## Release 1.0.0: disclosure

A leak is given as R², the share of a column's variance that the bank recovers: the mean and then the highest over the other members' columns. The bank follows the protocol, knows the
columns of 10% of the labelled customers, and keeps everything that crosses the wire. "Graded" means that all four other members grade, under `scores`. Label privacy is at ε = 1.

| `synth`, a million customers, 200 features | AUC | profit | leak after 1 training | after 12 |
|---|---|---|---|---|
| `rich` | .800 | 4.29 | .38 / .71 | not measured |
| `scores` | .800 | 4.30 | .23 / .66 | .43 / .78 |
| graded | .781 | 4.10 | .10 / .54 | at most the exposures, .10 / .54 |
| the bank alone, with its true labels | .755 | 3.88 | | |

Profit is for each 100 that is asked for, when lending on the prediction at a cut-off of 0.12. A default loses 60% of a loan, and the margin breaks even at the cut-off. So grading gave up about half of what the consortium adds.

The default schedule [trains new towers every 30 nights](../docs/nightly.md), so 12 trainings are a year. The nights between them disclose nothing new about a row that has not changed.
The fewer columns a member has, the more each of them shows:

| | `synth`, 2,000 features | `synth`, 200 | `synth`, 25 | Taiwan, 23 |
|---|---|---|---|---|
| leak: `rich`, after 1 training | not measured | .34 / .73 | .84 / .97 | .92 / .99 |
| leak: `scores`, after 1 | .08 / .50 | .21 / .65 | .52 / .89 | .58 / .82 |
| leak: `scores`, after 12 | .18 / .70 | .39 / .80 | .83 / .98 | .81 / .96 |
| leak: graded, after 30 (with 2,000 features, after 1) | .04 / .40 | .09 / .58 | .20 / .83 | .33 / .65 |
| AUC: `rich` | not measured | .792 | .759 | .753 |
| AUC: `scores` | .787 | .783 | .754 | .752 |
| AUC: graded | .780 | .774 | .749 | .747 |
| AUC: the bank alone | not measured | .753 | .688 | .761 |

These worlds have 100,000 customers, and 2,000 features are about 400 a member. Taiwan is UCI's *Default of Credit Card Clients*, with 30,000. There the bank holds the one dominant column, so bounding its influence costs more than
the others add. The AUCs are means of three seeds, but for 2,000 features. All other figures are of one seed. A better decoder may exist, so read the ungraded leaks as lower bounds.

Those figures are for the panels, and leave out the .003 to .005 of AUC that [the bank's towers gain from true labels](true-labels.md). Under [the anchored layer](../docs/top-layers.md) a member sends one value, and a decoder recovered a half to two thirds as much from one seal.

`rich` pays only where risk lies in products of different members' columns, and its exact gradients tell members a little more about the labels.

Against a real trainer with no grader, a bank that crafted gradients (`tribunal-lab hijack`) read chosen columns at an R² of up to .97. With a grader, it got no column beyond its exposure.

On 39 million rows of 440 columns, `fit` needed 1.8 GB of memory and `apply` 0.6 GB.
On Taiwan, the bank's own columns alone predict the others' at .49 / .84.

## Release 1.0.0: policies

These figures are for 100,000 synthetic applicants, after training on 300,000 others with 200 columns. Profit is a percentage of what an
unprotected model (LightGBM) earns when it sees every member's raw columns and nobody lies. A referral earns nothing here, so `refer` with nobody to
review earns the same as `strict`.

| | all honest | a liar helps 5% of bad applicants | it helps them all | their credit that is for sale | a saboteur smears every good applicant |
|---|---|---|---|---|---|
| `strict` | 86.8 | 85.6 | 85.4 | 14% | 0 |
| `offer` | 98.0 | 94.9 | 90.6 | 45% | 77.8 |
| `strict`, trusting the bank | 91.5 | 90.3 | 90.1 | 11% | 0 |
| `offer`, trusting the bank | 97.8 | 95.5 | 93.0 | 36% | 82.2 |
| *the unprotected model* | 100 | 92.0 | 60.5 | 100% | 0 |
| *the bank's columns alone* | 86.3 | 86.3 | 86.3 | 38%, by mistake | 86.3 |

The liar here is the worst case. It knows who is a bad risk, it makes its panels say whatever suits it, and no alert catches it. Even so, `offer` earns
more with a liar that helps everyone than `strict` does with none. Label privacy was off. At the default of ε = 1, `offer` earns 96.2 with all honest and 88.4 with a liar
that helps everyone, and `strict` earns 83.3.

**A saboteur can do worse than the last column shows, if it does not mind being named.** By raising alerts on its own data it can have applicants referred
under any policy. Doing that to 5% of the good applicants takes `offer` down to 90.8, and doing it to all stops automatic lending. Each of those answers
names the member, and `tribunal review members` counts them.

These figures leave out the 0.5 to 0.9 points that [the bank's towers gain from true labels](true-labels.md), and your own data will differ. `tribunal report` measures your model, and [`bench/offers.py`](../bench/offers.py) makes this table from any folder of members' files.

On a real table of 30,000 Taiwanese card holders, where the bank holds the one dominant column, this decides whether the consortium pays at all:

| | label privacy off | ε = 1 |
|---|---|---|
| `strict` | 95.3 | 94.3 |
| `offer` | 94.3 | 94.5 |
| `offer`, trusting the bank | 97.3 | 96.3 |
| *the bank's columns alone* | 97.2 | 97.2 |

So on that table, trusting the bank only draws level with the bank's own model, and with label privacy it falls a point short.

## Release 5.0.0, before its last optimisations

These are for release 5.0.0, as release builds on a quiet virtual AMD EPYC with 32 cores and no AMX, unless marked. Bold figures miss their targets, or are worse than 4.0.0.
[The journal](one-machine.md) lists every run, and the scripts are in [`bench/`](../bench).

### Through faults

`RATE=150000 bench/number.sh` offers 150,000 applications a second for 40 s, over 2 million customers with 200 features. Meanwhile it retrains, and kills one of two gateways. The builds took turns, three times each.

| | 5.0.0 | 4.0.0 | target, set for 100,000 a second |
|---|---|---|---|
| full answers on time a second, in the worst 10 s | 149,896 in each run | 110,211 to 120,626 | |
| late or lost, of 6 million | 0, **181** and 0 | 532,473 to 844,870 | none |
| p99 | **32 to 47 ms** | 5 s | 25 ms |
| the surviving gateway's memory | 624 to 647 MB | 696 to 745 MB | |
| the first training, before the load | **19.6 to 20.1 s** | 14.9 to 15.8 s | |

With [a delay on each sync or packet](two-of-three.md#the-wait), at 30,000 a second and in one run each:

| fault | late or unanswered, of 209,631 | p99 of the worst second |
|---|---|---|
| every disk of the bank takes 20 ms to sync | 0 | 59 ms |
| both mirrors take 30 ms | 0 | 91 ms |
| the only mirror is 40 ms away | 0 | 47 ms |

### One gateway on two cores

These are medians and ranges of seven short alternating turns, with every decision synced. All five miss their targets.

| what | against | times as good | target |
|---|---|---|---|
| single requests a second over HTTP/1.1, from `wrk` | nginx with a constant reply | **0.58** (0.46 to 0.67) | 1.0 |
| the same over HTTP/2, from `h2load` | the same | **1.34** (1.19 to 1.83) | 1.4 |
| applicants a second, in batches of 1,000 | 4.0.0 | **1.86** (1.74 to 2.03) | 4 |
| their processor time, with both mirrors' | 4.0.0 | **2.53** (2.26 to 2.75) | 6 |
| the median wait at 30,000 a second | 4.0.0 | **2.03** (1.85 to 2.26) | 3 |

### Updates, training and the decision log

| what | method | measured | target |
|---|---|---|---|
| a changed row is served, at p99, among 5,000 single rows a second | `bench/fresh.sh`: 200,000 customers, 400 columns, three runs | 191 to 195 ms, on up to 1.8 of the member's cores | 1 s |
| the same at 50,000 rows a second in bulk | the same, once | 818 ms, on 2.1 cores | |
| a training on eight cores, over one | `bench/cores.sh 400000 1`: 1,000 features, once | **4.0 times**, at 20.3 s | 5 times |
| a refit, likewise | the same | **4.6 times**, at 5.6 s | 5 times |
| a training with 8 workers, over 1 | `bench/workers.py`: 4 million × 400, steps of 32,768, [once](exact-sums.md#figures) | **1.8 times**, at 22 s | 4.5 times |
| training's rows a second on eight cores, over PyTorch's | 2,000 features, steps of 4,096, [three runs](exact-sums.md#figures) | **1.08 times**, at 188,000 | 2 times |
| ingest's processor time over pyarrow's, which only decodes, for Parquet of 100 to 400 columns | `bench/ingest.py`, on [8 threads of a busy machine](ingest-in-stretches.md) | 1.7 to 2.6 times | 3 times at most |
| the same for 10 columns, and for CSV | the same | **6.5 to 7.4** times, and 2.8 to **3.9** | 3 times at most |
| finding or explaining one decision of 2 million, on two cores | `bench/decisions.py`: 2 million customers, three runs | 0.07 to 0.13 s | |
| scoring every customer, on eight cores | the same | 3.6 to 4.1 million a second | 2 million |
| turning a decision into Parquet | the same, once | **1.0 µs** | 0.4 µs |

### The anchored layer's accuracy

`bench/layers.py` measures [this top layer](../docs/top-layers.md) on running clusters, at ε = 1, over three folds, or twelve where rows are dropped. [The journal](thin-files.md) has profits and intervals.

| every customer is shared | AUC | answers that hold against one liar, and two |
|---|---|---|
| 200,000 synthetic customers, 200 features | .794 | 74.1% and 52.4% |
| Taiwan's card holders, where the bank alone gets .765 | .777 | 84.3% and 67.9% |

When the other members hold only 15% to 70% of the customers, it keeps the required 60% of what pooled LightGBM gains over the bank alone, and **misses our aim of 80%**.

| AUC | the bank alone | anchored | pooled | share of the gain |
|---|---|---|---|---|
| five synthetic members | .749 | .772 | .780 | 75%, or 70% if absence signals risk |
| eight | .734 | .761 | .770 | 75%, or 69% likewise |
| Taiwan, with rows dropped at random | .765 | .771 | .773 | 76%, give or take 15 |

## Release 5.0.0

These are for release builds on a virtual AMD EPYC with 32 cores, with every decision synced to two disks. Bold figures miss their targets.

### Through faults

`RATE=150000 bench/number.sh` offers 150,000 applications a second for 40 s, over 2 million customers with 200 features. Meanwhile it retrains, and kills one of two gateways. No recorded answer was wrong.

| in three runs each | alone | recording every answer for `check` | target |
|---|---|---|---|
| answers on time a second, in the worst 10 s | 149,896 | 148,653 to 149,896 | 100,000 |
| late or unanswered, of 6 million | none | 0, **208 and 14,125** | none |
| p99 | **33, 42 and 55 ms** | **36, 53 and 75 ms** | 25 ms |

At 30,000 a second, no answer was late when [the bank's disks took 20 to 30 ms to sync](slow-faults.md#the-releases-check), nor behind nginx at 15,000. Of [five faults of a site or a link](two-sites.md#the-releases-check), each for five minutes (`bench/sites.py`, with disks in memory), three cost none of 9.9 million requests, and two **610 and 8,933**. At three times its best rate, the Python client kept 86% (`bench/python_client.py`).

### One gateway on two cores

These are medians of seven alternating turns, or three for KServe.

| what | against | times as good | target |
|---|---|---|---|
| single requests a second over HTTP/1.1, from `wrk` | nginx with a constant reply | **0.60** | 1.0 |
| the same over HTTP/2, from `h2load` | the same | **1.27** | 1.4 |
| applicants a second, in batches of 1,000 | 4.0.0 | **2.36** | 4 |
| their processor time, with both mirrors' | 4.0.0 | **3.50** | 6 |
| KServe batches a second | 4.0.0 | **1.86** | 3.6 |
| the median wait at 30,000 a second | 4.0.0 | **2.60** | 3 |

### Training and the decision log

| what | method | measured | target |
|---|---|---|---|
| from files to a served version | 2 million × 200, median of three | 12.3 s, against 14.3 s for 4.0.0 | |
| a training on eight cores, over one | 400,000 × 1,000, median of three | **4.6 times** | 5 |
| a training with eight workers, over one | `bench/workers.py`, 4 million × 400, median of three | **2.6 times**, and a refit 2.7 | 4.5 and 6 |
| rows trained a second on eight cores, over PyTorch's | 2,000 features, median of three | **1.6 times**, at 264,000 | 2 |
| ingest's processor time over pyarrow's, which only decodes | `bench/ingest.py` | 2.6 times if wide. For 10 columns, **8.3**, or **4.8** as CSV | 3 at most |
| a training from 25 GB of Parquet on S3, with four workers | the separate machines, median of three | 142 s, and a refit **108 s**, on a store of 90 cores. On one of 32, **256 and 235 s** | 180 and 100 s |
| finding one decision of 100 million | `bench/decisions.py`, on two cores | 0.1 s; a customer's, 0.5 | 1 s |
| `score --all` | the same, on eight | 3.6 million a second | 2 million |

### Peaks

Memory is from the separate machines, and the disk from `bench/memory.py` at 16 million customers under the anchored layer.

| role | memory at 40 million | at 250 million | disk, in bytes a customer |
|---|---|---|---|
| gateway | 4 GB | 15 GB | 52, or an estimated 75 under the panels and 180 with `rich` |
| coordinator | 2 GB | 9 GB | 94, and 36 more with a history |
| trainer | 1 GB, or 3 at a worker | 2 GB | 70, and one for each column |
| embedder | 1 GB | 1 GB | 32, and its journal |

## Release 6.0.0

With no embedder at the third site, the loss of a site [cost 92% of the requests](costs-of-release-6.md) in one run at 5,000 a second. With one there it cost none at 30,000. [Its other figures](seven-against-six.md) stand beside 7.0.0's.
