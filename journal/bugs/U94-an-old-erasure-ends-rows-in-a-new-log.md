# U94. An old erasure ended rows in the new log of a member that was admitted again

Found by an independent tester of the fix of [U91](U91-a-restore-brought-back-erased-rows.md), which caused it.

**How it showed.** The bank erased a customer. Payroll was expelled, and admitted again with an empty store. Early in its new log it sent a row for that customer, and later the bank added them again. They were certified on payroll's nulls.

**Cause.** An erasure keeps each member's position by that member's name, and since U91 a return carries it. Nothing tied the position to a log, so it applied to the new one as soon as that had grown so far.

**Fix.** Each entry now names the version that was served when it was sent, and an erasure's positions travel with its version. A row that was sent under a later version is newer than the erasure, whatever its position.
A new log always begins under a later version, since one without the member comes in between. A repair's rows get the version of the log's first entry, because they were first sent no earlier than that. [U120](U120-a-repair-withheld-rows-from-after-an-admission.md) raised that to the highest version before the loss.
The sweep, the answers, `export new-customers` and `reasons` all follow that one rule, in `updates/src/erasures.rs`.

**What would not do.** The bank could forget a member's positions when it is expelled. But the member may come back with its old store, which can still have the rows that the erasure ended.

**Tests.** `an_erasure_ends_no_row_in_the_new_log_of_a_member_that_was_admitted_again`, in `intake/returns.rs`, replaces the expected failure, and was seen to fail without the fix.
`an_erasure_still_ends_the_rows_of_a_member_that_was_admitted_again_with_its_old_log` guards the other case, and passed before too.

**What it does not cover.** A row whose version is unknown is judged by its position alone. That is so for a row that release 3.0.0 or an earlier one accepted, and for a repair's rows if the log began under such a release or has lost its first entry.
Nothing that is stored says which log those belong to. `export new-customers` lists the customer, and a row that is handed in again counts.

**Cost.** An entry has one more field, and the bank's changes, the coordinator's questions, the outline and the slopes each give a version beside the positions. An embedder holds 8 more bytes for each roster change.
