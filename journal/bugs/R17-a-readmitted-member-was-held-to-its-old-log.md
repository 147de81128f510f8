# R17. A member that was admitted again with a new store was held to its old log

**How it showed.** Found by an independent tester of the fixes of [U5](U5-a-restore-of-the-banks-site-forgot-erasures.md) and [V2](V2-a-restore-of-everything-took-a-version-back.md), which caused it. In three runs of six, every `train` after the admission halted on a loss that never was.

**Cause.** The floor that members are told dropped an expelled member only if the record was what raised its version. The leader's pulse or a member's proof could come first.

**Fix.** Every read of the record cuts that floor down to the members of the gateway's own.

**Test.** The story `members_are_not_told_an_expelled_members_position_under_a_version_that_came_before_its_record`.

**Cost.** None.
