# VQ1. A month whose yyyymmdd column was overwritten trained

**Found** by a tester, a model. The fix for VR8 caused it. In one month of 24 everybody's `hired` was the export's day, and neither `train` nor `grade apply` stopped.

**Cause.** A column was excused as a clock for its range alone.

**Fix.** It is excused only if, in most months, it also goes forward for most customers.

**Cost.** A clock that moves for fewer, or too slowly to change its bin, is judged as any number is, and may need `volatile`.

**Test.** `broken_months::a_time_as_a_number_that_never_moves_on_halts_when_a_month_of_it_is_overwritten`.
