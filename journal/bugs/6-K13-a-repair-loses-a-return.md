# K13. A repair that was given everything still lost a customer's return

**Found by** a tester (a model), among 384 short histories.

**How it showed.** The bank erased a customer, added them again, and lost both. After a repair with the file, its position and `--erase`, they were unknown.

**Cause.** `--erase` had no position, so the erasure was made again after every lost row. One that has come back from the members cannot stand in for that, since there may have been a second ([K4](6-K4-a-repair-took-one-erasure-for-another.md)).

**Fix.** `--erased-at`, or `First-At`, gives the position. If that erasure has come back, the bank signs a copy which lets its later rows pass. The copy has the same name, so no life ends and the members' rows stay. Otherwise the erasure is made again at that position.

**Test.** `a_repair_that_is_given_everything_brings_back_a_customers_return`. It also has a customer who was erased a second time, and an erasure that no member heard of.

**Cost.** The bank must keep its erasures' positions, and each takes a call. Without them the repair is as before. If no member had the erasure, the members' rows for that customer are withheld until they are sent again.
