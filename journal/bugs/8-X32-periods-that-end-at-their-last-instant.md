# X32. Periods that ended at 23:59:59.997, or with a month, lost three loans in ten

**Found** by a tester, a model, in 7.0.0. Each loan in the month of a change was learned as having no record, with no warning.

**Cause.** `LAST_STEPS` knew five gaps between periods, and took 0 if none fitted.

**Fix.** A period that ends within a day of its customer's next lasts until then, and a month lasts to its end. `calendar.rs` has the rule, and [the journal](../which-row-held.md) the options.

**Test.** The three property tests in `spellings`, and `a_month_lasts_to_its_end_even_if_no_period_follows_another`.

**Cost.** The join also sorts the rows that begin on a loan's first of the month, or end in the two days before it. `checked-dates` has another field, and an old one is simply made again.
