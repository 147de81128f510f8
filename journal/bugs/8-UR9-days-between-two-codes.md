# UR9. A count of days passed as a code if the table's dates had two codes

**Found** by a tester, a model. 7.0.0 has it too. With the codes 0 and 9999 in a column of dates, an update's days since 1970 were read as codes, with no warning. 96 of 200 predictions went from decline to approve.

**Cause.** O15's refusal spared the whole range from the least code to the greatest, since the bins kept only that range.

**Fix.** The bins of a column of dates keep its small numbers themselves. Over 64 different ones are counts and no codes, so their range is kept.

**Cost.** Earlier bins and graders know only the least and the greatest code. They refuse one between those, other than -1, 0, 1 and 9999, until they are fitted again.

**Test.** `misreadings::a_count_of_days_is_refused_although_it_lies_between_two_of_the_tables_codes`.
