# Overload

**Problem.** Offered 1.5 or 3 times its capacity, a gateway should still answer 70% of its best rate within 150 ms, and be back to normal a second
later, with no rating to tune. The first gateways collapsed to a few percent. Reading a request and writing any reply is most of the cost, so a gateway
cannot even refuse three times its capacity. The excess has to be kept from arriving.

    bench/gateway.sh overload stock

All figures are for a gateway on two cores of an AMD EPYC virtual machine that ran nothing else, with 300,000 customers, plain HTTP on loopback, every decision
synced, and runs of 3 to 6 s. Its host had other tenants, and the same run varied by up to a third. Rates are thousands on time a second.

## Choice
Each thread works on at most 1,000 applications at a time, and the rest wait. Once the oldest has waited 50 ms, the newest goes first. A request is refused only
after a second. A waiting request costs nothing, and keeps its connection from bringing another. A busy thread also accepts only 16 connections in each pass over its
ready sockets. [docs/one-machine.md](one-machine.md#overload) has the results.

## Options
The commit "Try a queue that serves the newest first, beside other ways of admission that the environment selects" holds them all. *Lap timing* is CoDel on the time
that a thread takes to pass over its ready sockets, with each refusal held back for 0.5 s. It was in use before the queue.

First, one run each, with `oha` on 16,384 connections or streams, timed from when each request was sent:

| | HTTP/1.1, 200 offered | HTTP/2, 330 offered |
|---|---|---|
| **the queue** | 60 | 92 |
| lap timing | 60 | 97 |
| no admission, and no limit on accepting | 37 | 93 |
| refusing at once when the places are full | 2 | 27 |
| the queue, with 300 places | 64 | 83 |
| the queue, refusing after 3 s | 53 | 76 |
| the queue, with 32 streams a connection in place of 256 | 50 | 13 |

Refusing at once is the worst choice. Closing the connection with each refusal did a little better than that with the oldest-first client below, and still left most requests late.

Then the closest ones took turns, while the host was busier. The first two columns use `tribunal load`. The last two use its earlier form, from the commit
"Score from a verified bundle in memory, and ask the members only whether they are present", which opens a connection whenever it waits and sends its oldest request first.
It offered 50 for 5 s, which was close to capacity, and the gateway was paused for 0.3 s.

| three runs each | HTTP/1.1, 210 offered | HTTP/2, 300 offered | after a pause: on time, of 250 | refused |
|---|---|---|---|---|
| **the queue** | 46, 37, 54 | 62, 51, 81 | 57, 78, 204 | 30, 26, 8 |
| lap timing | 49, 37, 41 | 67, 61, 54 | 176, 109, 26 | 14, 27, 42 |
| 2,000 places, refusing after 3 s | 41, 47, 44 | 58, 61, 63 | 126, 101, 102 | 1, 1, 2 |
| the same, with no limit on accepting | 44, 49, 43 | 68, 65, 63 | 86, 99, 90 | 5, 5, 5 |
| no admission, and no limit on accepting | | | 28, 65, 79 | 0, 0, 0 |

An earlier three turns gave the queue 48, 48 and 50 against lap timing's 51, 49 and 40 over HTTP/1.1, and 63, 54 and 62 against 79, 65 and 67 over HTTP/2.

**So the measurements do not show that the queue beats lap timing.** Over HTTP/2 it is probably about a tenth worse. We kept it because it never refuses a request that it
finds room for within a second, and because it does not depend on the order in which the runtime polls its tasks. Waiting for 3 s refuses far fewer, but has not been through
the full benchmark, and its extra answers are late. A request may now wait for 10 s, since after a short pause a late answer is worth more than a refusal.

**It can be worse than no admission below capacity.** At 35, half of capacity, a pause of 0.3 s led to no refusals, and the next second was all on time. At 50, in a quieter run
than those above, the queue refused 5,372 and took two more seconds to recover, whereas a gateway with no admission refused none and recovered at once.
Without a pause, 50 was on time with no refusals, also straight after an overload.

## What no server can cure
A client that keeps its excess in a queue of its own, and sends the oldest first, makes every request late before it is sent. The gateway could empty that queue only
by replying as fast as requests fall due, and a refusal costs nearly as much as an answer. The earlier `load`, offering 100, had nothing on time after its first second, though the
gateway gave 83 full answers a second. `oha` shows the same when it times requests from when they were due. Such a client needs a deadline, or more gateways.

## Wrong guesses
- We blamed admission when 354 over HTTP/2 gave only 58% of the best rate, and took 2.2 s to recover. The likelier cause was that a limit of 20,000 file descriptors left room
  for only 560 connections of HTTP/2, fewer than the client opened. There is now room for about 1,000, and the client opens half as many. Later runs gave 79% and 83%, but of a lower best rate.
- The first gateway capped the applications in flight and the age of its queue. The second shed load on measured delay, and had a rating, `max_per_second`. Both refused at once.
  A core that was full at 30 gave at most 3.7 at an offered 45 to 70, and stayed on time only if it was rated at a fifth of its capacity.

## A slow gateway is not a full one
The Rust client took any standing delay of 30 ms over its fastest reply for a queue. With slow disks it lowered its limit, saw no gain, and lowered it again, until it shed 90% of applications.

A queue grows until it fills the limit or nears the deadline, so the limit now falls only then. And a queue shortens when less is sent. If halving the limit has not taken a third off the replies, that wait becomes the new baseline.
A gateway could instead state its own queue in each reply, but that would miss the queues in its sockets and in a proxy. The Python client never judged by waits, and is unchanged.

The simulation in `balancer.rs` showed three wrong guesses:

| what we tried | what happened |
|---|---|
| Compare with the reply that caused the first decrease. | The queue was still growing, so true overload passed for slowness: 77% of capacity on time, from 100%. It is now the last request sent before. |
| One comparison for a whole run of slow replies. | A gateway that was both slow and full never got a baseline, since the first decrease had helped. Each gain now begins another. |
| Grow the limit by a quarter in each round trip, as before. | With a delay of 90 ms and three times capacity, it overshot, and 67% to 78% were on time. Growth now adds at most a tenth of the deadline, and over 90% are. |

A service that turns slower than two thirds of the deadline still costs some applications, while the client tries a lower limit.
