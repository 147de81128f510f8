# U108. An erasure that a cut-off embedder took ended none of the members' recent rows

Found by an independent tester who checked the promises on real processes.

**How it showed.** The gateways could not reach one of the bank's embedders. The other members updated a customer, and that was served. That embedder then took the customer's erasure. When the bank added them again, they were certified on the rows from before.

**Cause.** The embedder knew the members' positions only from pings, and went on with the last that it had heard. That once only kept a row for longer, but since [U91](U91-a-restore-brought-back-erased-rows.md) it decides what a returned customer gets.

**Fix.** It now also reads the newest entry of updates in the bank's store, whose floors cover every row that has been served. It reads that before it stores the erasure, so no row that is sent after the acknowledgement can be among them.
If the two sources are under different versions, the later one counts. With no ping and no answer from the store, the erasure is refused with 503.

**Test.** `an_erasure_ends_the_rows_of_which_no_ping_has_told_the_banks_embedder`, in `intake/returns.rs`, was seen to fail without the fix.

**What it does not cover.** If the embedder is cut off and the store has also lost or damaged its newest entry, only the old pings count.

**Cost.** An erasure makes about six more calls to the bank's store before it is acknowledged.
