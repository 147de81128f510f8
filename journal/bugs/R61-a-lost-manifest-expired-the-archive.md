# R61. A manifest that was only lost made its version's archived rows expire, and a late backup then gave wrong reasons

An independent tester showed this lead of [U74](U74-swept-entries-come-back-without-their-rows.md) on real processes.

**How it showed.** Payroll's store was lost, and a journal put back its log and its archive. The bank ran `train`, and a backup was copied in only afterwards. `reasons` then gave other values for all 20 decisions of version 1, with no warning.

**Cause.** Tidying deleted the archived rows of every version below the oldest manifest in the store, which was the new version's. The backup brought version 1's manifest back, and the log's notes of what had expired were ignored.

**Fix.** Rows now expire only when a tidying forgets a manifest because its days are over, so those decisions are explained as before. `updates/expired` never goes down, and `reasons` refuses to look in the log for a version below it.

**Tests.** The two in `member/src/archive/tests.rs` whose names begin with `r61` were seen to fail without the fix.

**Cost.** The archived rows of a version that is lost for good stay until the next version is forgotten. So do those of a forgotten version, if the trainer dies just after deleting its manifest.
