# F1. The first history waived every gate that compares

**Found by.** A tester (a model) of a lender's work.

**How it showed.** A first history whose labels belonged to the wrong customers was published with no warning. The served AUC went from .786 to .500.

**Cause.** No comparison was made on that night, and a gate with nothing to compare was waived.

**Fix.** Drift and the certified share are compared as on any night. The AUC cannot be, so that gate fails unless the operator accepts a change in the bank's data. See [gates that cannot be measured](../gates-that-cannot-be-measured.md).

**Test.** `history::a_first_history_needs_the_operators_word_and_still_meets_the_gates_that_can_be_measured`, seen to fail without the fix.

**Cost.** Under `max_auc_drop`, nights are rejected from when a first history appears until a person brings it in. One that moves the risks far also needs an amendment of `max_drift`. Lost held-out answers need the operator's word too.
