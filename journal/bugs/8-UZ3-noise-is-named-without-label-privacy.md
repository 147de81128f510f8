# UZ3. With label privacy off, noise was still named where the record is the risk

**Found** by a tester, a model, in the fix for UT1. 372 of 1,549 codes were false, and 566 of 1,764 on another seed.

**Cause.** A column's effect was measured against peers of whom most had no record. Putting a null in one cell took part of the record away, so the effect stood clear of noise.

**Fix.** The peers are the first 256 customers who have a record. That alone is not enough: nothing stands clear any more, but the likeliest column is still noise. So where any record would push about as far, only a column that is stronger than the noise is guessed. UT1's rule guessed none there.

Each cell has the share of vague notices, and the number of false codes among about 1,000 to 1,800. The insurer knows 30% of the customers, and its record adds 1.2 log-odds.

| customers, columns, ε | its columns | before | holders alone | with UT1's rule | **with strong columns only** |
|---|---|---|---|---|---|
| 15,000, 2, off | noise | 22%, 372 | 23%, 298 | 66%, 0 | **66%, 0** |
| | one cause | 17%, 0 | 6%, 37 | 19%, 0 | **11%, 0** |
| 20,000, 4, off | noise | 16%, 566 | 9%, 398 | 67%, 6 | **67%, 6** |
| | one cause | 9%, 96 | 2%, 79 | 21%, 4 | **13%, 4** |
| 15,000, 2, 1 | noise | 72%, 0 | 13%, 364 | 72%, 0 | **72%, 0** |
| | one cause | 43%, 0 | 4%, 44 | 33%, 0 | **33%, 0** |
| 40,000, 4, 1 | noise | | 65%, 0 | 65%, 0 | **65%, 0** |
| | one cause | | 1%, 57 | 22%, 0 | **10%, 0** |

A lower bar, of 0.6 times the noise, took the 33% to 11%, but gave 198 false codes in the third row. Where the columns are noise, no code is true, so those notices are rightly vague.

Peers without a record had also made every column look weaker than it is. In a planted book of 150,000, of whom members know a third to two thirds, vague notices fell from 58% to 0%, with 98.8% of first codes true. Such books of 100,000 and fewer stay vague.

**Cost.** An effect's size changes wherever some customers have no record, also for earlier versions. A table that an earlier release has archived keeps only the holders among its first 256 customers.

**What is left.** In one world with a U-shaped cause among three columns and 15,000 customers, 44 of that member's 124 codes are false, as before. That is 7% of all the codes.

**Tests.** `reasons::tests::no_column_takes_the_credit_for_the_record`, and `no_faint_column_is_guessed_for_a_push_that_any_record_would_give`.
