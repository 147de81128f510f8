# U45. A journal that came back after a sweep dropped a customer's return

Found by an independent tester who attacked the fixes of U40 and U51.

**How it showed.** The bank's store was put back to a copy that had a customer's erasure and lacked their return, and a repair left the return out. Five versions later the only journal came back, and the customer stayed unknown.

**Cause.** A journal leaves out rows that every kept table has. But a table does not end an erasure.

**Fix.** It keeps the row of a customer who stands erased in the log, unless that erasure is the newer.

**Test.** `returns::a_journal_that_comes_back_after_a_sweep_ends_an_erasure_that_still_stands`, in `updates`.

**Cost.** The customer is scored on the journal's row, like anyone whom the bank adds, until the next table or update.

**Heirs.** `every_order_of_late_journals_gives_every_table_the_same_erasures_and_returns`, in the story `e|r`, where the loss is given up and the log thinned first.
