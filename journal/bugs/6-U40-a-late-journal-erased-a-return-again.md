# U40 again. A late journal erases a customer whom the bank has added since the repair

**Found by** a developer (a model) who wrote [U40's](U40-a-returning-journal-erased-a-returned-customer.md) lost test again. **It is open.**

**How it shows.** An erasure reaches no member, and the bank's store loses it while its journal is away. The operator repairs with `--erase`, and the bank adds the customer again, who is then scored. When the journal comes back they are unknown, also after a refresh. `export new-customers` lists them.

**Cause.** The repair's erasure has another name, so the original counts as one more. The return did not know of that, and is withheld. But its embedder had seen that very batch written off, so their order can be told.

**Fix.** None has been tried.

**Test.** `a_late_journal_does_not_erase_a_customer_who_has_returned_since_the_repair`, on real processes, is expected to fail.
