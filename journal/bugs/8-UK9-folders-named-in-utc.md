# UK9. Folders that were named by local midnights in UTC served their own month's loans

**Found** as a lead by a tester, a model, before 8.0.0 was released. pyarrow's and DuckDB's names with `Z` or `+00` were already refused. But with no offset, as in `month=2025-01-31 23:00:00`, a history of Berlin's midnights trained with no word on the rows of each loan's own month.

**Cause.** Parquet's stamps with no zone were doubted, and text only if it said UTC. A folder's name is text that stands for such a stamp.

**Fix.** A Parquet folder's name with no offset is doubted too, so the history is refused until it states its `zone`.

**Cost.** Folders that really are all named by a late quarter of an hour need `zone = "UTC"`. In CSV, a time with no offset is still taken for the writer's own clock.

**Test.** `dated::folders_that_are_named_by_local_midnights_in_utc_are_refused_until_their_zone_is_stated`.
