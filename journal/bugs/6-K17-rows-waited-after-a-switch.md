# K17. Changed rows waited 44 s after a switch

**Found by** [our run at 250 million customers](../the-number-at-the-target.md), on separate machines and Garage.

**What we tried.** `CUSTOMERS=20000000 RUN_SECONDS=75 bench/switch.sh`, which refreshes under 30,000 applications and 5,000 changed rows a second. All 25 nodes and both generators shared one quiet machine of 32 cores, with folders for stores. The releases ran alternately. This was before K6's fix.

| | 5.0.0 | 6.0.0 |
|---|---|---|
| the longest until a row was served, s | 2.8, 1.1, 1.0 | 1.0, 1.1, 1.1 |
| submissions that failed or were shed, of 375,000 | 18,024, 1,158, 507 | 82, 2,367, 606 |
| applications not answered on time, of 2,250,000 | 357,542, 28,114, 37,084 | 11,939, 38,599, 27,794 |
| the refresh, s | 46, 29, 28 | 32, 28, 32 |

No row was wrong, and none waited as at full size. So the wait needs a larger size or the busy store of that run.

**What is left.** Both releases missed applications and shed submissions. The five members' refreshes took the same cores, but we did not record when the misses fell, so we cannot say how many the switch cost.

**Since 7.0.0.** Three things that could hold every row up around a switch [have gone](../replies-and-entries.md): the next version's backlog shared a reply with the fresh rows, the leader read all the day's facts into that version between two entries, and one slow call to the store was waited out.
None is shown to be the cause, since the wait came after the switch, and the full size has not been run again. On Garage before 2.6 an entry's put is still not repeated.

**Seen again** at 250 million customers on Garage 2.2, before [an entry took one put](../one-put-for-an-entry.md). Rows took 18 to 33 s just before a switch, while four entries were judged for 11 to 13 s each. After it they took 10 to 30 s, while the bank's trainer read 200 MB a second from the store, and one entry took 19.7 s to store.
So it stays open. An entry still waits for one put, however busy the store is.

**And again** [with 7.0.0 nearly final](../the-number-for-release-7.md#changed-rows): up to 87 s in the 30 s from a switch, while the bank's embedders took the writer's role from each other on a busy store.
