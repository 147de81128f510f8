# N20. An embedder of an earlier build misread the table's rows for new customers

Found by an independent tester of the operator's tools.

**How it showed.** In a rolling upgrade, a new trainer stored the table's rows for customers whom the bank had yet to add. An embedder of the build before found nobody in that object, and certified an added customer on the log's older row.

**Cause.** A change to the fix of [N4](N4-an-added-customers-replaced-row.md) put a line of JSON before the rows, and kept the object's name.

**Fix.** The format's number is in the name. A node that knows another format finds nothing, and asks for a `refresh`.

**Test.** `waiting::tests::rows_are_never_found_by_a_reader_of_another_format`, in `member`.

**Cost.** For a version that the other build made, the member's updates stop at such an addition until the next run.
