# N25. Two embedders together take too many new customers

This bug is open. It is the gap that [N8](N8-too-many-new-customers.md) names, which an independent review has since shown on real processes.

**How it showed.** Each of the bank's two embedders was handed 2,125,000 new customers at the same moment, and both submissions were taken. `erase` was then refused, with the advice to run `refresh`. Nothing was lost.

**Cause.** Each embedder counts the room before it appends, and an append that is overtaken by its peer's is repeated without a new count.

**What a fix needs.** The append should return to the intake if the log has meanwhile gained more rows than there was room to spare. That has not been tried.

**Test.** `n25_two_embedders_together_take_too_many_new_customers.py`, among the known issues. It runs only on request, since it takes about 6 GB of memory, and the race was won in only one try of two.
