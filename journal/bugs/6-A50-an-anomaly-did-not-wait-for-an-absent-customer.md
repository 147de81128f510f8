# A50. An update's `anomaly` ended if the bank's table lacked its customer for a night

**Found by** a tester (a model) of the clients.

**How it showed.** Ten customers kept an update's `anomaly` in a table with many such rows. The bank's table lacked five of them for one refresh. They returned with no alert, and four got loans.

**Cause.** [A35](6-A35-a-seal-ended-an-updates-anomaly.md) carried a disputed view only from row to row. Only peaks waited for absent customers.

**Fix.** A run lists the disputed views of those whom its roster lacks, as it does their `replay` alerts, for as many versions or until an erasure. A customer takes theirs on returning in a table or by an update.

**Test.** `an_anomaly_waits_for_a_customer_whom_the_banks_tables_lack`.

**Cost.** About 100 bytes in the header of the history's index for each such alert. An earlier header reads as listing none.
