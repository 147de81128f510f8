# UR5. Sound periods still overlapped east of Greenwich

**Found** by a tester, a model, in the fix for TE2. Six of six random histories from Berlin, Tokyo and Auckland were refused.

**Cause.** In the east a midnight moves forward, past the start of the long period that follows it. That period took the short one for its next, and so did not end where its true successor began.

**Fix.** A period that ends before it begins, inside another, is passed over. It costs nothing, since it never held.

**Test.** The mornings in `dated::periods_that_meet_at_a_local_midnight_and_just_before_do_not_overlap`.
