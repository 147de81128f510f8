# O15. Silent misreadings that the manual called limits

**Found** by reading, in 7.0.0. Two could be refused, and now are.

| what was misread | cause | fix | test in `feed_events` |
|---|---|---|---|
| A count of days under 10,000, among the dates of an update in CSV or Parquet, was a code for "no value", with only a warning. | Only NDJSON was doubted. | Every update is, and so are a grader's undated rows. | `a_count_of_days_is_no_code_among_dates_in_any_format` |
| A row with `active = false` was served. | Only names for "deleted" were doubted. | It is refused if the model has no such column. | `a_flag_that_the_table_lacks_and_that_says_a_row_no_longer_holds_is_refused` |

**Cost.** A rare code such as 99 among dates must be listed under `missing`. An `active` that the model does not read must be under `ignore` or `change_marks`.

**The rest are limits.** In each, an ordinary sound input has the very same bytes, so a reader must misread the one or refuse the other.

| input | its sound twin |
|---|---|
| A comma-separated column has only cells such as `1.250`, which mean thousands. | Rates of interest with three decimals. Bins go by rank, so the model is the same either way. |
| A code for "no value" is rare, or near the real values. So is a small number among a table's dates. | A real value, or a code. |
| An application's field holds such a code, within the trained range. Outside it, the application is referred. | That real amount. A request has null for "no value". |
| A feed marks deletions under a name of its own. | A new feature. |
| A table has a live row for a customer, and a deleted one that was meant to end it. | A customer with a closed account and an open one. |
| A submission is older than the one before. | A database that has failed over, and whose log starts afresh. The manual promises that the later submission counts. |
| A version from 2.0.0 gets a bare number for a duration. | The seconds that 2.0.0 acknowledged. It recorded no unit. |
