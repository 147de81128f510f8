# N4. An added customer was certified on a row that the member's table had replaced

Found by the review of 1.0.0.

**How it showed.** In `added_customer_is_scored_on_a_row_that_the_table_replaced.py`, payroll sends a good row for someone who is not yet a customer. Its next table contains that update, and has a bad row for them.
When the bank added them, they were a certified approval on the good row.

**Cause.** An addition was answered from the log even at or below the table's position, and the ingest kept only the roster's rows of the table.

**Fix.** The ingest also stores the table's cells for each customer whose row in the log it contains, under `sealed/RUN/waiting`. An addition whose row is at or below the version's start is answered from those,
and `reasons` reads the same. They are deleted with the version's towers.

The log's row still decides whether there is an answer at all, so a row that an erasure has dropped does not come back from the table. If the table lacks the customer, the log's row stands, since it was promised a wait.
If the object is lost, the member is missing for that customer and `status` asks for a `refresh`.

**Test.** `intake::nights::an_added_customer_gets_the_row_of_the_table_that_contains_their_update`.

**Attacked.** An independent review ran rows that awaited their customers through refreshes, rollbacks and a restore of the member's store, and each customer got the table's row. It found one gap by reading. If a table stated a position beyond an
open loss, and a journal put the lost row back only after the ingest, a customer whom the bank then added got that row, since the table's was not stored.
The ingest now notes which positions were lost. If an added customer's row stands at one of them, the member is missing, and `status` asks for a `refresh`. That stops the member's updates until then.
Storing all of the table's other rows would avoid the wait, but has no bound. The test is `a_row_that_is_put_back_after_the_table_was_read_does_not_outrank_it_for_a_new_customer`.

That changed the object's format but not its name, which caused [N20](N20-a-new-format-under-an-old-name.md).

**Cost.** Each version of a member that sends updates stores a key, and a byte for each column, for each contained row in its log. The trainer holds those in memory, and so does an embedder once it needs one.
A version from before this change has no such object, so the member's updates stop at such an addition until the next run.
