# K12. A `replay` ended if the bank's store and every coordinator's disk lost its peak (open in part)

**Found by** a review (by a model) of the project's own limits, and repeated by a tester (a model) of suspected losses.

**How it showed.** Payroll sent a risky row and then a safe one, which raised `replay`. The bank's store went back to before both, and the coordinators started on empty disks. The safe row was collected again with no alert, and was certified.

**Cause.** Members send only their latest rows again. The peak was only in the lost entries and in `data_dir/peaks`, and an absent file passed for one with no peaks.

**Fix.** Every source of peaks says how far it has examined each member's log (`overlay/examined.rs`). If none reaches the member's floor, each update that it sends until it has caught up gets an *unknown* peak. That is one more value of a peak, so entries, files, histories and rollbacks carry it as they do any other. It does not fade, and bears out no other member's fall.
A run waits for those rows, since its version is never sent the updates that its table contains.
So that an ordinary restore doubts nobody, a coordinator keeps the files of all kept versions, and a version that a restore goes back to adopts the files of the later ones.

| option, weighed by reading | why not |
|---|---|
| A very risky peak in place of an unknown one | Two doubted members would excuse each other. |
| Doubt only the rows at positions that no file covers | A position is the member's own word, and a liar could send its row once more. |
| An encrypted copy of the peaks at the members | Each entry would wait for that copy, or doubt would still be needed. |

**Test.** In `intake::memory`: `lost_entries_end_no_alert_even_if_every_coordinator_has_lost_its_disk`, `a_run_waits_for_the_rows_whose_peaks_are_lost_although_its_table_contains_them` and `members_whose_peaks_are_all_lost_do_not_excuse_each_other_even_for_an_added_customer`. `an_alert_is_there_before_and_after_a_standby_returns_with_its_peak` replaces a test that required the alert to be absent meanwhile.

**Cost.** After such a loss, every customer whom a member has updated since its table is referred, with a `replay` against that member, for 30 versions or until the bank clears it. Files of peaks have a second kind of record, of about 150 bytes an entry. Older files are read whole, and account for no update until their entries have been read once more.

**A new leader.** One that took over just after a member had reached its floor did not doubt the rows that it still owed for added customers, since only the old leader's memory had the doubt. Entries now carry the floor that nobody had examined. The test is `a_new_leader_doubts_the_rows_that_a_member_still_owes_for_added_customers`.

**Open.** Each has a test in `intake::doubts` that is expected to fail.

- A run goes on if a doubted member cannot send its rows again, or answers for 300 s and does not. If its table contains them, nobody is doubted. No node then knows whose rows they were, so the only sound answer is to doubt every customer, or to publish nothing. The only way out of either is to clear all of that member's alerts, which ends this one and all the true ones too. Neither was built.
- The coordinators' files keep an unknown peak after its doubt has ended, so a second loss under the same version brings the false alert back. Letting a later record undo it was weighed and not built, since another coordinator's older copy of the file would still have it.
- A doubt does not end for an added customer whom the bank withdraws and sends again during it, as a tester (a model) found. The new place takes the unknown peak from the old one as if it were a true one. No fix has been tried.

**What the fix broke.** The suite, the case of R66 and a tester (a model) of the fixes found these.

| fault | outcome | test |
|---|---|---|
| Release 1's updates are collected anew, so each got a `replay`. | They are trusted. | `what_release_1_stored_gives_the_same_answers` |
| After the bank gave up its own lost updates, a run waited 300 s for rows that those held up. | It waits for nobody if the bank cannot catch up. Such rows are then not doubted if a table contains them. | `a_run_waits_for_no_rows_that_the_banks_lost_erasure_holds_up` |
| A clearing left the alert on an update that was riskier than its table. | An unknown peak is not inherited past an ending. | `the_bank_can_clear_an_unknown_peak_although_the_table_is_safer_than_the_update` |
| A coordinator that had missed one update led first after a restore, and doubted all of that member's. | It cannot know that a better disk will return, so it still doubts. But a row remembers what it would have without the doubt, and goes back to that once a file covers the floor. A run or a rollback that comes first makes the doubt last. | `a_coordinator_that_returns_with_the_peaks_ends_the_doubt_and_no_true_alert` |

That tester also found an older gap. A restore from before a night's run lost the alerts on the updates before it. A run now reads them from the earlier version, which `an_alert_on_an_update_outlasts_the_loss_of_the_next_versions_history` checks.
