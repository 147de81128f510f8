# Training through real power loss

## The question

Killing a process keeps the page cache, so the tests on one machine cannot show that a commit is durable. We ran on 18 virtual machines in
five sites, 20 ms apart, whose power can be cut so that unsynced writes are lost. The ledger was on three etcd servers, and each member had three
SeaweedFS servers. They shared machines with our nodes, so each cut hit both. The run was 3,907 steps over a million customers, with a commit every 8.

## Result

**Both runs ended with the fault-free digest, and the committed step never fell.** The second's reference was trained on one Intel machine with
folders for stores, so the bits did not depend on the machines either.

| fault | seconds without a commit: first run | second run |
|---|---|---|
| the telecom's trainer and one of its store's servers lose power | 20 | 19 |
| a coordinator and an etcd server lose power | under 1.5 (it was the standby) | 6 |
| the other coordinator and another etcd server | 6 | 5 |
| the insurer is cut off for 10 s | 12 | 12 |
| payroll is cut off one way for 8 s | 10 | 11 |
| a coordinator and an etcd server are cut off for 12 s | 8 | 3 |
| the bank and the telecom lose all power (first run), or everyone does (second) | **322, with our help** | 11 |

The times come from polling `status`, which in the second run answered only every 2 to 3 s. The first row is SeaweedFS choosing a new master:
the standby trainer was there at once, and waited for its store.

At 40 million customers, cutting the power of both coordinators for 3 s made training 46 s longer than in a run without faults. We did
not time a trainer's takeover at that size. Its standby must first fetch 16 GB, so it will be minutes, and not the 10 s that we aim for.

## What it found

- **No store came back from the first full power cut.** SeaweedFS makes volumes ahead of need and does not sync their headers. They came back
  empty, and `weed fix` died on them. Our test's imitation of a power cut had only emptied the indexes. Nothing was lost, and `status` said which store it was
  waiting for. The [start-up recipe](../docs/etcd-and-s3.md) now removes empty volumes, and the second run needed no help.
- `status` said `running` for most of the first fault's 20 s. [That is fixed](training-faults.md).
- At full size, reading 40 million labels held up the leader's pulse, because both ran in one task. The pulse now has its own.
