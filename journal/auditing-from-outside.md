# Auditing from outside

**The problem.** `tribunal check` recomputes answers with the code that made them, so a mistake in that code would pass. The first audit
shared no code, but ran in Python on one machine, at 1,500 requests a second, with no partitions or power loss. We wanted the same
independence at 30,000 a second for half an hour.

| for | we weighed | and chose |
|---|---|---|
| the right answer | Recomputing from exported weights agrees only to 1e-7, and a rare embedding lands on another byte. | A twin without faults, since training is deterministic. It is exact, and takes 2.5 to 4 minutes on a busy shared machine. |
| what a version holds | Inferring it from the answers would let a wrong rollback pass. | Deriving it from the orders alone. |
| lying at request time | A proxy with the member's keys needs the protocol and a second TLS stack. | Rewriting the pages that a running embedder has mapped. That is under 50 lines, and the lies go out under the real keys. |
| failing over | Health checks and back-off. | HTTP/2, the connection with the fewest requests in flight, and one more try at the other gateway after 80 ms. |
| when a fault began | The struck machine's clock was up to 74 ms out. A margin hides real violations. Offsets measured once go stale: they moved by tens of milliseconds in half an hour with clock jumps. | Asking the client the time once the fault holds, and before it is lifted. That is sound whatever the clocks and delays do. Partitions are timed by probes on the paths that they cut. |
| the record | JSON lines would be over 15 GB. | 88 bytes a try, 5.7 GB in all. |

A twin shares the binary, so it cannot show that the model is good, only that faults change nothing. The verdict rule is the audit's own.

**What we got wrong at first.**

- The first sequence of orders rolled back to versions with the same contents, so 1 switch in 5 could have shown a mix of two. Now 134 of 156 could.
- With only one of a member's two embedders lying, a minute's trial caught no lie, and no answer was wrong. Both now lie.
- One poller was too few. `status` took up to 2 s, and in half an hour only one poll tested that training pauses. There are now three.
- The checker took a version for nobody's when its command had failed and its run had not, and trusted struck machines' clocks to the millisecond. The first gave a false alarm in round 2. The second probably did, but we cured it by narrowing every silence, which loosened the check, and kept no evidence.
  Round 3 kept both clocks' readings. One record gave 614 alarms by the struck machines' clocks, and none by the client's. The last answer with a paused member in it was asked for 3 to 51 ms before the measured time.
- A gateway that simply waited for a silent member would have passed, since no reply is no wrong reply. Round 3 also checked that replies came on time.
- Round 2 chose which etcd server to slow without asking who led. Round 3 moved the lead first, and found that a slow leader costs far more than a paused one.
- One clean round proved less than it seemed. Round 4 drew other faults, and three that met within ten seconds showed a wrong `status` that three rounds had missed.
- Waiting for random faults to overlap is dear. Faults aimed at the start of a silence, on one machine, found a late commit that four rounds had not. Round 5 began with such episodes.
- The client's second try after 80 ms has no budget. In round 5 it turned 30,000 requests a second into 50,000 just when the client was behind, so that round's share of timely answers says little.
- In the first four rounds, nearly all of the shortfall came from the few faults that took away a whole member, both gateways or the ledger. So the share of full answers says more of
  the mix of faults than of the system, and `check` also lists each bad spell with the faults around it.

## From two audits to one

There were three checkers of histories: `tribunal check`, this audit, and the earlier one in Python. When gateways began to score from a local bundle, the rule for degraded
answers, the meaning of a silence and the decision log's guarantee all changed, and each change had to be made three times. We kept the Rust audit, since only it can record
30,000 requests a second, and moved into it what only the Python one did:

- Starting and striking a cluster on one machine became `audit local`.
- Its stricter checks joined the rest: a paused run names the silent member, the run's number never falls, no node dies or panics, and every customer is served in the end.
- Its cases of odd consortia, bad input, lost stores and the schedule became `audit surface`. The case of a poisoner went, since the twins cover it, and so did the case of a
  gateway's rating, which no longer exists. Fetching each node's metrics, and killing `train` in the midst of other faults, were not carried over.

We gave up having two outside checkers that were written apart. And the first versions were written without reading the implementation, which is not true of this revision.

The twins used to be made first, for every pairing of weights and data. An alert may compare a version with the one before, so a version's answers can depend on the whole
sequence of orders. The twins now repeat the record's orders afterwards. A rollback is still held to the version that it repeats, and not to the twin's own rollback.

The first run of `audit local` raised one false alarm. It logs a kill of every node as one fault, and the check on silent members took that for a silence with no other fault.

## `tribunal check` trusted too much

It built the expected answer from the recorded one, and overwrote only the fields that it knew how to compute. So it passed a dropped alert, wrong drivers, a missing explanation, a known
customer refused as unknown, and any HTTP status. It also printed "kept" for a history with no answers. A test of 14 such histories found that it passed them all. It now spells out every field of the expected
answer, so that a new field cannot compile unchecked, and counts the evidence for each promise. A promise with none is "untested", and a history with no prediction fails. It still has to believe
`missing`, since a history does not show who was present. The audit checks that against its fault log.

The results are in [the promises](../docs/promises.md).

## One judge, and one cause of faults

The audit used to strike a local cluster with code of its own, and the lab's campaign had another copy. The audit also had thirteen cases that needed no record, most of
which the process tests repeated. We could keep either injector. The audit's had richer episodes, but the lab's can cut links and stores, and runs in every `cargo test`.
So the lab causes the faults, through `tribunal-lab strike`, and the audit only records and judges. `audit/local.sh` joins the two by the steps that a person takes on several machines.

Our first version was weaker than what it replaced. An independent review counted 36 faults against 49, no flurry, and a dozen kinds of bad input that no test had taken over.
Those are back, except for bad files through `refresh`, and three `train` commands racing to start one run. Commit `74d337d` has the old code.
