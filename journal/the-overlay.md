# The overlay: one order for everybody's updates

Members keep their own logs of changed rows. The bank has to turn five logs into something that every gateway applies alike, under two
versions during a roll-out, while coordinators fail and the ledger may be restored from a backup. `commit::overlay` is the protocol.

## Who says what a revision means

| option | why not, or why |
|---|---|
| The ledger's record holds the overlay's digest. | Each write of the record is copied to the store, and a switch counts those writes. Several a second would slow both. A restored ledger would also give out old revisions again. |
| A key of its own in the ledger, and entries named by digest. | The restored ledger again. |
| **Entries named by revision, written only if the name is free.** The ledger only announces the newest. | A new leader, a deposed one and one on a restored ledger are then the same case: whatever is in the store stands. |

Two things followed that we had not foreseen.

- Packing old entries frees their names. A leader that was paused for long, and got its seat back from a backup, could take one. So a mark is
  left before any entry is deleted, and a write at or below it does not count. That costs one small listing for each entry.
- Alerts have state, and an entry's alerts are worked out before it is written. A leader that loses the race for a name has spoilt that state, and must load the
  version again, which takes many seconds at full size. So a leader's first entry is empty. After it, no earlier leader can get in its way.

## What a version must have before it is served

A member's **floor** is the furthest position in its log that any version has reached. A member that is below it is missing, and if that is the bank, gateways refuse.
Our first definition counted the next version too, so a next version that ran ahead would have made the member missing from the active one. Only the active version counts now.

A position does not show everything, since a new roster may list a customer whom the bank erased before the version's start. So the bank also counts as behind until it has once
had nothing left to say about that version.

## What the simulator found

`tribunal-lab simulate --protocol updates` has ten planted bugs, and it found two that we had not planted.

- A version can become active with updates beyond the floors. Those are acknowledged at once, but the floors rose only with the next entry. If the store lost
  an entry just then, they never rose. Now they are raised before an overlay is begun again, and no further version is announced until the store has them.
- A restored ledger gives out its revisions again, so two coordinators can hold the same seat, and neither is fenced. Nothing was lost, but each kept overtaking the
  other, and a rollback never ended. One that is overtaken now checks whose name the seat bears.

## How many entries

A gateway that starts checks every member's signature in every entry. With one entry for each reply, a busy day would be millions of signatures. So a lone update is written at once, and a
steady stream shares two entries a second. Entries of over 16,384 rows are not held back, which is what lets a version catch up.

With a million customers and 60 features on one busy machine, five members sent 10,000 changed rows a second in all. These are the times until every gateway served them, from one run each of 20 s to 40 s:

| meanwhile | p50 | p99 |
|---|---|---|
| nothing | 0.97 s | 1.3 s |
| a retrain, and the switch to it | 1.0 s | 1.3 s |
| the same, and the leader is killed | 0.93 s | 4.2 s |
| the leader is frozen for 8 s | 0.70 s | 4.5 s |

## Lost entries

The leader never reads an old entry, so it would not notice a loss. We thought of scrubbing, but at one object every ten seconds a round takes hours. Instead, the node that misses an entry says so in the ledger.
The leader reads everything once, and if that fails it asks the members again from each version's start, under new revisions. It announces those only when everyone has caught up, or the bank has and 6 s have passed,
so running gateways notice nothing. Answers from before the loss can no longer be checked. If the ledger and the store both go back, and every coordinator restarts, revisions are used twice.

## What an attack from the code found

Someone who had not written it read the code as a dishonest member, a dishonest bank and bad luck in turn. The simulator had missed all of these, because it has one embedder for each member, no rows, and no updates after its storm.

| what happened | why | now |
|---|---|---|
| A new customer was certified on zeros from a member that had not answered for them. | We had reasoned that the certificate covers one such member. But that one is not the liar, so there were two. | The member is missing for that customer. Keeping `no_record` on would have named nobody. |
| A dead member held up a rollback for as long as the others kept updating. | The 6 s wait began again whenever the set of late members changed, and a busy member is late during each entry. | The wait begins once. |
| A row that waited for its customer was replaced by nulls. | The embedder that answered had not read the log as far as the cursor. At the bank, the same could pass a version that lacked an old erasure. | It refuses to answer. |
| `erase` never returned. | The coordinator stayed with an embedder that was cut from its store, since that always had nothing new. | After 5 s without its store it says so, and another is asked. |
| A customer who had been erased and added again lost their rows. | Embedders took a rollback's replay of the erasure for a new one. | Rows are dropped only if the served version lacks the customer. |
| A member whose store was restored after a rollback stayed missing for good. | It was below its floor, and nothing told it so. | The question carries the floor. |
| One reply of 16 MB could make the leader allocate over 2 GB. | Two bytes stand for an empty item of a list. | Fields are counted before a message is decoded. |

## What an outside check found

A script that knew only the documents paused a gateway for four seconds, erased a customer meanwhile, and woke the gateway. It gave that customer a certified approval, for a tenth of a second, and for as long as the
ledger was paused too. Embedders stop waiting for a silent gateway after 3 s, and we had forgotten that it may come back. The simulator's gateways are either waited for or restarted, so it could not see this.

| option | why not, or why |
|---|---|
| `erase` waits for a silent gateway until its lease ends. | One dead gateway would hold every update's acknowledgement up for a minute. |
| The embedder stands by a returning gateway only once that has caught up. | An embedder that restarts cannot tell who is returning, and the gateway still needs to know that it is the bank that objects. |
| After a pause, the gateway must read the ledger before it answers. | A pause during an outage of the ledger would stop scoring, although nothing had changed. |
| **After a silence, the gateway needs either the ledger's head or the member's word that nothing older waits.** | Chosen, as `commit::presence::Reunion`. The pings already said how long updates had waited, so nothing new crosses the wire. |

A request that waited for the members' replies also has to take the snapshot that they stood by, and not the one that it had pinned before the wait.

`tribunal-lab simulate --protocol reunions` came later, and failed at once: a gateway that *started* while it was cut off from a member did not take the first reply for the end of a silence. Now it does.
It has one embedder. With two, a gateway that is cut off from only one is not waited for by that one, and hears of no silence, since the other keeps the member present. It cannot tell that from a dead embedder, which must change no answer,
so [the documents](../docs/updates.md) state it as a limit.

## What more schedules found

The first 20,000 schedules passed. Seeds 60,815 and 187,278 did not. Both lost an acknowledged update for a moment, and in both the next version had run ahead of the active one, which no floor recorded.
In the first, the entry that said so was still being written when a further version was announced. In the second, that entry was lost, and a gateway switched with what it had from before. Both seeds are now in the tests.
With those two fixes, `tribunal-lab simulate --protocol updates --schedules 1000000` passes.
