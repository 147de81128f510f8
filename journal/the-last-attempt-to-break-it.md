# The last attempt to break release 5.0.0

Much code changed after [the last audit](audit-rounds.md). So a tester that wrote none of it, itself a model, tried twice more to lose data or get a wrong answer. The first try ended at `0ad0b2d4`. The second covers all that came after `16679f11`.

## What was checked

A recorder ran a bank on two sites and three other members, on three etcd and three Garage servers, with every store on S3 and 3,000 customers. Twelve writers sent updates and retries, two erased customers and added them again, and four scored.
From seed 5702 on, `tribunal load` added 400 requests a second, or 1,000 in that run and 150 in 5826. Refreshes and rollbacks went on in most runs. The lease was 10 s. Cuts dropped packets, and left clients connected.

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
| Risks are right. | From 5802 on, `tribunal check` recomputes the answers to `load`. If the bank's store was emptied, it gets only the 6,000 from after the faults. |
| A backup has all that was acknowledged. | One to three store servers are killed as it begins. It is restored into a folder, where a reader of our own looks for every acknowledged position. It must also have each object that the store had before and after. |
| Backups are enough. | In a *move*, every disk, bucket and ledger is emptied at the end. The cluster is restored from such backups, and all the checks above apply to it. |

Eight kinds of flaw were planted in the records of 5701 and 5826, and the checker caught each.

Kills seldom hit a put. So in the *torn* runs, a store of our own stood in for Garage. It left a chosen put unanswered, its writer was killed or paused, and the object then showed in some reads, and later stayed or went. Some deleted names stayed listed.

**What this does not show.** The machine's load was 70 to 750 on 32 cores, so rates were low, and many answers were refused or degraded. From 5813 on, the disk was saturated, and every folder lay in memory. `check` shares the model's arithmetic with the gateways. A member that is missing is excused until the end, and then too if its row may have crossed an erasure.
There was no loss of power, no jump of a clock and no liar. Privacy, quotas, reasons, gRPC, nginx, the clients, upgrades from 4.0.0 and cuts between workers were not looked at.

## What the second try found

| | what happened | state |
|---|---|---|
| A repair undid a second return. | A customer who had been erased before, and was added again after a loss, became unknown in silence. | Fixed, and seen to be: [U144](bugs/U144-a-repair-undid-a-second-return.md). |
| A repair dropped a lost return, though its file was handed in. | With U144, that left 82 of 384 small histories unknown, with no warning. | It now names them: [U145](bugs/U145-a-repair-dropped-a-return-in-silence.md). Of the 384, 330 are right, 30 are named, and 24 have a member missing. |
| A vote that was listed and not found hid a chosen one. | A revision could have had two meanings. We read this from the code, and no run met it. | Fixed, with a test. |
| An entry whose put was cut short passes for a loss. | In 5828 a leader died during that put. Its successor said that the bank's store had lost updates, and collected them all again. It probably listed the entry and then did not find it. `check` could then not load the kept version before. We did not try receipts. | **Open.** Seen once, on our own store. No answer was wrong. |
| `tribunal check` faults right answers. | It does so for those from before the bank's store lost entries: 581 of 15,102 in 5803. | **Open**, and [stated](../docs/performance.md). |
| Gateways that start while a switch is decided refuse until a coordinator runs. | It happened in both tries. An `amend` then did not end in 60 s. | **Open**, and [stated](../docs/limits.md). They recover, also if the ledger is lost too. |
| The relay takes a Garage server on a saturated disk for frozen. | In 5810 all three did, 31 times in four minutes, and a `garage` command through one hung. | **Open.** Garage was timing out anyway, so we cannot say that the relay made it worse. |
| Garage lists an object that was deleted while one server was down. | No read finds it. | Readers are meant to allow for that. |

Three old leads were tried. If `--erase` names a customer once for two lost erasures, a member's row from between them is served, as was feared. A stranger's row is rightly withheld under a version that lacks a loss which a table repaired. A column of amounts in which 70% are `9999-12-31` is read as dates.

**What it missed.** We found that the new model of claims left out tidying. Once that was added, the model and its author found two more bugs, in the marks and in the list of tables. We had read the first of those places, and no run had met either.

## What the first try found

