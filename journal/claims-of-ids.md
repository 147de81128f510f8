# Claims of IDs

Since 7.0.0 [one writer](one-writer.md) has replaced the race that this describes.

## The problem

[Streams of batches](streams-of-batches.md) let embedders write without contending, so two could each take one ID unseen. With two bodies, both applied: 11 of 20 tries. With one body, a retry got a second position, and which of them counted could depend on when the first put landed.

## The options

Only the last was built. The others lost on paper.

| option | |
|---|---|
| A conditional put for each ID | Garage has none, and a feed would make a put for each row. |
| Readers pick one body, and writers look again after their put | If the lower batch lands late, its writer sees the other, but a reader cannot tell which sender heard of success. It takes a second write to say so, and the loser may be served until then. |
| A retry voids its first attempt | A reader cannot tell a late first attempt from a late retry. |
| A retry puts its first attempt's whole batch | Every row would be stored twice, and the spare copy would need the log's timetable for erasure. |
| **Put the batch's IDs first, then list the others' claims, then look** | Chosen. Of two attempts, at least one finds the other before its batch is put. It is refused, or takes the other's position. The rule and the stored batches stay as they were. |

An old position begins a new stream, so positions still rise along each, and a loss's range still covers them. The row also knows only of the erasures below that position, as its first attempt did.

## What it leaves

It is not consensus. Two bodies that come at once may both be refused. If two attempts have both died with claims that disagree, a third takes the lower position, since refusing would block the ID for a day. No backup has claims. In those two cases, and in logs from 5.0.0, a submission can still have two positions, so the rule for repeats stays, and every schedule is played both with claims and without.
