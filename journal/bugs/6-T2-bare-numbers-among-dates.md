# T2. Bare numbers among dates, and dates among numbers, were published

**Found by** a tester (a model) of members' files.

**How it showed.** A quarter of a table wrote its dates as `20260131`, and a `refresh` changed 455 answers in silence. A `train` on amounts of which some had become dates changed 1,231.

**Cause.** One date vouched for its batch of 16,384 rows, and the fit took any share of strays for codes.

**Fix.** A table refuses what an update does. The fit keeps as codes only up to eight bare numbers that read as no year, month or day, and lets dates in among numbers only if those are as few. A run warns of either. Years count as bare dates. See [one reading](../one-reading.md).

**Test.** `meanings::a_table_of_dates_refuses_bare_dates_however_few` and `meanings::a_table_of_amounts_refuses_dates_but_one_of_codes_takes_them`, in `data`, were seen to fail without the fix.

**Cost.** One stray cell halts a run, which names its row. Bins of earlier releases go on taking the strays that their table had, with a warning, until the next `train`.
