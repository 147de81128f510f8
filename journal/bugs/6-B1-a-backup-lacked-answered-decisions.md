# B1. A backup lacked decisions that were answered before it began

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After 200 answers, `backup` exited 0. The restored log lacked 115 of them.

**Cause.** An answer leaves seconds before the store has its decision, and `backup` listed the store at once.

**Fix.** At the bank, `backup` has the gateways count their answers and finish their files, and waits until the store's files cover those counts with no hole. A stream whose gateway does not count must be closed.
With no ledger, as in a stopped consortium, each gateway's last stream in the store's index must be closed. After 30 s it fails, and saves nothing.
Nothing can tell a disk that is lost from one that is switched off. So a lasting gap would fail every backup, and an operator ends that once with `--accept-gaps`. Days that retention has deleted are not waited for.

**Test.** `a_backup_has_what_was_answered_before_it_began_or_fails` was seen to fail. `awaited.rs` in `decisions` has the finer cases.

**Cost.** A backup of the bank takes a second or so longer. It fails while a gateway is cut off from the ledger or the store, and needs a configuration that reaches the ledger while gateways run.

**What a tester (a model) of the fix found.** After one `--accept-gaps` with no ledger in reach, later such backups waited for nothing, and lacked the last 100 decisions. An accepted gap now counts only while the ledger answers. `a_gap_that_was_accepted_is_not_awaited_again` checks that.

**A hole in the fix.** A tester (a model) of the operator's tools ran `--accept-gaps` once while the ledger was away. A later plain backup then lacked 100 of 100 answers of a frozen gateway, and succeeded. The note had excused a live stream for good. Nothing is now noted without the ledger, a note covers only the answers that were known of then, and it excuses a missing end only until a backup sees the stream open. A gap in an open stream, which was not noted at all and so failed every later backup, is noted in the same way. The test is `accepting_a_gap_excuses_none_of_the_streams_later_answers`.
