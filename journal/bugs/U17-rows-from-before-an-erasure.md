# U17. A customer who was added again got the members' rows from before the erasure

Found by the review of 1.0.0.

**How it showed.** In `customer_added_again_gets_rows_from_before_the_erasure.py`, the bank's table contains an erasure but not the addition that follows it. The next version certified the customer from the members' old rows, for its whole life.

**Cause.** The customer was on the roster, since they had been added again. The version did not replay the erasure, which its table contained, and the search for stragglers excused everyone with a later row.

**Fix.** A customer who stands erased at the version's cursor is a straggler, even if a later entry adds them. The latest row cannot show that, since it need not be the one that added them, so the embedder
reads the log's indexes if there is any candidate. The sweep keeps the erasure, and the first row after it, until every kept version's table contains that row.

**Tests.** `intake::nights::a_customer_whom_the_banks_table_has_yet_to_add_again_gets_no_row_from_before_the_erasure`, and `a_sweep_keeps_what_shows_whether_a_table_contains_a_customers_return` in `updates`.

**Attacked.** An independent review read it, and ran erasures and returns through refreshes and rollbacks without a halt or an unknown customer. It tried a table between an erasure and its return only by the case.

**Cost.** One more row in the bank's log for each such customer, and one walk of the indexes when a version with such a customer begins.

The case's first check can fail by chance, since a customer of whom the members know almost nothing may have the same panels without their rows. The answer then has the `no_record` alert.

**Its case can end untested by chance.** `customer_added_again_gets_rows_from_before_the_erasure.py` trains on 4,000 noisy labels, and the towers then often give a customer the very embeddings of a stranger. In ten trainings, up to 19 of 29 certified customers had those, before the later fixes as after them.
The case takes that for old rows, and stops at its own assertion. A copy that differs only by `--label-epsilon off` held six times in six, and an independent reviewer found it as strict.
