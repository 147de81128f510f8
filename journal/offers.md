# Offers

**The problem.** About a third of answers are flagged, and the only action for them was `refer`. No lender can review 10,000 applications a second. One that
declines them all instead earns 86.8% of what pooled LightGBM does, which is hardly more than the 86.3% of the bank's columns alone. Training cannot
remove the flags ([we tried](frontier.md)), because a member whose data decides a case can flip it. So we bound the harm, and act on the bound.
[Choosing a policy](../docs/policies.md) states the rule. Its three constants are the prototype's, and we did not tune them again.

## What each option earns

    tribunal synth --out synth --customers 400000 --features 200 --seed 1
    python bench/offers.py synth [--seed 2] [--label-epsilon 1]

The script trains a real cluster on three quarters of the labels, with the default `scores`, and judges its answers on the other 100,000 customers. Its header
gives the profit model. An alerted answer counts as declined, which 0.03% were. The lies are simulated on the served panels, with the worst member as the
liar and no alert to catch it. Profits are percentages of honest pooled LightGBM's. This table is for seed 1, with label privacy off.

| | full amount | limited | all honest | sells to 5% | sells to all | bad credit for sale | spoils 5% | spoils all |
|---|---|---|---|---|---|---|---|---|
| `strict`, or `refer` with no reviews | 60.5% | 0 | 86.8 | 85.6 | 85.4 | 13.8% | 79.6 | 0 |
| **`offer`** | 76.7% | 6.6% | **98.0** | **94.9** | **90.6** | **44.7%** | 93.3 | 77.8 |
| `offer`, when the saboteur raises alerts on itself | | | | | | | 90.8 | −0.8 |
| `strict`, bank trusted | 66.2% | 0 | 91.5 | 90.3 | 90.1 | 10.7% | 84.3 | −0.2 |
| `offer`, bank trusted | 77.1% | 4.7% | 97.8 | 95.5 | 93.0 | 35.8% | 93.5 | 82.2 |
| acting on `prediction` | 83.3% | 0 | 96.6 | 92.8 | 87.3 | 56.2% | 91.8 | 88.6 |
| pooled LightGBM | 80.6% | 0 | 100 | 92.0 | 60.5 | 100% | 92.8 | 0 |
| the bank alone | 80.7% | 0 | 86.3 | 86.3 | 86.3 | 37.5% | 86.3 | 86.3 |

Acting on the flagged `prediction` was the obvious alternative. It earns less than the offer when all are honest, and leaves a liar more to sell. It does better only
against a saboteur that attacks everyone. The offer's risk also ranks applicants better than the served one: its AUC is .809, against .801 served and .815 pooled.

| target for `offer` | seed 1 | seed 2 | seed 3 | |
|---|---|---|---|---|
| at least 97 when all are honest | 98.0 | 97.7 | 97.3 | met |
| at least 94 when a liar sells to 5% | 94.9 | 94.9 | 94.4 | met |
| at least 89 when it sells to all | 90.6 | 90.5 | 90.7 | met |
| at most 47% of bad credit for sale | 44.7% | 45.2% | 41.4% | met |
| at least 94.5 when honest, at ε = 1 | 96.2 | | | met |
| on Taiwan, with the bank trusted, at least the bank alone's 97.2 | 97.3 | 97.6 | 97.3 | met, within the noise |

The seeds are the cluster's. All three use the same synthetic world and the same applicants.

**Taiwan is a draw.** Those figures are means of four folds (`--folds 4 --set policy.trust_label_holder=true`). On single folds of seed 1, the offer ranged from 1.0 behind the bank
alone to 0.8 ahead. At the default of ε = 1 it earns 96.3, and **loses to the bank alone**. Without trust it earns 94.3, which is less than `strict` does. We did not try
giving the bank's panels a score that the bank learned alone from true labels, which helped in the prototype.

**Trust gained nothing on the synthetic world when all were honest**: 97.8, 97.9 and 97.7. The prototype, which had four values a tower, gained 0.7. Trust still leaves a liar less to sell.

**An alert is a saboteur's best weapon.** The offer bounds what lies can do to a risk, but an alert refers the applicant under every policy. The row above assumes that a member
can raise an alert on whomever it chooses. We keep it so, since acting in spite of an alert would help the liar that it caught, and every such answer names the member.

## Decisions in the code

- **The offer rule is apart from the verdict rule.** It reads a verdict and cannot make one, so no policy can change a status or a prediction. The price is a second pass over the panels.
- **One root, and no logarithm for each panel.** The highest mean of log-odds belongs to the highest product of odds, so an answer takes one `log` and one `exp`, both from `libm`.
  Minima and maxima stay in probabilities. A round trip through log-odds could move a risk across the cut-off by one bit, and give a certified approval a reduced limit.
- **What it costs.** In a `perf` profile of a gateway at 20,000 single requests a second over HTTP/2, the rule took 0.4% of the samples, and writing all of an answer's floats 0.3%.
  That was a development build on a busy machine. We did not measure the peak with and without it, or the log's two further columns.
- **The checkers use logarithms.** `tribunal check` and the audit each work the rule out from its definition, and so accept an offer's risk within 10⁻¹². The audit's first run failed because one of its
  comparisons was still exact. On the second, all 909,350 offers under 49 faults matched its own rule and lay within the bounds, with the telecom lying. A receipt is still verified bit for bit.
- **An answer says `within_grace`.** Without it, a degraded answer's action would depend on a time that no receipt or log shows, and nobody could recompute it.
- **With `refer`, the grace acts on unanimous answers.** If it referred them all, the grace would do nothing under the default policy.
- **`strict` heeds `trust_label_holder` too.** That raises its profit from 86.8 to 91.5.

## Can the tests fail?

We broke the rule in three ways: with no cap on the offer's risk, with no floor from the means, and with the limit taken from the unclamped bench. The exhaustive test and the property test each caught all three.
The test on a cluster requires that its poisoning liar raises some limits, lowers others, and gets the bench to approve a certified decline, so it cannot pass with a harmless attack.
