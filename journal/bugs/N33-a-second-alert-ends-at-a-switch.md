# N33. A new `replay` on a customer who was once cleared was ended by the next switch

**How it showed.** Found by an independent tester of the fix of [N10](N10-alerts-forgot-updates.md). The bank cleared an alert. The member later sent a bad row for that customer, and then the same good one, which raised a new `replay`.
A rollback ended it, and so did a run that had already read the updates, such as one that waited for approval. The referral became a certified approval, on the view that the bank had accepted once before.

**Cause.** A row took over no peak if its alert had ended in the new version's history, and its view had stayed put. Nothing told the alert that was ended from one that was raised afterwards.

**Fix.** A history now says which alerts its own run ended. Only those endings outrank a peak of the served version, and only when that run's version first replaces it. The served version began with every other ending,
so a peak that it has must be newer. In a rollback, and when lost entries are collected anew, no ending outranks a peak. The leader writes its finding beside the peak in the entry, so a standby agrees.

**What was rejected.** To take the peak whenever the served version had the alert as ended too would undo a second clearing at its own switch. To compare positions in the member's log would rest on the member's word.

**Tests.** `a_new_alert_on_a_customer_who_was_once_cleared_outlasts_a_switch`, in `model`, was expected to fail, and now passes. `a_second_alert_outlasts_a_rollback_to_the_version_that_cleared_the_first` shows it on real processes.

**Cost.** An entry's peak has one more field, and the history of a run that ends alerts has one more bit for each customer. If the bank clears an update's alert, rolls back to before that, and then rolls forward again, it may have to clear the alert once more.

**Attacked.** An independent tester's 150 random steps of leaps, clearings, rollbacks and kills lost no alert, where the earlier build lost five in 48.
