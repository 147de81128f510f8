# R8. After the bank's repair, a customer who had returned stayed erased

Found by the review of 1.0.0.

**How it showed.** A backup had a customer's erasure, and lacked the update that added them again. The repair and `train` both succeeded, and the customer got 404 (`repair_without_files_erases_a_returned_customer.py`).

**Cause.** Only a later row in the log ends an erasure, and the log in the store was the only copy of that row.

**Fix.** The embedders' journals put the lost entry back. If no journal has it, the repair refuses until it is told `--give-up`, and says what that gives up. [U9 and U10](U9-U10-R8-what-a-repair-left-out.md) had the same cause.

**Tests.** `a_journal_puts_back_what_was_lost_at_the_same_positions_and_under_the_same_ids` in `updates`, and `a_repair_needs_no_served_version` for the refusal.

**Attacked.** An independent review broke the first fix by wiping the journals too (`repair_without_files_or_journals_erases_a_returned_customer.py`). The refusal was added for that.

**Cost.** That of [R7](R7-restore-loses-updates.md). A script that repairs by hand must add `--give-up`.
