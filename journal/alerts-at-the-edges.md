# Alerts at the edges

## The problem

Testers, who are models, found 21 bugs (X50 to X70) around [the one record of facts](one-rule-for-alerts.md). Crowds, lifted thresholds, repairs and restores ended alerts, and empty or unchanged rows raised false ones. The schedules had none of those, and their oracle could hardly tell a false alert.

## The rules

| rule | where |
|---|---|
| A member's other rows neither end a `replay` nor excuse a risky customer. | `Standing::threshold`, `judge`, `crowds.rs` |
| A clearing ends only what stood when it was ordered. | `Memory::clear` |
| `void-run` lowers a peak only if every table and update since the checkpoint before is at hand. | `Recollection::without`, `Reading::updates_through` |
| Versions beyond a restored record are recovered or doubted. | `Serving::forgotten`, `Recollection::is_blind` |
| A rollback shows old rows' leaps while it serves them, and undoes no clearing. | `Watch::is_an_old_leap` |
| An empty row sets no peak for a customer whom the member has held. | `Memory::apply` |
| An unchanged row raises nothing, and one that was never served is new. | `Watch::weigh`, `Watch::judged` |

## Choices

**An alert's threshold can be eased, but not by its member alone.** The plan was that it never changes. But thresholds grow over the first nights as honest rows drift, so each night's honest alerts would stand for all 30 versions, and [lingering alerts](alerts.md) once reached 1.89%. We did not measure the fixed threshold. A run eases an alert to the lower of its member's threshold and the rise that is rare for the median other member, which one liar cannot move beyond the honest range.

**A crowd of strangers keeps its excuse.** All customers whom a member has never held have one empty row, and new weights move it. Referring every one of them who is not approved would accuse an honest member for a row that never changed.

**"Approved anyway" asks the panels.** An estimate from the members' views cannot be exact, since the heads are not their sum. If every panel without the member approves, no lie of that member has changed the prediction. Application fields count at their median, so a very large loan may still be declined. That left referrals which became approvals, and [a later rule](alerts-and-trainings.md) ends those.

**A clearing rebuilds the past.** Marking each alert with its revision would need a new stored format, and a run's own alerts have no revision.

**`void-run` refuses at a hole.** Storing each run's input beside its checkpoint would always prove the peak before, but doubles the history.

**A restore reads the lost version's seals from the coordinator's disk.** Copying whole checkpoints there would also keep the peaks of earlier lost versions, for 14 MB a million customers. That is left.

## Measurements

The script and the method are those of [the last measurement](one-rule-for-alerts.md#measured-again-at-the-release), with one seed. This was a debug build from before the last changes, which were to repairs, rollbacks and conversion. A pair is for the strongest donor and one at the 10th percentile, and 7.0.0's share is in brackets where it differs by a point or more.

| victims with an alert on the liar | `synth` 100,000 | Taiwan |
|---|---|---|
| after an honest version: by `refresh` | 97%, 97% | 100% (99%), 98% |
| by `train`, victims unlabelled | 98%, 97% | 100% (99%), 96% |
| by `train`, victims labelled | 93%, 97% | 38%, 93% |
| by an update | 97%, 97% | 100%, 98% |
| on a first version, for 30 customers, 1% and 5% | not run; it was 0% | 93%, 73% and 76%; 0% |
| a replay on night 1, seen on night 5 | 91% (90%), 92% (90%) | 100%, 72% |
| seen on night 30 | 80%, 82% (81%) | 94%, 20% |
| **withdrawn on night 1, replayed and seen on night 2** | **94% (100%), 95% (100%)** | **98% (99%)**, 91% (89%) |
| a creep over 10 nights, seen halfway | 51%, 53% | 25%, 1% |
| seen at its end | 96%, 97% | 98%, 28% |
| a creep over 30 nights, seen on night 20 | 58%, 58% | 28%, 20% |
| seen at its end | 88%, 90% | 100% (99%), 23% |
| a replay on night 30 | 91%, 90% | 100%, 67% (65%) |

**One row fell.** In `synth` an empty row is risky, so under 7.0.0 it lifted the victims' peaks, just as it lifted honest customers' in X65. A replay after a withdrawal is now caught as often as one without, which on night 2 is 94% and 96%. We saw no way to keep both.

| honest customers with an alert | 7.0.0 | now |
|---|---|---|
| in the sixteen trials of the first four rows | 0.48% to 0.64% | the same |
| after a rollback from each of those | 0.49% to 0.64% | 1.10% to 1.24% |
| on six of the thirty nights | 0.35% to 0.69% | 0.38% to 0.72% |
| after a rollback from the thirtieth | 0.45% and 0.54% | 0.57% and 0.59% |

The rise after a rollback is the old rows' leaps from today's peaks. They last only while the rollback is served. These nights add no customers and withdraw no honest records.

## How it is checked

Each seed of `alert_schedules` now has two more schedules, with clearings that wait, `void-run`, records that are withdrawn and put back, restores that lose a run, and other members mild enough for a crowd's excuse. The oracle also fails on a `replay` whose only cause was an empty row or a voided table. Seven new flaws are planted, and each is found.

They found three mistakes in the first fixes. `void-run` lowered peaks whose facts were lost. It applied an added customer's drift after later tables' views. And a second leap that left the memory as it was wrote no fact, so a clearing did not hear of it.

## What is left

- A `Ranked` anomaly still ends when the member makes such rows its norm.
- A gap doubts no customer whom the served roster lacks (K12).
- If the checkpoint of a `void-run` is lost, the voided peaks come back.
