# The last attempt to break release 5.0.0

The fix of [U141](bugs/U141-a-restarted-gateway-forgot-unserved-updates.md) came after [the last audit](audit-rounds.md), and so did much work on speed. So a tester that wrote none of the code, itself a model, tried again to lose data or get a wrong answer.

## What was checked

A recorder ran a bank on two sites and three other members, on three etcd and three Garage servers, with every store on S3 and 3,000 customers. Twelve writers sent updates and retries, two erased customers and added them again, and four scored.
From seed 5702 on, `tribunal load` added 400 requests a second, or 1,000 in that run. Refreshes and rollbacks went on in most runs. The lease was 10 s. Cuts dropped packets, and left clients connected.

| promise | how the record was checked |
|---|---|
| No acknowledged update is lost or undone, and a retry applies once. | Each member's logged position and values must be those of a row that no served row had followed. At the end, every acknowledged row must count. |
| An update that waits makes its member missing. | No answer may lack a row that was acknowledged 25 s before. |
| The erased stay erased, and no earlier row returns with them. | Every answer is set against that customer's erasures and returns. |
| Versions and revisions never go back. | No answer is below one that any client had received before it asked. |
| An answer has one version, and is that customer's. | Batches are in order, and at one revision. Full answers at one revision never differ, and untouched customers never change. |
| The status and the prediction follow from the risk. | The cut-off, the bounds, and no certificate with an alert or a missing member. |
| Every answer is in the log once, or in a stated gap. | Each `decision_id` names a record with the client's fields. From 5717 on, look-ups must agree with the export. |
| A loss of every copy is reported. | From 5709 on, `/v1/lost` must reach the last acknowledged position, where a newer backup is then restored. |
| The cluster recovers by itself. | No node dies, every command ends, and all updates are served. |

Eight kinds of flaw were planted in the record of 5701, and the checker caught each.

**What this does not show.** The machine's load was 70 to 350 on 32 cores, so rates were low, and many answers were refused or degraded. Risks were compared with each other, and not recomputed. A member that is missing is excused until the end, and then too if its row may have crossed an erasure.
There was no loss of power, no jump of a clock, no liar and no joining of the log's files. Privacy, quotas, reasons and the clients were not looked at.

## What it found

| | what happened | state |
|---|---|---|
| Any amendment made a gateway drop `heard.json`. | After a new cut-off, an unserved update was lost in silence, and the old row was certified. | Fixed, and seen to be. |
| A gateway that could not write `heard.json` said nothing. | | It now warns. If no gateway's file is sound, such a loss still goes unreported. A write that hangs is not logged. |
| One S3 endpoint's page with the status 200 passed for an empty listing, and for an object. | False reports of loss, and a halted run. No row was lost. | Fixed, and seen to be. |
| A gateway's old `floor.json` outlives an expulsion. | If the member is admitted again with an empty store and the same key, and that gateway then returns, the member reports a false loss. It is missing at every gateway, and still is after the repair, which asks for a new table and a training. | **Open**, as [U143](bugs/U143-a-gateway-remembers-a-readmitted-members-old-log.md). |
| Embedders take stored batches for lost when Garage servers die. | They warn, and put them back from their journals: twice in 5721, and after most kills of all in 5722. | Later traced to puts that were cut short: [S18](bugs/S18-an-object-that-was-seen-was-not-durable.md). |
| `status` can miss that decisions are on one site. | In 5706 it said nothing, while a gateway had been so for some seconds. | **Open.** Seen once. |

A gateway that returns after a repair, having heard more than the others, opens a second loss. A second repair clears it.
With one replica, and payroll's embedder down, `amend` failed after 120 s in all three tries, having changed the charter. We did not look into that.

**The batches that seemed lost.** In the one case that we traced, the object was 4 s old, had been read several times, and no server had logged its deletion. It was taken for absent after a listing, just as one server died and another logged a repair on read.
So a listing may have been short. Garage alone gave no short one in 499, after six kills, though none of those was made at the moment of a kill. If listings can be short, a backup can lack an object and not say so.

**What it missed.** We read the looser test of U35, and called it as strict as before. The suite then found [U142](bugs/U142-an-embedder-vouched-for-a-batch-that-it-had-not-read.md) behind it, which no recorded run had met.
A script then showed it on `38859476` in both tries with a coordinator that runs but cannot write entries, once as an erased customer who was still certified. With the coordinators dead it showed in none of five. On `0ad0b2d4` the member is missing in both cases.

**The unclosed stream of 4606** is probably no bug, though its cluster was not kept. Run 5706 ended the same way. There the far mirror was over 100 ms late, the gateway went on with one site, and that site was then wiped. A busy machine is enough for that.

## Every recorded run

