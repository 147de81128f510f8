# A healthy leader was unseated

**Problem.** In two rollbacks at 250 million customers, a standby coordinator took the lead from a healthy leader three times. The new leader had to load the versions, so changed rows waited up to 60 s. No log said why.

## The cause

The store's log of calls showed it. While a run is paused, each coordinator writes and deletes 64 KB to see whether the store takes its writes, and a standby that reaches more for 3 s takes over.

- **Both coordinators wrote the same name**, and so did the leader's own watch on the store. Before Garage 2.6 such a write is an upload in parts that is read back. One coordinator's delete then failed the other's upload with 404 or 400, or its reading back, and the write began again.
- **A write that took over 1.5 s counted as refused.** With five calls of 0.1 to 0.7 s each, that was a toss of a coin. In the 4 s before the first takeover, the leader's writes met two errors and were cut off twice, while the standby's mostly ended in time.

We had suspected the disks, since one coordinator had warned of a hung disk a minute earlier. Neither did at the moments of the takeovers.

| option | outcome |
|---|---|
| A smaller write, which needs one call | Rejected. Garage keeps small objects with its metadata, so they succeed on full disks. |
| Wait 10 s for the write within each measurement | Rejected. The other things that a coordinator reaches would be as stale, and a member's return could then unseat the leader. |
| **A name for each coordinator, and a write that outlasts measurements** | Chosen. Only a write that fails, or takes the 10 s after which a run calls the store hung, counts against a coordinator. |

**Cost.** A leader whose calls to the store vanish with no error, while the standby's succeed, then gave way 8.5 s later, which [the second reading](#a-second-reading) mostly undid. A standby logs both coordinators' reach when it takes over.

## Two other waits from the same visit

**A roster was fetched twice.** Four embedders fetched nearly all of a 4 GB roster and then began again, so their members' rows waited 43 s. The load belonged to whichever call had first asked for it, and ended when that call gave up. We could not tell from the logs which call that was. The load now belongs to the version, and ends only when the embedder lets go of that.

**A returning gateway applied 14 million changed rows on one core**, in 62 to 106 s. A node that reads many entries at once now writes each entry's rows on all its cores. On eight cores of a busy machine, with 6 million changed rows of 6 million customers, the old and new builds took turns:

| | before | after |
|---|---|---|
| until the gateway has loaded, s | 9.2, 9.6, 10.2 | 6.5, 6.8, 6.8 |
| processor time, s | 13.5, 14.0, 14.7 | 16.8, 18.4, 17.7 |

That is less than we hoped for, and we did not profile the rest. An entry of a few hundred rows for each member gives each core little to do, and reading the next entries does not overlap with applying these.

**At full size, neither of these two changes gained anything that we could measure.** [The next visit](the-number-for-release-7.md#the-three-earlier-faults) saw no load dropped, and still two fetches of the roster. The second seems to be the log's compaction, which loads a table of its own while the first load is under way. So our guess at the cause was wrong, or only half of it. The leader was not unseated again.

## A second reading

A second model slowed each coordinator's writes to a folder, and timed the takeovers on real processes. The fix kept a healthy leader, but it also made an unfit one give way up to 10 s later. That held even for a hung disk or a lost member, because a coordinator reported nothing until its first write had ended.

So a coordinator now reports at once, and says whether its write is overdue or quick (within 0.5 s). **An overdue write counts against a coordinator only while the other's are quick.** Each figure is one run on a busy machine, in seconds until the takeover. A dash means that the leader stayed, for 20 to 150 s.

| | before | the first fix | now |
|---|---|---|---|
| paused run, writes take 1.2 to 2.6 s at the leader and 0.8 to 1.4 s at the standby | 5.6 | – | – |
| paused run, 0.6 to 1.9 s for both | 128 | – | – |
| paused run, 0.1 to 2 s for both | – | – | not run |
| paused run, 4 to 12 s for both | – | 22.1 | 13.7 |
| paused run, the leader's calls hang | 5.3 | 15.3 | 5.2 |
| paused run, the leader's calls fail, and the standby's take 4 to 5 s | – | 7.1 | 7.3 |
| an erasure waits, the leader's calls hang | 8.6 | 18.9 | 8.3 |
| an erasure waits, the leader's calls fail | 7.2 | 7.3 | 6.9 |
| the leader's disk hangs | 4.4 | 5.0 | 4.5 |
| and writes take 4 to 5 s for both | 6.2 | 9.3 | 5.9 |
| and the store hangs for both | 7.3 | 16.5 | 7.4 |
| the leader is cut off from a member | 7.2 | 6.7 | 6.0 |
| and writes take 4 to 5 s for both | 9.2 | 11.4 | 7.3 |
| and the store hangs for both | 10.7 | 18.5 | 8.8 |

**What remains.** Writes that take about 10 s for both still move the lead by chance. A leader whose calls hang while the standby's take over 0.5 s gives way only after about 13 s. One whose own writes take over about 4 s, beside a standby whose writes are quick, gives way as it did before either fix.

The roster's load recovers as it did. Once a hung, failing or absent folder was back, an update was served within 2 s in both builds. A read that never returns held both for 5 minutes, the limit on any call to a folder.
