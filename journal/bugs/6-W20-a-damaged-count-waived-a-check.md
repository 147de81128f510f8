# W20. A damaged count waived the check of the labels

**Found by** a reviewer (a model) of the design, as a lead.

**How it showed.** With the served version's counts cut short in the bank's store, a table that had lost five sixths of its labels was trained on and published, with a warning. The count of each member's customers was read in the same way.

**Cause.** Both were read with `get_json`, which takes damage for absence.

**Fix.** Damage halts the run, until the store is restored or one run accepts that member's changes.

**Test.** `a_damaged_count_lets_no_broken_table_through`.

**Cost.** A night halts on a sound table while its count is damaged. A count that is absent still only warns, since that is so in every documented recovery from a lost store, whose `train` a person runs.
