# A day's notices, and a member's own audit

## The problem

One notice took eleven commands, and files passed among five organisations. A member also had no way to see what it had given: it had signed manifests for 90 days, a count of trainings, and no record of additions or releases.

## Who asks whom

| option | verdict |
|---|---|
| Members seal their codes for everyone, each night. | It names no applicant. But the bank would get every customer's codes, which is far beyond a grader's bound, and each takes 256 passes of the towers for every column. |
| The coordinator relays the questions. | It needs a queue in the ledger and a place for the answers, and hides nothing from the bank. |
| The embedders answer. | They must answer pings within milliseconds, and the consent is in the trainer's configuration. |
| **The operator's command calls the trainers.** | Chosen. It is one more service on a port that the bank already reaches, and the operator may call nothing else there. |

None of the first three was built.

## What each side gives away

A question tells a member who was turned down. So the first call asks only whether it consents, and a member is asked only if its driver is among those on the notice. The bank can also withhold. Customers beyond a member's limit are still named, since only the member knows which questions it has answered before.

An answer tells the bank about the member's columns, under slopes that the member cannot check. So the limit counts questions and not customers: the same customer under other slopes costs again. A repeat is answered from the record, so running the command again tomorrow spends the limit on the rest.

Reusing `notice release` as it stood would have been a leak. It finds the table's row for anyone, also for people whom the bank has never added, and a person at the member used to stand between. Embedders now note each addition before they answer for it, and a trainer refuses anyone else. The audit lists the same notes.

Two trainers share the limit by writing before they look. The first design then replayed a note that had lost that race, which would have passed the limit by up to 256. A day that is over its limit is no longer replayed.

## What failed

- The notes of additions first lay under their run. Writing one to a store that was unmounted made a stray folder on the mount point, which an existing test caught. They are now written only while the version's towers are there.
- For the same reason, trainers put notes of releases back only into a store that has a signed version.
- Notes of runs first had copies on the trainers' disks, which a test requires to be bare after a run. They limit nothing, so they are now only in the store, and a restore loses the latest.

## Figures

From `bench/daily.py --customers 20000 400000 --features 100`, once, with a development build on 32 cores at a load of about 130. So they show the order of size, and no more. There is one application for every twenty customers.

| | 20,000 customers | 400,000 |
|---|---|---|
| `score --all` | 0.25 s | 0.47 s, and 1.84 processor-seconds |
| `monitor --challenger` | 0.18 s | 0.28 s |
| `approve`, before any night | 0.49 s | 0.58 s |
| `update`, as NDJSON | 1,000 rows in 0.26 s | 20,000 in 0.64 s |
| `notice write --day` | 66 notices in 0.83 s | 1,284 in 3.78 s |
| the same, from the members' records | 0.25 s | 0.35 s |
| `audit` | 0.03 s | 0.04 s |
| 100 of `decisions --receipt` | 0.38 s | 0.34 s |

Nine tenths of the larger day's time goes on the members' weighing their columns, since a repeat skips only that. It grows with the columns, and was not measured at 400 a member.

A release build then ran once, on eight cores of a machine at a load of 30, with `--customers 20000 1000000`:

| | 20,000 customers | 1 million |
|---|---|---|
| `score --all` | 0.06 s | 0.52 s, and 2.27 processor-seconds |
| `monitor --challenger` | 0.14 s | 0.46 s |
| `approve` | 0.13 s | 0.36 s |
| `update`, as NDJSON | 1,000 rows in 0.13 s | 50,000 in 1.42 s |
| `notice write --day` | 17 notices in 0.17 s | 2,961 in 4.05 s |
| `audit` | 0.01 s | 0.05 s |
| 100 of `decisions --receipt` | 0.18 s | 0.29 s |

## An audit that stays whole

At first `audit` took the signed versions from their manifests, which expire, and a restore of the store silently dropped later runs and additions.
Each signature now gets a short note that stays, and each trainer levels all the notes between its disk and the store every 10 s. So a restore can still lose the last 10 s of runs, signatures and additions.

Writing the disk's copy before each act would close that gap, but a hung disk would then block a rollback. (Since 6.0.0 it is written first, with a bounded wait: see `bugs/6-K25-restore-takes-a-run-from-the-audit.md`.) For the same reason the notes of signatures count with the records, and not with the runs, in the store's quota.
