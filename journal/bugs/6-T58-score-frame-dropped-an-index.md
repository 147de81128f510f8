# T58. `score_frame` dropped an index of `application_id`

**Found by** a tester (a model) of the clients.

**How it showed.** The applications were scored and logged without their IDs.

**Cause.** It looked for that name only among the columns.

**Fix.** It looks in the index too, as it does for `customer_id`.

**Test.** `test_application_ids_come_back`, in the Python client.

**Cost.** Such an index is now checked as a column is, so one of floats is refused.
