# U24. A member's row that was acknowledged just after an erasure was swept away

Found by an independent tester who checked the promises on real processes.

**How it showed.** The bank's erasure was acknowledged, and only then did payroll hand in a row for that customer. Payroll's next sweep dropped the row, and when the bank added the customer again they were scored on payroll's nulls.
With no fault, 3 of 10 such rows were lost. With the coordinators restarted in between, all 10 were.

**Cause.** A member drops an erased customer's rows up to a position that came before the erasure. The coordinator took that from the entry in which it *collected* the erasure, which may be long after the acknowledgement.

**Fix.** The only node that knows what came before the acknowledgement is the one that gives it. So a gateway's pings tell the bank's embedders how far it has come in each member's log, and an embedder stores those positions in the erasure's
own entry. The coordinator only passes them on. An erasure that a repair hands in again has none, so its customer's rows wait for 30 days like any stranger's.

An erasure first waits for the next ping. That is not needed for safety. It sees to it that a row which was reported served just before is dropped, and does not wait for 30 days.

**What would not do.** The floors of the entry before are too late as well, since a row can be served while the erasure waits to be collected. The floors at the time when the coordinator sent its question are too early by up to
a second, and the embedder that it asks may not yet have seen its peer's erasure. Neither was built.

**Test.** `intake::worst_moments::a_row_that_is_collected_together_with_an_earlier_erasure_waits_for_its_customer`.

**Cost.** The acknowledgement of an erasure waits for a ping, which takes up to 0.1 s, and for 1 s if no gateway pings. The ping, the bank's reply to the coordinator and the log's entries each have a new field.

**Heirs.** `a_row_that_is_sent_after_an_erasure_waits_for_its_customer`. If the member had not yet heard of the erasure, [the row is now withheld](6-K15-a-fast-clock-passed-an-erased-row.md), as `a_row_whose_member_had_not_heard_of_an_earlier_erasure_is_withheld_until_it_is_sent_again` shows.
