# A60. A rollback or a restore ended `replay` alerts, once the member had lifted its threshold

**Found by** a tester (a model) of the core.

**How it showed.** The telecom's update raised `replay` on 190 customers, and a later one gave 300 others a bad row. After a table with the true rows and a rollback, the same updates were served, 110 had no alert, and 22 were certified approvals. A rollback that the member missed did the same, and so did a restore of the bank's store.

**Cause.** Updates that are sent again come together, and all their rises count first. Only a peak that is handed over says that its leap came earlier. But one was handed over only if it was higher than the row's own, and a coordinator's disk had only the peaks that rose. Most leaps are from the sealed peak.

**Fix.** A peak that an update has fallen from is owed, whether or not it ever rose. The disk records it, and it stays owed while its member is behind. A row that is owed one is judged by the sealed threshold.

**Weighed and not built.** Not counting the rises that arrive with a leap would alert an honest day's batch wholesale, and would miss a leap whose row was sent once more after the rises. Judging all that is sent again by the sealed threshold would alert that honest day after every rollback.

**Test.** The four in `intake::thresholds`. Each also has customers who fell as far after the lift, and who must gain no alert.

**Cost.** 19 bytes on each coordinator's disk for each fall beyond the threshold. After a rollback or a loss, a customer whose leap was taken back and made again after the lift gets an alert too.
