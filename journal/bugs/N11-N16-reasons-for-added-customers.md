# N11. `reasons` cited an erased row that was not scored

**How it showed.** Found by the review of 1.0.0. Two customers were erased, added again, and scored on nulls from payroll. Payroll's reasons blamed the old rows, one from its table and one from its archive
(`reasons_cite_an_erased_row_that_was_not_scored.py`). N16 had the same cause: once a version was no longer kept, `reasons` said that a customer whom it had added was not on its roster.

**Cause.** The slopes told the member only its cursor, and not whom the version had added. The bank forgot even the cursor two versions later.

**Fix.** The slopes list each addition, and the position at which the member answered it with no record, if it did. For such a customer the member never uses the sealed row, nor any row up to that position.
The bank works this **outline** out from the version's entries, and files it under `models/outlines/` before they are deleted.

An erasure moves no other member's position, so a position cannot say whether a decision came before the return or after it. `export slopes` therefore takes the decision's `--revision` too. A release names the
revision that added the customer again, and `notice write` refuses it for a decision on the other side of that.

**Tests.** `reasons_are_for_the_row_that_an_added_customer_was_scored_on` and `a_version_that_is_no_longer_kept_still_explains_a_customer_whom_it_added` were seen to fail without the fix.

**Cost.** The slopes grow by about 130 bytes for each added customer, and the bank keeps the hashes of their IDs with the version's heads. Exporting them, and each run, reads a version's entries if it has had additions or erasures.
`notice write` needs the ledger. Slopes for an old version now cover its last updates by default, where they covered its sealed rows.

**Two gaps behind the fix.** With `keep_versions = 0`, the outline was filed before the next version's roll-out, and lacked what came during it. The record now names the replaced version until its outline has been filed, and its entries
and roster stay until then (`so_does_one_that_added_the_customer_while_its_successor_rolled_out`).

If the updates were collected anew after a loss of entries, a return got a later revision than it had, so a decision in between was explained by the erased row. Nothing is left that says when the return came.
The leader now notes where the updates began again, and `export slopes --revision` and `notice write` refuse an earlier decision on a customer who has returned (`lost_entries_end_no_alert_and_lead_to_no_guess_at_when_a_customer_returned`).
[R34](R34-a-rebuilt-outline-hid-a-return.md) has since moved the first refusal to `reasons`, and [R36](R36-an-unreadable-entry-ended-all-reasons.md) covers entries that are lost before their outline is filed.
