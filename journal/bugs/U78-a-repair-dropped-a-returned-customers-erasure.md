# U78. A repair by hand dropped the erasure of a customer who had been added again

Found by an independent tester of the operator's tools.

**How it showed.** The bank erased 40 customers and added them again, and then lost its store and its journals. It handed in every file, and listed only the customers who had to stay erased, as the guide said.
From the next refresh on, 39 had their very risk from before the erasure, and 25 were certified.

**Cause.** A repair had no way to say that a customer was erased and then added again. `--erase` outranks every file, and without it the row looked like any other update.

**Fix.** `repair lost-updates` takes `--returned` for such a customer, and appends the mark that [U73](U73-a-second-late-journal-drops-erasures.md) brought in. A version whose table is from before the end of the loss then gives them a new place.
The guide and the command's refusal ask for every lost erasure, under one option or the other.

**Test.** `intake::journals::a_repair_keeps_the_erasure_of_a_customer_who_was_added_again`.

**Cost.** One more option and call. A version whose table is inside the loss gives those customers a new place even if it contains their return, unless it has their latest row too. An erasure that the operator does not list is still given up, since nothing is left to show it.

**Attacked.** An independent tester found that `--returned` undid `--first-at`: a returned customer got the repair's row although the version's table was newer. A mark now passes over a customer whose latest row that table outranks.
`a_repaired_return_puts_no_older_row_over_a_table_that_contains_it`, in `updates`, was seen to fail without that.
