# X52. A member ended its replays by lifting its threshold

A tester, a model, found it in 7.0.0.

**Trigger.** Thirty other rows were made much riskier, and the next run ended ten standing replays.

**Cause.** An alert was held to its member's present threshold, and its peak faded by that too.

**Fix.** An alert keeps the threshold that it broke, and its peak fades by that. A run eases it only as far as the other members' data calls for as well: see [the design](../alerts-at-the-edges.md).

**Cost.** None in size. The threshold takes bits that 7.0.0 left at zero, and an alert of that release takes its checkpoint's.

**Test.** `alerts::edges::a_member_that_lifts_its_threshold_ends_none_of_its_replays`.
