# F14. A candidate's book lacked a customer who had returned before it was made

**Found by.** A tester (a model) of a lender's work.

**How it showed.** A customer was erased and added again, and the next table contained that. The candidate's book lacked them, though they were served once it was approved.

**Cause.** Every erasure that the served version had seen counted as later than the candidate.

**Fix.** Lives are compared, as for [E7](6-E7-candidates-book-lists-the-erased.md).

**Test.** `intake::candidates::a_candidates_book_lacks_those_erased_since_it_was_made_and_no_others`, seen to fail without the fix.

**Cost.** None.
