# W3. Workers that could not reach each other stalled the run

**Found by** a tester (a model) of training.

**How it showed.** With only the calls between workers refused, a run of 0.8 s was at step 0 after 150 s, and its rows had been binned again some 950 times.

**Cause.** A worker that kept losing its rows was left out of the crew's list, but the function that places tasks did not read that.

**Fix.** It does.

**Test.** `a_worker_that_is_left_out_gets_no_task`.

**Cost.** None.
