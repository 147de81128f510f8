# Where an answer waits

**The problem.** [The first attempt at the tail](the-tail.md) guessed at its causes, and gained nothing in the nodes. Here we timed each part of every request in `TLS=1 RATE=100000 bench/number.sh`, on virtual machines of 32 cores with one ext4 disk.
[The patch](where-an-answer-waits.patch) stamps the generator, the gateway and each copy's writer, and joins the stamps of 99.5% of requests. It also has the scripts for `bpftrace` and `perf`. Traced builds had no LTO, and each traced figure is from one run.

## Where the time goes

Mean ms. "After" has all four changes below, with the policy set from outside the nodes.

| part | typical, before | after | slowest 1%, before | after |
|---|---|---|---|---|
| the generator's lag | 0.32 | 0.31 | 1.2 | 0.4 |
| until the gateway has read it | 0.38 | 0.37 | **8.9** | 1.6 |
| its round, with admission and scoring | 0.12 | 0.12 | 2.6 | 0.6 |
| until the second-quickest copy begins, behind its last sync | 0.36 | 0.30 | 4.3 | 2.4 |
| that copy's write and sync | 0.52 | 0.40 | 2.6 | 2.9 |
| its acknowledgement | 0.07 | 0.07 | 0.5 | 0.3 |
| until the gateway's thread resumes | 0.08 | 0.07 | 2.3 | 0.3 |
| until the client has the reply | 0.44 | 0.44 | **11.7** | 2.3 |
| the run's p50, p90 and p99 | 2.3, 4.0, 20.5 | 2.1, 3.1, 7.2 | | |

**The limit** for a typical request is about 1 ms: a sync and a half of 0.4 ms, half of the generator's tick of 0.2 ms, and eight wakings of a thread. We are at twice that. A third of it is the disk, and most of the rest is threads that wait for a core or work through a batch.
**Three quarters of the slowest requests' wait was not the disk.** Most of it lay before and after the span that `tribunal_request_seconds` times. Hence `tribunal_client_thread_seconds_total` and `tribunal_decision_wait_seconds`.

## Why the last ones were last

| spike | cause | evidence |
|---|---|---|
| as the night begins, and as it ends | Serving threads queue behind each other. A core with a night's thread counts as busy, even at `nice` 10, so a thread is woken on its waker's core. | In the worst 60 ms a gateway's thread waited 15 to 26 ms, mostly behind the generator's and its siblings, with 16 to 29 cores busy. |
| at odd times, even in calm | A gateway's thread lands on the core that takes the disk's interrupts. The log makes 11,000 operations a second. | It ran for 53 of 60 ms, with two fifths of its samples where the kernel lets interrupts in, and gave way only to that core's block worker. |
| "two seconds after the death" | One of those two. The survivor's threads are then half busy, so losing half a core makes a queue. | Such spikes recur at other times, and with no disk, where the wait is again for the thread. |
| as the night begins | Members write 900 MB a second for half a second. An answer takes about five turns at the disk, each behind a piece from every writer. | They kept the disk busy for 60% of that time. |
| every few seconds | The disk is mounted with `discard`, and each copy freed a segment of 27 MB every 2 s. | 2.2 GB were discarded in a run, in calls of up to 18 ms. |
| as the gateway dies | About 650 requests wait 37 ms for their hedge, until its sockets close. | That is under 0.02% of a run. We left it. |
| tens of thousands missed on a slower machine | Probably the host, which stops virtual cores for up to 24 ms, with all that is queued on them. | The three runs here that missed answers (843 to 10,420) had waited 62 to 79 s for the host's cores. None under 45 s missed any, though one at 69 s did not either. Runs [at full size](where-the-time-goes.md) agree. |

## Priorities

We changed every thread's policy ten times a second, in random order, so that all options met the same noise. These are four runs, during the night, without the two parts that wait for the disk.

