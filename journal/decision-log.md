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
swamped by other work and say nothing. The effect on p99 was not measured. A decision took 23 bytes.

**A trap.** A gateway stops waiting for its connections after 2 s, so one could still have been answered after the last file was
written. Once the log has closed, answers are held back until the process ends.
