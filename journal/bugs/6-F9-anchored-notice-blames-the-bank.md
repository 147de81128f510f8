# An anchored notice blamed the bank, whose data had helped (F9)

**Found by** a tester (a model) of a lender's work.

**How it showed.** On Taiwan, 31 of 784 notices gave the bank's data as the first reason, though the bank's own `reasons` said that it had lowered the risk.

**Cause.** A member's term moves with the bank's forecast of that member. All of that went into the bank's driver, and could turn its sign, while the bank's reasons cover only its lone panel.

**Fix.** Where the bank's driver would have the other sign than its lone panel, it is 0. The other members take the excess, each up to its published adjustment and never against its own values. What none can take goes into `base_risk`, as under the panels.
Scaling all the effects to the risk was tried first. It changed every answer's drivers, and the test of an anchored notice then failed, probably since a member with little against a customer could be scaled up to its caps.
Taking each member's published adjustment as its driver would add up with no scaling, but would blame members whose own scores speak for the customer. So a member whose adjustment is negative can still be named, if its data is worse than typical.

**Test.** `under_the_anchored_layer_the_bank_counts_against_a_customer_just_when_its_own_score_says_so`, and `a_receipt_with_the_drivers_of_release_5_is_verified_and_one_with_any_others_is_not`.

**Cost.** Anchored drivers change for the customers whose signs disagreed, also when an old decision is explained again. Risks and actions do not. An explanation scores the heads at least twice more. `review verify` accepts a receipt with 5.0.0's drivers too.
