# X93. A member whose data is noise was cited

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** It was named, and asked, in half of the notices.

**Cause.** `rank` kept every driver above zero.

**Fix.** A reason must weigh a third of the strongest, but never less than 0.05 log-odds, nor more than 0.15. The same bound holds for members, codes and fields, which keeps the ranking whole. [The measurements](../notices-with-a-reason.md#small-books-and-idle-members).

**Cost.** A notice has about 3.2 reasons, where it had 3.9. A real cause below the bound goes unnamed.

**Test.** `notices::a_member_whose_columns_tell_nothing_is_seldom_a_reason`.

**Notices of earlier releases' decisions change too.** The upgrade tests count each such difference exactly. Those counts, and the codes that X94's rule adds for 6.0.0's store, were taken from the program's output.
