# D1. As the loan book turned over, the nights replaced good towers with noise

**How it showed.** Found by the review of 1.0.0. A bank marks running loans 0, and some default later. As the old loans left the book, scheduled nights took the served AUC from .84 to .53, and nothing mentioned the draw
Found by the review of 1.0.0.

(`nightly_towers_learn_from_labels_that_are_out_of_date.py`).

**Cause.** A customer keeps their first noisy label, so a later default never reached the towers. Nothing compared the stored labels with today's.

**Fix.** No fix can teach the towers a changed label without a new draw for everyone, which only the charter or an operator may order. So every run that reads labels now measures the draw's *agreement*
with them (`model/src/staleness.rs`), over the customers who have been drawn already. Below two thirds the draw is marked stale in the ledger, for good. Training then halts, nights refit the heads
under the towers that they have, and `status` warns. Towers fall due again when `repair redraw-labels` or `privacy.redraw_days` ends the draw. If the night that reaches the verdict was to train towers, that one night halts.

Members can see the verdict, so it is reached by the sparse vector technique.

- The measure is a count that no one label moves by more than 1. Its allowance for the coins' chance is a constant from Hoeffding's bound. Four standard errors would have depended on the true labels, and so needed more noise.
- The threshold's noise is drawn once for each draw, and its seed stays in the bank's ledger. The measure's noise is new in each run. Both are exponential, which is all that the proof needs.
- Any number of noes and one yes cost 0.05 ε. Every coin is now tossed at 0.95 ε, so the total is still ε.
- The threshold is set so that the noise gives a false yes about once in e²⁰ runs. At ε = 1 that is a margin of 1,000 on the count.
- A draw that was made before this change spent all of its ε on its coins, so it is judged only in the exact way that follows.

A small book cannot clear that margin. By arithmetic, at ε = 1 with one default in ten, a draw that has lost all meaning is noticed from about 40,000 labelled customers. Some such limit is forced:
a verdict that keeps to 0.05 ε can become at most e^(0.05 × d) times likelier when d labels change. So a draw is also stale whenever its exact agreement is below a third, with the same allowance for the coins.

Between a third and two thirds, a small book's run warns and goes on. Its towers still learn the right thing, from a weaker signal. Under about 2,000 labelled customers, the allowance for the coins hid even a draw that meant nothing.
That was 3,000 while every level had the allowance of the level of two thirds. A lower level is further from a fresh draw, so Hoeffding's bound gives the same certainty with a half of that allowance at a third, and a quarter at minus a third
(`a_plain_level_allows_the_coins_only_what_they_could_take_from_a_fresh_draw`).

A ledger that was put back to before the verdict used to forget it, and reach it again, for another 0.04 ε that `status` did not count. Every coordinator now keeps the verdicts on its own disk, and a run
puts a forgotten one back without asking again (`training::labels::a_restore_does_not_take_back_the_verdict_that_a_draw_is_stale`). It is lost only with the ledger, the bank's store and all of those disks.
For smaller books still, the ledger's draw now keeps four counts: how many customers had each true label when they were drawn, and then each noisy one. They name nobody, and say what the coins did.
A draw is stale, with no allowance, if its agreement is below a third and has fallen by a third from what those counts give, and reversed if it is also below minus a third. So unchanged labels never halt a run, however unlucky the coins were.
A draw that passes really does agree with today's labels by a third, or about as well as it ever did. The rule is not applied while half of the labelled customers are new, since their noisy labels will be fresh.
The tests are `a_small_book_is_held_to_how_it_was_drawn_whatever_the_coins_did` and `training::stale_labels::a_book_in_which_the_coins_could_explain_anything_is_held_to_how_it_was_drawn`.


**Tests.** `training::stale_labels::nights_keep_the_towers_while_the_draw_is_stale_and_spend_nothing_unasked` shows the bug. The tests in `staleness.rs` check the verdict, its sensitivity, and how far ten labels move its odds.
`labels_are_kept_at_the_promised_rate`, `head_gradients_match_finite_differences`, the noisy labels of `grade`'s tests and three ranges in `training::labels` now use the coins' new rate, with the same tolerances.

**What was ruled out.** Drawing again for the changed customers, or leaving them out, shows members who has defaulted. An automatic new draw spends ε unasked. Halting alone would stop every later night, since towers stay due.

**Attacked.** An independent review ran the fault on 6,000 customers at ε = 1, and broke the first fix, which had only the noisy verdict. After shuffled labels were corrected, `train` published an AUC of .496 with 100% certified approvals
(`small_book_learns_from_stale_labels.py`). The exact level closes that, and `training::stale_labels::a_book_too_small_for_the_noisy_verdict_is_halted_too_and_judged_again_once_stale` shows it.
Two older tests changed most labels of a small book and then trained on the old draw. They now change fewer, and assert what they did: the test of every third night in `training::nights`, and `change_files` in `training::inputs`.
The sparse vector argument was read and found sound: both questions have a sensitivity of 1 given the noisy labels, the threshold moves by 1 and the measure by 2, and both only upwards. The four tests that took the coins' new rate are as strict as they were.
A second review read those two tests, and found them as strict as ruling 5 allows. The heads must now follow 20 changed labels, which asks more than before, and the draw must still be the same.
`change_files` still changes every member's columns and some of the bank's labels, which is all that its three users need. What they no longer do, training on a draw that has lost its meaning, is now refused, and `training::stale_labels` tests that.
A third test, `true_labels_change_no_bit_of_the_slopes`, turned half of the book into defaulters and trained again, which now halts. It now trains after about 90 labels have changed, and then refits after all of that half have.
Each time it still asks for a different model and for slopes that are the same to the bit.

**Cost.** The exact halt tells members one fact about the whole book that ε does not cover, as the checks of the bank's counts do. No member can steer it, since it reads only labels.
By arithmetic it adds nothing to the noisy verdict from about 250,000 labelled customers.
At ε = 1 a coin flips 27.9% of labels, where it flipped 26.9%, so towers need about a tenth more labels to learn as much. Figures that were measured at ε = 1 before this change were not measured again.
`grade fit` assumes the new rate too, so it overstates the AUC on labels from an older draw.
A refit now reads the draw, which is about a gigabyte at full size. The ledger's draw has three new fields, with defaults.
