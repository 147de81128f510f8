# U94. An old erasure ends rows in the new log of a member that was admitted again

Found by an independent tester of the fix of U91, which caused it. **It is open, and no fix has been tried.**

**How it shows.** The bank erases a customer. Payroll is expelled, and admitted again with an empty store. Early in its new log it sends a row for that customer, and later the bank adds them again. They are certified on payroll's nulls.

**Cause.** An erasure keeps each member's position by that member's name, and since U91 a return carries it. Nothing ties the position to a log, so it applies to the new one as soon as that has grown so far.

**The fix to try.** Name the log beside the position, or pass over erasures from before a member's log began. The fix of U91 stays, since that bug took only one restore. Until then, admit a member again with the store that it had.

**Test.** `u94_a_readmitted_members_row_is_dropped`, in `known_issues`, is expected to fail.
