# U52. A restore under running nodes erased a returned customer and added them again

Found by an independent tester of the operator's tools, with random operations.

**How it showed.** The bank's store was put back to between a customer's erasure and their return, and the leader collected the updates anew before the bank's embedder had noticed.
The customer got a new place, and was scored in full on the members' nulls until the next version.

**Cause.** The embedder asked the store whether the version's table contained the return, and believed a log that ended before the table's position.

**Fix.** `position::erased_for` fails unless the store has the log up to that position. The version waits until a journal or a repair has made up for the loss.

**Test.** `returns::a_store_that_lacks_a_return_does_not_say_that_the_customer_is_erased`, in `updates`.

**Cost.** Collecting the updates anew may wait the two seconds or so in which an embedder notices a restore. The bank's trainer waits likewise.

**Heirs.** `a_store_that_lacks_a_return_does_not_say_that_the_customer_is_erased` has been written again, for a run. An embedder no longer asks the store, since a version lists its returns. `a_customer_whose_return_the_store_has_lost_is_not_erased_again` restores the store under a served version.
