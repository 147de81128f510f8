# Dates as days before 1997 pass for codes (T20, open)

**Found by** a tester (a model) of members' files.

**How it showed.** An update in NDJSON with `8000` in a column of dates, as Debezium writes 27 November 1991, is served as a code for "never", with only a warning. `20000` is refused.

**Cause.** `Numbers::bare` takes every number under 10,000 that is no year for a code.

**Not fixed.** No fix has been tried. `tables.md` promises that such codes are taken, and tests hold CSV to that. A fix would refuse, in NDJSON alone, a number outside the range of the codes that the table had.

**Test.** `a_feeds_date_in_days_is_not_taken_for_a_code` is expected to fail.
