# The decision log

**Problem.** Every answer must reach the bank's store, and no answer may wait for that.

**Where to note an answer.** A batch at a time, in the scorer, would miss refusals at the door and include answers whose clients had gone.
So each serving thread copies its answers to a tray of its own, under a lock that only the filer shares, once in 2 s.

**Disk first.** We considered, and did not build, two others. Trying the store first needs a timeout, and a write to a hung folder cannot
be called back, so threads would pile up. A write-ahead file would shrink a crash's loss, but is a second format, and does nothing for a
disk that is wiped. Files go to the disk and on to the store, in the same form, so an outage has no path of its own. The interval trades
a crash's loss against the number of files: 2 s is 43,200 a day for each gateway.

**Crashes.** One gateway under `tribunal load --rate 8000 --history`, struck at a random moment, and the log compared with the history in
pandas. The disk was wiped after every second kill and after both stops.

| signal | runs | answers lost | the oldest of them | logged but never heard |
|---|---|---|---|---|
| KILL | 6 | 1,062 to 12,233 | 0.13 to 1.52 s | 0 |
| TERM | 2 | 0 of 74,198 | | 0 |

With both the disk and the store refusing files, 700,000 applications were all answered. Once the store was back it held 590,000 of them,
and the other 110,000 had been counted as dropped. That was by hand: no test fills a tray.

**Cost**, from release builds on a very busy shared machine.

| measured as | without the log | with it |
|---|---|---|
| `bench/gateway.sh batches`, µs of processor an answer, two pairs | 11.8, 9.6 | 13.2, 10.4 |
| single requests at 8,000 a second: µs in the threads that encode and write, of the gateway's whole | | 2.0 of 71, 2.7 of 65 |

So about 1 µs an answer in bulk, and 3 to 4% of a gateway that serves single requests. Two more pairs, and every run of `efficiency`, were
swamped by other work and say nothing. A decision took 23 bytes.

Later we timed `03a1a45` against `9aa7a9e` in turns, on a quiet machine. Between them came the log, request timing, the console and `/v2`.

| `bench/gateway.sh` | before | after |
|---|---|---|
| `peak`: thousand answers a core-second, median of 9 (range) | 38.4 (27.8 to 41.5) | 31.9 (25.4 to 38.0) |
| the same, over the constant server just before it | 70% | 64% |
| `efficiency` at 30,000 a second: gateways' cores | 2.05, 1.92, 2.10 | 1.86, 2.05, 1.97 |
| embedders' cores | 0.45, 0.41, 0.45 | 0.44, 0.46, 0.45 |
| p99, ms | 7.9, 7.8, 8.0 | 7.9, 10.1, 7.8 |
| p99.9, ms | 9.5, 9.4, 9.4 | 17.9, 23.2, 9.1 |

**So a full core serves about a tenth less.** A profile puts 5 points on the log, its page faults and timing, and does not explain the rest.
At the users' rate the cost shows only in the last thousandth.

**A trap.** A gateway stops waiting for its connections after 2 s, so one could still have been answered after the last file was
written. Once the log has closed, answers are held back until the process ends.
