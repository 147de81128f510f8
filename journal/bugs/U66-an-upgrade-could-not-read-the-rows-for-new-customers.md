# U66. After an upgrade, a rollback hung on the rows for new customers

Found by an independent tester of the second fix of [U26](U26-a-late-repair-outranked-a-newer-table.md), which gave those rows a new format. A version from 2.0.0 had the fault already.

**How it showed.** A version's table contained the members' rows for a customer whom the bank added later. After an upgrade and a training, a rollback to that version hung, the `refresh` that it asked for hung behind it, and `reasons` refused that customer.

**Cause.** A member looked only for the newest format of the rows that it keeps beside a table. It found none, and did not say that the version could never catch up, so the roll-out went on waiting.

**Fix.** It reads both earlier formats too. Those do not list the table's other customers, so such a table counts as having anyone. If the store has the rows in no format, the roll-out ends as it does for a version that is lost.

**Tests.** `waiting::tests::the_rows_of_a_version_from_an_earlier_release_are_still_read`, in `member`, and on real processes `intake::nights::a_roll_out_halts_if_a_members_store_lacks_the_rows_for_an_added_customer`.

**Cost.** Loading such a version's rows takes up to two more listings. After a loss of updates, the member may count as missing in it for more added customers than in a new version.
