# UR9. A count of days passes as a code if the table's dates have two codes (open)

**Found** by a tester, a model. 7.0.0 has it too. With the codes 0 and 9999 in a column of dates, an update's days since 1970 were read as codes, with no warning. 96 of 200 predictions went from decline to approve.

**Cause.** O15's refusal spares the whole range from the least code to the greatest, since the bins keep only that range.

**What to try.** Keep a column's few small codes themselves.

**Test**, which is expected to fail: `misreadings::a_count_of_days_is_refused_although_it_lies_between_two_of_the_tables_codes`. An older test had required that acceptance.
