# T80. In CSV, `2.71` updated customer 271 in place of 2710

**Found by** a tester (a model) of the clients. [T30](6-T30-a-float-id-went-to-another-customer.md) had left it.

**How it showed.** A table wrote its IDs as `2.710`, with `id_form = { remove = "." }`. An update of 300 rows went through pandas, which read them as floats. It changed 29 other customers.

**Cause.** The guard knew only the zeros that a float adds, as in `42.0`, and not those that it drops.

**Fix.** The bins record how many decimals the table's IDs have. An update or a grader refuses any other count that dropped or added zeros could explain.

**Test.** `so_is_an_id_that_may_be_one_of_the_tables_with_zeros_lost_or_gained`, seen to fail without the fix.

**Cost.** Until the next training, a new ID with such a count must be written without its point. Older bins and graders do not say, and read as before. If a table has both `2.71` and `2.710`, a float of the second is byte for byte the first.
