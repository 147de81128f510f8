# TR6. A restore that lost two runs forgot peaks, and makes empty rows peaks (half open)

A tester, a model, found it before 8.0.0 was released.

**Trigger.** Back up under version 1. Version 2 shows ten customers as risky. Version 3's roster lacks them, and payroll's table lacks ten other records. The bank restores its store and loses its ledger, with every disk whole. All twenty come back with safe rows. (a) The ten replays had no alert, and nobody was doubted, as in 7.0.0. (b) The ten unchanged records had a `replay`, which is new.

**Cause.** (a) `Recollection::is_blind` was content with the last lost version's seals. (b) Only a run's checkpoint says which sealed rows are records, and it is lost. So `Carried::take_in_seal` takes every view for a peak.

**Fix of (a).** Everyone is doubted, with a warning, unless the numbers of the versions or of the runs leave no room for another lost run.

**Cost.** Such a restore needs `clear-alerts --all` for each member, also if the gap in both numbers was only a failed run and a rollback.

**Test.** `intake::alert_repairs::everyone_is_doubted_if_the_record_has_lost_more_runs_than_a_disk_gives_back`.

**Open: (b),** wherever seals stand in for a checkpoint. It refers honest customers and hides no lie. Put each member's records in the coordinators' copy of the standing alerts, or beside the bundle, and skip the empty rows as in TR8.

**Test of (b).** `alerts::open_bugs::seals_that_stand_in_for_a_checkpoint_make_no_empty_row_a_peak` is expected to panic. It takes the coordinator's steps by hand, so a fix there must be made in it too.
