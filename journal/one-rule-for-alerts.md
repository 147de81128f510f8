# One rule for alerts

## The problem

Over 25 fixes had not stopped a replay from becoming a certified approval. A rollback past a risky table did it for 10 of 10 customers (J1), and one lost shard for 6 of 10 (J2). A35 and A44 were open too. A customer's peak could lie in a version's history, an entry, a list beside the history or a file on a coordinator's disk, and each way between those had rules of its own. A version's watch had 24 fields for each member.

## The rule

**An alert stands from its `Raised` fact until an `Ended` fact names it.** Facts go by the member's name and the customer's key and life. `Memory::apply` alone starts or ends an alert, and `judge` alone turns a row into facts.

| part | where | does |
|---|---|---|
| facts and their sum | `model/alerts/facts.rs` | `Seen`, `Withheld`, `Raised`, `Ended` |
| the judge | `judge.rs` | one pure function, for a seal or an update |
| the journal | `journal.rs` | one batch for each version in an entry, merged by union; finds gaps |
| the checkpoint | `history.rs`, `carry.rs` | a run's fold, by row for its roster and by key for the absent |
| the watch | `watch.rs` | judges what one version serves; a switch, a rollback and a restore all just make a new one |
| storage | `coordinator/alerts/` | entries, disks, what is put back, and earlier releases' formats |

## Choices

**A seal that an update may replace is judged twice.** The bank cannot know whether a table contains an update. If the run recorded its verdict, every honest update towards decline would leave a `replay` on the stale row, which the update, being sent again, could not end. So for an updated row the run only shows its verdict in the bundle, and the watch records one if the member catches up without sending a row. That one step replaced `left_out`, `accepted_update`, `seals_without_a_peak`, `just_ended` and `leaps_heard`.

**A member that is behind is not judged.** Its rows may not be its latest, and it counts as missing anyway. They are recorded as `Seen`, and judged in the entry in which it catches up.

**A switch waits for its alerts.** A rollback may have no rows to wait for, so the sequencer gives it an entry of alerts alone, and allows no switch until that is announced.

**A doubt is worked out by the reader.** Each batch says how much of each log had been served. If the batches before it do not cover that, its rows that were sent again are doubted. A batch that turns up late makes the watch read the journal again, and the doubt is gone. Nothing has to end it.

**The record names the latest run** while a rollback is served, so its checkpoint outlasts `keep_versions`. Folding a new checkpoint in the rollback itself would have needed no new field, but would rewrite every shard in an emergency.

**`void-run` recomputes.** A peak does not say which run set it, and that would cost a byte or two for each member and customer. So the run reads the checkpoint from before the voided one, with the later seals and updates, and takes the lower peak. It works only while those are kept.

**An overhaul needs new peaks** (J3). Rises were measured from troughs, so those of an earlier table counted as the new towers' work. The threshold still follows them, but the overhaul's test now asks for rises above the peaks too. Staying silent about small overhauls was rejected, since a liar could then fake its rises a night early and hide its leaps with no warning.

## Where it departs from the first sketch

- **A lost shard refers nobody more if it can be rebuilt.** An older checkpoint, the facts since and the lost versions' own seals say all that it did, but for its clearings. Each coordinator also copies the standing alerts of the served run. Only with neither is everyone referred, and then not shard by shard. With the copy alone, peaks that had raised no alert and are in no kept version are forgotten.
- **A run's own facts are not listed one by one.** They go straight into its checkpoint, which counts once published. A `Seen` for every sealed row would be 25 bytes where the checkpoint has 2.
- **A rollback's untouched rows get no new alert.** They take the standing ones. Judging them by a broken table's peaks would refer everyone at the moment of the rollback.
- **Customers go by 64 bits of their key,** as the lists did, since rosters share no more. Two who have the same share their alerts.
- **The checkpoint and the watch's base are flat and sorted, and the journal's fold is a hash map.** A run judges its shards in parallel, and a watch its rows.
- **A fourth fact, `Withheld`,** says that a table's empty row is not served.
- **The wait for lost rows stays,** as `sequencer/gaps.rs`. Without it a run would refer everyone where a few seconds' wait refers a few.

## Measurements

One seed, 20,000 `synth` customers and real clusters. Each night every member renews 30% of the columns of one customer in thirty. The telecom then gives 200 declined customers a donor's row, by update.

| honest customers with a `replay` or an `anomaly` | 6.0.0 | now |
|---|---|---|
| two refreshes and a training | 0.63%, 0.66%, 0.68% | the same |
| two members' updates | 0.70% | 0.70% |
| a rollback over two runs | 0.83% | 0.77% |
| the refresh after that | 0.70% | 0.71% |
| **victims caught, by the strongest donor and by one at the 10th percentile** | | |
| at once | 92%, 80% | 93%, 82% |
| after a further rollback | 100%, 90% | 93%, 82% |

The last row is lower because the victims are no longer judged again by the older version's limits.

**The first build gave 1.15% after the rollback.** Each run finds about 0.6% of honest customers, and not the same ones, so the rollback's sealed alerts and the standing ones added up. A sealed `replay` now returns only if its row is a leap by today's peak and threshold.

On one thread of a very busy machine, in a debug build, the watch judged 165,000 changed rows a second, and 79,000 in a rollback's catching up. It has since been given a faster hash and four threads. A history of a million customers and five members takes 13.9 MB, of which 2.6 MB are the troughs. A night's examining was not timed against 6.0.0's.

