# S8. A late put could hide the second of two losses from a version's outline

Read from the code by an independent tester, who suspected the outlines themselves.

**How it showed.** After each loss of entries, the coordinator overwrote one object with the revision from which they are known again. If the first such put landed after the second, an outline took the revisions between them for known,
and a customer who had been added again could be explained by the wrong row.

**Fix.** Each of those revisions is now an empty object of its own, and the highest counts.

**What is no bug.** An outline may be put twice, but only after its version has been replaced. Both then cover every revision that the version was served at, so it does not matter which stays.

**Test.** `a_late_put_does_not_hide_a_later_loss_of_entries`, in `control`, was seen to fail without the fix.

**Cost.** One name in the store for each loss.

**Heirs.** This fault can no longer be made, since nothing notes from which revision entries are known again. A decision names its rows instead, which `entries_that_are_collected_anew_change_no_decisions_reasons` holds it to.
