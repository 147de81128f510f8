# X93. A member whose data is noise is cited

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** It was named, and asked, in half of the notices.

**Cause.** `rank` keeps every driver above zero.

**Fix.** **Still open.** None has been tried, for lack of time. A driver must be large enough to matter, and that bound needs measuring.

**Test.** `open_bugs_in_notices::a_member_whose_columns_tell_nothing_is_seldom_a_reason` is expected to fail.
