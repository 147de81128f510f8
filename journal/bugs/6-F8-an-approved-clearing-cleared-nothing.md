# A clearing of alerts that was approved after a night cleared nothing (F8)

**Found by** a tester (a model) of a lender's work.

**How it showed.** Under `gates.approval`, a night set the clearing aside. After `approve`, both commands succeeded, and all five alerts remained.

**Cause.** The run that adopts a waiting candidate was ordered without that candidate's clearance.

**Fix.** The order carries it.

**Test.** `a_clearing_that_is_approved_only_after_a_night_still_clears`.

**Cost.** None.
