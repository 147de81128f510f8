# U48. A late journal forgot a return, and a later one erased the customer

Found by a developer who was fixing [U46](U46-two-late-journals-left-a-customer-erased.md).

**How it showed.** The bank's store lost a customer's erasure and their return, which were in two journals. After a repair and a sweep, the journal with the return came back, and then the other. The customer was erased until the bank added them again.

**Cause.** A journal leaves out the rows that every kept table has, unless their customer stands erased. This one did not yet, so nothing was left to outrank the erasure.

**Fix.** The entry still lists the customer as returned, as it does when a sweep drops the row ([U51](U51-a-swept-return-was-put-back-as-nothing.md)).

**Test.** `returns::a_return_whose_row_every_table_has_outranks_the_erasure_of_a_journal_that_comes_later_still`, in `updates`.

**Cost.** None.

**Heirs.** `every_order_of_late_journals_gives_every_table_the_same_erasures_and_returns`, in the story `|er`, where the return comes back first.
