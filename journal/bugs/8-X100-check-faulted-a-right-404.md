# X100. `check` faulted a right 404

**Found** by a tester (a model) in 7.0.0, after a rollback without one member.

**Cause.** `check` required every member that was behind to be named as missing, before it asked whether the customer was known.

**Fix.** For an unknown customer, only the bank's data must be up to date.

**Cost.** None.

**Test.** `an_erased_customer_is_rightly_unknown_after_a_rollback_without_a_member`.
