# TN1. A folder that hangs just after an entry stops all scoring

**Found** by a tester, a model, in 7.0.0. The bank's store, a folder, hung while updates flowed. In 3 of 25 outages, both gateways refused every customer from one lease later until it was back.

**Cause.** An entry was stored and announced, and no gateway had read it. Entries passed through the mirrors' memory only for a bucket, and an overdue one stops all answers.

**Fixed in part.** They now pass through that memory for a folder too. A gateway turns to it whenever the store has kept it waiting for half a second.

**Cost.** With a folder, the leader also sends each entry to the bank's embedders.

**Open.** Scoring still stops if the folder fails at once and does not hang. So it does for an entry that the mirrors lack: one over 4 MB, over their rate, or older than 5 s.

The full fix needs a ruling on the promise that a gateway which lacks an entry for 60 s refuses (P43). Commit `3c53ff77` had it: a gateway refused only if another was answering from that entry, and otherwise the members' pings made them missing for the customers concerned. Its tests passed. It was taken out, since it changes that promise.

**Tests.** `serving::stalls::scoring_outlasts_a_folder_that_hangs_between_an_entrys_put_and_the_gateways_read`. `serving::open_bugs::scoring_outlasts_a_folder_that_fails_between_an_entrys_put_and_the_gateways_read` is expected to fail.
