# D14. An empty column went unnoticed behind a grader, or beside a sound history

Found by the review of 1.0.0.

**How it showed.** A grading member's raw column was left empty. Nothing warned, and 179 of 3,000 actions changed. A first `train` also said nothing of a column that was full in the history and empty today
(`broken_table_passes_behind_a_grader_or_a_history.py`).

**Cause.** `grade apply` compared its table with nothing. A trainer compared each table only with its own predecessor.

**Fix.** A grader now holds how many values each column had, and `apply` refuses a table in which one has lost over a third of them. It spares files of under a thousand rows, which may be updates, and `--accept-data-change` lets a larger selection through.

A trainer also compares today's table with the history, the first time that a column is in both. Lost values halt the run. A large shift, or many new categories, only draw a warning, since a year moves honest columns too.
It is done once, because an acceptance holds for one run, and a difference that is meant would otherwise halt every night.

`apply` also refuses a measurement if some stretch of its range has lost over a third of its values, as a new unit makes it. It asks that again without the commonest value, since a unit leaves zeros alone. An honest column, such as a date, can move as far over the years. But the grader then no longer suits
it, so the refusal is due in that case as well, and the same option passes it. The test is `a_column_in_another_unit_is_refused_but_one_that_has_crept_is_not`.
An earlier rule looked only at the ends of the range, and missed a column that had shrunk to a twelfth. Its test took a shift of one standard deviation for creeping, which is now refused. It shifts by 0.7 instead.

**Where no fix is possible.** A new unit that moves under a third of the values gives a file that honest growth gives too, which the README lists among the limits. A grader from 1.0.0 has no counts, and checks nothing until it is fitted again.

**Tests.** `broken_data::a_column_that_is_full_in_the_history_and_empty_today_stops_the_first_run`, and `a_column_that_has_lost_its_values_is_refused_unless_the_rows_are_few_or_it_is_meant` in `grade`.

**Attacked.** An independent review read both checks, and reran the test of the history. It left the change of unit behind a grader open, because a grader is frozen for years, in which honest columns move too.
That is why the later rule asks for a third of the values, and can be overruled.

**Cost.** `grade apply` has a new option. A grader's file has a new field, with a default, and an earlier release refuses a file that has it.
