# What a gateway core serves

**Problem.** A gateway core should answer at least half as many single requests as the same HTTP stack with a constant body,
and 30,000 a second should take at most 4 cores over all gateways and embedders.

    bench/gateway.sh peak
    THREADS=4 REPLICAS=2 RATES=30000 bench/gateway.sh efficiency

Figures are from a 32-core AMD EPYC virtual machine that ran only these benchmarks, up to four at once on separate cores. The world has
200,000 customers, so its tables fit the caches far better than 40 million would. Clients use plain HTTP/1.1 on loopback, and members
mutual TLS. Processor time includes the kernel's. "Before" is the first whole system.

| `wrk`, 512 connections, one core, 9 runs | answers a core-second: median (range) | median over that of the constant beside it | p99 |
|---|---|---|---|
| constant body, axum | 54,500 (48,100-57,100) | | 70 ms |
| constant body, bare hyper | 63,700 (57,600-69,900) | | 70 ms |
| gateway before | 29,600 (27,900-34,000) | 51% | 54 ms |
| **gateway now** | **40,100 (36,300-46,700)** | **74%** (63% of bare hyper) | 19 ms |

| 30,000 a second on 2 gateways of 4 threads and 10 embedders, 3 runs | gateways' cores | embedders' cores | p99 |
|---|---|---|---|
| before | 2.07-2.46 | 0.67-0.77 | 3.7-4.3 ms |
| **now** | **1.69-1.86** | **0.38-0.41** | 7.5-7.7 ms |

Both targets are met. `wrk` and our load generator agree in kind: `wrk` gets 40,000 a second from a core, and the generator, with its
thousands of colder connections, fills one at about 30,000.

**The profile** (`perf`, at peak, on a busy shared machine, before the router was bypassed): 48% is the kernel, nearly all of it for
clients' sockets. 29% is hyper, axum and JSON. 21% is scoring, of which checking seals is 9 points and the heads about 1.
The ten panels are not what costs.

## Options
- **Fewer batches.** See [batching](batching.md). It was the largest saving below peak.
- **Threads.** We built three: one shared runtime; a second work-stealing runtime for clients; and a single-threaded runtime for each core's
  clients. On one core of the busy machine their peaks could not be told apart (28,000-40,000, 30,000-40,000 and 33,000-38,000; one more run of the
  first fell to 12,000 while shedding). We took the third for its order of service: see [overload](overload.md). We did not compare them on several cores.
- **axum or bare hyper.** The router costs 2.7 µs of a request's 25 to 30. Only `POST /v1/score` bypasses it. All else keeps axum.
- **Streamed lookups** were not built. Everything that the gateway does for members, besides seals, was about a tenth of the profile.

**Wrong at first.** The yardstick used the system's allocator while the gateway used mimalloc. It now uses mimalloc too.
