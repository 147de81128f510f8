# A load generator that fails over in time

**Problem.** The headline figure is on-time answers a second in the worst ten seconds, with gateways failing. A paused gateway
sends no error, so its requests must be hedged. But degraded answers take about 100 ms, so a hedge on a timer alone would
double the load just when a member is down.

**Choice.** Each sending thread asks every gateway for `/readyz` every 15 ms. A gateway that has sent nothing at all for 50 ms
is sick, and a request that has waited 60 ms on a sick gateway is hedged freely. Other hedges are rationed to one for ten requests.
After an error or a 5xx a gateway rests for 400 ms, must report ready, has its connections reopened, and is taken back.
We reasoned our way to this policy and measured no rival. It assumes a round trip under about 35 ms from client to gateway.

HTTP/1.1 needs a connection for each request in flight: 3,000 at 30,000 a second and 100 ms. Enough for 150 ms are opened before
the clock starts, if the file limit allows, and a hedge's loser is left to finish, since dropping it would close its connection.

## Figures
Two `constant` servers on loopback, runs of 4 to 6 s. **All come from a busy shared machine** (32 cores, load average 23 to 41).
Cores include the kernel's time. No ten-minute run has been made yet.

    cargo run --release -p load --example constant -- 127.0.0.1:8081 --delay-ms 44    # and again on 8082
    cargo run --release -p load --example generate -- --rate 30000 http://127.0.0.1:8081 http://127.0.0.1:8082

| requests a second | servers | on time | p99 | hedges | generator |
|---|---|---|---|---|---|
| 30,000, one thread | no delay | 100% | 2.1 ms | 0 | 0.9 cores, 77 MB |
| 30,000 | 100 ms | 100% | 104 ms | 10% | 1.5 cores, 134 MB |
| 30,000 | 44 ms, one paused for 2 s | 100% | 55 ms | 1,501 | 1.2 cores |
| 30,000 | 44 ms, one killed | 99.95% | 98 ms | 106 | 1.2 cores |
| 300,000, with history | no delay | 100% | 33 ms | 14 | about 9 cores |
| 300,000 | no delay | 48% | 1,031 ms | 22,637 | about 9 cores, 675 MB |

The servers took 0.6 of a core for 30,000 a second. Every miss came with the generator itself sending late (p99 of 32 ms and
1,021 ms), so read `send_lag_p99_ms` before blaming a cluster, and give the generator cores of its own. Earlier builds on the same busy machine
fell to 83% at 100 ms, 78% with the pause and 93% with the kill, each with a send lag of over 130 ms.

## What failed
The first version managed 30,000 a second, but once it fell behind it stayed behind. At 300,000 a second, answers came up to 15 s late.

1. Each waiting request had a task and a hedge timer, and the timers ate the thread. Now the backlog waits in a queue.
2. A late sender started requests faster than it read answers, and so spread over thousands of cold connections. Now it starts
   64 and then does all ready work. One thread asked for 60,000 a second went from a p99 of 5.6 s to 1.1 s.
3. We blamed the cost of backtraces in errors, and then the schedule waking a thread for each request. Fixing them did not cure 300,000 a second.
4. Handing outcomes to the recorder in bundles did. Our reading is that once its channel was full, it paid for a wake-up with every
   outcome and could never empty it. With a history the recorder takes 0.7 of a core at that rate, so it is the next limit.
