# J21. Mainframes' time stamps and signs became categories

**Trigger.** `2021-03-14-09.30.00.000000`, `14-MAR-2021 09.30.00.000000 AM` and `0001234.50+`.

**Cause.** No format had points within a time, and only a minus could come last.

**Fix.** They are read. `csv.dates` also takes a pattern, whose dates are rewritten in ISO 8601 as they are read, so a logged update means the same to every later version.

**Cost.** At its next `train`, a column such as `0`, `1`, `2`, `3+` in CSV becomes numbers.

**Test.** `a_mainframes_times_and_signs_are_read_as_the_plain_ones_are`.
