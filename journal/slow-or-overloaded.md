# Slow or overloaded, in nginx and in Python

**Problem.** Behind `deploy/nginx.conf`, an ordinary client [lost 9% to 12%](slow-faults.md#the-release-on-an-idle-machine) to slow mirrors, which cost our Rust client nothing. And nobody had overloaded the Python client.

These runs had a release build of `0ad0b2d4` and 15,000 requests a second. The trial, the client and nginx shared eight cores of a machine at a load of 170 to 280. A stretch had 104,900 requests.

## nginx

**One worker was a cause by itself.** It took 55 µs for each request here, so 15,000 a second left it nothing for a burst of new connections. Every configuration then missed 8% to 37%, or up to all while other work shared the cores.
Those were some twenty runs, and say nothing else. The file asks for a worker on each core, and the runs below had four.

| with both mirrors syncing in 30 ms; each row adds to the last | missed |
|---|---|
| as it was | 1,044, all 429s |
| 4,096 under way for a token, in place of 1,024 | 223, all late |
| `multi_accept`, as many idle connections as may be under way, and no line of log for each request | 58; 2,615 |
| room for descriptors at the gateway | 16; 287 |
| **only the first try is cut short, after 50 ms** | 0; 0 |
| the same after 35 ms | 0; 0 |
| the third row, with no short timeout at all | 0 |

- **A count of requests under way cannot tell slow from overloaded.** Replies of 68 ms filled it. A rate can, so `limit_req` now guards the gateways, and the count is only a backstop.
- **Two tries of 80 ms made a request late that one would have answered.** When all gateways are slow, the second try must be patient, and the first so short that both fit in 150 ms.
- **The gateway stalled as its connections doubled.** Linux grows a table of descriptors by doubling, and in a process with threads it then waits for an RCU grace period. A small program took 35 to 106 ms at each doubling from 256 to 4,096. A gateway now grows the table before it has threads. In these runs a preloaded library did that.

| missed, with room for descriptors, one run each | as it was | 50 ms | 35 ms |
|---|---|---|---|
| the only mirror is 40 ms away | 224 | 0 | 0 |
| the bank's disks sync in 15 ms | 0 | 11 | 0 |
| a gateway is 300 ms away | 0 | 0 | 136 |
| it is 100 ms away | 0 | 1,357, in one stall of 0.4 s | 0 |

**The costs.** A shorter timeout sooner strikes out a sound gateway that stumbles, and for 2 s the distant one then gets its share again. So we chose 50 ms over 35. With no timeout a distant gateway costs 0.8%.
And the rate must be set, where the count nearly set itself. A client that queued behind 2,048 connections offered twice the best rate of a gateway that had a quarter of a core:

| | on time, as a share of the best rate |
|---|---|
| 256 under way, as the file advised | 80%; 97% |
| a rate of three quarters of the best, as it now advises | 75%; 75% |
| a rate that was left far too high | 1%; 2% |

## Python

The client never judged by how long a reply took, so a slow service cost it nothing. But calls that found no connection free all waited on one condition. In an overload most were sent when it was too late, and timed out, which also closed the gateway's connection.

`bench/python_client.py`, one run each. A Python process cannot fill a gateway, so the limit here is 16 connections to a trial whose disks sync in 20 ms.

| | on time at half of the best rate | kept of it at three times | failed, of 160 threads that call in a loop |
|---|---|---|---|
| as it was | 100% | **2.4%** | 288 calls |
| in order, and newest first once the oldest has used half of its time | 100% | **86%** | 0 |

We did not build "always newest first", or a gateway's 50 ms. Either would starve some threads of a caller that merely has more of them than connections. The price is the first second of an overload, which is the missing 14%.
