# TN2. After a rollback, `train` published over updates that it could not read

**Found by** a tester (a model), in 7.0.0. The run named no column, and the member was missing for 500 of 500 updated customers.

**Cause.** Any column that the served version could not read passed for one that the operator had accepted as null. A version that is rolled back to only withholds such rows.

**Fix.** That excuse holds only for updates up to the position that was accepted.

**Test.** `a_column_that_an_update_lacks_is_accepted_only_as_far_as_the_served_version_reads_it_as_null`.

**Cost.** None.
