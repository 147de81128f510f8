# V46. A roll-out waited for a version that a member's store had lost

Found by an independent tester, in a run with random restores.

**How it showed.** Payroll's store was put back while a version that it had signed was being rolled out. The run then waited for payroll's updates to catch up, until its deadline of 6 hours or a `cancel`.
The `train` that the documents prescribe waited behind it.

**Cause.** The embedder reported the lost version as a passing problem. But no term runs once a version has been announced, so nothing could store it again.

**Fix.** The embedder says that the version can never catch up. The run then halts and says to train anew, and a rollback does without that member, as for every other such reason.

**Test.** `intake::nights::a_roll_out_halts_once_a_members_store_has_lost_the_version`.

**Cost.** A store that shows no such object only for a moment, in the middle of a roll-out, now halts that run.

**Attacked.** An independent tester ran the first script again, and it held.
