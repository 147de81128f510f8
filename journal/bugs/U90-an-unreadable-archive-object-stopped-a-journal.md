# U90. One unreadable object in the archive stopped a journal from copying

An independent tester read this from the fix of [U74](U74-swept-entries-come-back-without-their-rows.md), and a test then showed it.

**How it showed.** The store gave an error for one archived object, and worked otherwise. A journal that had yet to copy that pack never got past it, so it had no copy of its peer's later updates.

**Cause.** The journal went on without an object that was absent or damaged, but took any error from the store for an outage that would pass.

**Fix.** It tries three times, and after each failure reads another name. If the store answers that each time, the journal warns, keeps only the note of the object, and goes on.

**Test.** `u90_an_unreadable_archived_object_does_not_stop_the_journal`, in `updates/src/tests/archive.rs`, was seen to fail without the fix.

**Cost.** That journal does not try the object again. If a restore then loses it, `reasons` refuses where its rows may have stood.

**In the log of batches** the fault was back, and the journal stayed locked during the read, so submissions waited too. It is now unlocked meanwhile. An object that fails is named in a warning, and passed over for a minute. The test is marked U90, in `updates/src/tests/commits.rs`.

**Heirs.** `a_pack_that_hangs_and_then_fails_holds_up_no_submission_and_no_later_copy`.
