# X33. Summer time made sound periods overlap

**Found** by a tester, a model, in 7.0.0. A history of local midnights was refused, because one period ended on a day of 23 hours.

**Cause.** A last day was always 24 hours long.

**Fix.** Local midnights are days (X31), and an overlap or a gap of up to 25 hours is none (X32). Two rows with the very same dates are still refused.

**Test.** `spellings::periods_give_the_same_rows_in_any_zone_and_however_they_end`.

**Cost.** A real overlap of under a day is no longer refused. The later row counts.
