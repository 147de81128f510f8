# Streams of batches

## The problem

Nine of release 4.0.0's 17 known issues lay in [its log of updates](update-log.md). One lost an erasure, and another served erased rows to 35 of 40 customers in one try. About half of what testers found in the last fixes were regressions.
One integer was an update's name, its order and the measure of progress, so a restore gave it out twice. And an erasure was an event, which sweeps and tables forgot.

## The options

| option | |
|---|---|
| Go on patching the numbered log | Forks, rivals, renewals, the bank's word and moved entries each mended one way of using a name twice, and each opened another. |
| A leader's log, such as Raft's | It needs three voters at every member, still forks when a whole site is restored, and does nothing for erasure. It was not built. |
| **A set of batches whose names are never used twice** | Chosen. Recovery is a union, one pure function says what is served, and a register keeps every erasure for good. |

The price is that positions are not consecutive, that two overlapping submissions may apply in either order, and that a cursor has a mark for each process in place of one number.

## The evidence

`updates::schedules` drives the shipped log and rule through seeded crashes, late puts and restores. CI runs 2,000 schedules, 8,000 have passed, and each of 34 planted flaws is caught.

**The size missed its target by far.** About 8,000 lines were to become 4,000, and they became 11,300. These are whole files, with their comments and inline tests, but without files of tests, the schedules and their pretend store.

| lines | 4.0.0 | 5.0.0 |
|---|---|---|
| the log proper, in `updates` | 4,341 | 5,431 |
| what a table contains: `position.rs`, and now `tables/` and `version_table.rs` | 455 | 807 |
| the conversion, in `former/` | | 867 |
| the embedder, with its intake | 3,225 | 4,220 |
| all | 8,021 | 11,325 |

Cursors and the register of erasures add 992 in `charter`. Of the log proper, the rule is 413, and 1,099 keep the folder and the index small, where 626 did.
We looked for functions that nothing calls, and for logic that is written twice. Only the pretend store turned up, which is no longer shipped. To come near the target, whole mechanisms would have to go, such as repairs or thinning.

## What the design had wrong, or left out

| what happened | the cause | the fix |
|---|---|---|
| A file that a repair handed in with no position hid a later row that a journal brought back. | It took the loss's last position. | The rule compares it with the last row that has come back. It wins only if all that is still missing is later, and loses if none is. Otherwise it is withheld. Giving it the loss's first position would have been wrong whenever only the start of the loss came back. |
| An erased customer was scored after a restart. | A gap that only a ping had shown lived in memory. | Its names go to the store and the journal. |
| That fix let a thief's made-up batches outlast a new key. | They were stored like any others, and the member's next note named them too. | The names are filed under the key, and notes leave them out. |
| A member that had never sent an update "lost" some at every restore. | Its copies of the bank's erasures were batches like any other. | Notes and copies have streams of their own, whose loss needs no repair. Not at the bank, whose copy may be the last. |
| A member that lost more streams than a cursor lists never caught up. | Nothing could name those streams, so no cursor omitted as much as the floor. One schedule in 2,000 showed it. | After the repair, empty streams stand in for them. |
| A sealed customer whose record the bank had withdrawn was scored on nulls. | Their place must stay, since the members' seals are for it. | They keep the place, and gateways call them unknown. |

One suspicion was no fault. A table that states a position, and lacks an added customer's earlier update, gives them no record, where 4.0.0 served the update.
The table is the newer by its owner's word, so serving the update would bring back a deleted record. Without a stated position the run halts. `export new-customers` now lists such customers.
