# Alerts and old rows

## The problem

Testers, who are models, found seven ways to a false `replay` through `void-run`, `clear-alerts`, rollbacks and restores (TR2 to TR8). Each of those goes over old rows again, and each guessed something that had been known when the row was served.

## The rule

**A peak is the riskiest record that has been served since the last view that was accepted.** Whatever goes over a row again must be told how it counted the first time.

| it guessed | bug | now it is told by |
|---|---|---|
| that an added customer's row came from the log | TR2 | `Seen::is_from_table` |
| that a seal was served | TR3, TR10 | the watch's facts |
| that the operator had seen only what was raised | TR4 | `Event::Shown` |
| that a row which is sent again is new | TR5 | `Seen::is_old` |
| that a sealed row is a record | TR6, TR8 | the run's own checkpoint, or `Event::Emptied` in its copy |
| that an accepted withdrawal was never a record | TR7 | a bitmap of its own |
| that it had read every earlier revision | K12 | `Coverage::holes` |

Where that is lost, the row counts, which may refer a customer and hides no lie.

The other design was to store each run's input beside its checkpoint, so that `void-run` need infer nothing. It doubles the history, and would mend only TR2, TR3 and TR8. Only a run that clears alerts does so, since nothing else says what it has cleared.

## The schedules

Each seed of `alert_schedules` has a fourth schedule, with many clearings. The oracle now fails on a `replay` that comes back after a clearing with no risky row since. TR3 and TR5 are planted as flaws, and each is found. It found one more bug at once, in a second `void-run`. The schedules still seal no empty rows, and only one member sends updates.

## Replays that an outside recorder saw vanish

A tester's recorder reports any `replay` that ends while the rows and the sealed tables stay the same. It did so in nearly every run. We kept every checkpoint and every fact of one run, and traced its 15 distinct reports.

All 15 ended in a run that lay between the two answers, which a rollback then went back past. The recorder gives every member random rows, so once the tables contained those, the thresholds rose from 153 steps to between 356 and 737, at most members together. Each fall then lay under the alert's eased threshold. For instance, the bank's view of one customer fell from 422 to −104 under a threshold of 153, and a refresh eased that to 576.

That is the second ending in [the manual](../docs/alerts.md#when-an-alert-ends), so the reports are the recorder's mistake. With rows that change only a little, and a liar, it reported nothing in 21 versions and 3,581 answers with the liar's `replay`.
