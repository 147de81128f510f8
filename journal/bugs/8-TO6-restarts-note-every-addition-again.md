# TO6. Restarts and rollbacks use up the notes of additions

**Found** by a tester, a model, in 7.0.0. With 3 million added customers, payroll restarted its embedder before each of two rollbacks. Its notes reached their limit of 16,384, it stayed missing for 21% of those customers, and its updates stopped. `status` blamed a backlog and its quota.

**Cause.** `Notebook::open_in` counts the notes that exist, and does not read whom they have. So a new process notes every addition again.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `strangers::tests::restarts::a_restarted_embedder_takes_no_more_notes_for_additions_that_are_noted_already`, in `member`. It shows the second copy, and not the halt at the limit.
