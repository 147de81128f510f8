# K29. A recorded run did not end (not repeated)

**Found by** an independent recorder, on [the tenth of its clusters](../audit-rounds.md), with seed 4610.

**How it showed.** The run hung. Neither its logs nor that recorder were kept, so the seed cannot give the same faults again.

**What we tried.** Another recorder ran a bank on two sites, on etcd and Garage, with 3,000 customers, feeds of updates and an operator's orders. It used a release build of 33fb4d9a, on a machine whose load rose from 10 to about 190.

| run | answers | updates, all acknowledged | the last order ended | the closing checks took |
|---|---|---|---|---|
| 30 kills, pauses, cuts and lost disks in 200 s | 19,757 | 517 | 72 s after the last fault | 460 s, for 530 commands |
| no fault, on four shared cores for 240 s | 27,786 | 689 | 60 s after the feeds stopped | 372 s, for 404 commands |

Both ended by themselves, and no node died. In the first, a training outlasted the recorder's 150 s, since its coordinator and trainers were struck again and again. It was served after 192 s.

The checker found nothing lost. It questioned six answers about a customer whose withdrawal was overdue, which named the bank as missing, as is promised.

**What it waited for** is unknown. A run that is only slow can look hung, since the recorder prints nothing during its closing checks, and [an order can take minutes](6-K28-slow-refreshes-on-a-busy-machine.md). That does not rule out a hang, but leaves nothing for a test to show.
