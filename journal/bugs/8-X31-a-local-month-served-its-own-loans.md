# X31. A month stamped at local midnight served its own loans

**Found** by a tester, a model, in 7.0.0. February's closing rows, stamped 1 February in Berlin, served February's loans. The report said .88 where the truth was .70.

**Cause.** The Parquet reader dropped the writer's zone, and every stamp was cut to its day in UTC.

**Fix.** The zone is kept, and `source/days.rs` reads a day's first instant or last minute on the stamp's own clock, for histories, loans and outcomes. Any other time is still an instant in UTC. The same reader rounded pandas' month end, 23:59:59.999999999, into the next month, and now does not. An unknown zone is refused.

**Test.** `spellings::*` in `data`, and `loans::any_row_may_show_the_order_of_the_loans_dates_and_a_local_midnight_is_its_own_day`.

**Cost.** The program carries `chrono-tz`'s zones. Each history is checked and joined once more after the upgrade. A file that states no zone, as Spark's, still cannot be told from one in UTC.
