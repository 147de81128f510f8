# K28. Refreshes of 3,000 customers took minutes (no hang found)

**Found by** a tester (a model) in [the last attempt to break 5.0.0](../the-last-attempt-to-break-it.md), at a load of 70 to 750 on 32 cores.

**How it showed.** On two sites, with etcd and Garage, five refreshes took from 165 to over 200 s.

**What we tried.** A release build of 33fb4d9a ran such a cluster with no fault and no feed, at a load of 156 to 245. For one refresh at a time, we confined one kind of process to two crowded cores. The waits are for a processor, summed over threads (`/proc/PID/task/*/schedstat`).

| confined | the refresh, in s | Garage waited | etcd waited | the nodes waited |
|---|---|---|---|---|
| nothing | 21, 36, 12 | 80, 102, 33 | 167, 269, 79 | 203, 315, 74 |
| Garage | 73, 134 | 463, 990 | 382, 733 | 483, 843 |
| etcd | 45, 41 | 71, 63 | 1,106, 1,142 | 231, 195 |
| the nodes | 164, 26 | 65, 34 | 226, 141 | 9,435, 542 |

With feeds of updates, and everything on four shared cores, two refreshes and two refits took 25, 43, 111 and 96 s as the machine's load rose. Garage's log shows how the longest went:

| seconds | what happened |
|---|---|
| 0 to 63 | One term read, refitted, sealed and examined. It made about 85 puts in the bank's store, mostly one after another, and none came more than 5 s after the last. |
| 63 to 81 | The two gateways loaded the version. |
| 81 to 111 | The roll-out waited while entries of updates were stored. Each took 2 to 13 s, some were put three times, and Garage's pings to its own peers timed out. |

**Cause.** A refresh is a long chain of calls to the store and the ledger, however few its customers, and on a crowded machine each call waits for a processor in several processes. Every refresh ended by itself. That makes the same cause likely for the first five, but does not show it.

**What adds to it.** A call that lasts 250 ms has its server raced against the others. Those probes were a third of Garage's 18,854 requests during that refit. We did not measure what they cost. Trainers also give way to other processes.

**Fix and test.** None, since nothing waited for good.
