# Reasons that can be told from noise

**Problem.** A member named the four columns with the most adverse effects. Most customers have fewer than four causes at one member, and training gives every column some effect. So on planted data about half of the stated reasons were false.

`bench/reasons.py` plants eight columns and some of pure noise at each member, and trains a real cluster. Below, "95 / 86" means that 95% of the stated reasons were true, and that they named 86% of the planted causes above 0.2 log-odds. Each figure is for 150 declined customers and one seed.

## Choosing a rule

We exported every column's effect on seed 1, and tried rules on that. A column's *strength* is the standard deviation of its effect. The *error* is the standard error of one coefficient, which follows from the number of labels, the default rate and ε.

| keep an effect if | 300,000 customers, ε = 1 | 100,000, ε = 1 | 30,000, ε = 1 | 100,000, no ε, no noise columns |
|---|---|---|---|---|
| it is adverse, as before | 56 / 90 | 52 / 85 | 34 / 71 | 85 / 97 |
| it is above 0.1 | 96 / 84 | 84 / 78 | 57 / 28 | 100 / 95 |
| it is above half the strongest column's strength | 99 / 79 | 88 / 77 | 44 / 64 | 100 / 89 |
| its column is 3 times as strong as the median one | 71 / 88 | 63 / 82 | 43 / 63 | 100 / 2 |
| it is above 3 errors | 87 / 87 | 86 / 74 | 75 / 4 | 97 / 96 |
| **it and its column's strength are both above 2 errors plus a tenth of the strongest** | 98 / 85 | 93 / 65 | none stated | 99 / 96 |

No rule that ignores the number of labels can tell that a model has learned mostly noise. Errors alone fail too, seemingly because columns share hidden units, so that a strong one spills into the others.
So a trainer now notes the error when it freezes new towers, and a grader holds its own. The default rate is the one that the noisy labels show, and costs no privacy. Towers and graders from before 5.0 have no such note, and use 0.4 of the strongest column alone, which gave 100 / 75, 93 / 66, 44 / 62 and 100 / 88.

## What we had wrong

- **Narrow members are noisier.** In the test's small world, a member with three columns of pure noise had all three named, and only 88% of all reasons were true. Noise columns had a strength of 0.9 errors among 11 columns, about 0.7 among 40, and 0.5 among 208. So below 40 columns the limit rises, by the fourth root.
- **So is a grader.** Its lone tower gave noise about twice the effect that a member's towers did, and its limit is 1.9 times as high.
- **Strength cannot be measured at the customer.** Scores flatten out for the riskiest, and one with all four planted causes kept a single reason. Strengths are now measured among the peers, and the limit on an effect shrinks as far as the customer's effects have. The test then gave 242 true reasons of 244.

A flag that few peers have is weak but may be a true cause, so any effect above four times the limit is kept. A code sums its clear columns, and its faint ones if they pass together, against a limit that grows with the root of their number. We did not measure how often codes are true.

## As built, on seed 3

| customers | noise columns | ε | towers | a grader |
|---|---|---|---|---|
| 300,000 | 32 | 1 | 95 / 86 | 100 / 70 |
| 100,000 | 32 | 1 | 100 / 54 | 100 / 37 |
| the same, `rich` | | | 100 / 69 | 100 / 40 |
| the same, `anchored` | | | 100 / 54 | 100 / 37 |
| 100,000 | 0 | 1 | 93 / 41 | 100 / 20 |
| 30,000 | 32 | 1 | none stated | none stated |
| 100,000 | 0 | off | 100 / 97 | 100 / 97 |
| 50,000 | 100 | off | 100 / 81 | 100 / 84 |
| 20,000 | 32 | off | 100 / 79 | 100 / 84 |
| 6,000 | 3 | off | 100 / 41 | 100 / 15 |

The price is paid on small tables, where half or more of the true causes go unnamed. A notice then says only which member's information counted.
