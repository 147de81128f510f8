# U42. An erasure that a journal put back below a version's table was not served

Found by an independent tester who attacked the fix of U50.

**How it showed.** The bank's store lost an erasure while the only journal was away. A repair with `--in-table` left it out, and the next version had the customer on its roster.
The journal came back and put the erasure in its old place, below that version's start. The customer was scored until the next run.

**Cause.** An embedder looked through the roster again only after a repair. And since U50, any loss after an erasure shielded the customer, as if the version had made that erasure and taken a return.

**Fix.** It also looks again when something that was left to a table is put back. For an erasure at such a position, only a loss beyond the version's start shields the customer.

**Test.** `returns::an_erasure_that_is_put_back_below_a_table_is_news_to_its_version`, in `updates`, holds the two rules. No test in the repository runs this history through an embedder.

**Cost.** If the customer's return is in the part that stays lost, the served version now erases them too, as the next one would. The bank must add them again.

**Heirs.** `an_erasure_that_a_late_journal_puts_back_below_the_table_is_served` is this history, on real processes.
