# K30. Answers were late or refused with no explanation (open in part)

**Found by** the project's own runs at full size, whose logs did not say what each request had waited for.

**How it showed.** 122 late answers in one second and 123 refusals for too few members, many with no fault. 610 late as a site returned, and 8,933 in a one-way cut.

**What we tried.** Each was run once more at a small size, on 32 shared cores at a load of 90 to 120. Beside the nodes, one probe timed a sync on their disk, and another read how long each of their threads had waited for a processor (`/proc/PID/task/*/schedstat`).

| run | missed | in those seconds |
|---|---|---|
| no fault, 2,000 a second, one disk | 133 of 140,000, all in one second | A sync took 91 ms, and a gateway's thread waited 50 ms for a processor. |
| `bench/sites.py`, cut from south to north for 15 s, 1,000 a second, disks in memory | 1,050 of 55,000, in 13 seconds before, during and after the cut | In each, a gateway's thread waited 69 to 285 ms for a processor, and the client sent up to 292 ms late. |
| the same, with south lost for 15 s and back with empty disks | 2,777 of 55,000, in 10 seconds, all after its return began | In each, a gateway's thread waited 71 to 186 ms, and the client sent up to 388 ms late. We stopped the script before its last checks. |

**Cause.** In these runs, every miss came with a wait for the host, and none as a fault began. A returning site's servers catch up on the same cores, which they would not on two real sites. That makes the same cause likely for the earlier runs, but does not show it.

**The 123 refusals.** None of those runs refused an answer. So we paused nodes of a small cluster five times each, under the default `serving.presence_ms` of 250, while two clients asked without retries.

| paused | answers | degraded | too few members | overload |
|---|---|---|---|---|
| nothing | 825 | 0 | 0 | 0 |
| one member's embedders, 600 ms | 915 | 135 | 0 | 0 |
| two members', 100 ms | 647 | 0 | 0 | 0 |
| two members', 600 ms | 877 | 2 | 125 | 0 |
| four members', 600 ms | 786 | 0 | 40 | 19 |
| both gateways, 600 ms | 607 | 0 | 0 | 0 |

A stall of half a second at two members' embedders gives such refusals, as it is meant to, and one of the gateways did not.

**Why it is open.** Nothing shows whether the embedders stalled in the run at full size, so there is nothing for a test to show.
