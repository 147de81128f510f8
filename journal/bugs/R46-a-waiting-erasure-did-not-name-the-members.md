# R46. A waiting erasure did not say that it waits for other members

Found by the independent tester of [R27](R27-an-erasure-that-one-member-heard-of.md).

**How it showed.** With three members' embedders down, `erase` said that it was waiting for a coordinator and the gateways, although those had long taken the erasure up.

**Cause.** Since R27 a report also waits for two other members, and the message had not followed.

**Fix.** The message names that wait too. It lists all that a report needs, and does not say which part is outstanding.

**Test.** `r46_an_erasure_that_waits_for_the_other_members_says_so`, in `commands`, was seen to fail without the fix.

**Cost.** None.
