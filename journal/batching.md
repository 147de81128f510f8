# How long to gather a batch

*Gateways now [score from a bundle](the-bundle.md), and gather no batches. This entry describes the first design.*

**Problem.** A batch costs five gRPC calls whatever its size. With a rest of 1 ms between batches, 1,000 requests a second took 0.28 of a
gateway core and as much again at the embedders. And a call with 1,000 customers shared a thread and a deadline with single requests.

    LIMITS='batch_spacing_ms = 2' RATES='10000 30000' bench/gateway.sh efficiency
    bench/gateway.sh batches

One gateway core, on the machine described in [gateway efficiency](gateway-efficiency.md). Medians of three runs of 4 s. Timers round up, by as much as 1 ms.

| longest rest | at 10,000/s: gateway + embedder cores | p50 | p99 | at 30,000/s: cores | on time, each run |
|---|---|---|---|---|---|
| none | 1.01 + 1.08 | 2.1 ms | 6.2 ms | overloaded | 16%, 9%, 14% |
| 1 ms | 0.54 + 0.32 | 2.2 ms | 3.8 ms | 0.98 + 0.36 | 100%, 100%, 100% |
| 2 ms | 0.46 + 0.23 | 2.8 ms | 4.9 ms | 0.95 + 0.28 | 100%, 100%, 76% |
| **4 ms** | 0.45 + 0.17 | 4.3 ms | 7.2 ms | 0.98 + 0.21 | 100%, 76%, 95% |
| 8 ms | 0.38 + 0.11 | 6.8 ms | 11.1 ms | 0.91 + 0.18 | 100%, 100%, 76% |

30,000 a second is the very edge of one core, so the last column tells only that having no rest is bad. That was our first idea
("take all that is queued"): the dispatcher wakes for nearly every request, and batches stay tiny.

**Choice.** The rest is half a millisecond for each row of the last batch, up to `batch_spacing_ms`, which is 4. A quiet gateway still
answers in 2 ms. A busy one pays 2 ms of the users' 150 for a quarter less processor time in all. 8 ms saves a little more, but takes from the
time that members have before the deadline.

## Large calls
Calls of over 64 customers no longer join batches. Two at a time are scored on threads of their own, from one version, 1,024 rows at a time with a
deadline for each. The rest wait their turn for up to 3 s, and only then are refused.

| 5,000 single requests a second, beside 8 clients sending 1,000 a call without a rest | singles' p50 | singles' p99 | batch answers a second |
|---|---|---|---|
| before | 49-56 ms | 80-96 ms | 144,000-161,000 |
| now | 8-9 ms | 16-18 ms | 127,000-146,000 |
