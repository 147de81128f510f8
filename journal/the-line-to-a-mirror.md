# A plain line to each mirror

**The problem.** [The log was 1.3 ms of a median wait of 1.9](serving-limits.md#the-limits), where a bare sync took 0.4. An entry passed through gRPC and three threads at a mirror, and shared the gateway's runtime with its other work.

**The limit** is a sync and a half, and a round trip. But a trial's three copies share one virtual disk, which takes flushes in turn: with one, two and three writers, a sync took 122, 177 and 260 µs.

## The line

`net/line.rs` carries the same messages in frames of five bytes' head, on the embedder's own port. Its first byte tells it from HTTP/2, so the handshake's checks of the peer, the release and the quota stay as they were, and no configuration changes.
The mirror's thread reads the socket, syncs and replies. A gateway's lines have one thread. Pulses replace HTTP/2's pings, and do not wait for the disk.

| quick builds on a busy machine, three runs of 2 s | median wait at 30,000 a second, ms | µs at each mirror |
|---|---|---|
| gRPC | 1.71, 1.69, 1.77 | 10.7 to 11.1 |
| the line alone | 1.59, 1.50, 1.82 | 7.5 to 8.9 |

In a second turn, at a load of over 200, gRPC took 2.0 to 2.2 ms, and with the line most requests went unanswered. No node logged a timeout. We suspect the shared disk, had no probe on it, and did not see it again.

## On a quiet machine

This is a release build on a virtual AMD EPYC of 32 cores, from before scoring moved to columns. It had the line, the segments below, and `O_DIRECT` at the mirrors. It still held entries back from a busy mirror. [A patch](the-line-to-a-mirror.patch) to `d623288f` adds the switches.

| | before, on another such machine | measured | target |
|---|---|---|---|
| 4.0.0's median wait over ours, in three turns with 300,000 customers | 2.12 | **2.48** (2.12 to 2.57) | 3 |
| applicants for each second of processor, likewise | 2.47 | **2.78** (2.55 to 3.08) | 6 |
| late in `RATE=150000 bench/number.sh`, with no history | 0, 0, 64 | 0, 0, 0 | none |
| its p99, ms | 36, 49, 23 | **55, 33, 42** | 25 |
| millions a second through one mirror, in bursts, with its later work | 3.2 to 4.4, on a busy one | 5.3, 4.9, 5.3 | 3 |
| among 100 million decisions on two cores, seconds to find, explain or write a notice of one | | 0.05 to 0.14 | 1 |
| to find a customer's, of 2 million customers | | 0.75, 0.54, 0.40 | 1 |

Each row below changes one thing, in two runs of 2 s.

| | median wait, ms | µs at the gateway, and at the mirrors | kept |
|---|---|---|---|
| as above, first and last | 1.41, 1.43; 1.45, 1.56 | 41; 9, 9 | |
| **nothing held back from a busy mirror** | 1.26, 1.26 | 41; 10, 10 | Yes. Under gRPC this had cost the mirrors 40%. |
| held back for 0.2 ms at most | 1.35, 1.38 | 42; 10, 10 | no |
| **no `O_DIRECT`** | 1.38, 1.37 | 40; 10, 10 | Yes. Batches also cost a mirror 0.4 µs either way. |
| `O_DIRECT` at the gateway too | 1.49, 1.31 | 40; 9, 9 | no |
| the second mirror is sent an entry every 2 ms | 1.46, 1.46 | 39; 10, 3 | no |
| the gateway's disk rests 2 ms after each sync | 1.37, 1.31 | 33; 10, 10 | No. One slow mirror would then delay answers, which today it cannot. |

The second row would make the wait's ratio about 2.8. We did not measure the shipped build against 4.0.0. `O_DIRECT` was a wrong guess: in a bare loop it had saved 15 to 60 µs of a sync.

A test build of what ships missed none of 119,820 requests with the bank's syncs at 15 ms, with both mirrors' at 30, or with the only mirror 40 ms away.

## Segments

We did not time these three apart in the gateway.

- **Asking for a file's times makes its next sync slower.** After each sync a copy checks that its segment is still there. Linux then dates the next write exactly, which dirties the inode. In a bare loop that cost 50 to 60 µs a sync, so we now ask only for the inode and the size.
- **Each copy writes its zeros ahead at its own moments**, so the other two release the answers meanwhile.
- **A write of 64 KB or more gets no zeros**, and only has its room allocated.

## What did not help

**Syncing every large put each megabyte** halved the longest bare sync during `bench/number.sh`, from 36 to 41 ms to 17 to 22. But 119 and 0 answers were late, and the p99 was 48 and 53 ms.
So on that machine the disk was not what made the tail. `load` itself sent up to 91 ms behind time.

**Compressing less.** Making the files takes 1.1 µs a decision there, and the target leaves about 1.6 for everything. About half of it is zstd. These are the seven largest columns of a real file, on the busy machine:

| zstd | bytes a decision | ns |
|---|---|---|
| level 1, as shipped | 42 | 383 |
| matches of 7 bytes, and the smallest table | 49 | 267 |
| level -5 | 61 | 255 |
| level -100 | 96 | 50 |

Each byte is then hashed seven times, written to four disks, and kept for years. So we changed nothing, and **the target of 6 is out of reach while the gateway makes compressed Parquet.**
