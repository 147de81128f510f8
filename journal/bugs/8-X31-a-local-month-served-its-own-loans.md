# X31. A month stamped at local midnight served its own loans

**Found** by a tester, a model, in 7.0.0. February's closing rows, stamped 1 February in Berlin, served February's loans. The report said .88 where the truth was .70.

**Cause.** The Parquet reader dropped the writer's zone, and every stamp was cut to its day in UTC.

**Fix.** The zone is kept, and `source/days.rs` reads a day's first instant or last minute on the stamp's own clock, for histories, loans and outcomes. Any other time is still an instant in UTC. The same reader rounded pandas' month end, 23:59:59.999999999, into the next month, and now does not. An unknown zone is refused.

**Test.** `spellings::*` in `data`, and `loans::any_row_may_show_the_order_of_the_loans_dates_and_a_local_midnight_is_its_own_day`.

**Cost.** The program carries `chrono-tz`'s zones. Each history is checked and joined once more after the upgrade.

**Files with no zone**, as Spark and DuckDB write them, kept the leak, and the manual called that a limit. Nothing in such a file tells Berlin's first midnight of February from a job at 23:00 on 31 January, so it is now refused until `zone` in the TOML file settles it. That happens only if all of a file's starts are in UTC, on a quarter of an hour, and within 14 hours before a midnight, and one is on a month's last day. A sound export of that shape must say `zone = "UTC"`. Test: `dated::local_midnights_that_were_turned_to_utc_are_refused_until_their_zone_is_stated`.
