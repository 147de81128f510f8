# UZ3. With label privacy off, noise is still named where the record is the risk (open)

**Found** by a tester, a model, in the fix for UT1. 372 of 1,549 codes were false, and 566 of 1,764 on another seed. At the default privacy under 1% were.

**Likely cause.** Such a column's effect stands clear of noise, since it is measured against peers who have no record.

**What to try.** Compare a customer only with peers who have a record. That may also make UT1's rule needless, which raised vague notices from 6% to 42% where the member had a real cause too.

It has no test yet.
