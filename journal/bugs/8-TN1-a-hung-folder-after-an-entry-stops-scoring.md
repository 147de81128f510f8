# TN1. A folder that hangs just after an entry stops all scoring

**Found** by a tester, a model, in 7.0.0. The bank's store, a folder, hung while updates flowed. In 3 of 25 outages, both gateways refused every customer from one lease later until it was back.

**Cause.** An entry was stored and announced, and no gateway had read it. Entries pass through the mirrors' memory only for a bucket, and an overdue one stops all answers, since it may hold an erasure.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `serving::open_bugs::scoring_outlasts_a_folder_that_hangs_between_an_entrys_put_and_the_gateways_read`. It forces the race by hanging only the gateway's reads of entries.
