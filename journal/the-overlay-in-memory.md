# The overlay in a gateway's memory

**Problem.** A gateway scores 30,000 applications a second while 10,000 rows a second change. An entry must appear whole, a batch must be answered at one
revision, and a day's 20 million changes must fit in 1 GB. `tribunal check` needs more: any row at any of thousands of revisions, in whatever order a history lists them.

## The structure

We applied 20 million changes at random to 40 million rows of five members, in entries of 2,500, and then looked up 2 million customers. Times are one thread's processor
time, from single runs on a busy machine. Each cell has the figure for `scores` (7 bytes an embedding), and then for `rich` (28).

| structure | to apply, s | worst entry, ms | one look-up, ns | memory, MB |
|---|---|---|---|---|
| the standard hash map, with no lock and no revisions | 6.6, 10.9 | 377, 2,067 | 1,245, 1,269 | 1,028, 1,989 |
| a persistent B-tree (`imbl::OrdMap`), cloned for each revision | 79, 91 | 22, 23 | 1,363, 1,787 | 658, 1,300 |
| sorted pages of 16 rows | 14.7, 18.4 | 8, 10 | 367, 379 | 558, 1,182 |
| sorted pages of 64 rows | 12.6, 15.8 | 7, 17 | 344, 435 | 496, 1,134 |
| **sorted pages of 256 rows** | 15.6, 20.6 | 8, 9 | 597, 644 | 390, 962 |

The hash map's worst entry is a rehash, during which nobody could read. The persistent tree needs no lock at all, but copies a path for each change, which alone would use up the 90 s that a restart may take.
In the pages, every cell carries the revision that wrote it, and a reader skips the newer ones. So a snapshot is only a number, and the checker holds one for every revision. A lock covers one
page for one write. A cell's older values are dropped at its next write, once no snapshot can see them, so a member that changes one row all day adds nothing.

We expected pages of 64 rows to hold `rich` in about 800 MB. They took 1,134, probably because all pages grow in step and leave their old blocks half used. Growing by a quarter or a half
instead of an eighth made it worse (1,258 and 1,286). Larger pages brought it just under the limit, for about 250 ns in a request of 23 µs.

We did not build writing into the bundle itself. It takes no memory, but a receipt needs the sealed values of a customer's 1,023 neighbours, and nobody could read an earlier revision.

## A day's entries, and what scoring pays

We then loaded 20 million signed changes onto 40 million customers through the real reader, from a store in a folder, on 8 cores of a machine that was also compiling. Each figure is one run, and leaves out the bundle's own load.

| entries | to load, s | core-seconds | memory grew by, MB |
|---|---|---|---|
| 8,000 of 2,500 rows | 22 | 35 | 625 |
| 173,000 of 115 rows, as over a whole day | 24 | 94 | 482 |
| 8,000 of 2,500 rows, with `rich` | 25 | 41 | 1,016 |

So `rich` misses the 1 GB by a little once the reader's buffers are counted. Small entries cost more in signatures, which are checked on all cores. With a snapshot kept of all 8,000 revisions, as
`check` keeps them, finding a customer by ID at a random revision took 1.5 µs, the same as at the newest.

With no updates, scoring costs what it did. `bench/gateway.sh efficiency` at 30,000 a second and 300,000 customers took 1.30 cores (1.27 to 1.37 over four runs), against 1.32 (1.30 to 1.33) before.
The p99 was 3 to 6 ms in seven of eight spells of 5 s, against 3 to 8 ms before. In the eighth it was 41 ms, and we did not find out why.

## When a gateway may answer

Gateways may lag, but three moments could undo an acknowledged erasure, and each has a rule.

- **A start.** A member waits only for gateways that ping it, and a loading gateway must not hold it up for a minute. So a gateway catches up, then pings, then reads the head once more, and only then answers.
  It also looks in the store for entries that a restored ledger has forgotten. Our first plan believed those unsigned, and a planted entry that listed no changes would have brought everyone back.
- **A switch.** The new version may be an entry behind the old. Requests wait for the head that the gateway read after it learned of the switch.
- **A gateway that cannot read the store.** The members' own limit only makes them missing, and a degraded answer still tells of an erased customer. So the gateway refuses once an entry is 60 s overdue.
  It then leaves its name out of its pings, since otherwise `tribunal update` would wait for it for ever.

## Receipts

A member's signature on its changes names positions in its log, and no revision. The test that forges every field of a receipt showed that nothing bound `revision`. The bank now signs each entry's
whole head, which has every member's position, and a receipt carries that. So it cannot be dated before a change that it cites. It can still cite an older row than the newest. To rule that out
would take an authenticated map, hashed anew for each change, and we left it to `check` and to the member, which can compare the position with its own log.
Signatures and salts stay in the store, and a receipt reads the entries that it cites.
