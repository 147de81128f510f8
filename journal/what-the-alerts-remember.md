# What the alerts remember

## Problem

Over twenty bugs ended a `replay`, or kept one from rising, and each had a patch of its own. Nearly all have one cause. A peak needed a *carrier* to reach the next version, and was dropped if that did not come.

| the carrier | bugs |
|---|---|
| A row that the member sends again | A31, A32, A33 |
| A row on the next roster | E2, E4, A21, A30 |
| The replaced version's history | A20, A36 |
| The run's one reading of the updates | A33, A34, A35 |
| One leader's memory | K12 |

## The rule

What the bank remembers of a member's view of a customer belongs to that member, customer and life. It passes to whatever is served for them next, and ends only as the manual lists. The code states it in the coordinator's `overlay/mod.rs`.

- **A version is owed whatever its history has not taken in.** `Owed` gathers that from replaced versions, lost entries and other coordinators.
- **It settles when a member has caught up.** That is when the bank first knows which of the member's rows are served, and no answer has the member before it. `Track::settlements` then judges every row by what it is owed, sealed or sent, in that same entry. This replaces `Track::missed` and the queue of late peaks, which served handed-over files alone.
- **What has no row waits beside the history**, whether or not it has raised an alert.
- **A lost version is passed over**, by one function for runs and rollbacks. The run's own copy of that is gone.
- **Doubt is in the entries**, and can be undone.

## Options

These were weighed by reading, and only the chosen one was built.

| option | why not |
|---|---|
| One store of peaks by customer, outside the versions | A rollback must forget what a broken table has sealed, so peaks do belong to a line of versions. It would also be mutable state outside the ledger. |
| Judge a seal as soon as its peak is known | The member may be about to send a riskier row. Until then its seal would look like a fall, and could excuse another member's leap. |
| Settle once the member has answered for every added customer too | Under a steady stream of additions that may never be so, while the member is served for everyone else. |
| Let the run tell from positions whether a seal will be served | A position is the member's own word. |
| Leavers' peaks in the index's header | About 500 bytes each, against 35 in shards. |
| A stale leader waits for the other coordinators before it doubts | Their disks may be gone for good, and any timer would only move the fault. |

## What is left

The rule has not replaced everything. A switch still hands peaks over row by row, with a path of its own for an added customer's seal, since the allowance for other towers needs both views. Alerts that wait are still listed apart from other peaks, since nothing may fade or excuse them.

[A35](bugs/6-A35-a-seal-ended-an-updates-anomaly.md) is open in part.

## Leads that were tried

Each was tried on real processes, with 3,000 customers and groups of ten.

| lead | outcome |
|---|---|
| An update's `anomaly` is ranked anew if its member misses a rollback, or its entries are lost. | A bug, [A42](bugs/6-A42-an-anomaly-was-owed-to-nobody.md). |
| A peak with no alert is forgotten if the bank adds and withdraws its customer while a candidate waits. | A bug, [A43](bugs/6-A43-a-withdrawn-newcomers-peak.md). |
| Such a customer's alert is kept only by the coordinators. | A bug if all die at the switch, [A44](bugs/6-A44-no-coordinator-lived-through-a-switch.md). Later they have handed it over through the bank's store, and all ten outlasted the loss of both disks. |
| Two of 46 alerts from 4.0.0 were gone after the upgrade, two rollbacks and a training. | Not repeated. Under two orders of rollbacks, a cluster from 4.0.0 and a control that was never upgraded had the same counts at every step. All 40 alerts on updates stayed. Five that only tables had raised went with a rollback to before those tables, as they should, which may be what was seen. |
| An alert on a withdrawal that a good row follows ends at the next update or version. | No bug. After a safe row, all 20 stayed through more updates, three refreshes, a training and a rollback. They end if the row that follows is the risky one from before, since that takes the leap back. |
