# Bulk gives way

## The problem

At 250 million customers a changed row took 4 s at the median during a retrain, and 8 to 13 s at p99. Each trainer kept about 45 calls open at its store. A small call then took 100 to 450 ms on average, where it takes 10 to 60 when calm, and a row needs about a dozen in a row. The store's servers were short of processor time, so the open calls only lengthened the queue.

The shards come from trainers, coordinators and gateways. The small calls come from embedders and the leader. They share nothing but the store.

## The rule

`cluster/store/bulk.rs` has it. While a process saves or loads objects of 256 KB or more, it reads an absent name, one call at a time and 0.1 s apart. If two such probes in a row take 80 ms longer than its quickest read of the last ten minutes, it cuts the bytes that it allows on their way by 30 to 75%. Each prompt probe adds a tenth. There is no limit until the first cut, and four calls are always allowed.

## The options

Only the last was built.

| option | why not |
|---|---|
| Put small calls first within each process | They are in other processes. |
| A fixed, lower number of calls at once | It must be low enough for the weakest Garage with nine readers, and would then waste Amazon's S3. |
| Embedders tell trainers when rows are waiting | It needs a message between every two roles, and a rule for when it is lost. |
| Pace the bytes a second | A rate above the store's lets the queue grow to the callers' own limit before anything is learnt. A window cannot. |
| **A window that follows the store's queue** | Chosen. It needs no message and no setting. |

## The figures

A pretend store moves 250 MB a second, and takes 20 ms for a call besides. Each process moves 2 GB, 16 shards at a time. These are the unit tests' figures, in simulated time.

| processes and shards | another process's small call, before and after, s | the shards, before and after, s |
|---|---|---|
| nine, 20 MB | 0.54, 0.18 | 72, 72 |
| nine, 1 MB | 0.58, 0.14 | 72, 72 |
| four, 4 MB | 0.27, 0.09 | 32, 32 |
| one, 1 MB, with S3's waits and tails | | 24.9, 24.9 |
| one, 1 MB, 300 ms away | | 38.4, 38.4 |

**On one machine with a real Garage, no gain was shown.** Three servers shared one core of a quiet machine with 32, and 4 million customers were refreshed beside 5,000 rows a second (`GARAGE_CORES=31 EVENTS="calm refresh" bench/fresh.sh`). The rows' p99 was 2.55, 2.43 and 2.31 s before, and 2.56, 2.44 and 2.09 after. That core gave 1.4 to 2.0 s with no refresh at all, so there was little to win. The refresh took 41, 39 and 40 s before, and 38, 40 and 37 after. That build allowed as few as one call.

## Wrong guesses

- The quickest call was first taken from the probes alone. Nine processes that began together then all took the full queue for the store's own speed, and none gave way. Every read now counts.
- A cut first started from the bytes that were under way. A caller that waits for one straggler has few, so with S3's tails the shards took two thirds longer. It now starts from the most since the last cut.
- A stream that fetches ahead stops being polled while its consumer saves, and would keep the turns that the consumer needs. So each call runs as a task.

## What it costs, and what stands in the way

- Up to ten small reads a second for each process that is moving shards, and fewer on a slower store.
- A store that becomes 80 ms slower for another reason gets four calls at a time from each process, for up to ten minutes.
- **Only objects that are named by their digest give way.** The decision log's joining does not, and at full size it read 60 MB a second from the bank's store. Nor do backups, packs of updates, or a member's own files on S3.
- A probe is a read, so it misses a queue that only writes stand in.
