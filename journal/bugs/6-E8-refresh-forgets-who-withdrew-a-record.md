# E8. A refresh forgot who had withdrawn an added customer's record

**Found by.** A tester (a model) of updates.

**How it showed.** `no_record` named payroll for an added customer, and after a refresh named nobody.

**Cause.** A new version took over the customer's peak, but not that the member had held a record.

**Fix.** An added customer has a peak only at a member that has held their record. So a row that takes over a peak now counts as held, and passes the peak on at the next switch.

**Test.** `intake::absences::no_record_goes_on_naming_who_withdrew_an_added_customers_record`, seen to fail without the fix.

**Cost.** None. The name is still forgotten if the bank itself withdraws the customer for a whole version. The alert is not.
