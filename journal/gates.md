# Gates come before signatures

**Problem.** A nightly run has nobody watching it, and one member's broken file gives a version that is sealed correctly and scores badly.

| where a candidate is judged | why not |
|---|---|
| after it is served, by rolling back | Applicants get its answers meanwhile, and outcomes take months. |
| after the members have signed | A rejected candidate would hold a version's number and every signature, so it could be served all the same. |
| during training, by stopping early | One decision would span the panels, which [must share nothing](ten-panels.md). |
| **after sealing and before signing** | See below. |

These are reasons, not measurements. The bank scores its [held-out customers](held-out-customers.md) from the sealed embeddings, so what is judged is what would be served.

- The limits are in the charter, and a plain `up` has none.
- A candidate that cannot be measured fails. One with nothing to be compared with passes the gates that compare, or no version could be the first.
- A rollback meets no gate, since it is the way out of trouble.

**The price.** A member can veto a version without being named, and learns one bit a run about the held-out labels. [The threat model](../docs/threat-model.md) has both.

## Honest nights

**Problem.** A lender's trial had the drift gate reject 10 of 50 honest nights. Rounded embeddings give many customers the same risk. When such a tie lies on the edge of a tenth, a shift of 0.003 moves
all of it into the next band.

We ran nights on real clusters, with other labels arriving and leaving each night. Four in five trained new towers, which is the harder case. `synth` had 100,000 customers and 25 or 200 features.
Taiwan holds out about 1,500 customers, and was run at cut-offs of 0.12 and 0.2.

| nights that failed | 81 on `synth` | 230 on Taiwan |
|---|---|---|
| `max_drift = 0.25`, with sharp edges | 0 (highest 0.12) | 8 (0.39) |
| **the same, with each risk smoothed by 0.1 in log-odds** | 0 (0.011) | 0 (0.008) |
| `max_auc_drop = 0.01` | 0 (0.007) | 0 (0.0098) |
| `max_certified_drop = 0.05` | 0 (0.017) | 6 (0.073) |
| `min_auc = 0.75` | 12 | 63 |

On an earlier 24 nights of Taiwan, smoothing by 0.05 left a highest index of 0.026, and 0.1 left 0.002. Smoothing by 0.2 gained nothing more, and took a true shift of 0.5 in log-odds from 0.77 down to 0.47.

We had blamed only the drift gate, but the sample's other limits were too tight as well. New towers really do move Taiwan's certified share by two points or so, and no floor near 0.75 suits a table whose AUC is
0.745. So we doubled the two drops, lowered the floor to 0.7, and ran new seeds with the gates on. One seed's first version then measured 0.699, so the floor is now 0.65.
None of those 100 nights on `synth` and 136 on Taiwan fails the present sample. The highest drift was 0.018, and at most 17% of actions changed.

Real drift is still caught. We gave some customers a defaulter's rows at every member, on four seeds of Taiwan and two of `synth`:

| customers changed | drift | rejected by |
|---|---|---|
| 30% | 0.03 to 0.07 | `max_auc_drop` |
| 60% | 0.19 to 0.30 | that, `min_auc` and `max_changed_actions`, and `max_drift` once |
| all | 0.42 to 0.90 | those, and `max_drift` always |

## Approval

A held candidate keeps its run active, and waits between terms. A term that stayed open for a weekend would end whenever a trainer restarted, and the next would seal again and make a new report.
After the approval a term only signs. The test of that found that members had kept the profile of their file in memory until they signed, and so lost it.

The swap set scores logged applications under both bundles. Taking the served side from the log would save reading one, but the log also has older versions' actions and those given in an outage.

The first sample took every nth row of the log. An attacker logged one unknown ID 50,000 times, and a candidate that changed 17% of real actions passed at 1%. Now each token has its own sample of distinct customers.
Weighing the tokens equally would still let one halve the figure, so the gate takes the worst. A token can then stop a version, but under its name, which seemed the safer failure.
