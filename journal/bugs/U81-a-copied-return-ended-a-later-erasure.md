# U81. The copy of an earlier return ended a later erasure

Found by an independent tester, who ran 3,000 more of the seeded histories of [U73](U73-a-second-late-journal-drops-erasures.md). It has been shown only on the log, and not on real processes.

**How it showed.** In history 3624 a customer was erased, added again, and erased again. The store lost all three, and a repair left them to a table. One journal put back the first two, and appended a copy of the return. The customer was then updated, and another journal put back the second erasure.
A version whose table was from before that update kept the customer in their old place, and so on the members' rows from before the erasure.

**Cause.** The second erasure went back to its own position, below the copy, since the update outranked both. `position::erased_for` went by positions alone, and took the copy for a return from that erasure.

**Fix.** A row that a journal has appended again does not end an erasure that was put back below it, if the row was first accepted before the erasure.

**Test.** `late::the_copy_of_an_earlier_return_does_not_end_an_erasure_that_is_put_back_below_it`, in `updates`, was seen to fail without the fix.

**What is left.** A copy whose row has been swept still counts as a return, since the true return may have been swept with it and have left no trace. Nobody has shown a history in which that matters.

**Heirs.** No return is copied now. `every_order_of_late_journals_gives_every_table_the_same_erasures_and_returns` has the story `|erer`, in which the second erasure may come back last.
