# D71. Small amounts with stray dates take no larger amount

Found by an independent tester. The fix of [D68](D68-dates-as-bare-numbers-in-csv.md) caused it. **It is open.**

**How it showed.** A CSV column had amounts under 10,000, and a spreadsheet had made dates of 2% of them. An update with 12000 was refused, as if the column held dates. No answer was wrong.

**Cause.** Numbers under 10,000 count as codes, so the column looks like one of dates in which most cells say "never".

**What to try.** If dates are a minority, check the column only when its other numbers have few distinct values. That has not been built. D68's fix stays, since that bug gave wrong answers.

**Test.** `misreadings::d71_small_amounts_with_stray_dates_take_a_larger_amount`, in `data`, is expected to fail.
