# M9. A gate on the AUC told a member one chosen true label each run

**How it showed.** Found by the review of 1.0.0. With `gates.max_auc_drop = 0.0`, the telecom gave one held-out customer its riskiest row before each refit, and watched for a new version. It read 38 of 40 labels, where ε = 1 allows 73%
(`a_gate_tells_a_member_one_true_label_each_run.py`).

**Cause.** The gate compared an exact function of the true labels with a public limit.

**Fix.** Both gates on the AUC judge it with Laplace noise. With `d` held-out defaults and `r` repaid loans, its scale is (1/`d` + 1/`r`) / ε, and for `max_auc_drop` 1 + the limit times that. Multiplied by the `d` × `r` pairs, that is a
scale which no label changes, and ε times it is the most that one label can move the margin. Both gates take the same draw, so their joint verdict costs ε and not twice that.

The draw comes from the bank's secret, the run's nonce and the seals. The nonce alone would not do, since a receipt shows it. The seals are pinned, so every term of a run reaches the same verdict. No message to a member and
no metric holds an AUC, judged or exact. Only the bank's reports, console and `status` do. `status` counts the verdicts.

**Tests.** `a_gate_on_the_auc_judges_a_blurred_figure_and_status_counts_its_verdicts` was seen to fail without the fix. `no_held_out_label_moves_the_odds_of_a_verdict_by_more_than_epsilon` plays the attack over evenly spread
quantiles of the noise, so it cannot fail by chance. The older test of the gates ran at ε = 4, where the noise would have turned one of its verdicts about once in a thousand runs, so it now runs at ε = 20.

**Cost.** At ε = 1, a candidate as good as the served one fails `max_auc_drop = 0.02` once in 12 runs with 100 held-out defaults, and once in 14,000 with 500. One just beyond a limit can pass.

**What no fix removes.** The leak adds up over runs, so a member that spends many nights on one customer still learns that label. No bound is proven for a label that the heads were fitted to, nor for a person's approval.
