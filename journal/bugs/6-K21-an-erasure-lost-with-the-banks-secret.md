# K21. An erasure that is lost with the bank's secret does not count (open)

**Found by** a review (by a model) of the manual. [R66's fix](6-R66-new-secret-after-a-restore.md) exposed it.

**How it shows.** The bank loses an erasure that only one other member has stored, and replaces its secret. `status` counts the erasure, but the customer is scored.

**Cause.** The exchange of registers carries only records under the bank's present key. Of the others the coordinator learns a count, and not whom they name.

**Left to try.** Members hand those records back too, and the coordinator checks them against the bank's key in an earlier charter. It must not adopt them, since a thief of that key could erase anyone. So it needs a state in which a customer is refused until an operator decides, and a command for that decision. Neither has been built.

**Test.** `a_customer_whose_erasure_was_lost_with_the_banks_key_is_not_scored` is expected to fail.
