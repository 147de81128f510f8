# U106. An erasure that a repair handed in ended none of the members' rows

Found by an independent tester who followed a lead of [U91](U91-a-restore-brought-back-erased-rows.md).

**How it showed.** The bank erased 20 customers, lost its store and its journals, and handed the erasure in with `repair lost-updates --erase`. Telecom had been down meanwhile, or its store was put back. When the bank added them again, all 20 were on telecom's row from before the erasure, and 6 were certified.

**Cause.** The members' positions were lost with the erasure, and the repair's entry had none.

**Fix.** That entry now has the positions at the time of the repair, and says that they are only an upper bound. A row up to there may be from either side of the erasure, so it is neither dropped nor scored.
The member counts as missing for that customer if they return, `export new-customers` lists them, and `reasons` refuses. A row that is sent after the repair counts.

**Test.** `a_row_from_before_the_repair_that_handed_in_its_customers_erasure_is_withheld`, in `intake/returns.rs`, was seen to fail without the fix.

**What it does not cover.** If no gateway is up during the repair and the bank's store has lost its entries too, the positions may be too low. `--returned` hands in no erasure, and so gives none.

**Cost.** The positions have one more flag. A member that sent a row between the lost erasure and the repair must send it again. A repair's erasures wait for a ping, as others do.

**Heirs.** The same test is now `an_erasure_that_the_bank_has_lost_and_repaired_still_ends_the_rows_before_it`. The members hand the erasure back with its positions, so the row is ended, and no longer in doubt.
