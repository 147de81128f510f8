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
