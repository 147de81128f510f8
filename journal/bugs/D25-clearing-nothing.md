# D25. `repair clear-alerts` cleared nothing, and did not say so

**How it showed.** For an unknown customer it published a version, and exited with 0.

**Cause.** The run passed over IDs that it could not find, and customers who had no such alert.

**Fix.** The command refuses an ID that the served version does not know, before it orders a run. The run warns of the customers for whom it found nothing to clear.

**Tests.** `clearing_the_alerts_of_an_unknown_customer_is_refused` was seen to fail without the fix. `an_alert_that_updates_raised_lasts_until_it_is_cleared` checks the warning.

**Cost.** The command reads the served version's roster.

**What is left.** An alert on an update that the member's file lacks is cleared with no warning, and then raised again, if the file's row is much riskier.
