# K4. A repair served a row from between two lost erasures

**Found by** a tester (a model) of suspected losses.

**How it showed.** A customer was erased, added, updated by payroll and erased again, and the bank lost all that. Only the first erasure came back from the members. The bank added the customer, and repaired with one `--erase`. Payroll's erased row was certified.

**Cause.** The repair took the erasure that had come back for the one that was named, and made none.

**Fix.** It makes a listed erasure again unless the customer has one from the end of the loss or later. It no longer counts how often they are named.

**Test.** `a_repair_makes_a_second_erasure_again_though_the_first_has_come_back`, which now names the customer once.

**Cost.** If that erasure was the only one, and the bank added the customer before the repair, the members' rows for them are withheld until they are sent again.
