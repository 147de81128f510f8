# N36. An order failed at once if the bank's store was a folder that was out of reach

**How it showed.** Found by the audit, with seed 2029. A `rollback` that was given during a one-second outage of the bank's store said "cannot open the store". An order that is already under way waits through such a fault.

**Cause.** Every operator's command began by making the store's folder if it was absent. An order needs the store only for a copy of the ledger's record, and already does without that when a bucket does not answer.

**Fix.** For those commands, a folder that is out of reach fails only when it is used, as a bucket does. A path that holds a file, or where no folder can be made, is still refused at once.

**Test.** `an_order_that_is_given_while_the_banks_store_is_away_waits_for_it` was seen to fail without the fix.

**Cost.** `status` now warns that the store did not answer, where it used to fail.
