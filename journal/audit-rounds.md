# Audits on separate machines

This is the record of seven rounds of [the audit](../docs/promises.md), and of what each one found. Rounds 6 and 7 are the only ones with local bundles, updates and changes of membership.

## Rounds 6 and 7

**Neither was clean.** In round 7, on `ba93869`, 76.9 million replies through 174 faults broke 3 of the 37 checks. All the violations that we looked at concern customers who are not in the night's files.
No certified prediction was the liar's, no version went back, and no node died by itself or panicked. The code has changed since, and no round has been run on the fixes.

There were 34 virtual machines with 67 cores, in five sites, each 20 ms from the bank: two of every role, three etcd servers, one SeaweedFS server for each member, a client and a flooder, all with TLS.
The data was 100,000 customers. The client sent 30,000 applications a second, and an operator trained, refreshed and rolled back, except while files were changed or backups were restored.
Each round was run once, from seed 61. The script that struck the machines is not in this repository.

| | round 6, `d485300` | round 7, `ba93869` |
|---|---|---|
| minutes of load; of faults | 34.9; 32.6 | 34.8; 33.2 |
| applications | 62,829,849 | 62,574,907 |
| replies checked, with further tries and the other clients' | 74,291,569 | 76,941,494 |
| of those, certified | 36,684,888 | 37,581,648 |
| trainings, refreshes, rollbacks | 8, 8, 59 | 6, 6, 48 |
| submissions of rows; of erasures | 6,388; 682 | 5,189; 411 |
| predictions that the liar flipped, none of them certified | 4,119,429 | 4,561,538 |
| decisions lost, all with a gateway's disk; gaps stated | 286,750; 11 | 337,481; 12 |
| **faults**; those that overlapped another | **169**; 137 | **174**; 137 |
| pauses; kills; clean stops; power losses | 37; 19; 13; 17 | 38; 20; 15; 17 |
| disks damaged; empty; old; full; slow | 16; 12; 9; 12; 1 | 15; 12; 9; 12; 1 |
| partitions; one-way; a slow link; packet loss of 2 to 30% | 4; 2; 1; 7 | the same |
| congested gateways; retry storms; a flood | 3; 4; 1 | the same |
| ledgers restored, one from empty and one from a backup; stores restored, payroll's and the bank's | 2; 2 | the same |
| once each: no coordinator for 3 minutes, no ledger for 50 s, a site lost for 95 s, every node on an empty disk, an etcd server replaced, the telecom expelled | 6 | the same |
| machines that their host took away for 3 to 6 minutes, unplanned | a gateway and a coordinator, as one fault | two trainers and an etcd server |
| **replies that broke a check** | **1,506** | **2,287** at most |
| checks never put to the test | a silent member pauses training | none |

Round 7 had round 6's schedule, with a pause that keeps the first training going until a member is frozen. After each restored store it also gave the next order at once, and restarted a gateway.

### What they found

The checker shows only a few of a check's violations, so the causes below are those of the examples. Another could hide among the rest.

