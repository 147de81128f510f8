# U145. A repair dropped a customer's return in silence

**How it showed.** The bank erased a customer and added them again, and lost both. The operator gave the file and `--erase`, as the manual says. The repair said nothing, and the customer stayed unknown. An independent tester found it among 384 short histories.

**Cause.** Nothing tells a repair whether a lost erasure came before a lost row or after it, so the erasure wins. The row then counted as ended, and only withheld rows were named.

**Fix.** The repair names those customers too. We did not have the rule withhold such rows, since an erased customer's cells would then be kept for 30 days.

**Test.** `a_repair_by_hand_undoes_nothing_that_is_newer`.
