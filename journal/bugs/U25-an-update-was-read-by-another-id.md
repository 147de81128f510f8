# U25. An update that lacked the table's ID column was applied to other customers

Found by an independent tester of the clients and of members' files.

**How it showed.** The telecom's table had its ID in `party_key`, and an unrelated `customer_id` that its TOML file ignored. An update whose header said `PARTY_KEY` was taken, and changed 234 customers who were not in it.

**Cause.** An update may be plain, with `customer_id`, so the intake fell back on that column whenever the table's own ID was missing.

**Fix.** It does not fall back if the description ignores `customer_id`, or if the rows have a column that is the table's ID but for case or padding. The refusal names the missing column.
An embedder does not see the table, so a table's second `customer_id` must be listed under `ignore` to be known.

**Test.** `an_update_that_lacks_the_tables_id_is_not_read_by_another_column`, in `data`.

**Cost.** A member that ignores a `customer_id` of its own cannot send plain rows.
