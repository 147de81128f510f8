# Overload

**Problem.** At three times capacity, the excess must be refused at once and the rest stay on time. The first gateway had a cap on applications in flight and
a check of its batch queue's age. But when the processor is the bottleneck, requests queue unread in sockets, and the members' replies queue behind them.
Offered 45,000 a second, one core answered at most 1,100 on time, and blamed members for thousands of degraded answers.

    RATES='34000 45000 20000' bench/gateway.sh overload
    LIMITS='max_per_second = 6000' RATES='18000 5000' bench/gateway.sh overload

**The hard limit.** Reading a request and writing any reply is most of the cost: a constant body takes 18 µs, and an answer 25. A refusal is already
little more than that constant. So three times a core's *peak* cannot even be refused, by any design that answers each request.

## Choice
1. **Clients have threads of their own**, one single-threaded runtime for each core, where answers go before unread requests. Members' replies and the lease
   never wait behind clients. In one shared runtime they did. A second work-stealing runtime cured that too, but it looks only now and then at the queue where answers arrive.
2. **Shedding on measured delay.** An empty task is timed through each client thread's queue. Once it has waited over 60 ms three times running, behind at least 64 calls,
   a growing share is refused. The count of calls keeps a pause or a noisy neighbour from being taken for load.
3. **A rating**, `max_per_second` (`up --max-per-second`), with a burst of 100 ms. It is unset by default, since it depends on the machine. Calls of over 64 customers
   take turns instead, and do not count towards it.

## Figures
These were taken while shedding began at 30 ms. That refused answers that would have been on time (see [failover](failover.md)).
One gateway core, runs of 4 or 5 s, on the machine described in [gateway efficiency](gateway-efficiency.md). Unrated, it is full at about 30,000 a second.
The p99 includes refusals. In no run was an answer degraded.

| rating | offered | on time a second | p99 | runs |
|---|---|---|---|---|
| 6,000 (another machine, shared and busy) | 18,000 | 6,115-6,120 | 11-12 ms | 3 |
| 8,000 | 24,000 | 3,900-8,300 | 9-1,800 ms | 6 |
| 10,000 | 30,000 | 36-6,800 | 0.6-3.3 s | 6 |
| 12,000 | 36,000 | 0-5,100 | 0.1-3.0 s | 6 |
| 15,000 | 45,000 | 2-2,400 | 3.6-5 s | 6 |
| none | 34,000 | 1,100-15,300 | 0.1-5 s | 3 |
| none | 45,000 to 70,000 | 26-3,700 | 5 s and more | 9 |

**So the promise holds only for a gateway rated at about a fifth of what fills it**: 6,000 a second for each of these cores. 30,000 a second then wants five or six cores, of which it keeps about two busy.

**When refusals fill the core**, nearly everything is late, refusals too. Clients then open more connections, whose buffers are cold, and each request costs up to twice as much.
Memory stayed under 490 MB, and the next load, below capacity and begun at once, was on time in every run (one lost 10 requests of 35,000 to its rating). Only a limit in front of the gateway, or more gateways, helps there.

**Wrong guesses.** We expected a rating of half the peak to be enough, reckoning with `wrk`'s 512 warm connections. And we expected more of shedding on delay: since a refusal saves so little,
it must refuse a great deal to gain a little (up to 22% at 30,000 a second), and beyond about 1.2 times capacity it does not keep answers on time. There it did no better than the first gateway, and cleared
its backlog more slowly.
