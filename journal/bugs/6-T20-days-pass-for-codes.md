# T20. Dates as days before 1997 passed for codes

**Found by** a tester (a model) of members' files.

**How it showed.** An update in NDJSON with `8000` in a column of dates, as Debezium writes 27 November 1991, was served as a code for "never", with only a warning.

**Cause.** `Numbers::bare` takes every number under 10,000 that is no year for a code.

**Fix.** In NDJSON, such a number is refused unless it is 0, 1 or 9999, of either sign, or lies within the range of the table's own codes.

**Test.** `a_feeds_date_in_days_is_not_taken_for_a_code`.

**Cost.** A feed cannot bring in a new code until a training has seen it. Stored updates keep their meaning.
