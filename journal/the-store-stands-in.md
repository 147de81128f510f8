# The store stands in for a late site

**The problem.** [A late site](a-late-site.md) was not waited for after 100 ms, and answers then left with both copies on one site. Losing that site lost them: 484 of 2,120 in one run. A gateway that had just started did the same until it had dialled the far mirror.
Scoring must also go on while either site is lost, so to refuse whenever the far mirror is late was no way out.

## The options

Only the last was built, so the others have no figures.

| option | outcome |
|---|---|
| A mirror at the third site | It works with no new code, and is the quickest. But every bank would need a new node before it could outlast a site again. It was offered as a choice, and [is now the default](bugs/6-K1b-a-lost-site-made-answers-late.md), since the store proved too slow. |
| The ledger | It spans three sites, but 30,000 decisions a second are about 6 MB, which would fill etcd in minutes. Scoring is also promised to outlast the ledger. |
| Finish a segment for every group, and wait for its usual file | A rotation, a conversion, the outbox and a put, one after another, for each answer. |
| The store as a seat, with segments in it | A segment has the stream's secret, which no reader of the store may see. |
| **Small signed files in the store** | Built. Every bank on two sites already has a store that spans three, and whose puts are on two of them. |

## How it works

`Copies::suffice` is the one rule: two disks, and on two sites either a disk on each, or the store. Whether there are two sites goes by the gateway's own `site`, and not by which mirrors it has met.

A *spare* has all that is waiting, so whichever put ends first releases the answers. It has only what two disks have synced. That costs a sync before the put, but the store is then never ahead of the near copies, and their closing records mean what they did.

Spares wait in a folder of their own, or people who read the Parquet files themselves would see files vanish all the time. The mirrors delete one once the usual file is there, and put that file again first, since a listing can show a put that reached only the near server. If a stream's spares stop and no file comes, they copy them into its folder.

The far copy used to be told when it was late, and the ledger at once, so that a loss would show. There is no such loss now, so both have gone. A whole far copy and the store together have every answer, and the stream ends where the later of them does.

**A wrong guess.** At first the store had a say in the end only if the copies that were not heard could have released an answer. The model found a false gap at once: the lost site returns with an old image of one disk, which is then heard, and counts too few.

## Results

One run of a test build on three Garage servers, with their syncs on, and eight clients. The machine's load was over 200, so the times say little of a quiet one.

| | answered | refused | median, ms | p99, ms |
|---|---|---|---|---|
| calm, 8 s | 3,320 | 0 | 5 | 46 |
| all of south frozen, first 10 s | 357 | 10 | 125 | 1,622 |
| the next 15 s | 516 | 0 | 193 | 868 |
| south back, 25 s | 8,998 | 0 | 7 | 69 |

The far mirror was then paused for 1.2 s and killed, and north was lost. None of 14,232 answers was lost or logged twice, and `--check` passed.
The figure for a lost site at 100,000 a second was measured before this change, and has not been measured again.

## What is left

A stream that began with no far mirror, and whose site is then lost, has all its decisions in the store, and no copy to say so. It stays `unclosed`.
A note in the store that the stream "ends where its files end" would close it. But that note would be in backups too, and a restored log would then pass for whole when it is not.
