# UO2. Letting `models/` expire failed every backup

A tester, a model, found it. The fix for X5 had caused it.

**Trigger.** The bank let `models/` expire by age, as the manual allows, and gave `--since`. Each backup missed an object under `models/weights/`.

**Cause.** The rule for weights came before the one for expiry.

**Fix.** They may expire as their version's other objects may: once a later version had been published by the day given. The version that was being served on that day is still missed, since its decisions are kept.

A deleted `tables/opened`, which 7.0.0's changelog allows, is no longer missed either.

**Cost.** None.

**Test.** `the_banks_weights_may_expire_with_their_version`.