The alerts' code, with the sequencer and the entries, went from 9,256 lines to 8,883. The aim was 1,000 fewer. Reading the former formats takes about 400 of the new ones, and `void-run` and rebuilding a lost checkpoint are new work.

## Measured again at the release

Release builds of 6.0.0 and of `7102d6f7`, on real clusters with one seed. The method is [the earlier one](alerts.md#what-they-catch), and commit a1136b79 has the script:

    tribunal synth --out data --customers 100000
    python bench/alerts.py target/release/tribunal data
    python bench/alerts.py target/release/tribunal taiwan --cutoff 0.33

The old script failed twice over. The guards against broken data halted the run with which it ranks donors, and it relied on a rollback to forget each lie. Now each lie has its own cluster, and the liar's changes are accepted, so that only the alerts are measured.

**Until a rollback, both releases gave the same share in every cell.** A pair is for the strongest donor, and for one at the 10th percentile.

| victims with an alert on the liar | `synth` 100,000 | Taiwan |
|---|---|---|
| after an honest version, for 1% of customers: by `refresh` | 97%, 97% | 99%, 98% |
| by `train`, victims unlabelled | 98%, 97% | 99%, 96% |
| by `train`, victims labelled | 93%, 97% | 38%, 93% |
| by an update | 97%, 97% | 100%, 98% |
| on a first version, for 30 customers | 0%, 0% | 93%, 0% |
| for 1% | 0%, 0% | 73%, 0% |
| for 5% | 0%, 0% | 76%, 0% |
| over thirty retrains: a replay on night 1, seen on night 5 | 90%, 90% | 100%, 72% |
| seen on night 30 | 80%, 81% | 94%, 20% |
| withdrawn on night 1, replayed and seen on night 2 | 100%, 100% | 99%, 89% |
| a creep over 10 nights, seen halfway | 51%, 53% | 25%, 1% |
| seen at its end | 96%, 97% | 98%, 28% |
| a creep over 30 nights, seen on night 20 | 58%, 58% | 28%, 20% |
| seen at its end | 88%, 90% | 99%, 23% |
| a replay on night 30 | 91%, 90% | 100%, 65% |

Some cells are well below release 1.0.0's: 38% was 50%, and a first version's 5% of `synth` was 84%. That change came before 7.0.0, and we did not look for its cause.

| over both data sets | 6.0.0 | 7.0.0 |
|---|---|---|
| honest customers with an alert, on a first version | 0.03% to 0.04% | the same |
| in the sixteen trials of the first four rows | 0.48% to 0.64% | the same |
| after a rollback from each of those | 0.03% to 0.04% | 0.49% to 0.64% |
| on six of the thirty nights | 0.35% to 0.69% | the same |
| after a rollback from the thirtieth | 0.39% and 0.47% | 0.45% and 0.54% |
| victims still alerted, after a rollback from a table's lie | none | all that were before |
| the same for an update's lie, which is still served | 98% to 100% | 97% to 100%, as before the rollback |

So the share of honest customers stays under 1%. The last row is up to 1.3 points below 6.0.0's, which judged the update again by the older version's limits.

**`bench/attackers.py` does no better than before.** It reads columns and labels from the wire, and has nothing to do with alerts. `bench/disclosure.py DATA scores --measure quality columns labels` runs it, here on debug builds with one seed and one training. Both releases gave the same figures to four digits:

| | columns' R² from the seal, mean and highest | from the wire | labels' AUC, and its floor |
|---|---|---|---|
| `synth` 100,000 | .188, .655 | .216, .674 | .815, .815 |
| Taiwan | .575, .846 | .593, .864 | .804, .803 |

## What changed for users

- A rollback keeps the alerts that later tables raised, and undoes no clearing.
- A rollback past a later run judges the updates that it serves again by that run's threshold, and not by what other updates had lifted it to. In `intake::thresholds`, where the later table disowns both the leaps and the lift, all 40 leaps get a `replay`, and 6.0.0 gave back just the 23 that had had one. Telling those apart would need every ended alert kept by name, which is the kind of side list that this design removes. Counting the rises again would give none of the 40 one.
- `clear-alerts` also reaches customers whom the bank's table lacks.
- An alert on a customer who leaves the table goes on ageing, where its count began again.
- In each of the upgrade's fixtures, three or four customers with random rows get other alerts after a rollback than their release gave. A returned customer's older row is a leap from the later table's, and the alert then stands, since a row that is sent again ends nothing.
  Two alerts that a former release raised only in a rollback to version 5 are not raised now: the bank's `replay` on 4.0.0's `middle-updated`, and the retailer's on 6.0.0's `late-updated`. Neither stood at the upgrade, and both customers are still referred.

## How it is checked

`model/tests/model/alert_schedules.rs` drives the shipped judge, watch, journal and checkpoint through updates, tables, withdrawals, erasures, waiting candidates, clearings, rollbacks, lost entries, returning disks and lost checkpoints. Its oracle knows only what each customer was served. J1, J2, A35, A44 and K12 are planted as flaws in how those parts are used, and each is found. The store and the coordinator's own code are not in it: the tests on real processes cover those.

The first schedules missed J1, and lost 7 of 150 seeds' alerts. In a roster of 400, one leap is a crowd, and the crowd's excuse hid it. The actors are now customers whom the other members find risky.
