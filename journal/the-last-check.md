# The last check of 5.0.0

## The suite

The first whole run on `0ad0b2d4`, at a load of 300, failed three tests.

- **A stopping gateway left early.** It could take its own last renewal for another gateway's, and it gave a starting one only a second between renewals. We changed both, and do not know which had struck. The test is unchanged.
- **A test of the labels** killed a trainer that had yet to write its process ID, so the trainer lived. It now waits for that.
- **The test of step 91,200 ran out of its 600 s.** We had made it start first, to shorten the suite, and so it ran beside everything else. That was a mistake, and it is back in its place.
  In the next run we read its committed step every 20 s. It rose by 600 to 850 a second at a load of 85 to 140, and by 1,100 to 1,400 at a load of 35 to 60. We have no such reading from the run that failed.

The next whole run passed in 20 minutes, beside the other checks. Earlier runs of part of the suite had found [U142](bugs/U142-an-embedder-vouched-for-a-batch-that-it-had-not-read.md), and a backup's lock that outlived its backup, probably in a child process that was being started.

## The promises

On release builds of `0ad0b2d4`, 132 of the cases held, none broke, and one was not put to the test.

The witness was clean on all-stores 560002, no-coordinator 560003, ledger-and-store 560004, bank-store 560005, plain 560006, expel 560007, gateway-disk 560008, log-disks 560009, gateway-cut 560010 and ledger 560011.

**It reported P41 broken on member-store 560001**, for 31 answers about one customer, and blamed the insurer. The decision log shows the insurer's latest position and bytes in each.
Payroll was missing, and so named, after a rollback to a version that its store had lost. The twin has no answer for a member's stand-in, and these figures happened to equal those of another combination of rows. An independent reader came to the same view. We did not run that family again.

## The check repeated

Much changed after that, so we checked again.

- **The witness**, on `99010c26`, was clean on ten families, with the seeds 570001 to 570011. **Expel, 570009, reported P41**, for 46 answers about one customer. Two readers again found the right row in the log, beside a missing member's stand-in.
- **The cases**, on `9adebbd0`: 129 held, and none broke. Three more held once a warning had its old words back. One was not put to the test. The audit was not run again.
- **The suite never passed whole.** A partial run, on a saturated disk at a load of 600, failed the tutorial on a refusal for overload, and an old ledger's test on an extra change of leader. The next was stopped 19 tests from the end of the processes. It failed only the full store's pause, whose terms took over 10 s beside a release build.
  The third failed two tests, each of which then failed one copy in ten. A list of new customers came from the version before a switch. And an erased row of a member that had left was not withheld.
  By reading, the erasure had ended it instead, with a bound from before the switch, which is also safe. We never caught that in a log. Leaving out the newest entry's bound still failed 2 copies of 42, so we left out a switching gateway's too.

## The targets

| | target | measured |
|---|---|---|
| customers | 250 million | 250 million, with 40 columns |
| on time a second, in the worst 10 s | 100,000 | **99,547** |
| late through one fault | none | none for a gateway, a mirror or an embedder, **1,556 and 2,122** for a site, and **3,102** at the switch |
| late through a fault of a site, at 30,000 a second on one machine | none | none in three faults, and **610** in one. Three more, on shared cores, missed up to **67%** |
| missed behind nginx | under 0.1% | none in ten faults |
| a rollback beside one slow disk | 10 s | 1.0 to 8.9 s |
| p99 | 25 ms | **36 and 37 ms** |
| referred under `offer` | 5% | 1.1% |
| the brief's case: 30,000 a second, p99 | 150 ms | 31 ms |
| a changed row is served, at p99 | 1 s | 0.2 s on one machine, and typically **5 s** on S3, or **44 s** after a switch |
| memory at 250 million, without mapped files | 16 GB, and 24 for a gateway | 8.9 and 14.7 |
| a gateway's memory levels off | shown | [shown, for 45 minutes](idle-threads.md) |
| over nginx: HTTP/1.1, hyper alone, HTTP/2 | 1.0, 0.7, 1.4 | **0.60, 0.62, 1.27** |
| over 4.0.0: batches, processor time, median wait, KServe | 4, 6, 3, 3.6 | **2.36, 3.50, 2.60, 1.86** |
| late at 150,000 a second on one machine, of 6 million | none | **0 to 14,125** |
| one customer among 100 million decisions | 1 s | 0.40 to 0.75 s |
| the idle cluster | less than half a core | 0.36 |
| 8 workers over 1: refit, training | 6, 4.5 | **2.7, 2.7** |
| 8 cores over 1 | 5 | **4.6** |
| training, over PyTorch | 2 | **1.6** |
| ingest, over pyarrow | 3 at most | 2.6 if wide, and **8.3** if narrow |
| 40 million × 400 with four workers: training, refit | 180 and 100 s | 142 and **108 s** on a large store, and **256 and 235 s** on a small one |
| a bundle's bytes a customer | 42 and 36 | 36.6 and 31.7 |
| `score --all` | 2 million a second | 3.6 million at 2 million customers, and **1.9** at 1 million |
| the share of the pooled gain | 60%, and an aim of 80% | 69% to 76% |
| the log of updates, in lines | about 4,000 | **11,325**, counted as 4.0.0's 8,000 were |
| the suite, and a release build's processor time | 12 and 28 minutes | **20 and 57** |
| the README and the manual, in words | about 1,000 and 25,000 | 1,130 and **28,100** |

The suite has not been run whole on two cores, and the container image was not built.
