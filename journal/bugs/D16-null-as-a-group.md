# D16. `review fairness` took a CSV file's nulls for a group

Found by the review of 1.0.0.

**How it showed.** `NULL` became the reference group, so the same data gave other ratios as CSV than as Parquet (`fairness_takes_a_null_for_a_group.py`).

**Cause.** `Source::for_each_row` handed over each cell's text, and the command took only an empty one for unstated.

**Fix.** It hands over an empty string for whatever the readers take to be null.

**Test.** `nulls_as_text::every_spelling_of_a_null_is_empty`, in `data`.

**What failed.** Nothing else was tried.

**Attacked.** An independent review ran the command on CSV files with nine spellings of a null, in a column of text and one of numbers, and each was unstated. `None` is a group, since the readers do not take it for a null.

**Cost.** In CSV, a group cannot be called `NA`, as no category in a member's table can.

**Reported again** against 5.0.0, by a tester (a model) of a lender's work, and no bug. R writes a null as `NA`, so those bytes cannot tell a group from none, and reading them as a group is this very bug. Such customers are still counted, under `(unstated)`. The manual now says so beside the command.
