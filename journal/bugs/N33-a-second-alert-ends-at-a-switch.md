# N33. A new `replay` on a customer who was once cleared is ended by the next switch

This bug is open. Found by an independent tester of the fix of N10.

**How it shows.** The bank clears an alert. The member later sends a bad row for that customer, and then the same good one, which raises a new `replay`. A rollback ends it, and so does a run that had already read the updates,
such as one that waits for approval. The referral becomes a certified approval, on the view that the bank accepted once before.

**Cause.** `Watch::inherit` takes over no peak for a row whose alert has ended in the new version's history, while the view stays put. It cannot tell the alert that was ended from one that was raised afterwards.

**Why it is still open.** It is not enough to take the peak whenever the active version had the alert as ended too, since a second clearing would then be undone at its own switch. A whole fix notes, with each peak and each ending,
the position in the member's log, which changes the formats of the history and the entries. That has not been built.

**Test.** `a_new_alert_on_a_customer_who_was_once_cleared_outlasts_a_switch`, in `model`, is expected to fail.