| | what happened | state |
|---|---|---|
| Any amendment made a gateway drop `heard.json`. | After a new cut-off, an unserved update was lost in silence, and the old row was certified. | Fixed, and seen to be. |
| A gateway that could not write `heard.json` said nothing. | | It now warns. If no gateway's file is sound, such a loss still goes unreported. A write that hangs is not logged. |
| One S3 endpoint's page with the status 200 passed for an empty listing, and for an object. | False reports of loss, and a halted run. No row was lost. | Fixed, and seen to be. |
| A gateway's old `floor.json` outlives an expulsion. | If the member is admitted again with an empty store and the same key, and that gateway then returns, the member reports a false loss. It is missing at every gateway, and still is after the repair, which asks for a new table and a training. | Fixed later, and seen to be: [U143](bugs/U143-a-gateway-remembers-a-readmitted-members-old-log.md). |
| Embedders take stored batches for lost when Garage servers die. | They warn, and put them back from their journals: twice in 5721, and after most kills of all in 5722. | Later traced to puts that were cut short: [S18](bugs/S18-an-object-that-was-seen-was-not-durable.md). |
| `status` can miss that decisions are on one site. | In 5706 it said nothing, while a gateway had been so for some seconds. | `status` now remembers such a spell for a minute. We did not try that again. |

A gateway that returns after a repair, having heard more than the others, opens a second loss. A second repair clears it.
With one replica, and payroll's embedder down, `amend` failed after 120 s in all three tries, having changed the charter. It has since been changed, and we did not try it again.

**The batches that seemed lost.** We guessed that a listing had been short, so that a backup could lack an acknowledged object. That was wrong, as S18 shows.

**What it missed.** We read the looser test of U35, and called it as strict as before. The suite then found [U142](bugs/U142-an-embedder-vouched-for-a-batch-that-it-had-not-read.md) behind it, which no recorded run had met.
A script then showed it on `38859476` in both tries with a coordinator that runs but cannot write entries, once as an erased customer who was still certified. With the coordinators dead it showed in none of five. On `0ad0b2d4` the member is missing in both cases.

**The unclosed stream of 4606** is probably no bug, though its cluster was not kept. Run 5706 ended the same way. There the far mirror was over 100 ms late, the gateway went on with one site, and that site was then wiped. A busy machine is enough for that.

## Every recorded run

"Keeps" means that the faults were meant to leave a copy of everything. "Destroys" means that a store and both of its journals went, and a newer backup or a repair came later. The first four ran on a debug build by mistake, and those with a star on purpose.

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
| 5801 | `0ad0b2d4` | | none yet | | | Void: the recorder gave `up` a bad option. |
| 5802 | `0ad0b2d4` | keeps | backups under kills | | | Void, and unchecked: the recorder took deleted names for objects, and stopped. |
| 5803 | `0ad0b2d4` | destroys | two logs, kills of all, 13 backups under kills, a move | 75,820 | 883, 36 | **Not clean.** `check` failed, as above. One backup ran while we emptied its store, and lacked 7 submissions. One lacked a note whose put had met a kill of all. Our checker found no answer wrong. |
| 5804 | `0ad0b2d4` | keeps | 19 torn puts | 174,020 | 4,153, 181 | clean |
| 5806 | `ee163acf`* | | none yet | | | Void: Garage was not up in time, at a load of 750. |
| 5807 | `ee163acf`* | | stalled mirrors, and a site wiped twice while the far mirror was paused, on our own store | 95,185 | 2,769, 115 | **400 decisions lost**, as documented, and two streams were stated as gaps. The 213 that had IDs lay in those. |
| 5808 | `cd6065b5`* | keeps | 14 backups under kills, a move | 158,884 | 978, 39 | clean |
| 5810 | `749f18dc`* | | none yet | | | Void: the set-up hung, as above. |
| 5813 | `99010c26` | keeps | 27 torn puts, six older stores | 210,439 | 5,991, 271 | clean |
| 5820 | `99010c26` | keeps | kills, pauses, cuts, old and empty disks, an old ledger, six restored stores | 201,787 | 5,042, 192 | clean |
| 5821 | `99010c26` | destroys | the bank's log and three of members', with kills of all | 103,290 | 2,389, 112 | clean, and all reported |
| 5822 | `99010c26` | keeps | 23 backups under kills, stalled mirrors, a move | 170,891 | 2,724, 114 | **Not clean**, by two flaws of the recorder. It wanted the coordinators' `probe` in a backup, and asked `check` about three retired versions. Nothing was lost or wrong. |
| 5823 | `99010c26` | keeps | late puts, frozen and killed store servers, a site wiped twice | 178,370 | 2,667, 107 | clean |
| 5824 | `a64ba490`* | keeps | 29 torn puts, three old ledgers | 211,574 | 4,148, 190 | clean |
| 5825 | `51532845`* | keeps | kills, pauses, cuts, stalled mirrors, a wiped ledger, two restored stores | 153,016 | 1,982, 76 | clean |
| 5826 | `51532845`* | keeps | 67 backups under kills, and frozen store servers, for long enough that the log's files were joined | 385,084 | 5,456, 473 | clean |
| 5827 | `9adebbd0`, the final code | keeps | kills, pauses, cuts, old and empty disks | 141,142 | 870, 41 | Clean. A refresh took 171 s, and so kept the planned restores from firing. |
| 5828 | `9adebbd0` | keeps | 18 torn puts | 146,875 | 1,408, 75 | **Not clean: a false loss of entries**, as above, so `check` could not run. Our checker found nothing lost or wrong. |
| 5829 | `9adebbd0` | destroys | the bank's log and payroll's, with kills of all | 50,846 | 343, 13 | clean, and both reported |
| 5830 | `9adebbd0` | keeps | 14 backups under kills, stalled mirrors, a move | 140,637 | 821, 35 | Clean. A refresh took 165 s. |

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

