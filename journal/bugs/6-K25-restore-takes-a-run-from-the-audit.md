# A restore took a signed run from a member's `audit` (K25)

**Found by** the project's own list of limits, and then a tester (a model) of suspected losses.

**How it showed.** A member's store was lost just after a refresh. After the restore its audit lacked that run and the served version's signature, though the trainer's disk had survived.

**Cause.** Notes reached the disk only in the background, after the bank had heard of the act.

**Fix.** The note of each act and signature is written to the disk before the reply leaves. The trainer waits 5 s at most for that, so a hung disk blocks no rollback. An embedder likewise writes the hashes of added IDs to its own disk before it answers, waits 250 ms at most for that, and puts them back.

**Test.** `an_act_is_on_the_trainers_disk_by_the_time_that_the_bank_hears_of_it` and `an_addition_that_no_trainers_disk_has_outlasts_a_restore`.

**Cost.** A synced write for each of a run's three or four acts, and for each answer for added customers. Each embedder lists those notes every 10 s.
