# Losing a gateway at peak

## Problem

On loopback, killing a gateway at 30,000 requests a second cost a few hundred retries. On separate machines, with TLS, the
first try was a collapse: **for 14 seconds no request was on time**, and the worst window scored zero. Cutting a gateway
off, and killing or cutting off an embedder, cost nothing in the same run.

## How we knew where to look

The load reports how late it sent each request, and that was 3 s. The same fault with six sending threads, and not two, left
all 660,000 requests on time. So the client had tipped over first. But the surviving gateway had also refused 18,000
requests and degraded 4,800, and real clients will tip over too.

The loop, as we read it from the code, was this. Failing over delays the client a little. More requests are then in flight than it has
connections. Each opens its own, a TLS handshake costs as much as many requests at both ends, and so the delay grows.

## What changed

- **The client opens at most four connections at a time to a gateway, for each thread.** A request that finds none idle
  takes whichever comes first, a returned connection or a turn to open one. Anyone who writes a client should do the same.
- **The gateway shakes hands on a thread of its own**, so a storm slows only the newcomers.
- **The gateway refuses later.** It had refused any batch that had queued for 50 ms, and began shedding at a standing
  queue of 30 ms. Both threw away answers that would have been on time. The limits are now 100 and 60 ms, and members get
  at least 75 ms however long a batch has queued.
- The load uses a thread for each 8,000 requests a second, not 20,000, and captures no backtrace for a failed request.

We changed these together, and did not measure them apart. The runs are in [another entry](lookup-against-bundle.md#the-lookup-path-at-full-size).

## The wrong guess

Every earlier measurement of failover was in plain HTTP on loopback, where a new connection is almost free.

## The last thousand requests

Later, with two gateways at 30,000 a second on separate machines, a loss of power still left 991 of 7.2 million requests shed or late. A loss alone did not
reproduce that on one machine. It took a short stall beside it, such as virtual machines often have. Reading the client with that in mind, we changed five things together.

- **Its room was sized for all gateways being up.** `load` allowed each thread 256 requests in flight to a gateway, which is 34 ms of traffic once there is only one.
  It now allows for 100 ms with one gateway lost. The reserve of retries is the same number, so it grew too. The share of one call in ten, which prevents storms, did not.
- **A stalled survivor looked no better than the dead gateway.** Both were unhealthy, so new calls went to the one with fewer in flight. Now the one that has been silent for less time wins.
- **HTTP/2 is the default**, and connections for the whole of a failover's traffic are kept open to every gateway, and opened again after it restarts.
- **Streams go round the connections**, 64 at a time. Always taking the first would leave a client on one of the gateway's threads, and its other connections cold.
- A gateway counts as silent after a quarter of the deadline, and not a third.

`bench/failover.sh` ran three times on a quiet machine, with gateways of four cores, TLS and the dev profile. "Before" is `1029ca6`, over HTTP/1.1. Each run has 150,000 requests.

| one of two gateways | missed, before | missed, after | p99 ms, before | p99 ms, after |
|---|---|---|---|---|
| is killed | 0, 0, 0 | 0, 0, 0 | 8.2, 3.6, 2.5 | 5.1, 3.6, 4.1 |
| goes silent | 0, 0, 0 | 0, 0, 0 | 3.0, 2.6, 3.0 | 5.2, 3.7, 4.5 |
| goes silent, and then the other and the client each stall for 80 ms | 289, 31, 402 | **0, 0, 0** | 85, 78, 86 | 89, 74, 78 |

The price is about 0.3 ms on the median at this rate, and perhaps a millisecond at p99. We did not find out which of the changes costs that.

**The sync is half of the median.** With the log in memory the median was 1.0, 0.8 and 0.8 ms, and on the disk 1.9, 1.5 and 1.6.

**What limits HTTP/1.1 is the gateways' processor time.** At 120,000 a second, a request cost them 67 to 98 µs over HTTP/1.1 and 48 to 53 µs over HTTP/2, counting handshakes, so eight cores were
full or nearly so. Each request has its own read, write and TLS records, and there were 2.3 to 2.8 packets for each, against 1.6. It also gets worse with delay, since more requests in flight means more connections:
offered 240,000, a request cost 95 to 129 µs over HTTP/1.1, while over HTTP/2 it fell to 35 to 40, because more requests shared each packet. That is why HTTP/1.1 tips over where HTTP/2 levels off.

**The Python client moved from urllib3 to pyqwest**, which wraps Rust's `reqwest`, because urllib3 does not let threads share a connection of HTTP/2. We did not measure its speed.
