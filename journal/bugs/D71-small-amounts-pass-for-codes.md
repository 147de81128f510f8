# D71. Small amounts with stray dates take no larger amount

Found by an independent tester. The fix of [D68](D68-dates-as-bare-numbers-in-csv.md) caused it.

**How it showed.** A CSV column had amounts under 10,000, and a spreadsheet had made dates of 2% of them. An update with 12000 was refused, as if the column held dates. No answer was wrong.

**Cause.** Numbers under 10,000 count as codes, so the column looks like one of dates in which most cells say "never".

**Fix.** If dates are a minority, the column is guarded as one of dates only when its other numbers have at most eight distinct values, as codes do. Bins that were fitted earlier keep their guard until the next `train`.

**Test.** `misreadings::small_amounts_with_stray_dates_take_a_larger_amount`, in `data`.
