# D14. An empty column went unnoticed behind a grader, or beside a sound history

**How it showed.** A grading member's raw column was left empty. Nothing warned, and 179 of 3,000 actions changed. A first `train` also said nothing of a column that was full in the history and empty today
(`broken_table_passes_behind_a_grader_or_a_history.py`).

**Cause.** `grade apply` compared its table with nothing. A trainer compared each table only with its own predecessor.

**Fix.** A grader now holds how many values each column had, and `apply` refuses a table in which one has lost over a third of them. It spares files of under a thousand rows, which may be updates, and `--accept-data-change` lets a larger selection through.

A trainer also compares today's table with the history, the first time that a column is in both. Lost values halt the run. A large shift, or many new categories, only draw a warning, since a year moves honest columns too.
It is done once, because an acceptance holds for one run, and a difference that is meant would otherwise halt every night.

`apply` also refuses a measurement of which over a third has moved into its lowest and highest bins, as a new unit makes it. An honest column, such as a date, can get there too over the years. But the grader can then no longer tell
those values apart, so the refusal is due in that case as well, and the same option passes it. The test is `a_column_in_another_unit_is_refused_but_one_that_has_crept_is_not`.

**What remains.** `apply` does not notice a new unit that leaves two thirds of a column within its old range. An older grader has no counts, and checks nothing until it is fitted again.

**Tests.** `broken_data::a_column_that_is_full_in_the_history_and_empty_today_stops_the_first_run`, and `a_column_that_has_lost_its_values_is_refused_unless_the_rows_are_few_or_it_is_meant` in `grade`.

**Attacked.** An independent review read both checks, and reran the test of the history. It left the change of unit behind a grader open, because a grader is frozen for years, in which honest columns move too.
That is why the later rule looks only at the ends of the range.

**Cost.** `grade apply` has a new option. A grader's file has a new field, with a default, and an earlier release refuses a file that has it.
