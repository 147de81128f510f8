# The decision log

**Problem.** A lender must keep a record of every decision. [The first design](#the-first-design) let answers leave before their records
were on a disk, so one `kill -9` lost up to 12,000 of them while the counter of dropped answers read 0. A deleted file went unnoticed
too. Now an answer waits for its sync, and the log states its own gaps. [The guide](../docs/decision-log.md) says how it behaves.

## Choices

**Group commit, with one wake-up for each thread.** Waking a task from another thread costs a system call. So each client thread fills
a group of its own, and one task on that thread waits for the writer and then wakes the group's answers locally.

**MessagePack on the disk, and Parquet in the store.** We did not build the alternatives. Arrow IPC repeats every column's metadata in each
group, and a group often holds only a few decisions. `prost` would allocate every string, in both directions. Serde's MessagePack borrows
them, so one struct serves for writing and reading. Segments are converted on the gateway, so an outage of the store fills its disk at
Parquet's rate, which is about a fifth of MessagePack's.

**A failed sync ends the stream.** Linux may drop the pages that it failed to write, and then report success for the next sync.

**A stream ends at midnight.** With one chain for a process's whole life, checking a day would need its neighbours, and deleting old days
would look like a gap.

**The ledger witnesses each stream.** A gateway can start, answer and lose its disk within one outage of the store. Making it wait for the
store would have closed that hole too, but then no gateway could restart during an outage.

**Refusals with no version are not logged.** They say nothing about the customer, and logging them would make overload cost disk.

## Crashes

`bench/lost_answers.py` compares the log with what eight real clients received. These ran on virtual machines whose power could be cut,
which drops every write that was not synced.

| faults | answers received | lost | gaps stated |
|---|---|---|---|
| six losses of power under load | 919,620 | **0** | 0 |
| the same, with `fdatasync` made to do nothing | 952,205 | 126,751 | 6 |
| no store, then a full disk as well, then room again, then `kill -9` | 1,724,239 | **0** | 0 |

The second row shows that the test can fail. In the third, a file was made every 10 ms, so that 3,477 piled up. That is as many as two
hours of outage would leave, though we did not wait a real hour. The gateway was not ready while the disk was full, and recovered by itself.
A first attempt at that row swapped the store out in two steps, and so moved the first files away for good. The log stated exactly those
17,674 decisions as missing.

## Cost

`cargo run --release -p decisions --example throughput` measures the log alone, from `record` to Parquet in the store. These are two
virtual machines of the same kind, with the program held to two cores. A decision took 22 bytes in the store.

| decisions a second | µs of processor each | syncs a second | p99 of the wait, ms |
|---|---|---|---|
| 30,000 | 5.6 and 9.4 | 1,780 and 1,590 | 1.1 and 2.8 |
| 100,000, two runs | 2.9 and 4.2 | 1,670 and 1,490 | 1.6 to 1.7, and 3.0 to 31 |
| 300,000 | 1.4 and 2.7 | 1,620 and 1,200 | 1.8 and 83 |

On the faster machine that fits about 1 µs for a decision and 90 µs for a sync. **We aimed for under 2 µs in all, and at 100,000 a second we
miss it**, because a virtual disk's sync is dear. We did not find the cause of the slower machine's long waits.

Next is a whole gateway on two cores under `wrk`, in a development build, with two runs of each. Runs differed by a fifth.

| thousand answers a second | 16 connections | 256 connections | p99 at 256, ms |
|---|---|---|---|
| with no log at all | 130, 115 | 142, 132 | 2.5, 2.9 |
| **as built** | 24, 22 | 94, 75 | 6.3, 8.3 |
| appending, with no zeros written ahead | 9, 10 | 62, 56 | 8.8, 10.5 |
| at most one sync a millisecond | 14, 14 | 72, 78 | 8.7, 7.9 |

A client that waits for each answer now waits for a sync too, so it needs more requests in flight for the same rate. Writing zeros ahead
wins clearly. `fallocate` is no substitute, since the first write to each block still changes metadata: on a busy machine, a median
sync took 330 µs when appending, 310 µs after `fallocate`, and 170 µs over zeros.

At 256 connections the cores were idle for a fifth of the time, and we guessed that each thread ran out of work while its one large group
synced. The commit "Try handing a group to the writer as soon as it has 32 decisions" overlaps the two. In three alternating runs it gave
76, 103 and 111 thousand against 70, 109 and 87, and at 1,024 connections 87, 74 and 86 against 71, 95 and 96. That is no gain that we could
see, for up to twelve times the syncs, so it was reverted. On a quiet machine, handing over at 128 decisions [did gain](gateway-efficiency.md), and that is in use.

## Who remembers a stream

A stream that is deleted whole leaves no file to say so. At first each stream's opening record named the stream before it, and the ledger forgot a stream
once that record was stored. A reviewer deleted one gateway's stream for a day. The check of that day passed, because the witness lay in the next day's folder,
which it did not read. With that record deleted too, the full check passed. So did deleting the oldest day, which we had taken for retention.

| option | why not |
|---|---|
| Have the daily check read the next day's opening records. | A gateway that was down for a week names its stream a week later, and one deletion still hides it. |
| Keep every stream in the ledger. | The ledger must stay bounded, and it can be restored from a backup. |
| **An index in the store, outside the log's folder, and the newest 4,096 streams in the ledger.** | Chosen. Hiding a stream now takes the ledger as well as the store. It is less code, since opening records are gone. |

Nothing is now taken to have been deleted on purpose: the operator says so, with `--since`. Each gateway repeats its announcement every minute. Otherwise a ledger
from a backup would go on calling an old stream open, and an open stream needs no closing record. An independent check then deleted an open stream
while its gateway was idle, and nothing noticed. So the entry in the ledger now also says how many decisions have been stored.

## The first design

Each thread copied its answers to a buffer, which was written as Parquet every 2 s. No answer waited. We had rejected a write-ahead file as
a second format that does nothing for a wiped disk. That was the wrong trade, since crashes are far more common than wiped disks.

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

`bench/lost_answers.py` and the example that measured the log alone have since been deleted. Commit `74d337d` has them.
