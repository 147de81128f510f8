# Quick acknowledgements

## The problem

At [full size](the-number-for-release-8.md), with nothing large under way, a small call to the bank's Garage took 30 to 55 ms. Its servers were 2 ms apart, and used a quarter of their processors.
Every earlier run had seen such times, and we had put them down to the store. But the times had two peaks, at 15 ms and at 55. Reads showed both, so syncs were not the cause.

Garage 2.2 seems to leave Nagle's algorithm on between its servers. It writes a message in pieces, the second piece waits until the first is acknowledged, and Linux puts that off for 40 ms.

## The test

We had the kernels of all twelve servers acknowledge at once, with `ip route change … quickack 1`, for 9 s under the full load.

| mean of small calls, ms | the 8 s before | meanwhile | the 8 s after |
|---|---|---|---|
| reads and lists, at nine servers | 22 to 35 | 11 to 19 | 27 to 39 |
| beginning or ending an upload, at those | 39 to 64 | 15 to 28 | 40 to 59 |
| reads and lists, at the other three | 28 to 45 | 32 to 37 | 35 to 43 |

We did not find out why three servers gained little.

## The options

| option | outcome |
|---|---|
| Tell operators to set `quickack` on their routes | It works, but needs root at each server, and changes every other connection there. |
| **`tribunal relay` acknowledges whatever it has read** | Chosen. It already stands in each connection between two servers, and hears both ends. It costs one system call for each read, and works on Linux only. |

On one loaded machine, with three Garage servers for the bank and 1,000 changed rows a second, the two relays took turns. Everything else was the same build.

| | before | after | after | before |
|---|---|---|---|---|
| the mean call to the bank's store, ms | 14.0 | 4.5 | 4.2 | 14.6 |
| calls of 40 ms or more | 12% | none | none | 13% |
| a changed row is served: p50 and p99, ms | 278, 577 | 140, 321 | 118, 273 | 279, 533 |

No test shows this, since it could only assert a speed. `bench/machines.py` now puts the relay before the members' servers too.
