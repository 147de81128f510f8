# L13. After a restore, a lost version's decisions came back and could never be explained

Found by an independent tester of the promises.

**How it showed.** The bank's store was put back to before version 2. The nodes sent that version's decisions again, but `explain` failed for each with "the bank's store has no version 2".

**Cause.** A version's charter and heads were written to `models/` once, before its roll-out.

**Fix.** Each coordinator keeps copies for the latest 64 versions on its own disk, as it does of charters. Every minute, and after it has published a version, it gives the store and the disk whatever each lacks (`control/src/models.rs`).

**Test.** `decision_log::a_store_that_has_lost_a_versions_heads_gets_them_back_from_a_coordinator`.

**Cost.** A coordinator's disk holds up to 64 versions' heads, and it reads 64 small objects a minute. Those versions come back if they are deleted from the store on purpose.
