# One writer for each member's log

## The problem

In 6.0.0 any embedder committed a batch, so each commit had to find out what the others were doing. It listed the log, put a claim to its IDs, listed the other claims, listed the log again, put the batch, and deleted the claim. Beside those it listed the signed versions, and after each put the folder. A peer then read the batch back from the store before the bank heard of it. On a store with S3's waits, a row was served after 5.3 s at p99.

Every embedder also listed its store about eight times a second while nothing happened.

## The options

| option | outcome |
|---|---|
| A writer puts its batch and then lists the claims. If a deposed writer's late batch gives an ID a second body, the higher claim's counts | This was the plan, at two calls. The model finds a second body within a few steps, so the rule would have to void rows, and erasures too, which the register never forgets. Worse, a batch that a deposed writer put late and one that was acknowledged and hidden by a restore leave the same bytes. Readers must withhold the second where it meets a later row, so they would withhold the first too, with no restore. Not built. |
| Readers count a batch only once a later object says that it was committed | It lost on paper. A backup taken between the two would drop an acknowledged row in silence, and runs and backups would need the writer's help. |
| The batch goes to a folder of votes, and is copied to the log once it is chosen | It lost on paper. It is three calls too, and stores every row twice. |
| **The writer puts an intent, lists the claims, and puts the batch** | Chosen. Three calls. Whatever can land has passed its check, so every successor knows of it. The rule, the batches and the readers are unchanged. |

An intent is 6.0.0's claim to IDs without the race. Only a takeover reads one, so the rounds, the ranks and the second look are gone, and two bodies that come at once are no longer both refused. The room for new customers is noted in the same object.

One more rule was needed. A deposed writer numbers from an old memory, so its intent may hold a position below a row that was acknowledged earlier, and a retry must not take that. `commit::writer::is_void` tells such an intent by the batches that did not know of it.

## What else follows from it

- **A restore is noticed at no cost.** Intents and claims share a folder, and a writer leaves its last intent's name there. The commit's one listing begins at that name, and a store that lacks it has been put back.
- **Notes and erasures are written by the writer too.** Otherwise its next rows would know nothing of an erasure that a peer had stored. An embedder that has something to mend takes over.
- **The embedder that the coordinator asks takes over**, so a batch is in the index that answers as soon as it is stored. No batch is streamed to a peer. Pings tell the peer, which reads the store for its journal.
- **A lease of 1 s covers erasures alone.** `/v1/served` and the bank's clearance must know of every erasure, which cost a listing each. A new writer now stores none until its claim is a second old, so a writer whose claim was confirmed within that answers from memory. It rests on the rates of two monotonic clocks, as a gateway's lease does.
- **No new port.** Embedders call each other where the bank calls them. If they cannot, they take turns of 2 s.
- **An idle embedder on a bucket gets objects that it knows of**, in place of listing their folders. It lists the log every 15 s, and once its newest batch has gone.

## The evidence

`tools/lab/src/simulator/exhaustive/writers.rs` checks every order of four calls at two processes, and of three calls at three, with one failed put, and three calls with a restore. It drives the shipped `Seat`, `is_void` and `binding`, and each of eight steps is shown to be needed. It does not model deletions of claims, listings that take time, or the lease.

The seeded schedules drive the shipped log, and their invariants held without a change.

## The figures

A feed of 40 s went to either embedder in turn, on 1.5 million customers. The store took 10 to 140 ms a call, and 0.5 to 2 s for one in a hundred. Each trial had 16 cores of a quiet machine. The build also had the bank's changes of this release, and repeated slow calls, so these do not say what the writer gains by itself. By count, a commit makes three calls in a row where it made seven. 6.0.0 was measured earlier, in one run, and not alternately.

| seconds until served | 6.0.0, p50 and p99 | p50 | p99 of each run | target | acknowledged, p50 and each p99 |
|---|---|---|---|---|---|
| 5,000 rows a second | 2.0, 5.3 | 0.57 | 1.20, 1.47, 1.18 | 1, **missed** | 0.26; 0.89, 1.24, 0.59 |
| through a switch | 2.1, 5.6 | 0.58 | 1.52, 1.41, 1.04 | 1, **missed** | 0.26; 1.18, 0.97, 0.56 |
| a pay run of 60,000 | 2.6, 9.8 | 0.74 | 1.16, 1.59, 1.64 | 2 | 0.34; 0.60, 1.20, 1.15 |
| an embedder is killed | 1.6, 6.1 | 0.58 | 1.66, 1.18, 1.48 | 5 | 0.34; 1.53, 0.89, 1.17 |

A later build, `38f2e6ba`, also takes a repeated get's "absent" for an answer, and dismisses a dead gateway. It was a full release build, and two trials ran side by side on 16 cores each.

| seconds until served | p50 | p99 of each run | acknowledged, each p99 |
|---|---|---|---|
| 5,000 rows a second | 0.57 | 0.91, **1.18**, 0.88 | 0.48, 0.59, 0.48 |
| through a switch | 0.59 | **1.21, 1.26, 1.37** | 0.58, 0.61, 0.58 |
| a pay run of 60,000 | 0.71 | 1.54, 1.24, 1.21 | 1.12, 0.62, 0.65 |
| an embedder is killed | 0.58 | 1.23, 1.08, 1.26 | 0.83, 0.78, 0.78 |
| a gateway is killed | 0.57 | 2.16, 1.93, 2.12 | 0.48, 0.52, 1.01 |

A rollback after 1.4 million changed rows took 13.3, 14.2 and 13.7 s.

An idle consortium of five members with two replicas made 3.6 listings and 41 gets a second on MinIO, where it had made 95 listings. That was before any update. It also needed the changes to the trainers and the bank's nodes.

## Whether followers are needed

A follower's disk would commit a batch in place of the store, at the member and at the bank. A pay run and a dead embedder do not need that. **The target of 1 s probably does.**

In six of the first nine runs with no death, acknowledgements stalled for about a second at least once. Each submission gets an object that is usually absent, and a repeat's 404 was ignored. With that mended, 2 of 12 runs had such a p99, and a steady feed met its target in two of three. A switch still misses it, and the member's three calls are about 0.15 s of a median of 0.57.

## What went wrong

- Embedders that mended one restore at once deposed each other until they gave up. They now wait for a random time.
- Asking for the first byte of an emptied intent hung a peer's look for 45 s, on a store that answered 206 with no bytes. It now gets the whole object.
