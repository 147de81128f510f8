# U72. A restart forgets a recovery that has no mark yet

**How it shows.** An independent tester attacked the fix of [U61](U61-an-embedder-on-an-empty-folder-forked-the-log.md). The bank's store went back to before the served version, the journals put its log back, and the embedders were restarted.
`repair lost-updates --erase` then failed, saying that the member "has lost no updates that it knows of". A plain `erase` is refused there too, so the bank can hand in no erasure until `train` has ended. Nothing that was acknowledged is lost.

**Cause.** Since U61, an embedder does not mark a recovery while its store lacks the served version, because the mark takes a position. Until then the recovery was only in that embedder's memory. Its peer did not know of it, and after a restart the mark was never written.
`Rivals::find` and `Entry::undates` read that mark too, but no harm has been shown there.

The case of R3 stopped at the same error in about one run of three, when the repair asked the embedder that did not put the entries back. To ask every embedder would not be safe, since one on a folder that is not mounted also reports a recovery.

**Fix.** The entries that were put back say so themselves (`is_put_back`). Every embedder now works the recovery out from those that no mark of a recovery or a repair follows, and any may write the mark, under the same conditions as before.
A mark that was itself put back does not count, since it is from before this restore. An embedder on another folder learns nothing from that, so the fix of U61 is untouched.

If sweeps had removed every one of the lost entries, nothing is put back that could say so, and only the embedder that closed the loss knows of it. None of those positions held a row or an erasure that still counts.

**Tests.** `u72_every_embedder_knows_of_a_recovery_that_has_no_mark_yet`, in `updates`, was seen to fail without the fix. The script `u72_a_restart_forgets_an_unmarked_recovery` now holds.

**Cost.** Two embedders may each mark one recovery, which takes one more position.

**Since 5.0.0** the log is made of [streams of batches](../streams-of-batches.md), and the test is `intake::late_journals::a_repair_takes_erasures_after_a_restart_on_a_store_that_lacks_the_served_version`.
