# D13. Banning a column stopped all of that member's updates

Found by the review of 1.0.0.

**How it showed.** In `banning_a_column_stops_a_members_updates.py`, every update was refused after an amendment banned a column that the served version reads, with or without that column.

**Cause.** That of [N9](N9-updates-cut-by-the-wrong-charter.md). The intake dropped the column by today's charter, and then demanded it for the served version.

**Fix.** That of N9. The intake drops nothing by the charter.

**Test.** `intake::nights::an_update_keeps_a_banned_column_for_the_versions_that_read_it`.

**Attacked.** As for N9.

**Cost.** As for N9.