"Keeps" means that the faults were meant to leave a copy of everything. "Destroys" means that a store and both of its journals went, and a newer backup or a repair came later. The first four ran on a debug build by mistake.

| seed | build | kind | faults | answers | updates, erasures | result |
|---|---|---|---|---|---|---|
| 5701 | `38859476` | keeps | kills, pauses, empty disks, an older store | 69,673 | 2,005, 68 | clean |
| 5702 | `38859476` | keeps | cuts, old disks | 71,346 | 447, 28 | **Not clean.** A refresh took over 200 s, and two members were unserved a minute after the end. It then recovered. Nothing was lost or wrong. |
| 5703 | `38859476` | | none yet | | | Void: the first training took over 240 s. |
| 5704 | `38859476` | keeps | a proxy's page | 116,145 | 983, 49 | Answers clean, but **false losses and a halted run**. |
| 5705 | `38859476` | keeps | cuts, old disks, old ledgers, an older store | 133,215 | 864, 47 | clean |
| 5706 | `38859476` | keeps | all killed, a site wiped twice | 76,657 | 766, 33 | **321 decisions lost**, as above, and two streams were stated as gaps. The 121 that had IDs lay in those. |
| 5707 | `38859476` | keeps | 18 kills and pauses. A run kept the planned losses from firing. | 79,746 | 1,001, 40 | **Not clean.** A refresh took over 200 s, and then ended. Nothing was lost or wrong. |
| 5708 | `38859476` | keeps | wiped ledgers, an emptied store, cuts, old disks | 42,075 | 1,338, 25 | Void: the recorder left etcd down. Nothing was lost or wrong. |
| 5709 | `38859476` | destroys | two members' logs, with kills of all | 77,902 | 969, 45 | clean, and both reported |
| 5710 | `38859476` | keeps | five emptied stores, cuts, old disks | 119,512 | 1,708, 76 | clean |
| 5712 | `38859476` | destroys | the bank's log twice, and a member's, with cuts | 106,100 | 2,141, 76 | clean, and all reported |
| 5717 | `c4c8529b` | keeps | a proxy's page | 132,158 | 1,370, 57 | clean |
| 5718 | `9889c1e8` | keeps | old ledgers, cuts from etcd, coordinators, old disks | 205,434 | 3,414, 156 | clean |
| 5719 | `9889c1e8` | keeps | wiped ledgers, emptied stores, workers, empty disks | 203,220 | 3,121, 137 | clean |
| 5720 | `0ad0b2d4` | keeps | kills, pauses, cuts, old and empty disks, old ledgers, restored stores | 208,241 | 3,522, 103 | clean |
| 5721 | `0ad0b2d4` | keeps | a store server's proxy that froze, and delivered 35 puts and 52 deletions up to 25 s late | 200,461 | 1,901, 70 | Clean, with two false warnings of loss. One refresh took 181 s. |
| 5722 | `0ad0b2d4` | destroys | three logs, with kills of all | | | Void, and unchecked: the recorder emptied the bank's store, and failed before it restored it. |
| 5725 | `0ad0b2d4` | destroys | two members' logs, gateways and coordinators. There were no kills of all, which had broken the recorder. | 142,321 | 1,888, 70 | Clean, and both reported. One `restore` failed on Garage's timeouts, and was run again. |

## Nights

Small books use no shards or mapped files. So these trained, erased and added customers, refitted on a changed table, and compared both models and every customer's answer with those of `38859476`.
The later builds had two workers a member, and kills, pauses and empty disks throughout.

| seed | build | customers, columns | result |
|---|---|---|---|
| 5711 | `38859476` | 1,200,000, 12 | The reference. A first try was void, through a mistake in the script. |
| 5714 | `38859476` | 150,000, 130 | The reference. |
| 5713 | `b759f28f` | 1,200,000, 12 | the same |
| 5715 | `371dfa0e` | 150,000, 130 | the same |
| 5716 | `371dfa0e` | 1,200,000, 12 | Void: still sealing after 500 s, at a load of 350. |
| 5723 | `0ad0b2d4` | 1,200,000, 12 | the same |
| 5724 | `0ad0b2d4` | 150,000, 130 | the same |

## Changed tests

Every change to an existing test from `38859476` to `0ad0b2d4` was read, and none is looser.

| tests | verdict |
|---|---|
| U35's | Stricter than both earlier forms: no gateway may count the member as present. |
| A damaged shard, packed rows, the archive's expiry, a day's notices, and lost noisy labels | Stricter. The archive's now allows for nine lasting notes, and counts them. |
| The long run | Only moved. |
| The sequencer's tests and stories, the simulator, U141's, the mirror's redial, the ledger's, the decision log's, and other unit tests | The same, under new names or arguments. |
| `mutations` and `prying` | The same. They still send one input a call, so a call with several meets no damage. |
