# K13. A repair that is given everything still loses a customer's return (open)

**Found by** a tester (a model), among 384 short histories.

**How it shows.** The bank erases a customer, adds them again, and loses both. After a repair with the file, its position and `--erase`, they are unknown. The repair names them, and the bank must send their row again.

**Cause.** `--erase` has no position, so the erasure is made again after every lost row.

**Left to try.** Let `--erase` take the position at which it was first acknowledged. An erasure that has come back from the members cannot stand in for that, since there may have been a second ([K4](6-K4-a-repair-took-one-erasure-for-another.md)).

**Test.** `a_repair_that_is_given_everything_brings_back_a_customers_return` is expected to fail.
