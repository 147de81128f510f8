# K15. A fast clock brought back a row from before an erasure

**Found by** a review (by a model) of the project's own limits.

**How it showed.** Payroll's clock was 2 s fast, and the coordinator restarted. Ten rows that were acknowledged before their customers' erasures were all served after the returns.

**Cause.** A member's row passed an erasure that it knew nothing of, if its position was above the erasure's. Those positions come from two clocks.

**Fix.** An erasure gives no member such a bound. A row counts only if its embedder knew of the erasure, and is otherwise ended or withheld. Stored erasures keep their bounds, since rows have been served under them.

Clocks still order two changes that a restore has hidden from each other. `no_clock_orders_two_changes_that_a_restore_hid_from_each_other` shows that.

**Test.** `a_fast_clock_passes_no_row_that_was_acknowledged_before_an_erasure`, and the planted flaw `AfterByClock`.

**Cost.** A row for an erased customer is withheld, and must be sent again, if its member had yet to hear of the erasure. That takes a member that is cut off or has just started, or no coordinator, or a row that is sent before `erase` returns. So is a repaired row, if the member's copy of the erasure was lost with it.

**Tried for the rest, and undone.** We withheld the last row if it and another had not seen each other, and a journal had first put one back without the other. The test above then passed. But 49 of 2,000 schedules failed, and the 30 that were printed had withheld a row for no reason that they know. In many the two rows had merely overlapped, and a later restore fell between them: `send M1 381; send M0 681; finish M1 84; old_store M1 467`. At the bank that makes a customer unknown. `a_retry_that_was_taken_while_the_journal_was_away_undoes_nothing_once_that_is_back` failed too. A fix must tell a row that was written while the other was lost from one that overlapped it, or accept that cost and list those customers.
