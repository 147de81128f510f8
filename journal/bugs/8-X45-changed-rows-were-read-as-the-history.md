# X45. A grader read changed rows by its history's description

**Found by** a tester, a model, in 7.0.0.

**Trigger.** The history has nulls where today's table writes 0, and only today's TOML file lists that under `missing`. 300 unchanged rows went through `grade apply` to `update`, were graded as the lowest score, and lost all their approvals.

**Cause.** A grader kept the description of the table that it was fitted to, and read every undescribed row by that.

**Fix.** `grade fit --today` gives it today's description. `grade apply` refuses a described, undated table of 1,000 rows or more whose `id`, `id_form`, `missing`, `change_marks`, `feed`, decimal mark, dates or encoding mean something else than the grader's. No changed row can be served before today's table has been graded, so the refusal comes first.

| option | why not |
|---|---|
| `apply` writes each table's description into the grader | The grader may be read-only, or copied to the machine that sends changes. One odd file would change how all later rows are read. |
| `fit` looks for today's TOML file beside `history/` | A member that grades keeps its raw tables anywhere, and the file there may describe the grades. |
| Refuse, with no new option | Two tables may truly differ in `id_form` or decimal mark, and could then never be graded. |

**Cost.** One option. A large file of changed rows with a TOML file of its own needs `--accept-data-change`, if that file differs so.

**What still passes.** A grader from before 8.0.0 only warns, since its nightly export must go on after the upgrade. A table of under 1,000 rows is taken for changed rows.

**Test.** In `grade`'s `histories`: `todays_table_is_refused_if_its_changed_rows_would_be_read_otherwise`, `a_grader_that_is_given_todays_table_reads_changed_rows_as_that_is_read` and `a_grader_from_release_7_gives_the_same_grades_and_warns_of_another_description`.
