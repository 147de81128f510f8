# Simulating and model checking the two protocols

Tests on real processes try a few dozen faults. The bugs we fear need three at once, in one order.

    tribunal-lab simulate --schedules 300000
    tribunal-lab simulate --protocol training --seed 6219     # every event
    tribunal-lab simulate --flaw no-leader-fence              # must fail
    cargo test --release -p lab --lib exhaustive -- --include-ignored --nocapture

## One world, two ways to walk it

A world holds the production machines inside stand-ins for the nodes, and has no chance in it. A seeded schedule
picks its next event, or stateright tries them all. A separate specification, or the real nodes under turmoil,
were not tried: the first checks a copy of the code, and the second cannot be enumerated. The price is that the
stand-ins only resemble the real nodes. They are harsher where that was simpler: a standby takes over at any
moment, messages cross terms, and a gateway's reads race with each other.

## Results

Timings are from a busy shared machine. No promise was broken.

| seeded, 4 threads | schedules | events | time | among them |
|---|---|---|---|---|
| training | 300,000 | 187M | 48 s | 583,183 crashes, 594,368 damaged stores, 120,219 terms that recomputed, 46,375 liars halted |
| roll-out | 300,000 | 800M | 115 s | 1.37M activations, 640,084 expiries, 3.35M ambiguous writes, a 10 s outage in each |

| exhaustive, 2 threads | faults | states | |
|---|---|---|---|
| 2 members, 2 batches, 1 step | 1 | 89,663 | |
| 1 member, 2 commits | 1 | 56,890 | |
| 1 member, 1 step | 2 | 94,369 | |
| 2 members, one a liar, 2 steps in one group | 1 | 28,806 | |
| 2 members, 2 commits | 1 | 7,092,882 | 175 s, so ignored by default |
| 1 gateway, 4 renewals, 16.5 s | 0 | 321,497 | |
| 1 gateway, 3 renewals, no time passing | 1 | 237,842 | |
| 1 gateway, 3 renewals, 16.5 s | 1 | 21,967,181 | 155 s, so ignored by default |

Delay, reordering and pauses do not count as faults there. `cargo test` runs the other six rows and 3,000 schedules of
each protocol, in 27 s on two cores. Two gateways did not finish in 150 s, so the check is instead made against the
ledger's active version, which some other gateway could have served. Collection needs five commits, and a roll-out's
liveness needs fine time: only the schedules cover those.

## What it found

- **Honest members were blamed** (training, seed 6219). A store was emptied, everyone recomputed from step 0, and the
  liar lied in a group that the ledger no longer listed. By the first commit that could be compared, everyone's hashes
  differed, and `first_to_differ` named all five as if it had proof. A transcript now begins with the hashes from
  before its group, and two that had already parted name nobody. Blame must start from the earliest group with two
  transcripts, so none may be collected during a run.
- **A trainer's list of unanswered checkpoints had no bound** (training, seed 20583), while the news of commits did not
  reach it. It now keeps four, as the coordinator cannot have more open.
- **Two coordinators can take one term**, if a node whose write was refused takes an identical record for its own
  earlier try: "next term" is the same write for both. This came from reading the node. It must also find
  the leader's key unchanged. It is the flaw `mistaken-write` below.

**A miss.** If the bank's store has lost its transcripts too, a halt can name the liar among others: 120 of the
46,375. The check allows that in this case alone. The ledger would need a hash for each step to do better.

[Restored ledgers](restored-ledgers.md) were added later. Not simulated: the 3 s pulse, and ingest and sealing.

## Planted bugs

In the simulated nodes, kept as `--flaw` and as tests. A star means that a test also has the model checker find it.

| flaw | first seed | caught as |
|---|---|---|
| acknowledges before the put is durable* | 1 | committed but not durable |
| no fence on the leader's key* | 9 | a deposed coordinator wrote |
| no fence on the record's revision | 184 | the committed step fell from 18 to 15 |
| takes another's write for its own* | 80 | two coordinators in one term |
| loads a checkpoint without checking its digest | 2 | halted with no liar |
| lease counted from the reply* | 628 | version went backwards |
| lease extended after a failed put | 1,442 | version went backwards |
| presence deleted without compare-and-swap* | 625 | version went backwards |
| activates on a listing from before the switch | 4 | version went backwards |
| a yield counts again after a postponement | 29 | version went backwards |

In the machines, each as a temporary edit.

| edit | first seed | caught as |
|---|---|---|
| the term stamp is ignored | 1 | a breach with no liar |
| a retry fills a second slot | 0 | a panic |
| a retried gradient is applied again | 0 | wrong weights |
| a repeat is answered with another member's gradients | 0 | wrong weights |
| a repeat is not answered | 4 | never finished |
| one checkpoint too many is collected | 0 | collected while named |
| no limit on uncommitted groups | 1 | memory over its bound |
| a recomputed step is not compared with the ledger | 294 | wrong weights |
| resumes from what any one party holds | 1 | never finished |
| the running hashes restart on resuming | 1 | halted with no liar |
| activates without waiting for yields | 0 | version went backwards |
| a gateway yields but keeps its lease | 0 | version went backwards |
| presences expire 1 s early | 35 | version went backwards |
| no slack for clock rates | 1,813 | version went backwards |
| a lease of 10 s | 0 | scoring stopped in the outage |
| waits for ever for a gateway to load | 3 | never finished |
| a read that was overtaken is believed | **none of 30,000** | the model checker, and a story test |

The last needs a request, a switch and a slow reply within one read. It is the reason to keep both ways of walking.

## Wrong guesses

- The first roll-out model never finished. Each listing asked again for the same expiry, so the calls in flight grew
  without end. It now keeps one of each.
- 20,000 schedules passed with `mistaken-write`, because determinism hid the shared term from every other check.
  It has a check of its own now.

## A million schedules of each protocol

    tribunal-lab simulate --protocol PROTOCOL --schedules 1000000

**On `2d7792a`, all six protocols kept every promise with seeds 0 to 999,999.** They are `training`, `rollout`, `restores`, `presence`, `reunions` and `updates`. Together they took about six minutes on 160 cores.
On the way there, `updates` needed [two fixes](the-overlay.md#what-more-schedules-found), `presence` [one](presence.md#a-congested-gateway-blamed-healthy-members) for seed 6,881,
and `reunions` [one](the-overlay.md#what-an-outside-check-found). Three seeds of `restores` failed.

A run stops at its first failure, and `--from SEED` goes on from there. Seed 73,599 of `restores` found [a fault in the system](restored-ledgers.md#writes-that-only-the-gateways-saw). The other two were faults of the stand-ins,
which we corrected without changing a check or a limit. All of these seeds are now in the tests.

- **Seed 287,561 did not finish in time.** A repair brought a run back while a later order waited. A real coordinator then cancels the run, but the stand-in rolled out both.
- **Seed 674,188 took an activation back in the ledger.** The stand-in had given up on one write and sent another. Both landed long after a restore, and the second matched a revision that the first had given out again.
  A restore breaks the connections that carry such writes, and a real leader repeats only the one that it still waits for. Now a simulated restore drops a write only if its coordinator had crashed, resigned or seen the record move on.
  A write whose call merely failed still outlives it, since a real leader would send it again. The fence is still a pair of revisions, which leaves [a narrow hole](restored-ledgers.md#what-is-left).