| option | p50, ms | p99 |
|---|---|---|
| as it was | 1.5 | 8.3 |
| a time slice of 0.1 ms for serving threads | 1.5 | 10.9 |
| all of the night's threads at `nice` 10 and `SCHED_BATCH` | 1.5 | 12.3 |
| both | 1.5 | 13.0 |
| both, and serving threads at `nice` -10 | 1.5 | 18.4 |
| both, and each serving thread pinned to a core | 1.2 | 31.4 |
| **the night at `SCHED_IDLE`** | 1.4 | 6.8 |
| serving threads at `SCHED_FIFO` | 1.0 | 2.6 |

We had expected the short slice to win. The first five differ by no more than chance. `SCHED_FIFO` is the best by far, but it takes a privilege, and a flood would then starve the gateway's own lease. This kernel packs threads onto few cores, so another may show less of all this.

An idle thread gets almost nothing on a full machine. So `cluster/spare_cores.rs` watches for one that starves, and does nothing in a process that could not undo it. Beside four spinning processes on four cores, a small night took 8.7 and 9.1 s, against 8.5 and 10.1 without it. Embedders are left out, since changed rows wait for them.

**A process dies slowly if it has idle threads.** Its last thread frees its memory, and only then its ports and locks. Beside four spinning processes on two busy cores, a killed program of 100 MB with four sleeping threads took 7 and 11 s, against 0.4 at `nice` 10. So threads that have not run for 5 s are ordinary again, and up to 0.1 s of their next work is too. The figures below are from before that rule. A node that dies in the moment before its watcher sees it starve is still slow to go.

## The changes

| change | by itself |
|---|---|
| The night runs on spare cores | p99 from about 14 ms to 10, as below. A retrain took 13.1 to 14.3 s with it, and 13.5 and 13.8 without. |
| The client gives each run of requests to the connection with the fewest under way | A thread on the interrupts' core got 350 to 600 requests in 60 ms instead of 1,200. No gain in the p99 shows. |
| A converted segment is zeroed and used again, and zeros cover a whole segment | Discards fell from 2.2 GB to 0.7, and their longest call from 18 ms to 7. |
| Bulk pieces of 256 kB instead of 1 MB | Requests that waited over 6 ms for the disk fell from 46,000 to 18,000 and 23,000, in runs that differed in other ways too. One writer at a time added nothing. |

These runs allowed a segment 40 MB of zeros. It is 31 now, since 64 idle gateways could otherwise fill a mirror's 2 GiB for good.

## The number

Release builds of `2ae1bd51` (old) and of these changes took turns. The third pair kept a history, and all 8 million answers were right. No run missed any.

| | p99, ms | of the worst 10 s | retrain, s |
|---|---|---|---|
| old | 14.6; 15.6; 13.5 | 31.9; 31.8; 20.4 | 11.7; 13.5; 12.9 |
| **new** | **10.5; 10.2; 9.4** | **19.1; 21.8; 18.9** | 13.3; 14.3; 13.1 |
| new, without `CAP_SYS_NICE` | 14.4; 13.5 | 29.4; 21.8 | 13.5; 13.8 |
| new, with each copy's syncs at least 1 ms apart | 10.3; 9.1 | 22.9; 16.4 | 13.8; 14.0 |

So nearly all of the gain needs the idle policy, which a trial has only as root or under `ulimit -e 20`. It is of no use to a gateway that has a machine to itself, except while that loads a bundle.

With both mirrors syncing in 30 ms, none of 104,900 was missed, and the worst second's p99 was 64 ms, which is two syncs. The old build missed 8,299 in its one run, on a busy machine, which may have been a stall.

## What stands in the way

- **The second in which the members write their tables** still has a p99 of 25 to 34 ms, with bare syncs of 11 to 16. Only a slower night or a `log_dir` would end that. With no disk at all, the old build had 10.5 ms.
- **The interrupts' core.** Spacing the syncs should lighten it, and costs a calm second about 0.5 ms. Two runs show no clear gain, and a client that waits for each answer would be slowed, so it stays out.
- **Overlapping syncs** were not built. This disk serves one operation at a time and the log already keeps it 70% busy. On a slow disk they could halve the wait, but a later group could then outlast an earlier one, which recovery takes for damage.
- **A sync writes the inode** about once in eight times, for its date, on ext4 without a journal. A process cannot turn that off.
