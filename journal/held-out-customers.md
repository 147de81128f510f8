# Held-out customers, and what the report measures

**Problem.** Gates and reports need outcomes that neither the candidate nor the served version has learned from.

**Who.** A fresh random split each night flatters the served version, which trained on most of it. A public hash tells a member whom to be honest about.
So it is a hash keyed by the bank's secret. A fixed count would move its threshold as the roster changes, so the share is fixed, and only the assessment is bounded.

**How many.** On the UCI Taiwan data (22,500 labels, ε = 1), `bench/held_out.py` trained real clusters on four folds with three seeds:

| held out | AUC on the unseen quarter | cost | its standard error |
|---|---|---|---|
| 0 | .7515 | | |
| **5%** | .7511 | .0004 | .0003 |
| 20% | .7501 | .0014 | .0005 |

Five per cent of the whole table is 1,527 customers, whose AUC has a standard error of .017. So a small consortium should raise the share before it sets a floor.
On a busy shared machine, splitting 40 million customers took 3.7 s of processor time (0.6 s in all). Assessing the most that are ever assessed, 262,144,
added 1.8 s to sealing and 10 MB to the coordinator's peak, on a roster of 600,000. A whole run of 40 million has not been timed with it.

**The served version's side.** Asking its embedders would make training depend on serving. Its answers are sealed and never change, so 13 bytes a customer are
stored with it, and judged again by each night's labels. Comparing only those whom both held out keeps this fair when the share is amended.

**One try.** A member that is asked to sign knows that the candidate passed. It could then break the term, seal something else, and ask the held-out labels another
question. So under gates, a run whose candidate changes after it has been numbered halts.

**A member's value.** The first guess was the served AUC less that of the degraded risk. On Taiwan that gave four members values of −.012 to −.019, because a degraded
risk is unprotected and leans on the bank. Retraining without each member would take five more runs. So the member is muted, under the same rule: on a synthetic
world that gives the bank .022 and the others .010 to .012.

**The bank alone** was a head over its embeddings, and [is now a model of its own](lenders-report.md). On Taiwan the head gave .734, where boosted trees on its columns gave .744, and the served risk .725.

**Checked.** `audit/report.py` recomputed 122 of a report's figures from a gateway's answers, with scikit-learn, SciPy and pandas. None differed by more than 3e-16.
Members' values and the bank alone cannot be had from answers, and are not among them.

`bench/held_out.py` and `audit/report.py` have since been deleted. Commit `74d337d` has them.
