# N34. New towers give honest added customers a `replay`

Found by an independent tester of the fix of N32, which caused it. **It is open.**

**How it showed.** The bank added 60,000 customers whom its table lacked, and none of their rows changed. After a training 1.6% had a `replay`, and after a rollback 3.2%. With 6,000 it was 0.7% and 0.6%. Before that fix it was none.

**Cause.** Every added customer's peak is taken over, and it is a view under the old towers. The same row under others can look like a fall.

**Why N32's fix stays.** Without it a liar gets a certified approval, and with it an honest customer is referred. To carry the peak only under the same towers would let the liar through at each training.

**The fix to try.** Take the peak over as a distance above the row's last view, if the member sends the new version that same row.

**Test.** `n34_new_towers_give_added_customers_a_replay`, in `known_issues`, is expected to fail.
