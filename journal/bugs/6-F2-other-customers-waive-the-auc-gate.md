# F2. A history of other customers waived `max_auc_drop`

**Found by.** A tester (a model) of a lender's work.

**How it showed.** The history moved to the next vintage of loans, in which four members' rows were joined wrongly. It was published, and the book's AUC went from .769 to .629 under a limit of .02.

**Cause.** With no held-out customer in common there was no AUC to compare, which counted as having no version to compare with. A handful in common was judged, under noise that swamped the figure.

**Fix.** The gate fails unless the versions share 100 labels, or half of the candidate's. See [gates that cannot be measured](../gates-that-cannot-be-measured.md).

**Test.** `history::a_history_of_other_customers_does_not_pass_the_gate_on_the_auc_unmeasured`, seen to fail without the fix.

**Cost.** A wholly new vintage needs `--accept-data-change` for the bank, and its AUC is then held only to `min_auc`.
