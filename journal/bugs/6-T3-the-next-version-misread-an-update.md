# T3. The next version misread an acknowledged update

**Found by** a tester (a model) of members' files.

**How it showed.** An export moved from `85%` to 0.85. After the training, 420 of 500 pending updates gave a wrong risk, though that version refused the same file.

**Cause.** Two refusals were asked only when a row arrived.

**Fix.** `Column::read` makes every refusal. A stored update also records which of its columns were acknowledged as dates, so that a count of days is no code for later bins of dates. Such an update halts a `train`, or its member is missing.

**Test.** `meanings::a_stored_update_keeps_its_meaning_or_cannot_be_read`, in `data`, was seen to fail without the fix.

**Cost.** Some 50 bytes for each column of dates in a stored batch. A member that changes a notation must send its pending rows again, or have its table contain them.
