# Alerts and trainings

## The problem

Two bugs pulled opposite ways. A crowd's excuse turned referrals into certified approvals (TR9), and without a wider excuse a training referred whole bands of honest customers (TR1). The aims are that no crowd excuses a customer who gains by a leap, and that under 1% of honest customers have an alert.

## Both cannot always be had

The bank sees embeddings and labels, and never rows or towers. So an alert is a function of those two.

In one honest training, the insurer's new towers gave a band of 2,252 of 20,000 customers the very embedding that 8,929 others had. Its view fell from 0.84 to 0.18 in log-odds, and was back at 0.75 in the next training. The labels put the band at 0.46. Only 300 of the band had been certified approvals.

A liar that wants loans for that band can send those same bytes. So any rule either spares that lie, or refers the honest band. We refer it.

| evidence that we weighed | why it does not settle this |
|---|---|
| The labels of the band | They often say that the honest fall is wrong. Another band fell from 0.31 to −0.08, where its labels say 0.38. |
| The other members' view of the band | They found both bands riskier than average, by 0.1 to 0.5. |
| That the band moves as one | So does a replayed band. |
| A second seal under the old towers | It is the member's word, and the lie can be in the new towers. |
| An overhaul, with its warning | It would let the lie through, and warn on most nights. |

Only steadier towers can remove the rest.

## What can be had

**Most honest falls were small.** Bands fell by 0.25 to 0.4 in log-odds, under thresholds of about 0.2. Members with numeric columns had thresholds of 0.5 to 1.3 after the same trainings, and a coarse member's got there too once one of its bands happened to rise. The bank knows without the member's word that there was a training, and how far it moved the other members' views. So their median rare rise, in log-odds, is now a floor for the threshold, up to 0.5. A few faked rises always lifted it that far. The ceiling that follows the other members counts this floor too, or two coarse members would hold it down for a third.

We replayed the views of real trainings through variants first. These are the worst training's share of leaps, in three of the settings:

| variant | 50 columns | 200 | 100 |
|---|---|---|---|
| as it was | 12.0% | 11.5% | 16.5% |
| the others' rises as a floor | 1.6% | 11.5% | 2.0% |
| **and in the others' ceilings** | **0.6%** | **0.6%** | **1.2%** |
| the floor, with peaks kept in log-odds | 10.8% | not recorded | not recorded |

A fixed floor was rejected, since it would blunt the alerts on a large book, whose trainings are steady.

**A crowd excuses only those who were approved before.** Each run records, for each member and customer, whether every panel approved while that member's view was no leap. No estimate from the views can be exact, and the bit is. An estimate still covers bad news that has come since: it undoes the fall in the panels' scores and along the member's usual direction, with a margin for rounding. Without that margin over 5% of such customers slipped through a test, and with it none.

## Measurements

Real clusters, with a debug build and one seed for each setting. Two members have two columns of three bands. Each cell is the share of customers with an alert after the second to the fifth training, on another 70% of the labels each time.

| customers, columns before the cut | before | now |
|---|---|---|
| 20,000, 25 | 4.7, 5.2, 3.1, 2.4 | 0.4, 0.1, 1.1, 1.6 |
| 20,000, 50 | 9.1, 5.4, 0.7, 0.3 | 0.6, 0.5, 0.4, 0.3 |
| 20,000, 50 | 0.9, 11.2, 8.0, 7.0 | 0.8, 0.3, 0.4, 0.4 |
| 20,000, 50, with true labels | 0.1, 8.2, 0.4, 0.3 | 0.1, 0.3, 0.2, 0.3 |
| 20,000, 100 | 1.3, 7.5, 4.5, 0.6 | 1.1, 1.2, 0.6, 0.3 |
| 20,000, 100 | 12.5, 0.3, 7.2, 9.9 | **10.4**, 0.3, 1.3, 0.3 |
| 20,000, 200 | 4.6, 6.5, 0.2, 0.8 | 0.6, 0.5, 0.2, 0.7 |
| 20,000, 200 | 8.8, 19.3, 3.2, 9.5 | 0.4, **10.9**, 0.7, **8.2** |
| 6,000, 50 | 0.1, 0.0, 2.7, 0.1 | 0.1, 0.0, 2.2, 0.1 |
| 60,000, 50 | 5.2, 0.9, 0.9, 9.8 | 0.5, 0.5, 0.6, 0.1 |
| 20,000, 200, none cut | 0.8, 1.1, 0.4, 0.6 | the same |
| 20,000, 25, none cut | 1.5, 0.9, 0.9, 1.6 | 1.2, 0.8, 0.8, 1.7 |

The rule was chosen on these same settings.

[The table of what the alerts catch](alerts-at-the-edges.md#measurements) was measured again on `synth` with 100,000 customers, by the same script. No cell fell. Taiwan was not at hand.

| victims with an alert, for the strongest donor and one at the 10th percentile | |
|---|---|
| by `refresh`; by an update | 96.9%, 96.9%; the same |
| by `train`, unlabelled; labelled | 98.2%, 96.6%; 92.5%, 96.8% |
| on a first version | 0% |
| on night 1, seen on night 5; on night 30 | 91.3%, 92.3%; 80.3%, 82.3% |
| withdrawn on night 1, replayed on night 2 | 94.3%, 94.7% |
| a creep over 10 nights, halfway; at its end | 50.7%, 53.3%; 96.3%, 96.7% |
| a creep over 30 nights, on night 20; at its end | 58.0%, 58.0%; 88.3%, 90.0% |
| on night 30 | 91.3%, 90.0% |

Honest customers had 0.48% to 0.60% of alerts in the first two rows' trials, 0.94% to 1.14% after a rollback from those, and 0.29% to 0.72% on six of the thirty nights.

In a debug build, one thread judged 168,000 changed rows in a second of its processor time, and 156,000 under a rollback.

## The referrals at full size

In [the run for release 7](the-number-for-release-7.md), the share referred rose from 0.1% to 3.8% as rows changed. `tribunal-lab churn` draws all of a row's noise again, which no honest table does. On 20,000 customers, with no fault and no run, its first 1,200 rows gave 169 customers a `replay`, and 20,000 rows gave 476, or 2.4%. So the load's rows alone raise that many alerts. That run's own answers are gone, and we could not check that they explain all of it.
