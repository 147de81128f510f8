# B23. After the upgrade, `reasons` said that a member was missing for a returned customer

**Found by** a tester (a model) of the operator's tools.

**How it showed.** 5.0.0 had sealed and served a member's row for a customer who was updated, erased and added again. After the upgrade `reasons` said that the member had withheld it. If the table had stated an earlier position, it would have said that the member had no record.

**Cause.** It applied [A2's rule](6-A2-a-replaced-row-came-back-after-an-erasure.md) to a version that had been served under the earlier one.

**Fix.** The member's note of its signature shows which release served a version. For an earlier one, `reasons` explains the sealed row.

**Test.** `reasons_explain_the_sealed_row_of_a_return_if_an_earlier_release_served_that`.

**Cost.** One more read for each call. If 6.0.0 collects such a version's updates anew, it applies its own rule, and only slopes with the decision's `--position` are then exact.
