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

## Where a row's time goes

Clock readings were added to a build without link-time optimisation, and joined by position. The feed was the one above, in one run of 1,000 submissions, on a busy machine. That build missed the target too, with a p99 of 1.47 s.

| ms | p50 | p90 | p99 | mean of the slowest 1% of rows | spent on |
|---|---|---|---|---|---|
| from the client to the writer | 3 | 5 | 11 | 3 | sending |
| reading the rows | 49 | 122 | 163 | 54 | a get, which checks the table's TOML file. 3 ms is computing |
| waiting for the last commit | 1 | 115 | 464 | **778** | the store |
| the intent | 41 | 116 | 152 | 86 | the store |
| the check | 40 | 112 | 143 | 172 | the store |
| the batch | 41 | 112 | 151 | 183 | the store |
| the journal, beside the reply | 1 | 2 | 5 | 1 | a disk in memory |
| embedding and signing | 3 | 6 | 14 | 10 | computing |
| **until the reply is signed** | **256** | **387** | **918** | **1,287** | 96% is waiting for the store |
| from then until it is reported as served | 346 | 498 | 804 | 535 | [the bank](replies-and-entries.md) |

While a row must be in the store before it counts, the limit is one put and 10 ms of work: 50 ms at the median, and 150 at p99. With three calls it is 150 and 330.

The slowest rows all stood behind one call that took over a second although it had been repeated. A repeat is slow as often as any call, and one such stall holds up seven of a member's submissions, which is nearly 1% of the run.

## Making it quicker

The model's figures are from a queue with this store's waits, as p50 and p99 in ms until the batch is stored. It gave 227 and 473 for the first row's feed, where a run with no such stall gave 247 and 514.

| | model, 5 submissions a second | model, 25 | outcome |
|---|---|---|---|
| as above | 227, 473 | 289, 568 | |
| **no get** | 168, 401 | 242, 506 | Built, and measured at 195 against 256. The store's word on the TOML file is renewed in the background. |
| **up to three repeats** | | | Built. It cannot move the median. |
| the next commit's intent and check beside this one's batch | 153, 343 | 233, 451 | Not built. The batches must still land in order, so a busy writer gains little, and makes 60% more calls. |
| that with three commits under way, and repeats after 60 ms | 142, 296 | 223, 393 | Not built. It makes over twice the calls, and all of a Garage bucket's go to three of its servers. |
| the intent and the check side by side, and a takeover waits 300 ms | | | Built, model-checked, measured at 153 against 195, and **taken out**. One body for one ID then rests on two clocks, and a paused virtual machine's may stop. It is [a patch](one-writer.patch). |
| a lease in place of the check | 100, 261 | 164, 378 | Not built, for the same reason. |
| a peer keeps the intents, and only the batch is put | 42, 144 | 75, 225 | Not built. With the writer paused and that peer's disk lost, a successor must wait for an operator or risk a second body. |
| **an old Garage gets the batch's bytes beside the intent** | | | Built. A put there is four calls, and no reader sees the first two. **Its gain is not shown.** Four pairs of runs on an overloaded machine gave medians of 0.33, 0.51, 0.98 and 1.29 s without it, and 0.21, 0.55, 0.86 and 1.41 with it. |

## Whether followers are needed

A follower's disk would commit a batch in place of the store, in about 5 ms. **They are not built**, since the target is met without them on a store with S3's waits. By the model the member now takes 0.4 s at p99, and the bank's half was measured at 0.39 s. Those tails seldom meet in one row. On Garage 2.2 at full size [it is missed](where-the-time-goes.md#after-the-changes), and followers would help most there.

Release builds took turns on a quiet machine, with 10 to 12 cores for each trial. The start is `b0e0df23`, and the end `0e819ff5`.

| p99 until served, s | at the start | at the end | its p50 | its p99 until acknowledged |
|---|---|---|---|---|
| steady | 1.10, 0.92, 1.25 | 0.62, 0.62, 0.67 | 0.34 | 0.43, 0.40, 0.47 |
| through a switch | 1.29, 1.25, 1.18 | 0.63, 0.63, 0.59 | 0.33 | 0.44, 0.42, 0.39 |
| a pay run | | 1.07, 0.79, 1.46 | 0.50 | 0.80, 0.55, 1.16 |
| an embedder is killed | | 1.03, 0.79, 0.75 | 0.39 | 0.85, 0.71, 0.57 |
| a gateway is killed | | 1.85, 1.79, 1.84 | 0.35 | 0.42, 0.44, 0.46 |

Followers would also cost something. An acknowledged row would for a moment be on two disks and in no store, so every run, backup and check would have to ask for it, and restarting a member on empty disks would lose it.

What only they can remove is the wait for a store that is itself slow. At 250 million customers on Garage, a row was durable after 0.2 s at the median when calm, and after 1 to 2.5 s while a trainer streamed its table into the same store.

## Takeovers that did harm

| what happened | why | now |
|---|---|---|
| With every call taking 2 s, two embedders kept deposing each other. Acknowledgements took 65 s at the median, and 96 at p99. | A commit then outlasts the 5 s after which a writer counts as stuck. Nor could its address be read within the 1 s allowed. | A peer takes over only if its own listing is ten times as quick as that commit. 15 and 33 s, in one run that still had the next fault. |
| Just after a switch, rows waited over a second. | An embedder that is loading the roster cannot answer, so the leader tried the other, which took over at its first question. The leader then went back. | It takes over only once it can answer, and the roster's load begins at the switch. |
| At full size, three embedders put claims several times a second for 150 s. Rows took up to 75 s to be durable. | Calls had queued for one takeover. When that lost, each of them bid again in its turn. | An embedder takes over only from the writer that it has given up on. When one of three was killed under 150 submissions a second, the claims came to round 2, against 5 before. The times, on an overloaded machine, went both ways. |
| Two embedders could each wait for the other's room for bodies. This was only read from the code. | One that forwarded a body held the room to parse it. | Only the one that parses it does. |

With the writer killed, a row's p99 was 1.35 s, and with it frozen 3.8 s, of which 3 s is the leader's wait for its reply. Those single runs had the patch.

## By interface

`bench/submissions.py` sends one submission at a time, and these are the median ms until it is served, on the same slow store. The machine was busy, the build had the patch, and the bank's half was as in the first table.

| | command | HTTP | Python |
|---|---|---|---|
| one row of 7 columns | 373 | 327 | 387 |
| one row of 321 | 508 | 395 | 470 |
| 100,000 rows of 7 | 2,208 | 2,176 | 2,512 |
| 20,000 rows of 321 | 1,403 | 1,207 | 1,782 |

The command and Python first ask for the log's position, which is a listing. In bulk, reading and committing take 0.35 to 0.5 s. Most of the rest is embedding and signing, one reply after another.

## What went wrong

- Embedders that mended one restore at once deposed each other until they gave up. They now wait for a random time.
- Asking for the first byte of an emptied intent hung a peer's look for 45 s, on a store that answered 206 with no bytes. It now gets the whole object.
