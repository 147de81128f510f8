# The attack lab

The certificate is a proof on paper. The lab is there to find where the code is not the paper, and to price what the proof leaves open.
Results are in `docs/attacks.md`.

## Two levels, one catalogue
An attack is a poison and a lie, each a short function. Running all of them on clusters was out of reach: one small world takes
about four minutes there (on a busy shared machine), and rival top layers cannot be served at all. Running them only in one process would test a copy.
So both levels take the same attacks, and since training is deterministic, the lab requires that every sealed answer of the cluster equal
its twin's in one process: risk, status and alerts. That needs label privacy off on the cluster, or the lab would have to borrow the bank's coins.

A member needs no changed node to seal crafted embeddings. It writes a second seal to its own store, and hands the bank that one's crown.
Its honest trainer signs for it, and its honest embedder serves it.

## Crafting
We search by moving one value at a time against `Heads::risks`, and not by gradients, which the model does not export. A tower feeds one
panel, so 48 trials serve all towers at once. It flips 94% of the plain network's declines, and all of them after poisoning. On Tribunal
a plain replay already gets nearly all that is to be had (44% against 46%, all referred), so a better optimiser has little left to win.

## What we learned
- No certified flip, at either level. The count can be other than zero: two members together get some, and a test keeps that so.
- The majorities of singles, and of singles and pairs, are never fooled into a certificate either. Tribunal's gain over them is accuracy
  (AUC .789 against .758 and .774; plain .795), and it certifies fewer (66% against 82% and 70%).
- **Alerts stop the careless only.** Rehearsing against them took detection below 1%, and kept 43 of 46 points of flips. They also compare a member
  with itself, so we measure 25 lies as well as thousands: forced referrals were caught 97% of the time in the first case, and 2% in the second.
- A member names its own blank embedding, whose copies raise no alert. Naming the donor's took a mass replay from always caught to almost never.
  We left that open: the bank cannot check the claim, and a different donor for each target hides nearly as well.
- The tally's dissent marked a member that forced referrals on 78% of its targets, but on 4% once it moved only the panels shared with one other
  member, which forced as many.
- A degraded prediction belongs to whoever lies: it sits on three of the four panels left.
- A backdoor in 0.1% of the rows flips the plain network every time, if planted on those who repaid though they looked the worst. An arbitrary
  trigger flips 41% with no poison at all, hence the control.
- Two attacks are weak by nature. Silence flips 26% of the plain network's declines, and a useless member's replay under 1%, until it poisons.
- Replay flips 69% of the plain network's declines over all worlds and members, and 76% in the ordinary one, below the prototype's 78% to 94%.

## A cluster for each attacker

When alerts began to compare each version with the one before, the lab reported that 40% to 64% of attacked applications framed an honest member, even when the attack was only silence. The first attacker
framed nobody, which gave the cause away. All five took turns on one cluster, so the alerts still remembered the last attacker's poisoned training, and went on naming it after it had become "honest". With a cluster
for each attacker, the figure is at most 0.1%. The mistake does show something true of the product: a member that stops poisoning can draw alerts on many customers afterwards, unless the poisoned version is rolled back first.

## A review from the code

A reader who had not written it went through `tribunal.proto` and its handlers, as one dishonest member and then as a dishonest bank. That found no way to change a certified prediction,
to take a version back, or to read a true label. It found two holes, both left by features that came after the code that they undermined.

| what happened | why | now |
|---|---|---|
| After a member had begun to grade, the bank could still train on its raw columns, and so read them with crafted gradients. | A version's table stays in the store, for its reasons. `Begin` takes any run's number, and `Ingest` then opened that run's table by its digest. | A table is opened through a copy of its listing that is deleted when the run ends. Refusing old numbers would not do, since a restored ledger uses them again. |
| A member kept two thirds of a core of the leader busy for ten minutes with frames that meant nothing, and was not named. | A coordinator read replies without limit, from when only runs had any. Since updates, it always has a line open to each member's embedder. | That line has a quota of 32 MiB a second. |

A trainer could pad its replies in the same way during a run. No rate suits that line, since a seal should come as fast as it can, so the embeddings that were due are refunded, and only the rest has a rate.
And one ping with a far-off position had an embedder store an object every 2 s for ever. Now it causes one skip, and skips have a quota.

One thing is documented but not mended. A thief of a member's secret can raise its floor to a position that it can never reach, since an embedder skips only 2^32 positions at a time. We thought of dropping a floor with its key,
but an honest change of key would then let a version be served without that member's acknowledged updates.

## A second review from the code

Another reader did the same, and saw the first review's findings only afterwards. It came upon the reopened table too, and found nothing more against a prediction, a version or a label.
It did find two ways for a member to hold a run up until its deadline, and have the veto recorded against an honest one. In both, the run waited for something that its account of waiting left out.

| what the member did | who was blamed | now |
|---|---|---|
| It answered `Ingest` at once, dropped its connection while another was still reading, and then hung in `Begin`. | The slowest honest reader. The liar had answered, and its pause ended after 10 s, so for the rest of the stage the run seemed to wait for nobody. | A member that loses its seat is waited for again. |
| It answered each ping after 3.3 s. That is too late for a commit, and too soon to end the term. | The bank, which was taken to hold up any commit for which no checkpoint was lacking. | A commit waits for whoever has not been heard from. |

The first review's advice to a member that begins to grade was also too weak. A trainer keeps what `Prepare` or an open term has read, and its store shows neither, so it must be restarted.
We left that to the documents, because a bank that cheats before the member grades could as well have read the columns then.

## A third review from the code

A third reader took the newest changes to the update log, and parts that the others had not read. It too found nothing against a prediction, a version or a label, and it found one more way to hold runs up in the bank's name.

With `approval` or `max_changed_actions`, a run replays the served version's updates, to find the revision that matches its candidate's files. That replay kept a snapshot of every revision, and so every value that a row had had.
Each write scanned them all, so the time grew with the square of the number of entries, which a member chooses. The quotas counted rows, and took each to cost the same.

We wrote to a trial cluster's store what six hours of one member rewriting 200 rows twice a second would leave: 43,200 entries, within every quota. A `refresh` then missed a deadline of 90 s in `sealing`, and that was laid on the bank.
By the code, the training after that member's expulsion would have met the same replay. Now the replay stops at the revision that it wants and keeps no other, and the same run reached its approval in 2.7 s.
The offline checker still keeps every revision, since it needs them, so such a member can make it slow.

## The lab under release 7.0.0

No test runs the whole study, and it had stopped working. Both faults were the lab's.

| it failed with | why | now |
|---|---|---|
| "the cluster and its twin disagree under `edited file`" | It rolled each lie back so that the alerts would forget it, and a rollback no longer ends an alert. | Each attack has a cluster of its own. A poisoned training follows an honest one there. |
| "the cluster refused an application", twice | It expected degraded answers while the bank was silent. No decision can be logged then, so all are refused. We first blamed the machine's load. | That one attack is left out on a cluster. |

A fourth run had both changes, and a patch that ran the five attackers at once. In all 99 attacks on a cluster, the answers equalled the twin's. Our limit of eight minutes then ended it in its last stage, before it had written its tables or counted certified flips.
**So no whole run has passed on this release, and [the results](attack-results/attacks.md) are still 1.0.0's.**
