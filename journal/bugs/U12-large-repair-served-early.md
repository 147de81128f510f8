# U12. A large repair was served before its last rows

Found by the review of 1.0.0.

During a repair of 150,000 rows, full answers came from rows that an acknowledged update had replaced. `large_repair_is_served_before_its_last_rows.py` showed it.

A member's floor was the end of the loss, and the rows that replace it lie beyond. So a version counted as caught up with the first reply that passed the loss.

While a journal survives, the rows go back to their own positions, below the floor ([R7](R7-restore-loses-updates.md)). For a repair by hand, a reply that passes a loss and stops short of the repair's mark now
names that mark's position. The sequencer raises the member's floor to it in the same entry, so the member stays behind until it has sent everything. The position is not signed, since the bank sets the floors
anyway. Rows below a floor are free of the quota, so the coordinator goes on charging those below a floor that the member has raised itself.

The case waits for `status` to report the loss, which the journals now prevent, so as it stands it ends as not put to the test. It was therefore run with one line added, which deletes the embedders' journals together with the store.

The test is `a_member_stays_behind_until_it_has_sent_the_whole_of_a_repair` in `commit`.

**Attacked.** An independent review found by reading that a member could name a `whole_at` beyond its cursor in any reply, and so hold back everyone's announcements for 6 s, again and again.
A member other than the bank that is behind by its own word now holds back nobody, as `a_member_that_raises_its_own_floor_holds_back_nobody` in `sequencer.rs` shows. The copy of the case that wipes the journals differs in nothing else but `--give-up`, and is as strict.

**Cost.** A gateway that had the lost rows may count the member as missing until the repair is collected. The reply to the coordinator has one more field.

**Heirs.** `no_cursor_passes_a_loss_before_it_has_the_repair` collects a repair step by step, and `the_reply_that_passes_a_loss_brings_the_rows_that_replace_it` asks a real embedder. A member can no longer raise its own floor for a repair.
