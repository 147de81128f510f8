# F7. One token's share of changed actions was cut by three standard errors

**Found by.** A tester (a model) of a lender's work.

**How it showed.** 26 of a token's 60 applications changed. The gate measured 24.1%, and passed a limit of 25%.

**Cause.** The allowance was meant for banks with many small clients, and no page mentioned it.

**Fix.** A token's plain share is judged. Nor is the gate waived in a week of fewer than 30 applications, which now counts as 30.

**Test.** `one_tokens_steady_customers_hide_no_change_among_anothers` in `report/src/swap_set.rs`. It used to assert the cut shares, .178 and under .02, where it now asserts .2.

**Cost.** A small token can reject a candidate by chance, or on purpose, more easily.
