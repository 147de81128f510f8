# E91. A file that was called `newer` outranked later rows that a journal brought back

**Found by** a tester (a model) of the operator's tools.

**How it showed.** Wednesday's and Thursday's files were lost, and Wednesday's was repaired with `--first-at newer`. A journal then brought both back, and Wednesday's rows were still served.

**Cause.** The file took the loss's end for good. But the operator had only compared it with what had survived.

**Fix.** Such rows are stored as undated too. The word holds until a row for the same customer comes back that was lost when it was given, or nothing above that customer's last row is still lost. They are then judged like a file with no position.

**Tests.** `a_file_that_is_called_newer_does_not_outrank_what_a_journal_brings_back_later`, and `a_file_that_is_called_newer_is_so_only_than_what_had_survived` for a loss that returns in parts.

**Cost.** If only part of the loss returns, or the surviving row is itself lost and put back later, the customer's row may be withheld until another is sent. Rows that were stored before the fix keep their rank.

## Open until [7.0.0](7-E91b-a-file-that-was-saved-again.md): E91b, the same rows in other bytes

**How it shows.** A repair lists a file from before the backup that has been saved again, and leaves out the later file that replaced its rows. It succeeds, and the old rows are served.

**Cause.** The guard knows a file by the digest of its bytes.

**Why it stays.** No fix was built. The index has no cells, and the log drops a replaced row once its successor is served, so there may be nothing to compare the rows with. A digest of the rows in each receipt would change the stored format. To ask for positions whenever a customer has an earlier row would refuse most sound repairs.
