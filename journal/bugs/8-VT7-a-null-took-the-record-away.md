# VT7. Noise was still named where a member's cells have nulls

**Found** by a tester, a model, in the fix for UZ3. The insurer's record was the risk, and its two columns were noise, with 40% of the cells null. With label privacy off, 818 of 2,616 codes were false.

**Cause.** Peers had a record, but a peer's null was still swapped in. For a customer with one value, that took the whole record away, and the column got the credit.

**Fix.** A swap that would leave no record is not made. 14 of 1,813 codes are now false, as without nulls, and none is the insurer's. Leaving out every null was the other way, but having a value at all can be a true reason.

**Cost.** The effect of a row's only value changes, also for earlier versions.

**Test.** `reasons::tests::a_rows_only_value_takes_no_credit_for_the_record_beside_peers_with_nulls`.
