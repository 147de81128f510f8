# E50. Erasing a much-updated customer stalled the bank's updates

**Found by** a tester (a model) of the core, once.

**How it showed.** The bank sent 120,000 rows for one customer, and erased them. Its next update, of another customer, took 58 s.

**Cause.** The tidying that follows looks for the customer's return, and so judges every row. Each judgement read the rows from the first, in search of that submission's copies. Commits wait for the tidying.

**Fix.** A row is the first of its own copies, so an ended one is judged by itself.

**Test.** `an_ended_row_is_judged_without_reading_its_customers_other_rows`, which counts the comparisons.

**Cost.** None.
