# UZ5. One start at an odd minute still turned off the check for local midnights

**Found** by a tester, a model, in the fix for UR1. One period that began at 14:37 let a file of local midnights in UTC pass, so loans got their own month's rows. So did the labels `Etc/GMT+0` and `Etc/Universal`.

**Cause.** The check asked that all of a file's starts fit, took a batch's first cell for the form of all, and knew UTC by a list of names.

**Fix.** `source/midnights.rs` seeks a pile of stamps on one quarter of an hour, which no other stamp can vouch for. Each cell says for itself whether it is in UTC, and a zone is known by its offsets. We did not ask that most starts fit: a first load at 14:37 may be most of a file, and 14 of 24 hourly stamps fit by chance.

**Cost.** A file in which a job's stamps pile up on a full quarter of an evening hour, at a month's end, needs `zone = "UTC"`. It could as well be midnights.

**Test.** `dated::other_starts_never_hide_local_midnights_and_real_times_need_no_zone`.
