# Nights while a candidate waits

## The problem

A candidate that awaited approval was the active run, and nights start only when no run is active. So over a weekend the served data went stale, and no erased customer left a bundle.

If nights go on, the candidate's tables become older than the served version's. The question is what its approval then serves.

## Options

Only the last was built. The others fell to the arguments here, and not to measurements.

| option | why not |
|---|---|
| Publish the candidate as it was sealed, as a rollback does. | Updates and erasures would survive, since each version applies those that its tables lack. But whatever came only by a table would go back: new customers would be unknown, and the alerts would lose those nights' history. Members' logs also let go of updates that every kept version contains, and may no longer have what the candidate needs. |
| Seal the candidate again every night. | It doubles each night's work. The run that someone is reading about would also change under them. |
| Let each night replace the candidate with its own. | A review that takes two days would never end. |
| **Set it aside, and on approval refresh under its weights.** | Chosen. |

## What was built

The record has one more field, `set_aside`, which holds the ended run. Retirement keeps that run's objects. Approval orders an ordinary `refresh`, which takes towers, bins and heads from there. So the roll-out, the floors and the rule for updates are untouched, and the version's number is given at signing as always.

Four things had assumed that a refresh keeps the served weights, and now ask whose weights it has: the alerts' allowance for new towers, who was held out, the application fields' profile, and the updates that were accepted as nulls.

The cost is one more refresh at approval, which can halt or fail a gate on today's data. The candidate then stays. If no night has passed, approval publishes at once, as before.

A night's refresh needs no approval while a candidate waits. It is not started under an amended charter, since it would put the amendment in force with nobody's word.

## Checks

`commit/tests/stories/approval.rs` tries every order of 11 events on the real record: nights, orders, approvals that come late, halts, cancellations and rollbacks. No unapproved or refused weights are served, and only a rollback serves older data.

The test on real processes found one mistake. `score --all --version candidate` left out the erased by reading the later versions' updates, and a candidate can outlast those. Someone who was erased and added again then came back with their old row. It now compares each customer's life with the served version's, on its roster and among its additions.

Trials by hand found two more:

- A candidate that was set aside outlived an amendment. It could then never be approved, and held up every night and every `train`. The leader now turns it down.
- A `rollback` that was ordered just as a night began lost its number to that run, and reported the night's success as its own. That race was older than this work. A command now checks that the run which it follows has its job.

## Who approved

The bank's operators share one certificate, so it names nobody. The record has the name that the approver gives and the account that ran the command. Neither is proved.
