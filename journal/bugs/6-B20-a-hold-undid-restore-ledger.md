# B20. A backup's hold undid a step of `repair restore-ledger`

**Found by** a tester (a model) of the operator's tools, as a lead.

**How it showed.** While a backup ran, or after one was killed, the repair reported success and left the head of an abandoned history in the bank's store. The bank would dispute the restored record for ever, and the repair refuses to run twice.

**Cause.** A deletion that meets a hold is dropped, and no later tidying deletes that head.

**Fix.** It is deleted even if held, since no backup needs it.

**Test.** `r57_a_backup_of_an_abandoned_history_does_not_lower_the_version`, which now repairs under a hold.

**Cost.** None.
