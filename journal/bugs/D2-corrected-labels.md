# D2. After swapped labels were corrected, almost everyone was a certified approval

**How it showed.** One `train`, or just `export labels`, ran with bad and good swapped. The right file then gave an AUC of .500 against .774, and 89% to 99.6% certified approvals, where 56% is right. So did a refit
(`corrected_labels_are_never_learned.py`).

**Cause.** As in [D1](D1-stale-noisy-labels.md), the towers learned the old labels. Monotone heads on towers that rank backwards can only go flat, at a base rate below the cut-off.

**Fix.** A stale draw halts `train` and `export labels`, and the halt names `repair redraw-labels`. `--accept-data-change` does not pass it.

Before a run asks whether the draw is stale, it asks whether its agreement is below −0.1. Both questions share D1's one paid yes, so this costs no more ε. On a yes, the record notes the digest of the served towers, and no refit may use them.
The note names the towers and not the draw, because a new draw, a refresh or a rollback leaves them as they are. It is dropped if a training arrives at the very same towers, which shows that it was the newer labels that were wrong.
With label privacy off, the same check is exact, and the cure is just `train`.

**What remains.** As in D1, a small book only gets a warning. By arithmetic, at ε = 1 with one default in ten, a swap halts training from about 17,000 labelled customers, and a refit from about 25,000.
Labels that are reversed after the draw has been judged stale are not judged again, and only the check of the bank's counts stops them.

**Tests.** `training::stale_labels::corrected_labels_halt_every_run_that_would_learn_from_the_swapped_ones`, and `with_privacy_off_corrected_labels_need_only_new_towers`.

**Cost.** Availability: those runs halt until an operator spends ε on a new draw, even if the labels that led to the verdict were the mistake. The ledger's record has one new field, with a default.
