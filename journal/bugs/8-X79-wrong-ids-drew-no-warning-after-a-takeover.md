# X79. After a takeover, rows with wrong IDs drew no warning

**Found by** a tester, a model, in 7.0.0.

**Trigger.** After a pause of under 2 s, the writer was no longer the embedder that the coordinator asks. `unmatched` was null from then on.

**Cause.** Only the embedder that is asked can count those rows, and it handed `/v1/served` to the writer. Python did not try the others.

**Fix.** The embedder that is asked answers itself if the writer cannot count. Python asks the others, as the command does. The role also returns to the embedder that is asked after 15 s, unless it had trouble before it lost it.

**Cost.** Until the role has returned, such a call costs a listing more.

**Test.** `intake::stalls::rows_that_match_no_customer_are_counted_while_the_writer_is_not_the_embedder_that_is_asked`, and Python's `test_unmatched_rows_are_counted_by_another_embedder_if_the_first_cannot_tell`.
