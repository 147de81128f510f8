# A late site keeps its place in the stream

**The problem.** [At 250 million customers](the-number-at-the-target.md), a silent far mirror cost 12,510 late answers. One that returned was dropped about every 6 s for two minutes, and `status` once missed that decisions were on one site.

By reading, all three came from one rule: a site that kept a group waiting for 100 ms lost its lines. That ended the stream, so later groups also waited for the next one's two rounds of syncs.
The mirror was dialled again after up to 4 s, and never got that time's decisions. So a stall of 0.1 s cost 4 s on one site. A group's wait for a stream also counted against the site. And a heartbeat told only of its own moment.

## The options

| option | outcome |
|---|---|
| Wait less than 100 ms | Not built. More answers would leave with one site. |
| Wait longer for a mirror that has just returned | Not built. Those answers would be late. |
| Dial again at once | Not built. Each stall would still cost two streams. |
| **Stop waiting for the site, and go on sending it everything** | Built. It is needed again once it owes nothing that is 100 ms old. It is dropped only after the log's timeout, like any other copy, and the stream serves until the next is ready. |

**The difficulty is the stream's end.** The far copy may close a stream alone, and it can now lack answers for as long as it lags. The ledger hears each stream's count only once a second, so a copy that is 0.3 s behind could pass that count and hide a loss.
So the copies are told, in order with the groups, whether answers wait for both sites. One that last read "no" cannot close the stream alone. One that has not read that far holds at most what had been sent by then, and the ledger is told at once of every answer up to the first beyond that.

The model check now believes only what the ledger was told at once, where it assumed the final count. A further search has three groups and two stalls, in 11,203 states. It finds a silent loss if either the copies or the ledger are not told.

**What got worse.** The new stream's name used to reach the store's index too. Now, for up to the log's timeout, the ledger is the only witness. If it is away, and the far site is silent, and the near one is then lost within those 2 s, the loss does not show.

## Results

One run each at 30,000 a second, with 8 ms added to each sync, and the far mirror paused by a signal. The first column is a release build, and the second a test build. The log was whole in both.

| | `16679f11` | `bdaba888` |
|---|---|---|
| paused for 0.3 s of every 2: the time on one site | 57% | **12%** |
| late, of 390,000, and the longest wait | 18, 160 ms | 0, 123 ms |
| paused for 3 s: late, of 210,000, and the longest wait | 0, 110 ms | 0, 110 ms |
| streams in the whole run | 28 | 12 |

The decisions of that 12% also reached the far mirror as soon as it woke. **We did not reproduce the 12,510**, so we cannot say how many were the wait for the next stream. The first groups of a silence still wait 100 ms.

`status` now warns for a minute after the last answer that left with one site, and `tribunal_decisions_on_one_site_total` counts them.

## The roster

A returning mirror wrote 4 GB with no sync, which the system then flushed at once. The bank's embedders now sync it every 4 MB. With `dd` in its place on a quiet machine, the longest sync of another file fell from 41 to 4 ms, and the write took 2.8 s instead of 1.7.
We did not show that this was what stalled the mirror.
