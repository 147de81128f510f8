# TR6. A restore that lost two runs forgot peaks, and made empty rows peaks

A tester, a model, found it before 8.0.0 was released.

**Trigger.** Back up under version 1. Version 2 shows ten customers as risky. Version 3's roster lacks them, and payroll's table lacks ten other records. The bank restores its store and loses its ledger, with every disk whole. All twenty come back with safe rows. (a) The ten replays had no alert, and nobody was doubted, as in 7.0.0. (b) The ten unchanged records had a `replay`, which is new.

**Cause.** (a) `Recollection::is_blind` was content with the last lost version's seals. (b) Only a run's checkpoint says which sealed rows are records, and it is lost. So `Carried::take_in_seal` took every view for a peak.

**Fix of (a).** Everyone is doubted, with a warning, unless the numbers of the versions or of the runs leave no room for another lost run.

**Cost.** Such a restore needs `clear-alerts --all` for each member, also if the gap in both numbers was only a failed run and a rollback.

**Test.** `intake::alert_repairs::everyone_is_doubted_if_the_record_has_lost_more_runs_than_a_disk_gives_back`.

**Fix of (b).** The coordinators' copy of a checkpoint also lists the withdrawn records whose empty rows lie above their peaks, as `Emptied` facts. Each takes back the peak that its seal has set. Guessing from the embedding was rejected, since a true record can look just like an empty row.

**Cost of (b).** At most 262,144 facts a member, or 6.5 MB. Empty rows beyond those still become peaks, as do all if the copy is lost too, and those of an earlier lost checkpoint. That refers honest customers, and hides no lie.

**Tests of (b).** `alerts::old_rows::seals_that_stand_in_for_a_checkpoint_make_no_empty_row_a_peak`, and `intake::alert_repairs::records_that_a_table_lacked_come_back_with_no_replay_although_its_history_is_lost`.
