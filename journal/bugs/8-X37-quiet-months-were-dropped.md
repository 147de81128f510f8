# X37. Quiet months were dropped as typing errors

**Found** by a tester, a model, in 7.0.0. Six months with a twelfth of the earlier volume were left out with no word.

**Cause.** The same median as in X36.

**Fix.** Any month counts that follows the rest with no gap.

**Test.** `loans::quiet_months_count_and_so_does_lending_that_has_resumed`.

**Cost.** One date that is mistyped into the very next month now ages the loans by that month.
