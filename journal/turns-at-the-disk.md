# Turns at the disk

**The problem.** `TLS=1 RATE=100000 bench/number.sh` had given a p99 of 16 to 23 ms, and the target is 10. **It is now 6.4 and 6.8 ms while the host leaves the machine its cores, and 11 and 65 ms when it does not.** In such calm runs the earlier build also met the target, with 7.3 and 8.0.

## What the slowest 1% wait for

We changed one thing at a time from outside, on a quiet virtual machine with 32 cores and a release build of `ab2e9b51`. These runs last 28 s, so the retrain weighs more than in the script's 40. "Kept" means that no process gives its heap back. The host's time is how long the virtual cores waited for real ones.

| | p99, ms | in the second in which members write their tables | the longest bare sync then | the host's time, s |
|---|---|---|---|---|
| as it was | 16.2; 11.0 | 39; 28 | 20; 15 | 39; 7 |
| kept | 16.3; 10.5 | 55; 39 | 16; 23 | 8; 2 |
| 8 threads in a gateway, and not 4 | 11.7; 16.9 | 33; 53 | 17; 31 | 19; 25 |
| both | 10.2; 14.5 | 29; 40 | 19; 30 | 16; 35 |
| kept, and serving threads pinned: 4, and 8 | 15.1; 9.1 | 41; 37 | 32; 20 | 42; 1 |
| kept, and a time slice of 0.1 ms | 11.8 | 36 | 30 | 17 |
| kept, and serving threads at `SCHED_FIFO`, the generator's too | 6.4 | 18 | 18 | 10 |
| **kept, and no disk** | **5.7** | 14 | 0 | 19 |

We had guessed at freed memory, but this machine reports none to its host. Calm seconds had a p99 of 3 to 5 ms in most runs, and that one second was always the worst. `SCHED_FIFO` stays out, [as before](where-an-answer-waits.md#priorities).

The disk serves one call at a time. Five trainers each write up to eight shards at once, so 40 pieces of 256 kB queue there. That is about 6 ms for each of an answer's five turns.

## The options

In a model, five processes of eight threads wrote 480 MB, while four threads synced 16 kB as a log does. Each case ran four times, on a busy machine.

| bulk writers | a sync's p50, ms | p99 | their MB/s |
|---|---|---|---|
| all at once, as it was | 2.6 to 10 | 13 to 20 | 1,620 to 1,750 |
| **one piece at a time in each process** | 0.6 to 1.2 | 2.8 to 5.9 | 950 to 1,250 |
| the same, with pieces of 128 kB | 0.5 to 0.7 | 2.0 to 3.8 | 905 to 925 |
| each sleeps for 8 times as long as its piece was delayed | 0.5 to 0.6 | 4.2 to 4.6 | 925 to 995 |

Sleeping needs no lock, but takes a wait for a core for a queue at the disk. [Earlier runs](where-an-answer-waits.md#the-changes) had found no gain in one writer at a time, and we do not know why. A piece goes out of turn after 20 ms, so a call that hangs stops no other writer.

With two gateways and no fault, every other second had a p99 of 6 ms and not 3. That is when all copies write the next segment's zeros. They now pause for 3 ms after each piece.

## The number

Release builds of `ab2e9b51` and `9b168a6e` took turns, four times each. The later one also [frees slowly and keeps its heaps](freeing-a-version.md), and the changes were not timed one by one. `check` recomputed every answer, and none was wrong. 32% were referred. The runs are in order of the host's time.

| | the host's time, s | p99, ms | of the worst 10 s | as members write | the longest bare sync then | not on time, of 4 million | first night, s | retrain, s |
|---|---|---|---|---|---|---|---|---|
| before | 0.7 | 7.3 | 13.4 | 20 | 21 | 0 | 8.7 | 11.7 |
| | 0.9 | 8.0 | 14.3 | 19 | 13 | 0 | 9.4 | 12.1 |
| | 118 | 25.1 | 90.1 | 144 | 27 | 366 | 12.9 | 17.3 |
| | 253 | 47.5 | 76.3 | 29 | 19 | 0 | 8.9 | 19.3 |
| **after** | 0.9 | **6.4** | 10.0 | 9 | 6 | 0 | 9.3 | 12.1 |
| | 1.2 | **6.8** | 11.1 | 11 | 4 | 0 | 10.2 | 11.4 |
| | 122 | 11.3 | 14.9 | 19 | 8 | 0 | 14.9 | 14.4 |
| | 500 | **65.3** | 84.7 | 64 | 20 | **1,636** | 17.5 | 27.4 |

The spike that we aimed at is halved. Over all four runs the ranges overlap, so the gain in the whole run's p99 shows only between runs that met a like host, of which there are three pairs. The first night may be half a second longer.

## What stands in the way

- **The host.** No run met the target once the cores had waited for over 100 s. The last run was slow from its first second, before any retrain.
- **Single seconds of 18 to 26 ms remain,** as the gateway dies, and once as the retrain ended, with a bare sync of 22 ms. We did not trace those.
- **Turns cost a folder store about a third of its rate** on this disk. One with long round trips would lose more, which we did not measure.

## Joining the log at different times

At full size, the bank's embedders read the decision log from the store at ten times the rate at which it was written. Mirrors that start together all join the same files, every ten minutes. Each now begins at a random offset. We did not measure the gain.
