# K12. A `replay` ended if the bank's store and every coordinator's disk lost its peak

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

**A member that cannot send its rows again.** A run goes on without such a member, or one that answers for 300 s and sends nothing. If its table contained the rows, nobody was doubted, and the `replay` ended.
No node knows whose rows they were, so the run now gives every customer an unknown peak against that member, and warns. It decides that once, as it pins its revision, since a later term would see higher floors.
A rollback would need one entry with the whole roster to inherit that. So the history lists the doubt, and a rollback to before it counts the member's log as unexamined again.

This is costly. Every application is referred until the bank clears it, and `--all` ends that member's true alerts too. But that is then the bank's own act, and nothing is certified before it. The history keeps an age for every customer, which was not measured at full size.
Halting the run was weighed. It would leave the member missing, which refers as many and has the same way out.

The test is `a_replay_outlasts_the_loss_of_its_peak_if_its_member_cannot_send_the_row_again`, in `intake::doubts`. The first attempt also doubted everyone when a disk had the peaks, which `a_member_that_cannot_send_its_rows_again_is_not_doubted_if_a_disk_has_their_peaks` caught.

Which rows a member sends again, and how much of its log a table contains, are still its own word.

**False alerts that outlasted their doubt.** Both tests, like the first above, were expected to fail before.

| fault | fix | test |
|---|---|---|
| The files kept an unknown peak, so a second loss brought it back. | They record a doubt's end with the true peak. The highest revision in any file decides, so an older copy does not undo it. In a tie the doubt stays. | `nor_does_a_second_loss_bring_that_doubt_back` |
| An added customer's new place took the old one's unknown peak for a true one, as a tester (a model) found. | It takes the true peak, and the doubt as a doubt. | `a_doubt_ends_for_an_added_customer_whom_the_bank_has_withdrawn_and_sent_again` |

**What the fix broke.** The suite, the case of R66 and a tester (a model) of the fixes found these.

| fault | outcome | test |
|---|---|---|
| Release 1's updates are collected anew, so each got a `replay`. | They are trusted. | `what_release_1_stored_gives_the_same_answers` |
| After the bank gave up its own lost updates, a run waited 300 s for rows that those held up. | It waits for nobody if the bank cannot catch up. Such rows are then not doubted if a table contains them. | `a_run_waits_for_no_rows_that_the_banks_lost_erasure_holds_up` |
| A clearing left the alert on an update that was riskier than its table. | An unknown peak is not inherited past an ending. | `the_bank_can_clear_an_unknown_peak_although_the_table_is_safer_than_the_update` |
| A coordinator that had missed one update led first after a restore, and doubted all of that member's. | It cannot know that a better disk will return, so it still doubts. But a row remembers what it would have without the doubt, and goes back to that once a file covers the floor. A run or a rollback that comes first makes the doubt last. | `a_coordinator_that_returns_with_the_peaks_ends_the_doubt_and_no_true_alert` |

That tester also found an older gap. A restore from before a night's run lost the alerts on the updates before it. A run now reads them from the earlier version, which `an_alert_on_an_update_outlasts_the_loss_of_the_next_versions_history` checks.
