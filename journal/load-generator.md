# A client that fails over, and does not make overload worse

**The problem.** Offered more than it could answer, a gateway gave almost nothing on time, and stayed that way after the traffic fell. Much of that was the client's doing.
`tribunal load` had failover logic of its own, which opened another connection whenever it had to wait, kept requests for 5 s, and served the oldest first. The Python client tried
every gateway three times, with no deadline. And the plain Rust client shared no logic with either, so what we measured was not what a user would run.

**The choice.** There is now one Rust client, and `load` sends through it. The Python client has the same deadline, budget and bound in a simpler form, with no hedges and no adaptive limit.

| question | we weighed | and chose |
|---|---|---|
| How is a silent gateway noticed? | The old `load` asked each gateway for `/readyz` every 15 ms from every thread. With 40 threads and 8 gateways that is 21,000 requests a second. | By its replies alone. The gateway with the fewest requests in flight gets the next, so a silent one stops getting any almost at once. Only a gateway that has failed is probed. |
| When is a request hedged? | On a timer, which adds work exactly when all gateways are slow. | Only when its gateway has sent nothing at all, and another is healthy. Hedges and retries share a budget of one call in ten, after a reserve. |
| How much is kept in flight? | A fixed bound has to suit both a distant gateway and a small one. | A fixed bound on connections, and under it a limit that follows the queueing delay that replies show. |
| What waits, and for how long? | Oldest first makes every request late once a queue stands. | Newest first, and a request that has waited two thirds of its deadline is shed unsent. |
| What happens to an attempt that lost? | Dropping it closes its HTTP/1.1 connection, and a handshake costs more than a request. | It gets 2 s to finish, and counts as in flight until then. |

The price of retries and hedges is that [an application may be decided twice](../docs/interfaces.md#an-application-may-be-decided-twice).

## Figures

**All of these come from a badly overloaded machine** (32 cores, at a load average of 100 to 230), and each run was made once. They show large differences and processor time. They cannot show
latencies of a few milliseconds, so the p99 while a gateway goes silent, and scaling over many gateways, remain to be measured on machines of their own.

**Overload.** One real gateway with one thread, in a debug build, over TLS. A trace offered 3,000 a second for 1 s, 75,000 for 4 s, and 3,000 for 3 s, from six threads.
The old client is that of commit `06e0beb`, against the same gateway. The two limits are explained under "What failed".

| client | HTTP | on time in each second of overload | on time in the 3 s after |
|---|---|---|---|
| old | 1.1 | 1,311; 0; 0; 0 | none |
| new, first limit | 1.1 | 26,698; 23,210; 25,893; 26,434 | all |
| new, final limit | 1.1 | 13,484; 14,524; 19,596; 16,986 | 99.7% |
| old | 2 | 14,160; 0; 0; 0 | 1% |
| new, first limit | 2 | 39,158; 36,117; 35,718; 39,356 | all |
| new, final limit | 2 | 11,468; 29,483; 17,490; 32,390 | all |

No run had a retry or a hedge. With the final limit there were at most 1,611 connections over HTTP/1.1, and 66 over HTTP/2. The machine was busier in those runs, and the generator itself sent up to 220 ms late,
against 35 ms with the first limit. So the table does not settle which limit does better under overload.

**A silent gateway.** One of two gateways was paused for 5 s. At 30,000 a second the client hedged 367 requests, and at 10,000 it hedged 257. That is well under the 1% of a 10 s window that a p99 may leave out.

**The generator's cost.** Against stand-ins that answer at once, 30,000 a second took 21 µs of processor time for each request over HTTP/1.1, and 19 µs over HTTP/2. That is about 21 cores for a million a second,
which we have not run. The old generator took about 30 µs, on another day. `perf` puts 59% of the time in the kernel, and no function of ours above 2%.

    cargo run --release -p load --example constant -- 127.0.0.1:8081    # and again on 8082
    time cargo run --release -p load --example generate -- --rate 30000 --threads 1 http://127.0.0.1:8081 http://127.0.0.1:8082

The old generator's one recording thread took 0.7 of a core at 300,000 a second, and so could not have passed about 430,000. The sending threads now parse the answers and format the history.

## What failed

- **A slow gateway was taken for a silent one.** With answers that took 100 ms and little traffic, a third of all requests were hedged. Silence is now counted from when the gateway's fastest reply would have come.
- **The first limit fell at any slow reply.** At 30,000 a second on the busy machine, the client shed 5% of the requests, where the old one lost almost none. We think that stalls of the machine kept cutting the limit.
  In a simulation of 60 ms stalls it shed 4%. The final limit falls only once replies have been slow for 100 ms, and sheds nothing there.
- **Waiting made the limit fall too slowly.** A quarter less in each round trip took over a second to drain a queue of 400 ms. It now falls in proportion to the delay.
- **A higher bound on connections did not help.** `load` allows enough for answers that take 50 ms. With enough for 150 ms, the first second of overload had 7,461 on time in place of 17,672.

Two lessons from the first generator still shape this one. A sender that is behind starts only 64 requests before it reads answers again, or it spreads over thousands of cold connections. And outcomes go to the recorder in
batches, since waking it costs more than recording one. When a load looks bad, read `send_lag_p99_ms` before blaming the cluster.

The examples `generate` and `constant` have since been deleted. Commit `74d337d` has them.
