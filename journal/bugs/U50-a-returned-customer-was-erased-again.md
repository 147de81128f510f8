# U50. After the bank's store was put back, a customer who had returned was erased again

Found by an independent tester of the operator's tools.

**How it showed.** The bank erased a customer, backed up its store, and added the customer again. The store was put back, and the first embedder to run had no copy of the return.
Every gateway then called the customer unknown, even after another embedder had put the return back. Meanwhile `status` and `doctor` said nothing of the loss.

**Cause.** An embedder looks through a version's roster for customers whose erasure has no later row, and took a lost row for no row.
And a loss was reported only if it held up a version, which one that the served version has passed does not.

**Fix.** A version that has moved from its start repeats no erasure that a loss follows, since it has taken the entries that the log now lacks. Only at its start does it erase those who return later,
and a return that a repair hands in counts from the end of its loss. Every reply to the coordinator names the open loss, so `status` shows it and `doctor` fails.

**Test.** `intake::journals::a_customer_whose_return_the_store_has_lost_is_not_erased_again`, and for the repair `returns::a_store_that_lacks_a_return_does_not_say_that_the_customer_is_erased` in `updates`.

**Cost.** `ChangesReply` has one more field.
