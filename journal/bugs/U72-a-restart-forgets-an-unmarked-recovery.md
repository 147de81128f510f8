# U72. A restart forgets a recovery that has no mark yet

This bug is open.

**How it shows.** An independent tester attacked the fix of [U61](U61-an-embedder-on-an-empty-folder-forked-the-log.md). The bank's store went back to before the served version, the journals put its log back, and the embedders were restarted.
`repair lost-updates --erase` then failed, saying that the member "has lost no updates that it knows of". A plain `erase` is refused there too, so the bank can hand in no erasure until `train` has ended. Nothing that was acknowledged is lost.

**Cause.** Since U61, an embedder does not mark a recovery while its store lacks the served version, because the mark takes a position. Until then the recovery is only in that embedder's memory. Its peer does not know of it, and after a restart the mark is never written.
`Rivals::find` and `Entry::undates` read that mark too, but no harm has been shown there.

The case of R3 now stops at the same error in about one run of three, when the repair asks the embedder that did not put the entries back. To ask every embedder would not be safe, since one on a folder that is not mounted also reports a recovery.

**What is left to try.** No fix has been attempted. The entries that were put back say so themselves (`is_put_back`), so an embedder might work the recovery out from those that no mark or repair follows. The fix of U61 stays, since that bug gave wrong answers.

**Test.** `crates/tribunal/tests/known_issues/u72_a_restart_forgets_an_unmarked_recovery.py`, which is expected to fail. It rests on fixed waits, so it runs only with `--ignored`.
