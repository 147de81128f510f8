# What a gateway core serves

**Problem.** With every decision synced before it is answered, a gateway should answer at least 55% as many single requests as nginx does with a constant reply,
on the same two cores. The aim was 80%. The gateway that asked the members for each customer reached 30% to 37%.

    bench/gateway.sh peak

Figures are from two cores of an AMD EPYC virtual machine that ran nothing else. The world has 300,000 customers, so its tables fit the caches far better than
40 million would. `wrk` uses 512 connections of plain HTTP/1.1 on loopback, and the servers took turns.

| thousand answers a second | three runs | share of nginx | the same for each second of processor time |
|---|---|---|---|
| nginx | 157, 159, 160 | | |
| a group is synced when the thread has read all its requests | 82, 77, 88 | 52%, 49%, 55% | 60%, 54%, 65% |
| or as soon as it has 64 decisions | 85, 81, 93 | 54%, 51%, 58% | 58%, 52%, 60% |
| **or as soon as it has 128** | **91, 93, 97** | **58%, 59%, 60%** | 60%, 61%, 63% |
| **the same, in a later build on another such machine**, where nginx gave 157, 156, 157 | **76, 72, 79** | **49%, 46%, 50%** | 51%, 48%, 51% |

So the target was met on one machine and missed on the next, and the aim is far off. We do not know whether the machine or the later build made the difference.
nginx was as fast on both, but it uses no disk.

Without the early sync, a thread read all its requests, sat idle during one sync, and then wrote all the answers.
The share depends on the number of connections, since each waits for the disk. In one run each, without the early sync, it was 27% at 64 connections and 56% at 2,048.

**The profile** (`perf`, at the peak) is flat. The kernel's work for clients' sockets is 54%, the gateway's own code on those threads 35%, the log's writer 5%, and the background
threads, which turn the log into Parquet, 6%. The heads are under 2%, and no function in user space takes more than 2.1%. The kernel's part alone is nearly all of what nginx spends, so 80% would mean replacing hyper with HTTP
of our own. Some reference counts, a lock on the tokens and the histograms are still shared between threads. They do not show on two cores, and we have not profiled more.

## A batch
An applicant in a batch of 1,000 cost 3.3 to 3.4 µs, and we aimed to halve that. We did not. The profile is flat here too. The log is about a third: 15% to write each decision as MessagePack and read it back,
and 18% to make Arrow's columns, Parquet and zstd of it. Copying memory is 14%, the kernel 14%, the model 14% and JSON 7%. So even a log that cost nothing would not have been enough.
We took only what was simple: a batch adds to each counter once, a set of members is walked by its bits, and only the application fields that were given are logged.

