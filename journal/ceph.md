# Ceph's gateway as the store

The manual named two stores for a bank's own machines, and both have faults that we can only work around. [Garage 2.2](stores-that-cannot-be-believed.md) acknowledges what it may lose, and [one silent SeaweedFS machine](bugs/6-K18-a-frozen-seaweedfs-server.md) stalls writes for a minute and a half. Ceph acknowledges a write only once every copy that is up has synced it. So we tried it.

All runs used `bench/ceph.sh`: Debian's Ceph 16.2.15, as three pretend machines on loopback, each with a monitor, an object daemon on a file, and a gateway. Tribunal was a development build. The one real machine has 32 cores, and other work kept its load between 100 and 730, so no time here is a measure of speed.

## The stores' own tests

`an_outside_store_conforms` passed, in 28 s. On Garage 2.2 it passed in 38 s.

`an_outside_store_keeps_every_acknowledged_put` put one 10 KB object after another, while one machine was killed, a second paused, the third killed, and then all were killed at once.

| settings | puts | failed | median | the four longest | afterwards |
|---|---|---|---|---|---|
| shorter heartbeats only; kills of 15 s and a pause of 25 s | 1,623 | 0 | 71 ms | 13.9, 14.3, 23.7 and 27.6 s | We took Ceph down by mistake while the test was still reading back, so it failed, and shows nothing about loss. |
| also `mon lease` and `mon election timeout` of 2; kills of 30 s and a pause of 40 s | 1,934 | 0 | 76 ms | 7.7, 8.2, 14.7 and 24.5 s | Every object was listed, and matched its digest. |

In the first run a stall lasted about as long as its fault. Ceph's log showed why: the dead daemon was reported at once, but the monitors first had to notice that one of them had gone, and hold an election. Hence the recipe's two settings. The test does not say which stall was whose. We take the two short ones for the kills, and the longest for the restart of everything.

## A campaign

`tribunal-lab campaign --seed 1 --seconds 200 --rate 200 --deadline-ms 1000 --store ...` ran with all five stores on Ceph, and the decision log in a bucket with Object Lock. Ceph suffered the same four faults meanwhile, the last just as the load ended.

There were 140 faults of the nodes, two refreshes and a rollback. Every promise was kept: 34,635 answers equalled their recomputations, no version went back, and each run gave the model that it gives without faults. Only 38% of requests were answered in full and in time, with the load at 300 to 730 and a node struck about every 1.4 s. We have no control for that on folders.

The log's bucket held only the log's folders, and the other none of them. An export read 36,670 decisions. It stated some streams as `unclosed`, as is to be expected of a campaign that wipes gateways' and mirrors' disks. We did not trace each one.

## What did not run

We meant to strike Ceph under a feed of updates too. A version was trained, but our table was too small for the feed. The real machine's disk then all but filled, a monitor stayed down, and `doctor` failed every store for being too slow. So no update has been made on Ceph.

## What we learned about the script

- Ceph 16's gateway insists on an encrypted link to the monitors, which needs keys. The trial has none, and so sets `ms mon client mode = crc`.
- Ceph 16 sends no `Server` header. Nodes know it by its requests' IDs, and then leave out the listing that guards against SeaweedFS.

## The choice

The manual now recommends Ceph on a bank's own machines. It needed no precaution in our code, lost nothing, and recovered by itself. Its price is operating it, and a longer stall than Garage's.

**Not tried:** separate machines, TLS, a real power cut, full disks, the replacement of a disk, two sites, and any release after 16, which is old. A killed process leaves the page cache as it was, so these runs do not prove that Ceph syncs. None of this runs in CI.
