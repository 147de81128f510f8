# A51. A clearing did not end an update's `anomaly`

**Found by** a tester (a model) of the clients.

**How it showed.** Ten customers had an `anomaly` from an update that payroll's table lacked. `repair clear-alerts` succeeded, all ten stayed referred, and a second clearing said that there was no such alert.

**Cause.** The next version did not take the cleared alert over, but found it anew when the row was sent again. The test of an update never asked whether its view had been accepted.

**Fix.** An accepted view has no `anomaly` in an update, as it has none in a seal.

**Test.** `a_clearing_ends_the_anomaly_of_an_update_that_the_table_lacks_and_no_other`.

**Cost.** Once an alert has ended, an update within a threshold of the accepted view raises no `anomaly`, even for towers that contradict each other. That was already so for a table's row.