Training's arithmetic then changed, so each later night is set against one with no workers and no faults. Steps had 8,192 rows.

| seed | build | customers, columns | result |
|---|---|---|---|
| 5814, 5815 | `99010c26` | 150,000, 130 | The same, but so quick that only two faults came. |
| 5816, 5817 | `99010c26` | 150,000, 130 | the same, through 25 faults |
| 5818, 5819 | `99010c26` | 1,200,000, 12 | the same, through 22 faults, with three workers a member |
| 5833, 5831 | `9adebbd0` | 150,000, 130 | the same, through 22 faults, and the same as 5816 |
| 5832 | `9adebbd0` | 1,200,000, 12 | the same as 5818, through 19 faults |

## Other trials

| seed | build | what was done | result |
|---|---|---|---|
| 5805 | `ee163acf`* | Refreshes of 450,000 customers. Workers were killed or paused, their sorted rows damaged, and tables replaced meanwhile. | All four were right, but most faults came too early. |
| 5809 | `20961284`* | The same, with 68 faults. | Eleven gave one whole table's answers, and six halted for a changed table. |
| | `20961284`* | 26 kinds of odd line, just at the cut of a CSV file. | The same answers or error with workers as without. |
| | `771ef0dc`* | A version from `16679f11` with `0000-00-00` among its dates, and then an update and a refresh. | No answer changed. Two tries from 4.0.0 were void, since the script skipped the upgrade's steps. |
| 5811, 5812 | `749f18dc`* | Singles and batches with mixed cut-offs, fields and misfits, over HTTP/2, in pieces and with resets. Mirrors stalled, and gateways restarted. | The first ran out of time. In the second, all 333,093 answers were those of HTTP/1.1, and were logged. |
| | `99010c26`, `9adebbd0` | `tribunal demo`, and the README's steps with an update, an erasure, a refresh and a rollback. | All worked, and the customer stayed erased. |


## Changed tests

Every change to an existing test from `38859476` to `0ad0b2d4` was read, and none is looser.

| tests | verdict |
|---|---|
| U35's | Stricter than both earlier forms: no gateway may count the member as present. |
| A damaged shard, packed rows, the archive's expiry, a day's notices, and lost noisy labels | Stricter. The archive's now allows for nine lasting notes, and counts them. |
| The long run | Only moved. |
| The sequencer's tests and stories, the simulator, U141's, the mirror's redial, the ledger's, the decision log's, and other unit tests | The same, under new names or arguments. |
| `mutations` and `prying` | The same. They still send one input a call, so a call with several meets no damage. |

So was every change from `16679f11` on. No limit, timing, workload or seed was loosened, but one check now allows more.

| tests | verdict |
|---|---|
| The model of the decision log | Stricter on silent losses. **It allows one more false gap**: the near site is lost while the far copy has everything, but was last told that it is not needed. That state is new. |
| The model of claims, for that of ballots | At first narrower, since it had no tidying. Now stricter than both. |
| Late puts | As strict. Three tests of ballots became three of claims. That of a damaged vote has no direct heir, and the tests of damaged entries cover its promise. |
| U143's, a repair by hand, a gateway that cannot write, reasons, a day's lists, and the heads' bits | Stricter. |
| nginx's, the mirrors', the entries', `doctor`'s, the simulator, and other unit tests | The same, under new names or arguments. |
