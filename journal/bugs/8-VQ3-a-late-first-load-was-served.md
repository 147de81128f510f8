# VQ3. A first load that was appended after a deletion was served

**Found** by a tester, a model. 7.0.0 has it too. Delta had appended Qlik's deletion, and then the full load's row, which has no place in the log.

**Cause.** After an absent stamp, the inner tool's reading went on to the outer tool's commit, so the two always agreed.

**Fix.** If one tool has stamped just one of two rows, and another tool puts the unstamped one last, the file is refused.

**Cost.** That refusal, which `feed.order` ends.

**Test.** `feed_order::a_first_load_that_was_appended_after_a_deletion_is_not_served`.
