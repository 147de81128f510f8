# R11. A rollback to a version that a member's store had lost was served without that member's updates

The witness found it, with seed 106 on `member-store`. The telecom's store was put back to before version 16, while its embedders stayed up. Two trainings later the bank rolled back to that version,
and 8,980 answers lacked a served update, with nobody missing.

A sweep keeps the rows that the versions in the member's store need. The store no longer had version 16, so the sweeps under later versions dropped the rows that only it needed. The embedders still had
the version in memory, and replayed the swept log for it as if it were whole.

Before a sweep drops rows, it notes in the store how far it may go ([N1](N1-a-date-taken-as-proof.md)). An embedder now reads that note whenever it answers for a version that is catching up, and tells the
coordinator that a version which stands before it can never catch up. A rollback then does without the member, or halts if that is the bank.

The test is `a_version_whose_rows_a_sweep_has_dropped_does_without_the_member` in `intake/journals.rs`. It writes the note itself, and does not go through the restore and the sweep.

**Cost.** Such a rollback gives `degraded` answers. Each reply for a version that is catching up takes one more listing of the store.

**Heirs.** The same test is now `a_version_whose_rows_the_log_has_dropped_does_without_the_member`.
