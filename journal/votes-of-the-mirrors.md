# The mirrors vote on a switch, and dismiss a silent gateway

**The problems.** In a switch a gateway [yields its lease](versions-never-go-back.md), and each request then waited for up to three reads of the ledger in a row.
An election in the ledger during a switch cost answers, and so did one kind of crash ([K31](bugs/6-K31-a-slow-ledger-stopped-the-coordinators.md)).
And with a gateway dead, `update`, `erase` and `rollback` waited out its lease.

## The figures

What a switch adds to the longest wait, with a delay between the gateways and the ledger: 200,000 customers, 10,000 requests a second, and the median of eight rollbacks.
The two designs alternated three times on a quiet machine of 32 cores, built without LTO. The mirrors were on that machine. No version went back.

| the ledger's round trip | 6.0.0, one run on a busy machine | overlapping reads | and the votes |
|---|---|---|---|
| 20 ms | 67 ms | 28.4, 28.4 and 28.6 ms | **2.9, 2.8 and 2.6 ms**, and 10 in the worst switch |
| 50 ms | 143 ms, and 16,875 missed | 60, 61 and 60 ms, none missed | **2.8, 2.4 and 1.1 ms**, none missed |

With one of two gateways killed under 5,000 changed rows a second, on a store with S3's waits, a change was reported as served in 6.4, 6.1 and 6.2 s at p99, where 6.0.0 took 67 s. **That misses the target of 5 s.**
The three runs shared eight cores on a busy machine, and the acknowledgements alone took 5.1, 4.8 and 4.7 s at p99. They were made before the members' logs had one writer. In a small idle trial a change took 2.5 s. [With one writer, on a quiet machine](one-writer.md#the-figures), the p99 was 1.9 to 2.2 s, which meets it.

## The switch

| option | outcome |
|---|---|
| **Overlap the ledger's reads**, with the record and the head of updates in one transaction | Built, and kept for a switch that no mirror answers for. It cannot beat one round trip to the ledger, nor outlast an election. |
| Votes that ride on the log's acknowledgements | Not built. A request that met the flag would be scored and logged again, so each switch would leave records of answers that nobody got. An answer also needs only one mirror's acknowledgement, and the votes need two. It would save a round trip on two sites. |
| **Ask the two mirrors before scoring** | Built. It is the old rule with a quicker source, so the log and the request's path are untouched. |
| A durable flag | An old image of a disk would say "not yet" again. A random token in memory cannot, and needs no sync. |
| Activate in the ledger first, and then flag one mirror | The ledger alone would always confirm the old version. But `rollback` would return while gateways could still answer from it. |
| One mirror confirms the old version, and the new one needs both | Quicker, but one frozen mirror would stop the switch, with nothing scored. |

The votes did not close K31's crash by themselves: with one mirror down and the ledger in doubt, one voter is left. What closed it is one more step.
`Yielded` is what `Decided` was: final, but no proof, since it may come from a backup. It begins nothing, so scoring goes on while a new leader waits for forgotten leases.
`Decided` is written only once the store has that. So it has the authority that the activation had, and whoever finds it may finish at once. It costs each switch a write and a copy, which no request waits for.

**A flaw found on paper.** Closing a vote is not a write to the ledger, so no compare-and-swap stops a leader whose ledger has just been restored. A gateway that compared that ledger with the store a moment before
the decision's copy arrived would go on with the old version. So the leader reads the record once more after the copy. The model finds the fault when that look is left out.

## A silent gateway

| option | outcome |
|---|---|
| Put the floor in the mirrors, and wait out the presence limit | It is what the fence did. It would rest every erasure on a clock to within 250 ms, which a paused virtual machine breaks. |
| A floor of version and revision in each acknowledgement | It takes a round for each revision. After a restore, a mirror's floor could be above every gateway's, and stop them all. |
| Count a restarted mirror only after a renewal of the lease | Nothing need be stored, and no restore defeats it. But scoring would no longer outlast the ledger if the mirrors restarted meanwhile. |
| **Dismiss the gateway's key, once** | Built. The leader then deletes the registration, and roll-outs and declarations go on as they do after an expiry. A key is random, so no restore gives it a second meaning. |

A gateway is dismissed only if it has been silent and in the way for 1.5 s, and another is serving. Otherwise a lone gateway would stop scoring because it had lost the ledger. Release 8.0.0 [made that stricter](what-a-dismissal-may-cost.md).

Two gaps were found afterwards, and the models cover neither:

- `/v2`'s metadata, its errors and the console name a version and log nothing, so a dismissed gateway that heard nobody went on naming the old one. They now wait for a mirror's answer to a ping, or for a read of the ledger.
- With the store put back and the mirrors' disks lost, a dismissed gateway that heard no other member scored an erased customer. One that finds a new mirror after a silence now hears all members but one before it does without two, as if it had restarted.

## The models

    cargo test -p lab --lib exhaustive::votes -- --include-ignored --nocapture
    cargo test -p lab --lib exhaustive::dismissals -- --nocapture

| model | searched | states | planted flaws found |
|---|---|---|---|
| votes, with the real `Lease` and `Booth` | any two of: a restore to any record, a restarted mirror or gateway, a takeover, other voters, a delayed reply, a lease's time. Any node may be cut off | 1,163,742 | 6 of 6 |
| dismissals, the order of the steps alone | any number of wiped disks, with a mirror that joins and any that leave | 631,360 | 7 of 7 |
| the same | any number of restores of the store | 15,104 | 1 of 1 |

The first model had two real gateways, and did not end in 200 s with one fault. The second gateway is now the most that the rule allows any other to do.
Its one counterexample was its own: it let a gateway have a lease before it had registered.

## What went, and what stayed

The fence has gone, and so has the wait for forgotten leases in a gateway that finishes a switch. The pause in updates no longer spans the switch's last three writes.

| guard | why it stays |
|---|---|
| `continuity`, `seniority`, `life` | They say when the ledger may have forgotten a lease. A forgotten key cannot be dismissed by name. Dismissing all but the known keys would need every mirror, so a coordinator's restart would cost a lease whenever one was down. |
| `vouching` | It tells an operator's command whether the ledger is current, and has no part in a switch. |
| `stranded_switch` | Scoring must outlast the coordinators, and a gateway that starts during a decided switch cannot know what was served. |
| `lull` | A gateway applies every announced entry before it answers from a new version. Without a pause, requests would wait for the store. |

## What is left

- A lost site still costs a lease, since its gateway and mirror may be answering with the store standing in.
- On two sites a switch adds one round trip between them. We have not measured it.
- Both rules take an address to lead to one process at a time, as the stays do.
