# V18. `train` attached to runs that were not trainings

Found by the review of 1.0.0.

**How it showed.** During a refresh, a refit or a rollback, `train` exited 0 after no steps. During a training, it dropped its own `--epochs` and
`--accept-data-change` without a word.

**Cause.** It attached to any active run but an export of labels.

**Fix.** It attaches only to a training, and otherwise waits and then orders one. A command that finds itself following a run which was ordered
without its flags fails, and says what to do.

**Test.** `train_waits_for_a_refresh_and_drops_no_flag_to_attach_to_a_training`.

**Attacked.** An independent review started three commands at once, in three mixes of `train`, `--epochs`, `--accept-data-change` and `refresh`. Every `train` that
succeeded had followed a training, and one whose `--epochs` had lost the race was refused.

**Cost.** None.
