# TR8. `void-run` made an empty row a peak

A tester, a model, found it before 8.0.0 was released. 7.0.0 has it too.

**Trigger.** Payroll's table lacked ten of its records in run 2, and was broken in run 3. After a rollback, the original rows and `void-run --run 3`, all ten had a `replay`.

**Cause.** `void-run` reads the seals of the run whose checkpoint it starts from (X56), and took each for a peak, record or not.

**Fix.** `Carried::take_in_served_seal` skips the rows that each sound run's own checkpoint knows to be withdrawn.

**Cost.** One more search for each row, in `void-run` only.

**Test.** `alerts::old_rows::voiding_a_run_leaves_no_peak_from_the_empty_rows_of_the_run_before`.
