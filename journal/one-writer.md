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

FIGURES
