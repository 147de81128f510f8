# D25. `repair clear-alerts` cleared nothing, and did not say so

**How it showed.** Found by the review of 1.0.0. For an unknown customer it published a version, and exited with 0.

**Cause.** The run passed over IDs that it could not find, and customers who had no such alert.

**Fix.** The command refuses an ID that the served version does not know, before it orders a run. The run warns of the customers for whom it found nothing to clear.

**Tests.** `clearing_the_alerts_of_an_unknown_customer_is_refused` was seen to fail without the fix. `an_alert_that_updates_raised_lasts_until_it_is_cleared` checks the warning.

**Cost.** The command reads the served version's roster.

**A gap behind the fix.** An alert on an update that the member's file lacked was cleared, and then raised again with no warning, since the file's riskier row set a new peak. While an update that has been accepted replaces
the sealed row, that row now sets no peak. `a_cleared_alert_on_an_update_stays_cleared_while_the_file_lags_and_once_it_has_caught_up` in `model` shows it, and that a further leap is still alerted.
