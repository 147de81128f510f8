# J15. A month-to-date column halted every night

**Trigger.** `spent_this_month` began again on the first of the month. That night halted, and so did each later one, since it was compared with the same served version.

**Cause.** Nothing could say that a column moves by its nature, and a scheduled night accepts nothing.

**Fix.** `volatile` in the table's TOML file, which the halt names. See [the four tests](../four-tests-of-broken-data.md).

**Cost.** A volatile column is checked only for lost values, and for numbers over 32 times the greatest that were trained on.

**Test.** `a_sum_for_the_month_to_date_passes_once_it_is_listed_as_volatile`.
