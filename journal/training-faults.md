# Training under faults

The state machines had been simulated, but their drivers had never met a fault. `cargo test -p tribunal training` now
puts real processes through 36 tests. Each run must end with the digest of a separate, fault-free cluster, while a watcher polls `status` for
a committed step that falls.

## How to stop at an exact point
Switches in the nodes were ruled out, and sleeping then killing hits a different point each time. So a go-between (`lab::proxy`) holds a
trainer's keys and address. Trainers repeat whatever is unanswered, so dropping a message holds the run there, and a test then waits for
the stores' files to show the state it wants. Disks need no root: `RLIMIT_FSIZE` is a full disk, or a crash in mid-write if its signal
is not ignored. A FIFO is a read that hangs, and a file in a folder's place stops the bank's copy of the ledger.

## What was found
No fault gave a wrong model. The bugs were in going on, and in saying why not.

| Bug | Fix |
|---|---|
| A member that acknowledged checkpoints and kept none made everyone recompute from step 0 for ever. | One that still lacks its checkpoint after a recomputation halts the run by name. |
| A member that answered pings but hung in ingest, recovery, sealing or signing left the run `running` for ever. So did a hung read of the heads. | A member is late once it has taken 2 s plus four times as long as the last to answer. No fixed limit fits both 6,000 rows and 40 million. |
| A leader that could not write to the store kept its pulse, so its healthy standby never took over. | In a pause, each coordinator measures what it reaches, and one that reaches more for 3 s takes over. Resigning after a long pause was rejected: the seat would change hands for as long as a member was down. |
| With a full store, `status` flickered between `paused` and `running`. | The pause lasts until the run advances, or a term survives 10 s. That was [too short](bugs/6-K46-five-tests-on-starved-cores.md). |
| After an old ledger was restored, `status` went back to an earlier run and step, and `train` said only that its run was not listed. | The operator checks the ledger against the bank's copy, and against what it has seen. |
| With the bank's store old too, the next run offered a spent version number, and halted at its very end. | Members say what they have signed. The bank takes the second highest, so one liar cannot use up the numbers. |
| A gateway logged only its first failure, so "connection refused" hid "the ledger is old". It showed in one run of the test, after passing in another. | Each new reason is logged. |
| `cancel` waited in silence when no coordinator led. | It says what it waits for. |

Three more were found by reading, and never seen to fail: a sweep of old checkpoints was skipped if another was running; the coordinator's refusal
stayed in the ledger for a moment after `restore-ledger`; and a standby counted the ledger's outage as the leader's silence.

## Takeover times
From the fault to the next commit, with a small model, one run each, on a busy shared machine (load about 100 on 32 cores). The target is 10 s.
`cargo test -p tribunal takeovers -- --nocapture` prints them.

| | killed | frozen | cut off, both ways or one |
|---|---|---|---|
| trainer | 0.8 s | 5.4 s | 4.5 to 4.6 s, from the pause being reported |
| coordinator | 3.3 s | 3.6 s | 3.7 to 4.3 s |

At full size a standby must also fetch and check its member's table. That is not measured here.

## Step 91,200
The test makes about 274,000 steps: the reference, the run, and a recomputation from 0. With three members and four rows a step, a step took
0.68 to 0.72 ms on the busy machine. Each step woke the thread pool to update four tiny heads. Updating them in place gave 0.46 to 0.51 ms,
and cut the coordinator's processor time from 0.67 to 0.28 ms a step, with the same digest. Committing every 20 steps makes it 0.72 ms.

Pinned to two cores of the busy machine, that test took 252 s, and the other 35 took 825 s one after another. None was timed on an idle machine.

## Paused until shown otherwise
[The audit](audit-rounds.md#round-4) saw a stalled run go from `paused` to `running` and back, during a takeover. A pause was the sum of what the leader had noticed, and a new
leader has noticed nothing: a silent trainer took it 1.5 s. Noticing sooner would only narrow the gap, and carrying the old leader's pause over would miss a member that fell silent in between.
Our first fix (`c357892`) marked a run as paused from a takeover, or the end of a term, until every member had begun the next.

That covered the case that the audit had met, and missed its sibling. A leader that is frozen and then wakes has noticed nothing either, and called the run `running`
until its next ping was overdue. We found this by reading, and a test confirmed it. Listing the ways of not watching was the mistake, so the rule is now turned round:
**a run is `running` only if every member has answered a ping that was sent in the last 3 s.** Counting from the sending matters, because a leader that wakes finds old answers waiting.
That one rule covers takeovers, the time between terms and a frozen leader, and the first fix is gone. The price is that a healthy takeover shows as a pause too.

`status` had the same flaw. It believed any pulse that replaced an old one, though that might have been on its way for seconds. If they look old, it now waits for two.

Faults aimed at the start of a silence then found a third. If the leader or the ledger stalled with a commit in hand, it landed when they came back: 5 to 7 s into 6 of 372 silences.
Every member had stored that step, so no model was wrong, but the audit asks that commits stop too. They now follow the same rule, which is checked before each try of the write.
An earlier try may still be on its way, so simply ceasing to try would leave the record in doubt. Standing down would settle that, at the cost of a term. Instead the leader writes the record
unchanged, on the same condition, and only one of the two can land. The price is that a link on which pings take 3 to 4.4 s now pauses training, where it used to crawl on.
We began with 2 s, and a review pointed that out. Much more than 3 would leave no slack under the audit's 5.

## Left as it is
- A pulse that looks fresh is believed at once. So a dead leader whose clock was ahead looks alive for 1.4 s, when our clock catches up with its last pulse, unless a standby has taken over.
  Always waiting for two pulses would add up to half a second to every `status`, and to every step of following an order.
- A commit that had already been sent cannot be called back, and lands late if the network or a frozen ledger holds it. It is whole, and uses nothing stale.
- A trainer that answers pings and nothing else is a named pause, and its standby is not tried. It may only be slow, and a change of seat is dear.
- A store that hangs while the coordinator reads the labels or writes a version, or a call that hangs at every member alike, shows as a pause only
  when the store gives up: after 300 s for a folder.
- A leader that is cut off from only some members is replaced by the same rule as one that cannot write, but only the latter is tested.
- The bank's copy can lack the ledger's last write. If the ledger is lost just then, a new `status` shows one commit group less until it is recomputed.
