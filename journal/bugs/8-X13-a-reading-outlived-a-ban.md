# X13. A stale export passed under a ban, and discarded updates once that was lifted

**Found by** a tester (a model), in 7.0.0. 199 of 200 updates were lost.

**Cause.** A reading was believed for the same bytes under the same description, and did not record the columns that the charter had left out of its comparison.

**Fix.** [One rule](../one-rule-for-unchanged-tables.md). A reading records those columns, and holds only while all are still left out. A stated position that only a comparison bore out is likewise checked again, also after a change to `ignore`. A reading by 7.0.0 names no columns, so its table is compared once more with the updates that the log has.

**Test.** `a_reading_holds_only_for_the_columns_that_it_compared`.

**Cost.** One more reading of the table after a ban is lifted. Readings have one more field, which older ones may lack.
