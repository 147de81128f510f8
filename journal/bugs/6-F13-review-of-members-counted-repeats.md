# `review members` counted repeats and the operator's look-ups (F13)

**Found by** a tester (a model) of a lender's work.

**How it showed.** The telecom's alerts went from 1 of 1,001 answers to 401 of 1,401, through look-ups and repeats of one customer.

**Cause.** The page added up the gateways' counters, which know neither tokens nor repeats.

**Fix.** It counts from the decision log, through `for_each_application`, as every other review does. Gateways no longer store those counts.

**Test.** `a_repeated_application_counts_once_in_the_review_of_members`.

**Cost.** The command reads the log of all its days, as `monitor` does. `gaps` replaces `uncounted_answers` in its JSON. Refusals that are not logged no longer count as answers.
