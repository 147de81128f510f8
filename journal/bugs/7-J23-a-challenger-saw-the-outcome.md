# J23. A challenger was judged on rows that showed the outcome

**Trigger.** A refresh with the served weights and next year's rows was given an AUC of .94, against the .70 that those weights had earned.

**Cause.** Every logged application was scored on the challenger's rows of today. A kept version had the same fault by a second way, since it is loaded with every update so far.

**Fix.** An application counts only if it came after the challenger's run was assessed, or was answered by that version or a later one. It is scored on the rows as they were sealed. With none, `monitor` refuses.

**Cost.** A new candidate has no outcomes to be judged on. Without updates a challenger may look worse than it is, and the page says so. Leaving out updated customers instead would have chosen the sample by its outcome.

**Tests.** `only_applications_from_after_the_challengers_rows_are_compared` and `the_book_a_challenger_and_late_receipts_agree_with_what_gateways_answer`.
