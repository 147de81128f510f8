# Alerts for absent customers

## Problem

The alert history has a row for each customer on a version's roster, and a version's watch one for each place that it has added. A peak moved between those only when a member sent a row that both sides knew.
So any gap ended a `replay`: the bank's delete and insert, one table without the customer, or a rollback to a version from before they came. In each of those, ten of ten replays became certified approvals.

## The rule

A peak goes by member, customer and life. A version *owes* it until some row there has taken it over, and each run settles what is owed: into the history if the customer is on its roster, and otherwise into a list beside it.

| what is owed | where it is kept |
|---|---|
| The alerts of those whom the run's roster lacked | The header of the history's index, so it is lost, backed up and retired with that |
| All peaks of an added customer's earlier place | Worked out from the version's entries |
| The alerts of versions that rollbacks have replaced | Worked out from those versions while they are kept, and on the coordinators' disks |
| Alerts off the roster that were raised after the run had read the served version | The coordinators' disks, or else worked out from the version before |

## What a rollback inherits

A rollback takes the history back to its target's. Its version inherits the peak of every `replay` on an update under any version since, whether the replaced one still has that alert, keeps it for an absent customer, or has ended it.
For that, each run also lists the alerts on updates that it takes in, with its own number, until no kept version is from an earlier run. The replaced version then knows them all, and one function gives them both during the rollout and after it.

| option, weighed by reading | why not |
|---|---|
| Hand on the replaced history's peak for every row that is sent again | A broken table's peaks would give an alert to everyone who had an update, and that table is why the bank rolls back. |
| Hand on the peaks that differ from those of the seals alone | A table with the true, risky row sets the same peak as the update did. |
| Read the entries of the target and of every version since | A rollback is urgent, and would wait for a pass over each of those versions. |
| List the alerts without their run | A rollback to a version that had cleared an alert would bring it back. |

## Options

These were weighed by reading, and only the chosen ones were built.

| option | why not |
|---|---|
| Keep an added customer's place through a withdrawal | It mends one gap of three, and changes the embedders and the gateways. |
| List every peak of everyone who leaves | That is five entries for each leaver, where under 1% have an alert. Old peaks under new towers would also give honest customers alerts when they return. |
| Owe all of a replaced version's peaks to every member | It would undo the allowance for other towers that added customers get at a switch. A peak that already has an alert gets no such allowance, so those are safe to owe. |
| List an alert for ever | The list would only grow. It ends after `alert_versions`, by when it would have ended on the roster. |
| A file of its own for the list | Its loss could not be told from a version that an earlier release made. |

A returning alert is marked as raised in the history. Otherwise ten customers who return together, with one peak and one view, count as a crowd and are excused.

## What is left

A peak that had raised no alert [now waits too](what-the-alerts-remember.md). It does not outlast a rollback to before it, once a run has taken it in.
A run of 5.0.0 or earlier listed nothing, so a rollback does not bring back an alert that such a run ended.

If the bank's store loses entries and every coordinator loses its disk, [the rows that are sent again are in doubt](bugs/6-K12-lost-peaks-end-a-replay.md).
