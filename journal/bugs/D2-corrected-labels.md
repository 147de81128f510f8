# D2. After swapped labels were corrected, almost everyone was a certified approval

**How it showed.** Found by the review of 1.0.0. One `train`, or just `export labels`, ran with bad and good swapped. The right file then gave an AUC of .500 against .774, and 89% to 99.6% certified approvals, where 56% is right. So did a refit
Found by the review of 1.0.0.

(`corrected_labels_are_never_learned.py`).

**Cause.** As in [D1](D1-stale-noisy-labels.md), the towers learned the old labels. Monotone heads on towers that rank backwards can only go flat, at a base rate below the cut-off.

**Fix.** A stale draw halts `train` and `export labels`, and the halt names `repair redraw-labels`. `--accept-data-change` does not pass it.

Before a run asks whether the draw is stale, it asks whether its agreement is below −0.1. Both questions share D1's one paid yes, so this costs no more ε. On a yes, the record notes the digests of the towers of every kept version, and no refit may use them.
The note names the towers and not the draw, because a new draw, a refresh or a rollback leaves them as they are. It is dropped if a training arrives at the very same towers, which shows that it was the newer labels that were wrong.
With label privacy off, the same check is exact, and the cure is just `train`.

An exact agreement below minus a third counts as a yes too. That is asked in every run, even once the draw is stale, so it also covers a later reversal, and a rollback to other towers from the same draw.

At ε = 1 with one default in ten, the allowance for the coins would hide a swap among fewer than about 500 labelled customers. So a draw is also compared with how it was drawn, as D1 describes.

The note at first named only the served towers. Once a new draw had replaced the swapped one, a rollback to still older towers that had learned from it let a refit through.
`no_rollback_brings_back_towers_that_learned_from_swapped_labels_for_a_refit` shows that. The record does not say which draw taught which towers, so sound ones that were kept at the time are barred from a refit too.

**Tests.** `training::stale_labels::corrected_labels_halt_every_run_that_would_learn_from_the_swapped_ones`, and `with_privacy_off_corrected_labels_need_only_new_towers`.

**Attacked.** An independent review ran the swap on 6,000 customers at ε = 1, and broke the first fix. Both the refit and `train` published an AUC of .306, with 95.5% certified approvals (`small_book_learns_from_stale_labels.py`).
The exact level closes that, and the test that [D1](D1-stale-noisy-labels.md) names also reverses the labels of a draw that is already stale.

**Cost.** Availability: those runs halt until an operator spends ε on a new draw, even if the labels that led to the verdict were the mistake. A rollback to sound towers does not lift the halt while the reversed draw is the last one. The ledger's record has one new field, with a default.
