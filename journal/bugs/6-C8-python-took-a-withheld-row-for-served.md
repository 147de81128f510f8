# C8. Python's `update` gave a revision for a withheld row

**Found by** a tester (a model) of the clients.

**How it showed.** It returned a revision, and the member stayed missing for that customer.

**Cause.** The count was only copied into the result.

**Fix.** It raises `Withheld`, which has the submission.

**Test.** `test_a_withheld_row_is_an_error_that_names_its_customer`, in the Python client, was seen to fail without the fix.

**Cost.** A caller that read `withheld` from the result must catch the error.
