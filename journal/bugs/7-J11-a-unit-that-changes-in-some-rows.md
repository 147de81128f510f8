# J11. A unit that changed in some rows was published

**Trigger.** One of a member's two payroll systems began to export salaries in cents. With 45% of the rows so, `refresh` published them without a warning.

**Cause.** A shift counted only if most values had changed, and no run looked at a number before it was binned, where one that is 100 times too large is just the greatest.

**Fix.** Range counts far values while binning. Shift no longer asks that most values change, and also halts, even in a `train`, if a tenth of a steady column has leapt one way. See [the four tests](../four-tests-of-broken-data.md).

**Cost.** One vectorised pass over each batch of numbers. A column whose real values leave the trained range at once halts until it is trained on, accepted or listed as volatile.

**Test.** `far_values_halt_a_refresh_unless_they_are_few_or_were_accepted` and `a_unit_that_changes_in_some_rows_halts_a_training_too` in `data`, and `a_grader_meets_the_same_tests_as_a_table_and_heeds_its_description` in `grade`.
