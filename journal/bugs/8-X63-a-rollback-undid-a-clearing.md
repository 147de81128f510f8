# X63. A rollback brought back cleared alerts

A tester, a model, found it in 7.0.0.

**Trigger.** A rollback to a version with sealed alerts showed them again after `clear-alerts`.

**Cause.** A sealed `replay` was kept whenever a view had been accepted, and a sealed `anomaly` always.

**Fix.** A sealed `replay` returns only if it is a leap from today's peak, which a clearing lowers. A sealed `anomaly` does not return if its view is the accepted one, nor the name in a `no_record` if the withdrawal was accepted. An alert that only aged out returns as before, since nobody has looked into it.

**Cost.** An accepted view is forgotten once the row has moved far from it, and a rollback then shows the old `anomaly` again.

**Test.** `alerts::edges::a_rollback_brings_back_no_cleared_alert`.
