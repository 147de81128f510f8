# F60. Once a history was gone, the gates compared answers for other loans

**Found by** a tester (a model) of a lender's work, by reading.

**How it showed.** Under a charter with application fields, a run without the served version's history passed `max_auc_drop` and `max_drift` as if they had been measured.

**Cause.** Beside a history, today's rows are scored at the median loan. The next version's were scored at each customer's recorded loan, which raises its AUC and could hide a fall.

**Fix.** Those answers are not compared, so the gates fail as [unmeasured](../gates-that-cannot-be-measured.md). With no application fields, both versions score the same rows, and are compared as before.

**Test.** `answers_at_the_median_loan_are_not_compared_with_recorded_loans_once_the_history_is_gone`, seen to fail without the fix.

**Cost.** That one run needs `--accept-data-change` for the bank. Under `require_history` it halted anyway.
