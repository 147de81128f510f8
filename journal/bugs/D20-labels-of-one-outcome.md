# D20. Labels that were all 0 were published

**How it showed.** Found by the review of 1.0.0. A first `train` on labels that were all 0 was published with no warning, and everyone was a certified approval at a risk of 2e-6.
Found by the review of 1.0.0.


**Cause.** The bank's counts were only compared with the served version's, and a first run has none.

**Fix.** A run that would learn from labels of one outcome halts before anything is drawn (`coordinator/src/labels.rs`). It cannot be accepted, since there is nothing to learn. A plain `refresh` learns nothing, and goes on.
Like the other checks of the bank's counts, this halt is exact. All that a member could conclude from it is that the whole file has one outcome.

**Test.** `training::stale_labels::labels_of_one_outcome_halt_before_anything_is_drawn`.

**Attacked.** An independent review read the check, which comes before any draw and covers refits and exports, and reran its test. It found no way round.

**Cost.** None.
