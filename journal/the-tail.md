# The tail of an answer's wait

**The problem.** At 100,000 a second through a retrain and a gateway's death, 6.0.0's p99 was 18 to 24 ms, and 34 to 54 in the worst 10 s. The target is 10 and 20. **We are at its edge: 9.4 to 10.5 ms, and 19 to 22**, where the nodes may change their threads' policy, and 14 ms where they may not.
We first suspected the generator, bulk writes and slow mirrors. [Side by side](#the-number), the p99 went from 16 ms to 14, and the generator alone accounts for that. We then [measured the causes](where-an-answer-waits.md), which has the latest figures and answers this page's open questions.

## The generator

It dealt each round to the next sender, even one that had lost its core. Due requests now wait in one queue, for whichever sender comes first. The client speaks HTTP/2 through `h2` directly, which spares a channel and a task for each request. An answer is parsed twice and not three times, and each thread sends half as much again.
Requests are still due by the schedule alone, and timed from then.

Both generators sent to the same gateways in turn, on eight cores of a machine at a load of 45 to 105. The new one then gave each thread 16,000 a second. We went back to 12,000, which leaves a thread as much slack as before.

| | old | new |
|---|---|---|
| µs a request, at 40,000 a second | 35, 35 | 26, 24 |
| its lag at p99, ms | 9.6, 9.8 | 1.9, 9.0 |
| the answers' p99, ms | 42, 37 | 10, 54 |
| µs a request at 50,000, with a history | 31 | 23 |
| its lag at p99, ms | 112 | 20 |

In `bench/number.sh` at 25,000 a second on those cores, against 6.0.0's nodes, the generator alone took the p99 from 65 to 61 ms, its cost from 45 to 31 µs, and its lag from 28 to 32 ms, in one run each.
The processor time is clear. The waits are too noisy to say how much of any gain is the generator's. On a quiet machine at 100,000 a second it took 20 to 25 µs, and its lag at p99 was 2.0 to 5.1 ms.
Its profile is now flat, but for 10% in copying and 10% in waking threads. Like a gateway, it also keeps freed memory now, which we have not measured.

## A new segment took three syncs

With both mirrors syncing in 30 ms, requests were missed in bursts 2 s apart. Each burst was the move to a new segment, which all copies make at the same step. They synced its header, then its name, and then the mark in the old one with the new groups.
With the sync that was under way, that is 120 ms of an answer's 150, and the client shed what queued behind it.

| option | outcome |
|---|---|
| Sync the name beside the mark | This was once a bug: the mark can outlast a loss of power when the name does not. |
| Write the mark after the answers have left | Not built. A crash and a lost file would then pass for a stream's end. |
| **Make the next file ahead of time, under a name that says whose successor it is** | Chosen. The mark and the new groups share one wait. The mark alone makes the file count, and recovery names it if the writer had not. |

| missed of 104,900, at a load of about 100 | | the worst second's p99, ms |
|---|---|---|
| 6.0.0 | 949; 1,407 | unanswered |
| now | 0; 0; 0 | 104; 133; 68 |

The same thread fills that file with as many zeros as the last segment suggests, so that the writer takes no fresh pages and its syncs record no new blocks. On these virtual machines, writing 256 kB took 0.12 ms at p99 over old pages, and 1.4 ms into fresh ones. Its gain for answers has not been measured. The zeros take at most a 64th of the disk's room. Without that limit they held 12 MB of a gateway's 100 when 1.5 were free, during [one token's flood](bugs/6-K39-one-token-filled-the-logs-disk.md).

## Bulk writes

Four processes appended and synced as a log does, while ten wrote files of 16 MB, for 2 s each, on ext4 without a journal. The wait is what a request at a random moment would meet.

| the bulk writers | the log's sync at p90, and p99, ms | their MB/s |
|---|---|---|
| none | 4, 8 | |
| sync each file at its end, as a store in a folder did | 288, 307 | 848 |
| the same, deleting each file at once | 39, 63 | 1,177 |
| `fdatasync` after each MB, as a gateway's cache did | 12, 19 | 571 |
| `O_DIRECT` | 17, 33 | 1,386 |
| **`sync_file_range` after each MB** | **9, 17** | **1,219** |
| the same, one writer at a time | 7, 12 | 355 |

`cluster/pacing.rs` does that for every store in a folder, the log's outbox, and the caches of gateways and mirrors, which includes a bundle that is being loaded. Other nodes' caches and working files are left alone, since they are often deleted before the system would write them, and no log shares their disk outside a trial. `log_dir` gives the log a device of its own, which we had no machine to time.

## The number

`TLS=1 RATE=100000 bench/number.sh` on a quiet virtual machine of 32 cores, with release builds of `4b071a24` (old) and `a3407993` (new). The three pairings took turns, three times. No history was kept, so these runs did not check the answers.

| nodes | generator | p99, ms | of the worst 10 s | missed of 4 million | generator's µs a request | its lag at p99, ms | first night, s |
|---|---|---|---|---|---|---|---|
| old | old | 15.6; 16.2; 16.6 | 32.2; 26.8; 31.7 | 0; 0; 0 | 35; 36; 36 | 2.9; 3.1; 3.9 | 9.7; 10.3; 10.1 |
| old | new | 12.6; 12.7; 13.6 | 23.0; 23.2; 25.6 | 0; 0; 0 | 21; 21; 22 | 1.3; 1.6; 1.6 | 10.8; 10.4; 10.4 |
| new | new | 13.8; 13.9; 11.7 | 23.4; 24.8; 17.1 | 0; 0; 0 | 22; 20; 20 | 1.2; 1.1; 1.0 | 9.6; 9.6; 9.6 |

**The gain is the generator's.** The nodes' changes make no difference that three runs can show, and cause no misses. The new nodes did more in that time, though. Their retrain ended after 12 to 14 s, since the dead gateway was dismissed, whereas the old ones' had not ended when the run did.

What is left, as the p99 of a second on the new nodes:

| when | ms | the longest bare sync then |
|---|---|---|
| calm, in the last ten seconds | 3 to 7 (old nodes: 5 to 14) | 2 to 10 |
| the retrain begins | 27; 35; 29 (old nodes, new generator: 32; 39; 37) | 16; 30; 20 |
| the gateway dies | 46; 31; 17 | 6; 7; 4 |
| two seconds later | 21; 22; 12 (old nodes, new generator: 14; 21; 18) | 4; 5; 5 |
| about the time that the retrain ends | 24; 24; 26 | 8; 10; 10 |
| a few more seconds in each run | 15 to 26 | 17 to 24 |

So the disk still explains some spikes, in spite of pacing. The one that follows the death by two seconds is not the dismissal's, since the old nodes have it too. Its cause is unknown.

## Earlier runs, which missed answers

The same command on another virtual machine of 32 cores, with [these switches](the-tail.patch) on commit `cda353e8`. These runs had the new generator at 16,000 a thread, and segments that were made ahead but not yet filled. Their handshakes were still over P-384. **6.0.0 was not run beside them**, and that machine took 23 s over a night that [had taken 10](costs-of-release-6.md).

| pacing | p99 as the retrain begins, ms | the longest bare sync then | p99 of the run | of its worst 10 s | missed of 4 million | first night, s |
|---|---|---|---|---|---|---|
| none | 74; 64 | 22; 30 | 59; 64 | 93; unanswered | 75; 19,631 | 24.5; 22.9 |
| **1 MB** | 31; 33 | 16; 18 | 41; 103 | 112; unanswered | 6,505; 31,028 | 24.3; 23.4 |
| 256 kB | 34; 29 | 9; 11 | 28; 81 | 49; unanswered | 0; 29,079 | 23.6; 23.0 |
| 1 MB, working files too | 49 | 28 | 55 | 117 | 6,504 | 24.1 |
| 256 kB, one writer at a time | 33 | 15 | 87 | unanswered | 32,305 | 25.0 |
| no disk: all in memory | 24 | 1 | 26 | 80 | 520 | 20.8 |

The second run at 1 MB kept a history, and all its answers were right. Pacing halves the spike that it was meant for, and costs the night nothing that shows. Calm seconds had a p99 of 4 to 7 ms, and 7 to 10 on one gateway.

**But the run's p99 is set by two spells that are there without a disk.** One comes one to three seconds after the gateway is killed, and has nearly all the misses. The other lasts a few seconds, about eight seconds later. In both, neither a bare sync nor a wait for a core took over 22 ms.
Our guess is the machine's handing freed memory back to its host, which it does 2 s after a process frees it, and which [has stalled gateways before](gateway-efficiency.md#the-tail-on-separate-machines). Only a thread that touches fresh memory would feel it, and neither probe does.
Slow handshakes would then have made it worse, since a client that waits opens more connections. The filled segments, the generator's kept memory and X25519 all answer that guess.
The runs above cannot confirm it. Their machine took 10 s over the night, touched 256 kB of fresh memory within 6 ms throughout, and missed nothing with the old build either. So we do not know how the two builds compare on a machine like this one.

One run at 25,000 a second, on a busy machine and in a build whose scoring is far slower than a release's, had a p99 of 86 ms and missed 2,177 of a million, where 6.0.0 missed 2 and 8. It was not repeated.
