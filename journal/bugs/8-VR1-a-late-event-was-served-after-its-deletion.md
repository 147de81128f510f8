# VR1. An old event that was appended after a deletion was still served

**Found** by a tester, a model, in the fix for UZ4. 7.0.0 has it too. With a warehouse's timestamp, or a deletion that came twice, 100 of 100 deleted customers were served.

**Cause.** A refusal by the inner tool's order was taken for agreement with the warehouse's.

**Fix.** Now [every reading must agree](../every-reading-of-a-feed.md), and one that fails refuses the file. A position is checked only against its own tool's clock.

**Cost.** An inner order that cannot be read needs `feed.order`, even if the warehouse's commits differ.

**Test.** `feed_stacks::events_that_were_appended_late_give_the_truth_or_a_refusal`.
