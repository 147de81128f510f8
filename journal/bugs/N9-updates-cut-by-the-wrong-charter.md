# N9. After a rollback across an amendment, an update was scored without one of its columns

Found by the review of 1.0.0.

**How it showed.** In `updates_follow_the_wrong_charter_after_a_rollback.py`, an amendment makes `amount` an application field. The bank hands in a row and rolls back. The customer was scored
with a null `amount`, and every further update was refused for lacking a column that it had.

**Cause.** The intake cut columns by the node's present charter, while each version reads the columns of the charter that it was made under.

**Fix.** The cut is deleted. Each version's binner reads only its own columns, and the rows never leave the member.

**Test.** `intake::nights::an_update_keeps_a_banned_column_for_the_versions_that_read_it`.

**Attacked.** An independent review only read it, and found nothing. The comparison of [N1](N1-a-date-taken-as-proof.md) passes over the columns that the table leaves out.

**Attacked again.** A later review banned a member's column on real processes, and handed in rows before the next training, after it, and after a rollback. Each sound row was scored with all of its columns.
A row that lacked the banned column, or had no number in it, was scored on a null after the rollback, which is [N24](N24-a-rollback-reads-a-lacking-column-as-null.md).

**Cost.** The member's own log holds the banned columns and application fields that it hands in. A column under `ignore` is still dropped.