A second profile, of a release build on a busy Xeon, said the same: the kernel 20%, the model 12%, Arrow and Parquet 10%, JSON 10%, copying memory 10%, reading MessagePack 9% and writing it 3%, zstd 8%,
finding the customer 5%, and the allocator 4%. Keeping the columns in memory would avoid reading MessagePack back. But that saves 9% at most, and recovery would no longer take the path
that runs every two seconds, so we did not build it. Do not profile a development build: it leaves the heads unvectorised, and they seem to take 18%. [The cost is now 3.35 µs](one-machine.md#what-an-answer-costs).

A third profile put 8% in the kernel's zeroing of fresh pages, so we guessed that smaller segments would reuse warm memory. They did not help. With segments of 262,144 decisions, an applicant cost
4.6, 4.0 and 4.1 µs in alternating runs on another machine, and with 65,536 it cost 4.3 in all three. Single requests got 36% to 53% of nginx in those eighteen runs, with a median of 46.6%. Five were under 45%.

## The tail on separate machines
At 30,000 a second the p99 was 16 to 22 ms, where an earlier build had 6 ms over HTTP/1.1 on other machines. We suspected HTTP/2, and the conversion of the log. These runs lasted 12 to 20 s, with two gateways and no fault.

| | p50, ms | p99, ms |
|---|---|---|
| HTTP/1.1, and HTTP/2 right after it | 4.1 and 3.3 | 14.1 and 11.8 |
| a bare ping beside each of those | 2.0 and 2.0 | 7.0 and 6.4 |
| HTTP/2 on the same machines, eight minutes later, with a newer build | 2.5 | 6.1 |
| three client machines in turn, whose hosts took 0.5, 0.9 and 1.1 of their cores | 4.1, 4.9 and 5.7 | 10.1, 11.6 and 17.1 |

So it is not HTTP/2. Slow requests came at the same moments from both gateways, and not every two seconds as conversions do. The machines explain much, but we cannot say that they explain all:
by its own clock, one gateway took over 10 ms for 3% of its requests, in minutes during which it sometimes served alone. None took over 75 ms. Nearly all that a request does there is wait for its sync. We changed nothing on this path.

We next suspected the zeros that the writer puts ahead of the log, ten times a second. A sync that grows the file took 1.6 ms there, against 0.3 ms for a plain one. But in a model of the writer on those disks,
preparing each file on another thread only took the p99 of the wait from 1.6 or 1.7 ms to between 0.7 and 1.4 ms, so we left it.

## What the slowest requests wait for
We came back to this with probes, on `4dc70e5` at 40 million customers. We timed every sync, pinged each gateway every 4 ms, and had a thread of high priority on each core note when it woke late.
A slow request was put down to whichever of those covered half of its delay.

| at 30,000 a second, with updates | p50, ms | p99, ms | share of the requests over 8 ms, at the two gateways |
|---|---|---|---|
| a whole request, with two gateways | 2.3 | 5 to 8 | |
| the same, with one | 4.0 | 19 | |
| the sync | 0.5 | 1.2 to 1.9 | 19% and 8% |
| a bare ping | 1.1 | 2.9 to 3.6 | 10% and 43% |
| a stalled core, or the client's own lag | | | 2% and 11% |
| none of those | | | 68% and 37% |

The first gateway was the one that served alone for a while. Its unexplained requests came in bursts of 200 ms, every 2 s, which is **the conversion of the log to Parquet**. The hottest symbol of a conversion was the kernel zeroing pages.
Our allocator gives freed memory back after 1 s, so every conversion took all of its memory afresh, and on these virtual machines a fresh page is a fault in the host.

| p99 in ms of one gateway alone, in turns of 8 to 14 s | first machine | second | third, with updates |
|---|---|---|---|
| as it was | 14 to 19 | 31 | |
| conversions at `nice` 10 | 20 | | |
| conversions at `SCHED_IDLE` | 8 to 10 | 31 | |
| the allocator never gives memory back | 16 at first, then 6 to 7 | 13 to 14 | |
| it gives it back after 30 s | | | 28 and 37 |
| the same, and conversions have one thread of their own | | | 18 to 25 |
| the same, at `SCHED_IDLE` | | | 15 to 23 |

We kept the delay of 30 s and the thread. On one machine at 25,000 a second, a gateway took 130,000 page faults a minute before, 36,000 with the delay, and 27,000 with the thread too,
which also held it to about 200 MB instead of 245. **The third column is weak evidence**: that machine was short of processor time,
and its turns differed as much as the builds did. `SCHED_IDLE` gained too little to risk a busy gateway's log falling behind.

**The worst 10 s follow a switch**, when the old bundle is freed: stalls of 30 to 100 ms, about 2 s apart, for 12 s. Freeing 2 GB in an unrelated process on the same machine gave the same stalls. So they are the machine's,
probably from its handing free pages back to the host. Loading a bundle while serving raised the p99 to 14 ms on one pair of machines, and to 30 ms on another. We changed neither.

We had also suspected the zeros that the writer puts ahead of its log. On idle gateways, writing them elsewhere took about 0.5 ms off the p99 of a sync's wait.

## The heads
Scoring one customer first took 2.2 µs, about a tenth of a request. Each lane of a vector register was meant to hold another head. But the loop took eight hidden units at a time, and
the compiler vectorised across those units instead, with gathers. Without that tiling it takes 55 ns, measured in isolation on a busy machine.
The commit is "Score one customer's heads forty times faster, and wake a connection without taking a lock".

## Wrong at first
- `wrk` lets its first threads send while it sets up the others, and leaves that time out. Our script took long to set up, so both servers' rates were about a third too high. It now builds requests as it sends them.
- An early sync at 32 decisions had shown no gain on a busy machine, and was [reverted](decision-log.md).

## Earlier, when every application crossed the network
The yardstick then was our own HTTP stack with a constant body, which gave 54,500 answers a core-second with axum and 63,700 with bare hyper. The first gateway gave 29,600, and 40,100 after these changes:

- **Fewer batches** to the members. See [batching](batching.md).
- **Threads.** One shared runtime, a second work-stealing runtime for clients, and a single-threaded runtime for each core could not be told apart on one core. We took the third, so that the
  lease and the members' replies never wait behind clients.
- **The router** cost 2.7 µs a request, so `POST /v1/score` bypasses it.
