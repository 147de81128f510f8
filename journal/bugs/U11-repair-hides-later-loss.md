# U11. Any repair hid every later loss of an older object

Found by the review of 1.0.0.

The bank erased a customer, and later repaired one small loss. When its first pack then went missing, the next version certified the customer. `earlier_repair_hides_a_later_loss.py` showed it.

A repair's mark cleared every loss at a lower position, also a hole that opened long afterwards.

The mark now lists the ranges that it repairs: those that were open, within the span that `/v1/lost` gave the command. A hole outside all such ranges is open, and so is a second loss that comes while the
repair runs, which the command reports. A mark from an earlier release keeps its meaning.

The test is `a_repair_excuses_only_the_positions_that_it_names` in `updates`.

**Attacked.** An independent review read the fix and found nothing. The tests in `intake::old_stores` and the step of `worst_moments` that now take away the journals assert all that they did, and are as strict.

**Cost.** The log has a new kind of mark, which an earlier release reports as damage.

**Heirs.** `a_repair_does_not_excuse_the_later_loss_of_an_older_pack` is this history.