| round | check, and replies that broke it | cause | since |
|---|---|---|---|
| 6 | Acknowledged updates are served: 1,502 | A new version began without a new customer's acknowledged rows. | `45459df`. Round 7's examples do not show it. |
| | | A gateway that was cut off said 404 for a customer whom the bank had just added. | `fb7832f`, which caused the first finding of round 7. |
| 6 | Updated answers are the twin's: 4 | After the bank's store was restored, the updates were collected anew. For a moment, added customers were scored without the other members' rows, and nobody was named as missing. They had `no_record`, and were referred. | **Not fixed.** |
| a rehearsal on `a9cf447` | Acknowledged updates are served: 211 | Just after a repair of lost updates, a member was present with the rows of its backup. | `ba93869`. Round 7's examples do not show it. |
| 7 | Every answer is logged: 2,238 | While the bank was missing, an inference reply refused the rows of unknown customers under the reply's version, and those refusals were not logged. The record has 2,335 such rows, which is enough to account for all. | `dc0ba7d` refuses the whole call. |
| 7 | Acknowledged updates are served: 30 | The same rows, where the customer had been added. | The same. |
| | | Just after payroll's repair, an added customer was scored with nulls in place of its row, for at least 0.4 s. The answers shown were flagged. | `8375981` and `2cfcdfa` are meant to fix it. |
| 7 | Updated answers are the twin's: 19 | Round 6's finding about the bank's store. | **Not fixed.** |
| | | One example came 0.2 s after an addition that the outage of the coordinators had held up. Members cannot answer before they are told. | The check now [allows them 2 s](auditing-updates.md#wrong-guesses). The count here is by the older, stricter one. The newer finds 18 in the same record. |

### How the load was served

| an application's best reply | round 6 | round 7 |
|---|---|---|
| **full, within 150 ms of when it was due** | **78.30%** | **76.35%** |
| an unknown or erased customer, refused as such | 0.94% | 0.86% |
| full but late | 0.41% | 1.69% |
| degraded | 10.95% | 10.75% |
| refused | 8.18% | 8.74% |
| none | 1.22% | 1.61% |
| seconds in which over 1% fell short | 477 of 2,095 | 528 of 2,086 |

These shares mostly measure the schedule. Four faults made 76% and 69% of the shortfall: the outage of the coordinators, the lost site, the expulsion, and a ledger that was away for 70 s and came back empty.

- **With no coordinator, scoring stopped after 61 s.** All five members were sending updates, so all became missing, and 3.6 million applications were refused in the next two minutes. The documents had said only that answers turn degraded.
- **Congestion with a retry storm is dear.** With both gateways capped at 50 Mbit/s, about 45% of applications got no reply at all. Service was full again within seconds of the cap being lifted.
- **Roll-outs wait.** Each gateway that dies, and each new connection to the ledger, holds one up for a lease. Under these faults single orders took up to 7 minutes, so few faults met a training.
- **Round 7 had late spells that round 6 lacked,** of up to 28 s, in its first six minutes. Just afterwards one gateway and both coordinators were losing 30 to 48% of their processor time to their hosts. That is the likely cause, but we did not rule out the build.
- A gateway that wakes from a pause of 3 s may log that its disk is not answering. It recovers at once.

### What they left out

They had no jumps of the clock, no store of three servers, and no restore of the ledger and a store together. A restored store was only about 10 s old, so it still held the served version, and the bank's kept its decision log.
Under some models two of a member's stock rows give the same answer, so a stale row of that kind would pass.
The lost site's store came back with its disk. Packet loss and congestion were timed by the schedule, as were the faults whose notes went with a lost machine.
[The promises](../docs/promises.md#how-they-were-checked) list the features that the audit never uses.

## Rounds 1 to 5

These ran on the serving path that the tag `lookup-path` marks, with the audit as it was then. It had 23 checks. The telecom also lied at request time, which is no longer possible, and a crash could still cost
the decision log its last seconds. **In the fifth round, on commit `473fec1`, 80.9 million replies through 179 faults in 38 minutes broke none of the checks.** Only 84% of applications got a full answer on time,
partly through [an overload that we cannot explain](#round-5). The first round and [the fourth](#round-4) each found a violation in `status`, since fixed. The second was
[cleared only by loosening a check](#rounds-2-and-3), which the later ones ran without that margin. The third found none.

There were 43 virtual machines in five sites, each 20 ms from the bank: two of every role, three etcd servers, three SeaweedFS servers for each member,
and a client, all with TLS. The data was 300,000 customers × 200 features, so that a training of 1,000 steps often fitted between faults. An operator trained,
refreshed and rolled back without a break, over two nights of data and four models.

Each round was run once. Round 1 came before the decision log, gates, drivers and `/v2`.

| | round 1, `03a1a45` | round 2, `db8c1d3` | round 3, `4f002a6` | round 4, `78a28a9` | round 5, `473fec1` |
|---|---|---|---|---|---|
| seed | 11 | 21 | 31 | 41 | 51 |
| minutes of load; of faults | 32.8; 30.0 | 31.6; 30.1 | 32.4; 30.5 | 32.5; 30.4 | 40.8; 37.6 |
| applications | 58,949,976 | 56,752,072 | 58,377,698 | 58,490,377 | 73,400,692 |
| replies checked, with second tries and the other clients' | 64,921,657 | 60,656,593 | 62,950,546 | 62,351,918 | 80,910,815 |
| of those, certified | 36,870,857 | 37,086,671 | 38,596,105 | 38,370,736 | 50,584,667 |
| trainings, refreshes, rollbacks | 13, 14, 130 | 14, 13, 146 | 14, 16, 200 | 14, 15, 229 | 12, 11, 159 |
| polls of `status` checked | 1,136 | 15,326 | 17,632 | 17,268 | 16,468 |
| of those, in a training that had to be paused | 1 | 59 | 349 | 532 | 1,293 |
| flagged predictions that the liar flipped | 2,956,514 | 2,961,042 | 2,925,930 | 3,153,597 | 4,028,648 |
| its lies caught by a seal | 120,719 | 118,485 | 123,637 | 121,611 | 160,081 |
| decisions lost in crashes, all within the bound | | 276,103 | 269,361 | 277,636 | 263,821 |
| **faults**; those that overlapped another | **137**; 105 | **145**; 111 | **155**; 129 | **155**; 120 | **179**; 148 |
| power losses, of one to six machines | 12 | 12 | 12 | 12 | 16 |
| pauses; kills and stops | 35; 1 | 39; 5 | 42; 5 | 43; 5 | 61; 7 |
| full partitions; one-way; slow links | 13; 6; 0 | 13; 6; 0 | 16; 6; 1 | 16; 6; 1 | 16; 6; 1 |
| disks old; empty; slow; full | 14; 14; 8; 15 | 10; 18; 8; 15 | 13; 15; 10; 16 | 11; 16; 10; 15 | 15; 13; 10; 18 |
| clock jumps, of 40 s to 56 hours either way | 19 | 19 | 19 | 20 | 16 |
| **violations** | **16 polls, of one cause** | **0, with [a check loosened](#rounds-2-and-3)** | **0** | **18 polls, of one cause** | **0** |

Faults hit gateways, coordinators, etcd, stores, trainers and embedders, often both of a pair at once. No Tribunal node died by itself.

### Availability

A refusal breaks no promise, so this is counted apart. The client sends on time whatever happens, and tries the other gateway after a refusal or 80 ms.

| an application's best reply | round 1 | round 2 | round 3 | round 4 | round 5 |
|---|---|---|---|---|---|
| **full, within 150 ms of when it was due** | **87.74%** | **89.75%** | **90.32%** | **90.47%** | **84.12%** |
| a stranger refused, or a lie caught, as they should be | 0.27% | 0.28% | 0.28% | 0.28% | 0.28% |
| full but late | 0.08% | 0.04% | 0.04% | 0.01% | 6.36% |
| degraded | 7.12% | 7.63% | 6.92% | 6.80% | 5.92% |
| refused | 4.52% | 1.73% | 2.02% | 1.86% | 1.58% |
| none | 0.27% | 0.58% | 0.42% | 0.59% | 1.74% |
| p50 and p99, of replies of any status | 31 and 130 ms | 29 and 115 ms | 27 and 113 ms | 29 and 109 ms | 36 ms; over 1% had none |
| seconds in which over 1% fell short | 284 of 1,965 | 233 of 1,893 | 229 of 1,946 | 209 of 1,950 | 484 of 2,447 |

Over nine tenths of round 4's shortfall came while a whole member, both gateways or the whole ledger was out on purpose. Each round had its own faults and machines,
whose speeds vary and whose traffic goes through tunnels, so the columns do not rank the builds.

**One slow etcd server can still stop scoring during a switch of version.** Round 2 refused about 20,000 applications with 503 and no version while most of the ledger was well.
Later rounds aimed the same harsher faults at its leader, often during runs of rollbacks. [The journal](switching-on-an-ailing-ledger.md) has what was changed in between.

| applications refused in that way while | round 3 | round 4 | round 5 |
|---|---|---|---|
| the leader's disk did 20 operations a second, for 20 s, twice | 217,453 | 0 | 0 |
| one server, perhaps the leader, sent everything 200 ms late, during a switch | 57,763 | 64,089 | 0 |
| no fault of the ledger was in force, during a switch | 2,473 | 0 | 134 |
| one server was paused or cut off, leader or not; a coordinator's disk was slow; one gateway had lost power | 0 | 0 | 0 |

In round 4 no new version was served while the leader's disk was slow, and in rounds 4 and 5 one rollback waited until it was well again.
In round 5 the whole ledger lost power during a switch, and 260,932 applications were refused in the 9 s until it was back.

## What rounds 1 to 5 found

### Round 1

No wrong answer, lost step or older version at any gateway.

| finding | since |
|---|---|
| **A violation:** on an old ledger, `status` showed version 121 while 133 was served, and for the first seconds said `running`. | It now names no version from a ledger known to be old. Round 2 saw none go back. [One gap is documented](../docs/recovery.md#an-old-ledger). |
| Restarted gateways took up to 39 s to serve, with everything else healthy, and 1.2 million applications were refused. The likely cause: each numbered object had a folder, and SeaweedFS lists empty folders for minutes. | They share one folder. In round 2, 15 of 16 restarts took about 1 s or less. The other, cut off from the ledger, took 6 s. |
| The documents said that a clock jump changes only the times shown. But S3 refuses a node that is 15 minutes out, so training pauses and no version loads. | [Recovery](../docs/recovery.md) says so. |
| A gateway that restarts while the ledger is down refuses everything until it is back. | Left as it is. |

### Rounds 2 and 3

In round 2 the checker first reported two violations. We corrected it and its input, and checked the same record again.

- **1,093,034 answers named a version that no order had returned.** A `train` command failed on the old ledger, and its run finished after `restore-ledger`, as documented. The checker
  knew only of orders that return. It now holds that one version to the failed order, and every one of those answers equals the twin's.
- **315 answers had a contribution from a paused member.** All were sent in the first 8 ms of two pauses, as timed by the paused machines. We took 60 ms off each end of every silence,
  which is less strict: it dropped 78,556 of that check's replies (1.7%), 11 checks of commits and 3 of pauses. The record was not kept, so those 315 can never be checked again.

Round 3 found no violation, and showed that **the 315 were very likely clock skew.** By the client's clock, with no margin, none of 5,013,176 replies inside a silence had the silent member's contribution.
By the struck machines' clocks, which were up to 74 ms out, the same record gives 614 false alarms, again all in the first 8 ms.
Three times, with no fault in force, 2,000 to 6,000 applications were degraded. We do not know why, and round 4 did not see it.

### Round 4

**A violation: 18 polls of `status` said `running`, waiting for nobody, from 9 to 11 s into a pause of both the retailer's trainers.** Both coordinators and one server of their store had just lost power.
The new leader showed the run as paused for that store. When the store answered, it showed `running` for 1.8 s, and then paused for the retailer. Only then had it begun to call the trainers, and a run counted as `running` until one was overdue.
No step was committed meanwhile, so training did pause, and the fault is in what `status` shows. The check stands as it was.

The other 22 checks held. A second auditor reviewed how faults are timed. A measured time leaves out the trip to the client: about 10 ms at each end of a silence, or 0.2% of it. So we also
made each silence longer, by a whole round trip at each end. Still none of its 5,326,779 replies had the silent member's contribution.

### Between rounds 4 and 5

Our first fix was too narrow. Reading the code, and aiming faults at the start of a silence on one machine, found two more ways to fail the same two checks. Neither gave a wrong model.

| finding | since |
|---|---|
| A frozen leader that woke inside a silence called the run `running`. | A run is `running` only if every member has answered a ping sent in the last 3 s. That covers round 4's takeover too. |
| A commit that the leader had in hand when it or the ledger stalled landed 5 to 7 s into 6 of 372 silences. | Commits follow the same rule. The same faults and more then showed none in 593 silences, when the limit was still 2 s. |

The driver of those faults was not kept. Each finding has a test that failed before its fix (`cargo test -p tribunal training::pauses`), and [the journal](training-faults.md#paused-until-shown-otherwise) has the reasons.

### Round 5

No violation, by the same checks. It began with 12 added episodes, each inside a silence of both of one member's trainers that lasted 18 to 30 s. The usual half hour of faults followed.

| in the silence | episodes | met a run in stage `training` | polls, all `paused` and with no commit |
|---|---|---|---|
| both coordinators and a server of their store lose power, and a leader takes over 9 to 17 s in | 3 | 3 | 398 |
| the same just before it, with a bank trainer, as in round 4 | 1 | 1 | 120 |
| both coordinators freeze at its start, and wake 6 to 8 s in | 4 | 3 | 266 |
| the whole ledger is frozen or killed at its start, and returns 6 to 8 s in | 4 | 4 | 289 |

It also showed three things that no check covers:

- **Scoring was overloaded for 214 s of the first seven minutes:** 4.4 million applications were answered late, and 1.0 million not at all. The client itself fell behind, and its second tries raised the load to
  50,000 a second. It came during and between those episodes, and ended before the last two. Slow machines may be the cause, but we could not show it. Afterwards about 89.6% were full and on time.
  The scoring code is round 4's, and [the two builds are alike on one machine](lookup-against-bundle.md#the-lookup-path-at-full-size).
- **Rollbacks slow down as a round goes on,** from about 2 s to 7.5 s by version 180. Rounds 3 and 4 show it too.
- **`waiting_for` can name the wrong member.** Once, for 10 s after the coordinators woke, it named the telecom, whose own silence was over.

### Earlier

The audit on one machine found four lesser faults, each fixed then, with a test:

- Idle gateways held no lease just after `train` returned.
- A roll-out held up by the telecom was shown as waiting for the bank.
- A gateway frozen for 6 s answered a good request with 400.
- `rollback --to` failed while the ledger was down, where other orders wait.

## Later runs, on one machine

Someone who wrote none of the code ran the audit three times, each time with a new seed. These were debug builds on a machine that was busy with other work,
so they say nothing about speed.

| | `c6b8d9d` | `3c7835f` | `6730ea8` |
|---|---|---|---|
| seed; applications a second | 7331; 3,000 | 5150; 8,000 | 90417; 10,000 |
| replies checked | 1,412,827 | 2,802,384 | 2,947,824 |
| of those, certified; degraded | 863,587; 71,461 | 1,755,900; 134,699 | 1,846,806; 125,764 |
| trainings, refreshes, rollbacks | 2, 2, 9 | 3, 2, 11 | 2, 1, 3 |
| faults, among them a kill of every node, and 45 s with no ledger or coordinator | 49 | 49 | 49 |
| predictions that the liar flipped, none of them certified | 96,049 | 178,787 | 197,996 |
| replies while the ledger was down, none refused for want of it | 156,630 | 384,113 | 473,107 |
| decisions lost, all with a gateway's disk, and stated as a gap | 12,271 | 45,155 | 37,713 |
| applications with a full answer within 150 ms, faults included | 93.0% | 93.1% | 91.6% |
| **violations of the 26 checks** | **0** | **0** | **0** |

The audit itself has been corrected twice. In the first of these runs it stopped at the twins, because it compared an offer's risk bit for bit with its own logarithms. The same record was then checked
to within 10⁻¹². And in an earlier run, on `26c1f98`, it counted 476 applications as delayed by a silent member, in the second in which every node was killed. That check now leaves out a fault that strikes every gateway.

### Faults that the audit does not cause

A separate script, which is not in this repository, recorded clients through the faults below. It used 4,000 customers, a short lease and [application fields](../docs/application-fields.md), and switched between two
models that differ for every customer. Each answer was compared with the one that the same cluster gave for those contents and terms before any fault, and was matched with the decision log. No version was allowed to go back.
On `6730ea8`, **1.7 million replies through 154 faults showed no violation.**

| what was done under load | replies | what else was seen |
|---|---|---|
| Gateways of one thread were overloaded from 12,000 connections each. Meanwhile each was stopped or killed, a member was paused and the leader was killed. | 45,717 | 1,711 were 429s, and none of those was in the log. No member was wrongly missing, outside a second either side of its pause. |
| Leaders, gateways and the ledger were killed or frozen during 207 rollbacks in a row, under the `strict` policy. | 400,031 | No gateway answered beyond its lease. |
| A gateway was frozen or killed among rollbacks, and about 3 s later the ledger was killed, ten times. | 285,365 | The other gateway refused nothing for want of the ledger. |
| A gateway's bundle was cut short, had one bit changed, or was replaced by another version's files, on its disk and also in the store. Disks were old, empty or full, writes of the log were torn, and the log's store was down. | 270,975 | A bad copy on the disk was replaced. With a bad one in the store too, the gateway stayed unready. Only the old disk and the empty one lost decisions, and both gaps were stated. |
| The telecom ran each of the eight [floods](../docs/quotas.md), and a node was killed during each. | 285,496 | No answer was degraded, rollbacks went on, and only the telecom was named. |
| Members were paused under the `offer` policy with a grace of 3 s, while gateways restarted or woke and versions switched. | 354,351 | No degraded answer was acted on after the grace. |

An earlier pass, on `c6b8d9d`, found one lesser thing. `rollback` without `--to` fails while the ledger is down, where other orders wait, because it cannot tell which version is meant. Its error now says what to do.

## What the runs before round 6 did not check

- **The present serving path on separate machines**, and so under partitions, power loss and jumps of the clock. [The measurements](full-scale-runs.md#faults) there had some of those faults, but only the project's own `tribunal check` read them.
- **That the log is synced before an answer leaves.** Killing a process loses nothing that it has written, so only a loss of power tests this.
- **That answers stay on time in an overload.** Only their correctness was checked.
- **Quotas, other than the eight floods**: the limits' own figures, and floods by the bank.
- **The policies' rules.** The audit recomputes offers and actions only under the default charter, with no application fields. Under `strict` and `offer`, answers were only shown not to change under faults. `trust_label_holder` was not tried.
- **Scale.** Not 40 million customers × 2,000 features, nor 4,000 batches in flight. At that size a takeover or an empty disk costs far more time.
- **That all resume from the same step** is inferred from the final digest. So is durability, and a lost checkpoint that was recomputed would pass.
- **The very edges of a silence.** After a power loss, the measured time is late by up to a second. A partition is timed to within a few probes, 4 ms apart.
- **What is on the wire**, which is encrypted, and **label privacy**. The project's own tests and [attacks](attack-results/attacks.md) cover them.
- **A member that lies in its training messages**, or adapts to the alerts. Also how many lies the alerts catch, and whether the right customers get `no_record`. See [the attacks](attack-results/attacks.md).
- **Model quality**, and any mistake that the twins share with the cluster, other than in the verdict rule.
- **Faults, on separate machines:** packet loss, a lost site, outages of more than half a minute, and a store that is wholly lost, or old along with the ledger. No one etcd server was
  started from an old disk, which [the documents forbid](../docs/etcd-and-s3.md).
- **The schedule** on separate machines or through clock jumps; gates other than `min_auc`; the checks for broken data; banned columns; and reports.
- **Receipts, reasons, the console, metrics, gRPC, the clients, tokens' permissions, the signed charter and the rotation of keys.**

## The pause that missed its training

`audit/local.sh` sometimes failed only because no silent member had paused a training. The script waited for `status` to show a training, and then paused a member. That training lasts about a second, and so do those two commands.
In one record the last step was committed before the pause held, so the run waited in `sealing`, which the check rightly ignores. The script now reads the polls afterwards, and pauses the member in the next training if it missed,
up to five times. It looks only at the run's stage, and not at whether the promise held. Every pause is logged and judged, no limit has changed, and a promise that is never put to the test still fails the audit.

## Release 5.0.0

These ran on one machine, on a release build of `b74f6df2`, beside other tests.

**The audit, seed 5401, broke one of its 37 checks.** Of 2,407,947 full answers, 20 differed from the twin's. The three that it printed had the twin's risk, and a `replay` alert that the twin lacked, so they were referred where it certified.
They came from version 86, which was a refresh after the expulsion, and from a rollback to it. Two nodes had been put back to old disks in the five seconds before that refresh. That was [N52](bugs/N52-a-rollback-leaked-sealed-replays.md).

**The witness** was clean on nine families: expel 540012, ledger-and-store 540013, bank-store 540015, no-coordinator 540016, plain 540017, gateway-disk 540018, log-disks 540019, gateway-cut 540020 and ledger 540021.

It reported P41 broken on all-stores 540011 and member-store 540014, for one customer each. Both had a row that an erasure rightly ended. The witness notes a repair's file as a new write, made after that erasure, and so expected the row back.
An independent reader checked both records again without that one entry, and found no violation. A copy of the witness in which a repair's file does not count as later than an erasure was clean on all-stores 540031 and member-store 540032.
That copy also excuses such a file if it was really sent by `update`, so it is a little looser than it need be.

Four earlier runs on a test build never got past their set-up, at a load of 350: 540001 to 540004.

### The audit, extended

It now recomputes the anchored layer, names a cut-off in half its requests, follows each `decision_id` into the log, and leaves a third of the new customers to the members' files. It also slows nodes down, strikes workers, and can lose a site.
That makes 40 checks, and one more on two sites. These runs used test builds, on a machine whose load was between 40 and 570.

| seed | what ran | result |
|---|---|---|
| 5401 | `6a0b5f81`, the earlier audit | Ended early: another program took the port of a coordinator that was down. Later runs had a network namespace each. |
| 5401 | the same | **Broken:** 10 of 1,618,001 full answers had N52's stray `replay`. |
| 5401 | the same, cut down to the expulsion and 200 s of faults of trainers and embedders | **Broken:** 111 of 640,776 full answers, and 2 degraded ones. |
| 5401 | that short run, with N52's fix | None of 603,963, and nothing else broke. It leaves six checks untested. |
| 5402 | `6a0b5f81`, anchored | All 40 held, over 2.1 million replies. |
| 5403 | `3d76dc0c`, anchored, two sites, one worker a member | Stopped by hand after four orders, which showed [U140](bugs/U140-a-slow-store-starved-a-switch.md). |
| 5404 | `3d76dc0c`, panels, two workers a member, slow nodes | All 40 held, over 2.1 million replies, with only 30 orders. The twins had no workers. |
| 5405, 5406 | as 5403, with U140's fix | No first version, at a load of about 500. In the first, writes to Garage ran out of time, and the second was stopped by hand. |
| 5407 | the same, cut down to an outage of etcd and the loss of south with all its disks | Nothing was lost or wrong in 920,329 replies, and north scored and trained throughout. One check failed for want of any silent member to judge, and eight more were not put to the test. |
| 5408 | the same, whole | Ended before most of its faults: at a load of 220, the first 15 orders took longer than the script waits. |

So none of these runs on two sites was whole. Only 5405 to 5408 had the examination by shards.

### With shards, workers and two sites

The witness ran on a release build of `235281f7`, which lacks the fix of [U141](bugs/U141-a-restarted-gateway-forgot-unserved-updates.md) and two smaller ones.

| machine | clean | broken |
|---|---|---|
| a load of 280 to 330, beside the whole suite | bank-store 550003 | P8 on member-store 550001, all-stores 550002, ledger-and-store 550004, plain 550005 and no-coordinator 550006 |
| a load of 60 to 90 | expel 550007, gateway-disk 550008, log-disks 550009, gateway-cut 550010, ledger 550011 | |
| with little else | member-store 550021, all-stores 550022, ledger-and-store 550023, plain 550024, no-coordinator 550025 | |

Each break of P8 was a training that outlasted the witness's patience, or an order that was refused while such a training went on. In the two whose logs we read, the runs kept committing steps and ended by themselves. 550004 also showed P5's documented exception.

An independent recorder struck nine clusters on real etcd and Garage, with every member's store on S3: seeds 4601 to 4609, with 857,000 answers, 29,500 updates and 910 erasures.
Seed 4608 found U141. Seed 4606 ended with one `unclosed` stream after a site was wiped, and lacked no answer. The others were clean. A tenth hung, probably in the recorder.

### A whole run on two sites

The script had no fault. On two sites it keeps about five cores busy, and each of its trainings makes up to 135 commits in a row through Garage and etcd. With a smaller share of the machine, it runs into its own waits of 300 s.
`nice` had not helped, since Linux's autogroups share the processor evenly among terminals first. No limit was changed. All of these had their disks in memory.

| seed | build | cores | result |
|---|---|---|---|
| 5601 | `38859476`, test | shared, at a load of 300 | The first training had not ended in 300 s. |
| 5602 | the same | at a high priority for 13 minutes, and then shared | It came through every fault up to the expulsion. The next training had not ended in 300 s, and the record was not checked. |
| 5603, 5604 | `38859476`, release | shared | Only 5 and about 11 of the first 15 orders came in time. |
| 5605 | `c4c8529b`, release | five of its own | **All 41 checks held**, over 2.9 million answers, 6,087 updates, 390 erasures and 64 faults, in 15 minutes. |
| 5606 | `0ad0b2d4`, release | the same five, beside the whole suite | **All 41 held**, over 2.6 million answers, 5,638 updates, 372 erasures and 60 faults. |

## Release 7.0.0

A run of 25 s with no faults broke three checks, also on `4b071a24`, from before the new writer and the new switch. All three were the audit's mistakes, and a run under faults showed a fourth.

| check | what was wrong | now |
|---|---|---|
| `FullAnswersAreTheTwins` | It gave a rollback the alerts of the version that it repeats. Under [the one rule](one-rule-for-alerts.md) the latest run's stand. | The twins are asked after every rollback too, and an answer's alerts must equal theirs. Its risks are still the old version's, bit for bit. A new check holds the twins' rollbacks to the rule: every alert of the latest run, the old version's anomalies, and no other but its replays. |
| `AllRecovers` | With no fault it counted the requests from before the first version. | It then begins at the first version. With faults it is as before. |
| `SilentMembersDelayNobody` | With no silence to judge it was called broken. | It is then untested, which still fails the run. |
| `RepliesFollowTheTable` | It did not know that [a customer whose erasure waits is refused](../docs/serving.md#revisions). | That is accepted if the answer names the bank, the customer's own erasure is not yet reported as served, and nor is an update that the bank sent 60 s before. |

Allowing any alert of either version would have needed no further questions to the twins, but would have passed a cluster whose faults changed which old replays return. Asking costs about 2 s a rollback for 20,000 customers.

All these runs were on one site, on 12 cores of a machine with a load of 50 to 410, with their disks in memory.

| seed | build | run | result |
|---|---|---|---|
| 7001, 7002 | `f5de8e18`, release | whole, and 25 s | No first version, and stopped: we had taken an older build of the audit, whose files have no `product`. |
| 7004 | `4b071a24`, release | 25 s, no faults, the audit from before products | **Broken:** 287 of 156,109 full answers, and the two other checks above. |
| 7005 | `f5de8e18`, release | 33 s, no faults, the first three mended | None of 159,039 full answers differed, through 20 rollbacks, and nothing else broke. |
| 7003 | the same | whole: 63 faults, 95 versions, 4,901 updates and 528 erasures | **Broken:** `RepliesFollowTheTable`, by 18 of 2.8 million replies. The fourth mend was made for these, and leaves 3. The other 40 checks held. |
| 7006 | `4ee39000`, test | anchored, one worker a member, cut down to 36 pauses, kills and lost disks: 14 versions, 1,168 updates and 108 erasures | Nothing broke in 604,635 replies. The ledger's outage, the flood, the gates and the expulsion were not put to the test. |

**The three replies are the product's, and the audit does not excuse them.** Every node had just restarted on an empty disk. For about a second, two added customers whom nobody had erased were refused, with the bank as missing.
The code suggests two known costs together: a restarted embedder calls an update [overdue if it cannot tell its age](bugs/U33-an-update-that-was-put-back-waited-again.md), and a gateway with [an unfinished list](bugs/U96-a-large-backlog-was-listed-too-slowly.md) refuses every added customer. We have not reproduced it apart.

## The independent check of release 7.0.0

A model that wrote none of the code made two passes on one machine, the second after the release's last fixes. **No run showed a wrong risk, a version that went back, or a lost update.** The only decisions lost were those whose every copy a fault had destroyed, and the log stated each gap.
The first pass found [J30](bugs/7-J30-a-needless-repair-made-a-customer-unknown.md), in which a customer was wrongly unknown, and [J31](bugs/7-J31-check-trusted-an-old-ledger.md). The same model then fixed both.

Three runs at a time shared 12 cores, with their disks in memory. Those cores were 28% to 89% busy. The loads below are the whole machine's, whose other 20 cores were building. No seed was run twice.

### Who checks what

| promise | the audit | the witness | the recorder |
|---|---|---|---|
| Steps are whole, and faults change no model | yes | yes | extended: with dated loans |
| One version and one customer in each answer; no version goes back | yes | yes, also when the ledger and stores go back together | yes |
| No one member changes a certified prediction | with a liar, under both layers | with every other stock row | the formulas only |
| A silent member degrades answers and pauses training | yes | yes | no |
| No update is lost, and erasures stand | yes | yes, with repairs by hand | yes, with withdrawals |
| Every answer is logged, and gaps are stated | yes | yes | yes |
| Scoring outlasts the ledger and the coordinators; all recovers | yes | yes | recovery only |
| Expulsion and quotas | yes | yes | no |
| Two sites, workers, products and a request's own cut-off | yes | no | yes, and products when extended |
| Receipts, `explain`, reasons, notices, application fields and `score --all` | no | no | yes |
| Dated loans, `refresh --weights-of` and the limit on new IDs | no | no | extended |

None of the three checks speed, a loss of power, what is on the wire, label privacy, `backup` and `restore`, upgrades, the schedule, waiting candidates, the reading of files, the clients or Helm. Only the project's own tests and trials cover those.

**The extended recorder** is the independent recorder with a dated book that gains months, two products, `--weights-of` among its orders, and a limit of 150 new IDs at payroll, which it raises once a run halts there.
It also recomputes each risk from the exported heads, counts the loans that a training should have had after the erasures, and can repeat each training on a twin. No fault was planted to prove those checks, and it is not in this repository.
Over seven runs, 307,463 risks, 31 `--weights-of`, 27 counts of loans and 14 twins' digests all agreed. Payroll never answered for more than 148 new IDs under its limit.

### The first pass

The builds were `7102d6f7` (A) and `ea70382a` (B), both release builds, and test builds with J30's fix (C), from `fbd55c57` on. `plain` is kills, pauses, lost disks and partitions.

| seed | build | the witness's faults | load | answers | result |
|---|---|---|---|---|---|
| 72001 | A | all-stores, ledger-and-store | 58-141 | 1,186,018 | **P41**, 25 answers: J30 |
| 72003 | A | member-store, bank-store, plain | 58-165 | 1,318,727 | **P41**, 5: J30 |
| 72005 | A | ledger, no-coordinator, gateway-cut, expel | 127-210 | 1,335,454 | clean |
| 72006 | A | gateway-disk, log-disks, plain | 147-210 | 1,169,706 | clean; 12,295 decisions lost with all their disks |
| 72009 | A | bank-store, member-store | 108-343 | 1,293,522 | clean |
| 72010 | A | all-stores | 108-343 | 1,092,975 | **P41**, 20: 12 are J30, and 8 the witness's mistake |
| 72016 | A | ledger-and-store, all-stores, plain | 106-198 | 1,202,583 | **P41**, 18: J30 |
| 72017 | A | plain | 106-198 | 1,112,154 | clean |
| 72020 | B | member-store, disks, kill | 140-302 | 1,322,586 | **P41**, 21: the witness's mistake |
| 72021 | B | bank-store, disks, gateway-disk, partition | 140-302 | 1,366,439 | clean |
| 72023 | B | ledger, pause, partition, gateway-cut | 198-301 | 1,255,659 | clean |
| 72025 | C | bank-store, ledger-and-store, within one version | 76-235 | 1,345,751 | clean, with J30's trigger four times |
| 72026 | B | on MinIO: member-store, bank-store | 59-206 | 1,184,385 | clean |
| 72027 | C | all-stores, within one version | 51-206 | 1,144,575 | clean |
| 72028 | C | on MinIO: all-stores, ledger-and-store, plain | 42-120 | 1,242,566 | clean, with the trigger twice |
| 72029 | B | on MinIO: bank-store, member-store, disks, kill | 42-120 | 1,261,856 | clean |
| 72030 | C | bank-store, all-stores, ledger-and-store | 42-120 | 1,322,582 | clean |
| 72032 | B | no-coordinator, gateway-cut, log-disks, plain | 23-60 | 1,311,934 | clean; 7,324 lost with all their disks |

| seed | build | checker | load | answers | result |
|---|---|---|---|---|---|
| 72004 | A | the audit | 124-277 | 3,300,677 | All 41 checks held, through 58 faults. 1,956 decisions were lost with all their disks. |
| 72007 | A | the audit: anchored, two workers, two sites | 100-343 | 4,257,992 | All 42 held, through 67 faults. |
| 72002 | A | the recorder: two sites, workers, anchored, offers | 58-141 | 40,189 | P27, 32 answers |
| 72008 | A | the recorder: workers, fields, old ledgers and stores | 124-286 | 69,808 | **J31**; P27, 20; 2 receipts got 502 |
| 72015 | A | as 72002, with sites paused, cut off and wiped | 106-198 | 39,939 | P27, 27; 14 got 502 |
| 72022 | B | the recorder: two sites, workers, fields, strict | 210-302 | 34,925 | P27, 59 |
| 72011 | A | extended, no faults | 34-46 | 35,744 | P27, 32 |
| 72013 | A | extended: workers, faults of nodes | 100-139 | 70,894 | P27, 59 |
| 72014 | A | extended: anchored, old ledgers and stores | 100-139 | 71,904 | nothing |
| 72018 | B | extended: two sites, offers | 140-299 | 45,279 | P27, 23 |
| 72031 | B | extended: old stores | 23-68 | 82,058 | P27, 2; 44 got 502; 16 logged decisions had no receipt |

### The second pass

All of it ran on a release build of `64983b29`. The audit was the build from before [its new exception](an-erasure-of-unknown-age.md), which is the stricter one.

| seed | checker and faults | load | answers | result |
|---|---|---|---|---|
| 72102 | the witness: all-stores, ledger-and-store | 50-92 | 1,314,094 | clean, with J30's trigger twice |
| 72103 | member-store, bank-store, plain | 50-92 | 1,355,934 | **P41**, 42: the witness's mistake |
| 72106 | ledger, no-coordinator, gateway-cut, expel | 50-153 | 1,259,333 | clean |
| 72107 | gateway-disk, log-disks, plain | 57-167 | 1,324,468 | clean; 9,752 decisions lost with all their disks |
| 72109 | plain | 137-386 | 1,123,644 | clean |
| 72110 | on MinIO: bank-store, all-stores, member-store | 137-386 | 1,317,368 | clean |
| 72112 | bank-store, ledger-and-store, disks, partition | 2-312 | 1,383,893 | clean |
| 72104 | the audit | 50-121 | 2,884,492 | All 41 held, through 73 faults. |
| 72101 | the audit: anchored, two workers, two sites | 50-121 | 4,268,627 | All 42 held, through 65 faults. Two streams stayed `unclosed`, and lacked no answer. |
| 72105 | the recorder: two sites, workers, anchored, offers | 57-121 | 42,215 | P27, 43 |
| 72108 | extended: workers, faults of nodes, old ledgers and stores | 57-165 | 89,191 | P27, 9; 31 receipts got 502 |
| 72111 | extended: two sites, anchored, sites paused, cut off and wiped | 83-386 | 42,959 | 2 got 502 |

The recorder also lists every command that fails. Those were rollbacks with no earlier version, orders and checks while the ledger was down or old, a check of refusals alone, and `decisions --check` in the 51 s that nodes took to refill a restored store.

### What the reports meant

**The witness's other P41s are its own mistake, as on seeds 540011 and 540014.** It takes a repair's file for a new write, and so expects a member's row from before an erasure to come back, which P36 forbids. In 72010 and 72020 it never even sent that file.
With the unsent files left out of the record, 72020 is clean, and 72010 has only J30's 12. In 72103 the file was sent, with two customers' rows that had been acknowledged 10 and 13 s before their erasures. With the unsent files and the four such rows in that record left out, it is clean. A second model read 72103's record, and agrees: both customers' rows in that file were from before their erasures. Nobody else has read the other two.

**The recorder's P27 expects too much.** It reports a `replay` that has gone when a rollback brings back the same rows. But its members swap rows at random, which lifts the threshold, and a run then ends the smaller leaps, [as documented](../docs/alerts.md#when-an-alert-ends).
In all but three of its answers a run had come between. To test that cause, the telecom made leaps for 30 customers, with no faults (seed 72012):

| the leaps | other customers given random rows | `replay`s at once | after a refresh | after a rollback |
|---|---|---|---|---|
| of all sizes | 0 | 28 | 28 | 28 |
| of all sizes | 300 | 28 | 16 | 16 |
| large, which we tried first | 0 or 300 | 30 | 30 | 30 |

The three other answers were for two customers. Each followed a new withdrawal of a record that was already absent, which the log shows as the same null position. The rule may end an alert on such news. We inferred that from the rule, and did not read the stored facts.

**Every 502 for a receipt came while the bank's store was out of reach or had just been put back.** On two sites they came after 5 s, while a site was paused or cut off, and also at the other site's gateway. So a receipt does not ride out a silent site as a score does.
After a restore they lasted up to about 4 s. Decisions whose entries the store had lost then have no receipt for good, which [the limits](../docs/limits.md) state.

**An ID can count twice against a member's limit.** Members counted up to 10 more new IDs than the 161 to 190 that were added, in runs with restored stores, and once 143 for 142 without. In the two that we looked at, a run's roster had counted the extra ones. That errs on the member's side, and we left it.

**After `down` and `start`, updates wait a whole lease to be reported as served.** It took 63.5 to 63.8 s in five rounds of five (seed 72019), which explains an earlier sighting of 20 s or more. They are durable meanwhile, and 6.0.0 documented the same wait.

**Not seen again.** Seeds 71101 to 71106, at loads of 130 to 570, had shown slow trainings after a repair (P58), updates reported lost in restores, and a failed order. None of those came back in 25 runs of the witness, four of them on a bucket. Their records were gone, so their cause stays unknown.
Nor did gateways refuse for long when the bank's and payroll's stores both went back (seed 72024). They answered 6 s after the bank's repair.
