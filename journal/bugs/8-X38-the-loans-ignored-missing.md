# X38. The table of loans ignored `missing`

**Found** by a tester, a model, in 7.0.0. An amount of 9999999 was learned as ten million, so a request for five million was approved.

**Cause.** `lent_to` copied some of the history's settings, and dropped `missing`, `change_marks` and patterns of dates for named columns.

**Fix.** They are all lent, and a name that the loans lack is no error. The loans' own IDs are exempt, or loan 9999 would have none. Another tester then found that loans with an undeclared `is_deleted` were learned from, and they are now refused as in any table.

**Test.** `loans::the_historys_codes_and_patterns_hold_for_the_loans_but_not_for_their_ids`.

**Cost.** None.
