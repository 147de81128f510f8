# R63. `reasons` cited a row that had been dropped before its customer was added

An independent tester showed this lead of [R35](R35-a-later-answer-passed-for-the-served-one.md) on real processes.

**How it showed.** Payroll's rows for 20 strangers waited for 31 days under one version, and were dropped. The bank then added those customers, who were scored on nulls, and its store lost its entries. `reasons` cited the dropped rows for all 20.

**Cause.** Asked again, payroll answered for them at position 512 of 2,501. A row beyond a member's answer was taken to have been served, and these were found in the archive. Decisions from after the loss rested on the same answer.

**Fix.** If a sweep drops rows that are 30 days old, the name of their object in the archive says up to which position. `reasons` refuses an added customer's row that lies beyond the member's answer, and was dropped at that age under the decision's own version.

**What would not do.** To refuse only a row that nothing has superseded would be undone by the customer's next row. To refuse every archived row would end the reasons of any added customer whose row was replaced within the version.

**Test.** `r63_a_row_that_waited_in_vain_is_not_cited_for_a_customer_who_was_added_later`, in `member/src/archive/tests.rs`, was seen to fail without the fix.

**Cost.** Such a row is refused even if it was served, and was replaced or erased only after 30 days under one version. Some names in the archive have a suffix, which earlier builds ignore. Rows that those builds dropped are not guarded.

**Heirs.** A decision now names its row, or says that there was none, so nothing is searched for. `only_the_row_that_a_decision_names_is_cited` has rows that waited and were not scored.
