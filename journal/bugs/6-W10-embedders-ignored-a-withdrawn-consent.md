# Embedders went on embedding raw rows after the consent was withdrawn (W10)

**Found by** a tester (a model) of training, by reading. A developer (a model) then showed it on real processes.

**How it showed.** The telecom set `raw_columns = false` and restarted its trainer. `refresh` halted, but an update of 100 raw rows changed 78 answers, and customers whom the bank then added got embeddings of the telecom's rows.

**Cause.** The consent is in the trainers' configuration, and no embedder knew of it.

**Fix.** Trainers state it in the member's store (`consent_note.rs`). Embedders read that before they start, and every 3 s. Under a raw version they then withhold every row that has a value, at the one place where rows are embedded, and the intake refuses such rows. A second setting for embedders was rejected, since a member could forget it.

**Test.** `no_raw_row_is_taken_or_embedded_while_the_consent_is_withdrawn`, and `a_withdrawal_outlasts_a_standby_a_restore_and_damage_and_ends_with_a_new_consent`.

**Cost.** One small read every 3 s. One trainer that lacks the consent stops its member's raw updates. If the store is put back to before the withdrawal and an embedder restarts too, it embeds until a trainer has written the note again, which a running one does within 10 s.

**A regression.** A tester (a model) of the fixes followed the upgrade from 4.0.0, whose trainers state no consent until its last step. That passed for a withdrawal, and 200 updated customers were degraded or refused until a refresh. A trainer now says nothing if it has no `consent` at all and its member has signed only versions from before 5.0.0. The tests of former releases check that no note is written.

The same tester put the store back to before a withdrawal and gave the consent again. Running embedders then keep the withdrawal, since they cannot tell that from a restore alone. Their refusal now says to restart them too.

See also [W30](6-W30-a-standby-undid-a-withdrawal.md) and [W31](6-W31-withheld-rows-were-never-sent.md).
