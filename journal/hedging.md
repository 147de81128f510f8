# When to ask a second embedder

*Gateways now [score from a bundle](the-bundle.md), and ask no embedder about a customer. This entry describes the first design.*

**Problem.** A stalled embedder sends no error. The batch that waits for it loses the whole deadline, though another replica could answer.

    REPLICAS=2 RATES=10000 bench/gateway.sh efficiency stutter

10,000 requests a second for 5 s, on two gateways and two embedders a member. In `stutter`, one embedder stops for 0.3 s in every
second. The three builds ran at once, on six cores each of a shared machine, three times.

| policy | p99.9 ms, no fault | p99.9 ms, stutter | p99 ms, stutter | gateways' cores, no fault | embedders' cores |
|---|---|---|---|---|---|
| never | 11, 26, 18 | 66, 67, 66 | 7, 18, 7 | 0.55-0.64 | 0.28-0.33 |
| **after 1.5 times the usual wait, plus 5 ms** | 31, 8, 15 | 29, 12, 12 | 13, 7, 7 | 0.59-0.69 | 0.28-0.36 |
| always ask two | 8, 8, 22 | 8, 8, 28 | 7, 7, 7 | 0.62-0.80 | 0.46-0.59 |

The losers are the commits "Trial: never hedge a lookup" and "Trial: always ask two embedders", each followed by its revert.

**Choice.** We keep the adaptive hedge, which costs nothing that we could measure. Asking two saves about 4 ms at p99.9, for 60% more
processor time at the embedders. Never hedging looks better than it is: no answer was degraded only because the load asks the other
gateway after 60 ms. A client that did not would wait out the deadline.

**Wrong guesses.** We expected p99 to tell the policies apart. But a gateway prefers the replica with the fewest lookups in flight, so a
stall catches only a batch or two under any policy. For the same reason, one long fault says nothing: in `serving_faults`, with an embedder
paused or 200 ms slow for 4 s, all three gave no degraded answer, a p99 of 8 to 9 ms and a p99.9 of 64 to 69 ms (one run each). We did
not find out why that last figure is as high with hedging as without.
