# VQ7. `grade apply` refuses honest histories with other numeric times (open in part)

**Found** by a tester, a model. It is a gap in the fix for VR8. The forms were yyyymmddHHMMSS, Excel's days, yyyyddd and CYYMMDD. 7.0.0 grades them.

**Cause.** Only the listed forms are taken for clocks.

**Fix.** yyyymmddHHMMSS is now among them.

**Still open.** The other three lie in the range of ordinary amounts, so to excuse them could let a broken month of amounts pass. We have not tried it. List such a column under `volatile`.

**Test.** `broken_months::a_time_that_is_written_with_its_hour_moves_on_without_a_halt`. `broken_months::a_time_in_the_range_of_an_amount_moves_on_without_a_halt` is expected to fail.
