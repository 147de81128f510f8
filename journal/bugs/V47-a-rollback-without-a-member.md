# V47. A rollback to a version that a member's store has lost does without that member

Found by the witness, on `member-store` with seed 380006. **No fix is possible, and the README lists it as a limit.**

**How it showed.** The insurer's store was put back, and lost version 30. A few versions later, the operator rolled back to that version. The rollback warned that the insurer had not signed it, and every answer was then `degraded`
and named the insurer, although no node was down. The witness counts that as a broken promise. No answer was wrong.

**Cause.** The member's towers for that version are gone, so it cannot embed the rows that it has updated since. A gateway must not serve their older rows.

**Why no fix is possible.** The towers existed only in that store. The other course is to refuse the rollback, but the bank cannot tell a real loss from a member's claim of one, and no member but the bank may be able to block a rollback.
A training, or a rollback to a version that the store has, brings the member back.

The witness met this again on `member-store,kill` with seed 420005, and on `member-store` with seed 420009, and counted it against P47 in the same way. With seed 420021 it rolled back to a lost version five times in the minute after a repair, and counted that against P58.
