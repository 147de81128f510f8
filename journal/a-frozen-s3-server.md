# A frozen S3 server

**Problem.** With one of three Garage servers stopped for 70 s, rollbacks did not end, and overdue updates degraded answers. [A race of servers](slow-faults.md#the-frozen-garage-server-again) in our client had helped in only half of the runs.

**Cause.** Garage 2.2 reads from itself and from the peer with the lowest mean ping, and every put begins with a read. A ping that fails does not raise that mean. So a frozen peer stays first, and costs each call `rpc_timeout_msec`, until its connection closes.
Its kernel keeps that open, and Garage closes it after five failed pings, 15 s apart. Both numbers are constants. When both survivors prefer the frozen peer, no client can help.

| option | outcome |
|---|---|
| A shorter `rpc_ping_timeout_msec` | Not tried. It takes at most 5 s off the minute. |
| A shorter `rpc_timeout_msec` | It is also the timeout of writes, and [1 s failed them](two-sites.md) on a busy machine. |
| A watchdog kills the server | Not built. A process that waits for a hung disk may not die, and a false alarm costs a restart. |
| HAProxy, with `on-marked-down shutdown-sessions` | Not tried. It should do, but conda-forge lacks it, so a trial could not fetch it. |
| **`tribunal relay` stands before each server's port for peers** | Chosen. When a reply is 0.5 s late it opens a connection and leaves. If the server has not closed that within 1.5 s, the relay closes the peer's. |
| **The race in our client, again** | Chosen too. Each of our processes otherwise gives the frozen server itself 10 s. A race now ends after 1 s, since its winner may have been waiting for the same server. |

A peer dials again at once, and the relay leaves that connection waiting. So a false alarm costs about a second, and a server that wakes is back at once.

## Every run

Each had a fresh trial with its disks in memory, 300 requests and 100 updates a second, and a rollback during the 70 s. Figures are for north, south and the third. Every answer was in the log.

| | cores | rollback, s | slowest update until served, s | degraded | otherwise missed, of 21,878 |
|---|---|---|---|---|---|
| neither, on a release build of `38859476` | shared, at a load of 100 | none ended | 73, 37, 72, and 541 still waited | 1,142, 0, 1,064 | 258, 0, 220 |
| the relay alone, on a test build | shared, at 200 to 270 | 38, 39, 40 | 13, 15, 17, and 38 still waited | 0 | 305, 285, 1,135, nearly all late |
| both, on a test build | eight of its own | 4.8, 4.9, 5.2 | 4.1, 5.9, 4.4 | 0 | 0 |
| the same | eight of its own | 5.8, 4.6, 5.8 | 3.6, 4.5, 4.2 | 0 | 0 |
| the same | shared, at 270 to 330 | **21**, 9.8, **30** | 13, 8, 13, and 169 still waited | 0 | 2,077, 5,270, 881, mostly late |

In the last row whole seconds of requests were missed, which need no store, so we lay it on the load. We had no run without the fault beside it.
A recorded run with 17 kills and 12 pauses of Garage servers and nodes was clean, and its 13 backups had all 2,877 acknowledgements that were sought in them. Its relays closed connections only to servers that were paused.

**What is left.** The relay shares its server's machine, so a silent machine still costs the 13 s of `tcp_retries2=5`. A server whose disk hangs is cut off only once it stops taking connections, which was not tried.
